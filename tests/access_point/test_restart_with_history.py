"""An agent's stored rows select the reading of a file that has two."""

from datetime import UTC, datetime

from sparsefed.access_point.forecast_host import check_model_columns, read_last_stored_time
from sparsefed.device.agent import Agent
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from tests.access_point.test_reboots import CREDENTIAL, INTERVAL, MANIFEST, AccessPoint


def test_agent_restarts_on_one_day_with_a_year_of_two_digits(tmp_path):
    device = AccessPoint(tmp_path)
    device.time += INTERVAL
    date = datetime.fromtimestamp(device.time, UTC)
    device.path.write_text(f"timestamp,load\n{date:%y.%m.%d %R},30\n")
    assert device.start_agent() == [device.time]


def test_agent_restarts_with_a_new_state_and_a_late_clock(tmp_path):
    device = AccessPoint(tmp_path)
    lines = [f"{time},{load},4,36\n" for time, load in device.loads.items()]
    device.time -= 20 * INTERVAL
    for row in range(25):
        device.time += INTERVAL
        lines.append(f"{device.time},50,4,44\n")
        device.path.write_text("".join(["timestamp,load,clients,channel\n", *lines]))
        assert (device.start_agent() if row in (0, 5) else device.poll()) == [device.time]
    device.host.check_model(create_manifest(ForecasterConfig(15_000, "load", ("load", "clients"))))


def test_failed_start_checks_a_model_with_the_stored_rows(tmp_path):
    device = AccessPoint(tmp_path)
    date = datetime.fromtimestamp(device.time, UTC)
    device.path.write_text(f"timestamp,rx\n{date:%d.%m.%y} 20:00,30\n{date:%d.%m.%y} 20:05,31\n")
    known_time = read_last_stored_time(Agent(CREDENTIAL, MANIFEST, device.storage), device.options)
    manifest = create_manifest(ForecasterConfig(15_000, "rx", ("rx",)))
    check_model_columns(device.path, device.options, manifest, known_time)
