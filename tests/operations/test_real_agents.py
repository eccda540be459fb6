"""What `status` and the dashboard say about real agents."""

import re
import time
from contextlib import ExitStack
from datetime import UTC, datetime

import numpy as np
import pytest

import sparsefed
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.compression.update import Compression
from sparsefed.device.runner import Runner
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.faults import DeviceFault
from sparsefed.units import SECONDS_PER_DAY
from tests.support.dashboard import follow_link, list_row_names, open_dashboard
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    start_process,
)
from tests.support.operated_cluster import START_TIME, OperatedCluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

MANIFEST = create_manifest(ForecasterConfig(60_000))
# With dense updates, a device uses 60 kB in a few rounds.
DENSE_RECIPE = Recipe(uplink_density=1, compression=Compression.EXACT)
SETTINGS = Settings(recipe=DENSE_RECIPE, daily_bytes=100_000_000, round_seconds=3600)


class Device(sparsefed.Host):
    """The host and the trainer of an agent, on the cluster's simulated clock."""

    def __init__(self, agent):
        self.time = self._resume_time = START_TIME
        self.is_running = self.has_data = True
        self.faults, self.change_scale, self.ratios = 0, 0.002, (None, None)
        self.before_upload = lambda: None
        context = create_ssl_context(agent.credential.authority_certificate)
        self.runner = Runner(agent, Transport(agent.credential.addresses, context), self, self, 0)
        self._steps = self.runner.run()

    def run_window(self, window):
        self.time = window.start
        while self.is_running and self._resume_time < window.end:
            self._resume_time = next(self._steps)

    def get_uptime(self):
        return self.time

    get_wall_time = get_uptime

    def has_training_data(self):
        return self.has_data

    def get_faults(self):
        return self.faults

    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        weights += self.change_scale * np.random.default_rng(seed).normal(size=len(weights))
        self.before_upload()
        return True

    def measure_error_ratio(self, weights, shell_count):
        return self.ratios[0]

    def measure_regression_ratio(self, weights, shell_count):
        return self.ratios[1]


class Fleet(OperatedCluster):
    def __init__(self, stack, directory, settings, sites):
        cluster = LocalCluster.create(
            directory / "cluster", 1, MANIFEST, settings, simulated_start_time=START_TIME
        )
        stack.enter_context(cluster)
        super().__init__(cluster, stack.enter_context(cluster.create_operator_client()))
        self.devices = []
        for index, site in enumerate(sites):
            options = "--device", f"ap-{index}", "--site", site, "--tier", 128 << index % 3
            self.read_output("enroll", *options, "--output-directory", directory / str(index))
            agent = stack.enter_context(sparsefed.open_agent(directory / str(index)))
            self.devices.append(Device(agent))
        self.window = self.client.finish_window(0, 1, -1)

    def run_rounds(self, count=1):
        for _ in range(count):
            for device in self.devices:
                device.run_window(self.window)
            index = self.window.index
            while self.window.index == index:
                self.window = self.client.finish_window(0, 1, index)

    def run_until(self, condition):
        while not condition():
            assert self.window.start < START_TIME + 1.5 * SECONDS_PER_DAY
            self.run_rounds()

    def lower_budget(self):
        self.read_output("configure", "--site", "lima", "--daily-bytes", 60_000)

    def read_headline(self):
        return self.read_output("status").partition("\n\n")[0]

    def list_conditions(self):
        return [finding["condition"] for finding in self.read_status()["findings"]]


@pytest.fixture
def create_fleet(tmp_path):
    with ExitStack() as stack:
        yield lambda settings, sites: Fleet(stack, tmp_path, settings, sites)


