"""The promises hold while requests race with deadlines, rollbacks and node faults."""

from http import HTTPStatus

import pytest

from tests.support.racing_fleet import FAULT_KINDS, RacingFleet
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration


def test_audit_passes_after_every_kind_of_fault_under_unsynchronized_load(tmp_path):
    with run_fleet(
        tmp_path, device_count=12, quorum=3, node_count=3, real_round_seconds=1, partitionable=True
    ) as fleet:
        with RacingFleet(fleet, seed=1) as load:
            for kind in FAULT_KINDS:
                load.inject_fault(kind, duration_seconds=2)
        result = fleet.run_audit()

    assert (result.violations, result.gaps) == ([], [])
    assert result.applied_count > 0
    assert load.statuses.keys() <= {HTTPStatus.OK, HTTPStatus.SERVICE_UNAVAILABLE}
