"""The start of `sparsefed device` with state files that are damaged or inaccessible."""

import errno
import io
import random
from dataclasses import replace

import pytest

from sparsefed.access_point.failed_start import FailedStartHost
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device import service
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.observer import LoggingObserver
from sparsefed.device.schedule import ContactSchedule
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.telemetry.read_options import ReadOptions

CREDENTIAL = Credential("device", 0, 128, b"", (), "", 0, 100_000)
MANIFEST = create_manifest(ForecasterConfig(15_000, "load", ("load",)))


class UnreadableStorage(MemoryStorage):
    unreadable_name = None

    def open(self, name):
        if name == self.unreadable_name:
            raise OSError(errno.EIO, "Input/output error", name)
        return super().open(name)


@pytest.fixture(autouse=True)
def simulate_host(monkeypatch):
    """End `run_agent` after 10 simulated minutes, and fail at any contact."""
    times = [0.0]

    def advance_time(_, seconds):
        times.append(times[-1] + seconds)
        if times[-1] > 600:
            raise TimeoutError

    monkeypatch.setattr(Host, "get_uptime", lambda _: times[-1])
    monkeypatch.setattr(Host, "sleep", advance_time)
    monkeypatch.setattr(service, "create_ssl_context", lambda _: None)
    monkeypatch.setattr(service.Transport, "connect", lambda *_: pytest.fail("the agent connects"))


def create_agent(storage):
    credential = replace(CREDENTIAL, addresses=("127.0.0.1:1",))
    return Agent(credential, MANIFEST, storage, LoggingObserver())


def write_rows(path, row_count):
    rows = (f"{1_770_000_000 + 300 * row},{1 + row % 7}\n" for row in range(row_count))
    path.write_text("timestamp,load\n" + "".join(rows))


@pytest.mark.parametrize("name", ["meter", "update", "schedule"])
def test_failed_start_raises_its_error_if_the_due_contact_is_impossible(name):
    storage = UnreadableStorage()
    ContactSchedule(storage, Host(), LoggingObserver(), random.Random(0)).save()
    storage.unreadable_name = name
    agent = create_agent(storage)
    host = FailedStartHost(agent, InputError("no valid value"), lambda _: None)
    with pytest.raises(InputError, match="no valid value"):
        service.run_agent(agent, host, host)


def test_unreadable_surge_counts_are_logged_and_read_again(tmp_path, caplog):
    storage, path = UnreadableStorage(), tmp_path / "telemetry.csv"
    storage.unreadable_name = "surges"
    write_rows(path, 50)
    host = ForecastHost(agent := create_agent(storage), path, ReadOptions(), io.StringIO())
    with pytest.raises(TimeoutError):
        service.run_agent(agent, host.forecaster, host)
    assert caplog.text.count("Input/output error: 'surges'") == 10
    host.save_state()
    storage.unreadable_name = None
    assert storage.open("surges") is None
    host.load_state()
    write_rows(path, 60)
    host.write_forecasts()
    host.save_state()
    assert storage.open("surges") is not None


@pytest.mark.parametrize("name", ["surges", "download-0"])
def test_damaged_file_is_logged(tmp_path, caplog, name):
    storage, path = MemoryStorage(), tmp_path / "telemetry.csv"
    storage.replace(name, [b"\xff" * 8192])
    write_rows(path, 50)
    ForecastHost(create_agent(storage), path, ReadOptions(), io.StringIO())
    assert caplog.text.count(f"lost the state file {name!r}") == 1