def test_agent_whose_budget_is_lowered_before_its_upload_is_stopped_by_it(create_fleet):
    fleet = create_fleet(SETTINGS, ["lima", "oslo", "oslo"])
    device = fleet.devices[0]
    fleet.run_until(lambda: fleet.client.get_device("ap-0").metered_bytes > 60_000)
    device.before_upload = fleet.lower_budget
    fleet.run_until(lambda: fleet.client.get_device("ap-0").state == "silent")

    status = fleet.client.get_device("ap-0")
    assert (status.activity, status.last_verdict_reason) == ("meter_stopped", "over_budget")
    assert "next UTC day" in status.diagnosis
    assert not fleet.client.get_fleet().sites["lima"].has_outage
    with open_dashboard(fleet, 1280) as page:
        assert "1 device stopped by the daily budget" in page.locator("#health").inner_text()
        follow_link(page, "#summary", f"{status.used_share:.0%}")
        assert list_row_names(page, "#devices") == ["ap-0"]

    device.before_upload = lambda: None
    fleet.run_until(lambda: fleet.client.get_status().day > START_TIME // SECONDS_PER_DAY)
    status = fleet.client.get_device("ap-0")
    assert (status.activity, status.used_share) == ("earlier_meter_stop", 0)
    fleet.run_rounds(3)
    assert fleet.client.get_device("ap-0").state == "active"


def test_stopped_agent_is_not_explained_by_a_budget_that_it_was_never_told(create_fleet):
    fleet = create_fleet(SETTINGS, ["lima", "oslo", "oslo"])
    fleet.run_until(lambda: fleet.client.get_device("ap-0").metered_bytes > 60_000)
    fleet.devices[0].is_running = False
    fleet.lower_budget()
    fleet.run_until(lambda: fleet.client.get_device("ap-0").state == "silent")
    assert fleet.client.get_device("ap-0").activity == "unreachable"
    assert "No device checks in at the site lima" in fleet.read_headline()


def test_stall_is_blamed_on_the_stopped_agents_and_counts_agree(create_fleet):
    fleet = create_fleet(SETTINGS, ["oslo"] * 7 + ["lima"] * 4 + ["accra"])
    fleet.run_until(lambda: fleet.client.get_device("ap-9").metered_bytes > 60_000)
    for device in fleet.devices[:7]:
        device.is_running = False
    fleet.devices[11].has_data, fleet.devices[11].faults = False, DeviceFault.STALE
    fleet.devices[7].before_upload = fleet.lower_budget
    fleet.run_rounds(6)
    fleet.read_output("configure", "--quorum", 2)
    fleet.run_rounds(2)

    with open_dashboard(fleet, 1280) as page:
        cause = page.locator("#health li b").first.inner_text()
        assert "7 devices silent for an unknown reason, of 12" in cause
        chips = page.locator("#conditions a").all_inner_texts()
        assert "Silent for an unknown reason 7" in chips
        assert "Silent 7" not in chips


def test_few_reports_on_a_new_model_give_a_notice_and_no_advice(create_fleet):
    fleet = create_fleet(SETTINGS, ["oslo"] * 3)
    for device in fleet.devices:
        device.ratios = 1.1, 1.1
    fleet.run_until(lambda: fleet.client.get_fleet().total.errors.report_count == 3)

    assert fleet.read_headline().startswith("Training is healthy\nNOTICE: The model is new")
    assert "rollback" not in fleet.read_headline()
    with open_dashboard(fleet, 1280) as page:
        text = page.locator("#summary section").first.inner_text()
        assert "-10.0%" in text
        assert "from 3 devices, too few to judge" in text
        assert page.locator("#summary .bad").count() == 0


def test_small_fleet_is_told_when_its_gain_is_known_and_is_not_late(create_fleet):
    fleet = create_fleet(Settings(daily_bytes=10_000_000), ["oslo"] * 3)
    for device in fleet.devices:
        device.ratios = 0.9, 1.1
    fleet.run_rounds()
    announced_times = []
    while (status := fleet.read_status())["gain"] is None:
        [finding] = status["findings"]
        [text] = re.findall(r"The model is new.* from (.*) UTC on", finding["cause"])
        announced_times.append(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp())
        window = fleet.window
        fleet.run_rounds()

    assert status["aborted_count"] > 0
    assert all(window.start <= item < window.end for item in announced_times)
    assert fleet.list_conditions() == ["model_warming_up"]


def test_model_whose_updates_are_all_zero_is_not_healthy(create_fleet, caplog):
    fleet = create_fleet(SETTINGS, ["oslo"] * 2)
    for device in fleet.devices:
        device.change_scale = 0
    fleet.run_rounds(3)

    assert "update 1 is zero" in caplog.text
    assert re.match(
        "Training is not healthy\nCRITICAL: .* was zero.* in place", fleet.read_headline()
    )
    assert "only zeros" in fleet.client.get_device("ap-0").diagnosis
    fleet.devices[0].change_scale = 0.002
    fleet.run_rounds(3)
    assert fleet.read_headline().startswith("Training is healthy\nNOTICE: The last update of 1 ")
    with open_dashboard(fleet, 1280) as page:
        follow_link(page, "#health", "The last update of 1 device was zero.")
        assert list_row_names(page, "#devices") == ["ap-1"]


@pytest.mark.parametrize(
    ("row_count", "headline", "condition"),
    [(0, "needs attention", "stalled_no_rows"), (5, "is healthy", "stalled_collecting_rows")],
)
def test_new_fleet_that_only_lacks_rows_is_not_critical(tmp_path, row_count, headline, condition):
    path, now = tmp_path / "telemetry.csv", int(time.time())
    rows = [f"{now - 300 * (row_count - index)},{index % 3 + 1},2" for index in range(row_count)]
    path.write_text("\n".join(["timestamp," + ",".join(ForecasterConfig().columns), *rows, ""]))
    cluster = LocalCluster.create(tmp_path / "cluster", 1, MANIFEST, EVERY_SECOND)
    with cluster, cluster.create_operator_client() as client:
        operator, directory = OperatedCluster(cluster, client), tmp_path / "ap"
        enroll_device(cluster, directory, 128)
        statuses = []

        def has_condition():
            statuses.append(operator.read_status())
            return condition in [finding["condition"] for finding in statuses[-1]["findings"]]

        with start_process(*SPARSEFED, "device", directory, "--telemetry", path):
            wait_until(has_condition)

    assert statuses[-1]["health"] == f"Training {headline}"
    assert "check-telemetry" not in str(statuses[-1]["findings"])
