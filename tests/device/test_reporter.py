"""What a real agent reports to the real gateway, and takes from its replies."""

import dataclasses

import numpy as np
import pytest

from sparsefed.compression.codec import encode_dense
from sparsefed.device.host import Host
from sparsefed.device.reporter import Reporter
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.weights import compute_shell_checksum
from sparsefed.protocol.messages import CheckIn, Part
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.units import SECONDS_PER_HOUR
from tests.device.test_state import create_agent
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_doubles import run_devices


def list_check_ins(device):
    return [pair for pair in device.observer.exchanges if isinstance(pair[0], CheckIn)]


def list_reports(device):
    return [m.regression_percent for m, _ in list_check_ins(device) if m.regression_percent]


def test_reports_follow_a_new_model_and_then_come_every_six_hours(start_fleet):
    _, [device] = start_fleet()
    model = device.agent.head
    device.trainer.measure_regression_ratio = lambda *_: max(1.2 - 0.1 * model.version, 0.9)
    run_devices([device], START_TIME + 5 * SECONDS_PER_HOUR)
    assert list_reports(device) == [110, 100, 90]
    run_devices([device], START_TIME + 24 * SECONDS_PER_HOUR)
    device.observer.exchanges.clear()
    run_devices([device], START_TIME + 48 * SECONDS_PER_HOUR)
    assert len(list_reports(device)) in (3, 4)


def test_regression_ratio_counts_without_an_error_ratio(start_fleet):
    _, [device] = start_fleet()
    device.trainer.measure_error_ratio = lambda *_: None
    device.trainer.measure_regression_ratio = lambda *_: 2.0
    run_devices([device], START_TIME + 3 * SECONDS_PER_HOUR)
    reports = {(m.error_percent, m.regression_percent) for m, _ in list_check_ins(device)}
    assert reports == {(None, None), (200, 200)}


def test_own_trainer_gets_new_weights_for_each_ratio_and_keeps_its_method_names(start_fleet):
    _, [device] = start_fleet()
    device.trainer.prepare_training = lambda: pytest.fail("the agent called a trainer's helper")
    device.trainer.measure_error_ratio = lambda weights, _: weights.fill(7)
    device.trainer.measure_regression_ratio = lambda weights, _: 2.0 if weights[0] == 7 else 1.0
    run_devices([device], START_TIME + 3 * SECONDS_PER_HOUR)
    assert set(list_reports(device)) == {100}


@pytest.mark.parametrize(("moved_shells", "expected_count"), [([0], 1), ([0, 1], 2), ([2], 3)])
def test_forecaster_reports_the_same_without_seeded_outer_shells(moved_shells, expected_count):
    manifest = create_manifest(ForecasterConfig(20_000))
    agent, telemetry = create_agent(manifest=manifest), generate_telemetry(1, 0, 0, 3)
    for shell, size in enumerate(np.diff(manifest.shell_bounds)):
        lattice = np.random.default_rng(0).integers(-1, 2, size, np.int8) * (shell in moved_shells)
        data, checksum = encode_dense(lattice), compute_shell_checksum(lattice)
        agent.head.receive_part(Part(shell, 0, 1, 0, len(data), len(data), checksum), data)
    forecaster, calls = Forecaster(manifest, lambda: telemetry), []
    measure_ratio = forecaster.measure_error_ratio
    forecaster.measure_error_ratio = lambda *model: calls.append((model[1], measure_ratio(*model)))
    Reporter(agent, forecaster, Host()).add_reports(agent.create_check_in(0, 0, 0))
    assert calls == [(expected_count, pytest.approx(measure_ratio(agent.head.get_weights(), 3)))]


def test_report_is_repeated_after_a_failed_check_in(start_fleet):
    _, [device] = start_fleet()
    run_devices([device], START_TIME + 3 * SECONDS_PER_HOUR)
    reporter = Reporter(device.agent, device.trainer, device.host)
    check_in, reply = list_check_ins(device)[-1]
    first, second = (reporter.add_reports(check_in) for _ in range(2))
    reporter.receive_reply(second, reply)
    third = reporter.add_reports(check_in)
    assert [message.error_percent for message in (first, second, third)] == [80, 80, None]


def test_reply_without_a_threshold_withdraws_the_last_one(start_fleet):
    _, [device] = start_fleet()
    run_devices([device], START_TIME + SECONDS_PER_HOUR)
    (_, reply), thresholds = list_check_ins(device)[0], []
    device.host.record_surge_threshold = thresholds.append
    reporter = Reporter(device.agent, device.trainer, device.host)
    for value in (250_000, 0):
        reporter.receive_threshold(dataclasses.replace(reply, surge_threshold=value))
    assert thresholds == [pytest.approx(0.25), None]
