"""P2 and P4 hold for real agents under pins, candidates, aborts and a rollback."""

import pytest

from sparsefed.audit import events
from sparsefed.audit.history import find_histories, read_history
from tests.support.injection import inject_patch, run_simulate
from tests.support.patches.operator_script import pin_and_roll_out

pytestmark = pytest.mark.integration

# With fewer than 5 comparisons, only the operator decides.
SCENARIO = """
days = 0.75
model.parameter_count = 100_000
rounds = { cohort_size = 5, quorum = 1, round_seconds = 3600 }
training = { daily_bytes = 400_000, recipe = { step_count = 1 } }
telemetry.history_days = 2
evaluation = { row_count = 8, interval_hours = 24 }

[fleet]
device_count = 5
site_count = 3
availability = 1
late_join_share = 0
response_loss = 0.2
transfer_cut = 0.2
reboots_per_day = 4
"""


def test_audit_passes_with_pins_candidates_aborts_and_a_rollback(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, pin_and_roll_out)
    status, report = run_simulate(tmp_path, SCENARIO)
    assert (status, report["violations"], report["audit_gaps"]) == (0, [], [])
    assert (report["rollouts"]["promoted"], report["rollouts"]["aborted"]) == (1, 1)
    [history] = find_histories([tmp_path / "output"])
    served = [e for e in read_history(history)[1] if isinstance(e, events.VersionServed)]
    assert {event.version for event in served} >= {1, 5, report["rollouts"]["serving_version"]}
    assert any(event.model_version > event.version for event in served)
