import pytest

from sparsefed.coordinator.models import head_transitions as transitions
from sparsefed.coordinator.models.records import Head, Rollback


def test_rollback_keeps_admission_closed_and_its_target_retained_until_it_is_published():
    head = transitions.request_rollback(Head(version=2_000), Rollback(5, False))
    head = transitions.publish_merge(head, 64)
    assert (head.version, head.sealed, head.oldest_version) == (2_001, True, 0)
    assert transitions.publish_rollback(head, 64) == Head(version=2_002, oldest_version=64)


def test_open_version_is_never_published_and_sealed_one_never_aborts():
    with pytest.raises(ValueError, match="PUBLISH_MERGE is invalid while version 0 is OPEN"):
        transitions.publish_merge(Head(), 0)
    with pytest.raises(ValueError, match="ABORT is invalid while version 0 is SEALED"):
        transitions.abort_round(transitions.seal_round(Head(), 1.0, 1), 2.0)
