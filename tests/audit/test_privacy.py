"""The audit finds each way in which a device can exceed its privacy setting."""

import pytest

from sparsefed.audit.events import RunDescription
from sparsefed.audit.history import HistoryWriter
from sparsefed.audit.shard import audit_shard
from sparsefed.compression.codec import encode_dense
from sparsefed.protocol.messages import CheckIn, ShellProgress, UpdateHeader, compute_digest
from sparsefed.protocol.privacy import YEAR_SECONDS
from tests.support.histories import BOUNDS, create_lattice


def list_problems(directory, steps, **description):
    """A step is the fields of a check-in, the time of a sample, "wipe", or an update's value."""
    with HistoryWriter(directory, RunDescription(BOUNDS, None, **description)) as writer:
        for sequence, step in enumerate(steps, 1):
            if isinstance(step, dict):
                writer.record_request(0, CheckIn(0, None, 1, 0, 0, 0, (ShellProgress(0),), **step))
            elif isinstance(step, float):
                writer.record_sample(0, step, 8.0)
            elif step == "wipe":
                writer.record_wipe(0, 0)
            else:
                payload = encode_dense(create_lattice(step))
                header = UpdateHeader(sequence, 0, 3, len(payload), compute_digest(payload))
                writer.record_request(0, header, payload)
    violations = audit_shard(directory).violations
    return [text.removeprefix("device 0 ") for promise, text in violations if promise == "P6"]


@pytest.mark.parametrize(
    ("steps", "is_yearly", "expected"),
    [
        ([{"can_train": False}, 0.0, 1, 1], False, []),
        ([0.0, 1, YEAR_SECONDS + 0.0, 2], True, []),
        ([0.0, "wipe", YEAR_SECONDS + 0.0], False, ["drew 2 samples, which exceeds its allowance"]),
        ([0.0, YEAR_SECONDS - 1.0], True, ["drew 2 samples, which exceeds its allowance"]),
        ([0.0, 1, 2], False, ["sent 2 different updates from 1 samples"]),
        ([{"faults": 1}], False, ["sent faults, which its privacy setting withholds"]),
    ],
)
def test_local_privacy(tmp_path, steps, is_yearly, expected):
    assert (
        list_problems(tmp_path, steps, privacy_epsilon=8.0, is_privacy_yearly=is_yearly) == expected
    )


def test_sharing_none(tmp_path):
    steps = [{"faults": 1}, 1, {"shares_nothing": True, "error_percent": 5}, 1]
    assert list_problems(tmp_path, steps) == [
        "sent error_percent, which its privacy setting withholds",
        "sent an update, although it shares nothing",
    ]
