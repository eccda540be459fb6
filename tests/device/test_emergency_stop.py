"""Every reply can deliver `--widening off`, and every host of `sparsefed device` stores it."""

import io
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from sparsefed.access_point.failed_start import FailedStartHost
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.width.widening_file import WideningFile
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.errors import InputError
from sparsefed.protocol.messages import UpdateHeader
from sparsefed.samples.json_lines import SampleFile
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.units import SECONDS_PER_HOUR
from tests.support.access_point import CREDENTIAL, MANIFEST
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    HOURLY,
    VirtualDevice,
    create_square_manifest,
    run_devices,
)
from tests.support.devices.model_fleet import DriftTrainer, ModelFleet


@pytest.mark.parametrize(("widening", "is_in_each_reply"), [("off", True), ("reactive", False)])
def test_reply_to_an_upload_delivers_only_off(start_fleet, widening, is_in_each_reply):
    _, [device] = start_fleet(replace(HOURLY, widening=widening))
    uploads_with_widening = []

    def record_widening(received):
        assert received == widening
        if isinstance(message := device.runner._message, UpdateHeader):
            uploads_with_widening.append(message)

    device.host.record_widening = record_widening
    run_devices([device], START_TIME + 2 * SECONDS_PER_HOUR)
    uploads = [x for x, _ in device.observer.exchanges if isinstance(x, UpdateHeader)]
    assert uploads
    assert uploads_with_widening == (uploads if is_in_each_reply else [])


@pytest.mark.parametrize("widening", ["off", "reactive", None])
def test_device_that_keeps_an_old_model_gets_the_widening(tmp_path, widening):
    settings, widenings = replace(HOURLY, widening=widening), []
    with ThreadedCoordinator(tmp_path, create_square_manifest(32), settings, [512]) as coordinator:
        coordinator.restore_metadata(coordinator.copy_metadata())
        coordinator.manifest = create_square_manifest(16)  # The device's host refuses any other.
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        device.host.record_widening = widenings.append
        while not device.observer.failures:
            device.run_step()
    assert set(widenings) == {widening or "forecast"}


@pytest.mark.integration
def test_reply_to_an_added_model_reaches_the_default_host(tmp_path):
    with ExitStack() as stack:
        fleet = ModelFleet(stack, tmp_path)
        device, widenings = fleet.add_device(second=DriftTrainer), set()
        fleet.add_model("second", 0.25)
        fleet.run_hours(3)
        fleet.read_output("configure", "--widening", "off")
        device.record_widening = lambda x: widenings.add((device.group._current.model_id, x))
        fleet.run_hours(2)
    assert {model_id for model_id, widening in widenings if widening == "off"} == {0, 1}


def create_forecast_host(agent, directory):
    return ForecastHost(agent, SampleFile(directory / "samples"), ReadOptions(), io.StringIO())


def create_failed_host(agent, _directory):
    return FailedStartHost(agent, InputError("no column"), lambda _: None)


@pytest.mark.parametrize("create_host", [create_forecast_host, create_failed_host])
def test_host_without_a_capacity_stores_the_widening(tmp_path, create_host):
    agent = Agent(CREDENTIAL, MANIFEST, MemoryStorage())
    create_host(agent, tmp_path).record_widening("off")
    assert WideningFile(agent.storage, agent.observer).get_widening() == "off"


def test_failed_write_is_repeated_at_the_shutdown(tmp_path, monkeypatch):
    def raise_error(*_):
        raise OSError("no space left")

    agent = Agent(CREDENTIAL, MANIFEST, MemoryStorage())
    host = create_forecast_host(agent, tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(agent.storage, "replace", raise_error)
        host.record_widening("off")
    host.save_state()
    assert WideningFile(agent.storage, agent.observer).get_widening() == "off"
