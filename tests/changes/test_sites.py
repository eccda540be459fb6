"""`sparsefed configure --site`, and busy devices."""

import dataclasses
import re
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.records import DeviceRecord, Enrollment
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.coordinator.gateway.selection import advance_due_time
from sparsefed.coordinator.gateway.sites import find_site_exclusion
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.control import apply_settings
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.operations.changes.requests import update_site
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import Reason
from tests.support.backups import lose_all_disks
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    enroll_device,
    read_line_until,
    start_process,
)
from tests.support.devices.recording_agent import PowerLoss, RecordingAgent
from tests.support.polling import wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


class SiteAgent(RecordingAgent):
    stop_reason = None

    def __init__(self, cluster, site, name):
        directory = cluster.config.directory.with_name(name)
        options = ["--device", name, "--site", site, "--tier=512"]
        cluster.run_cli("enroll", *options, "--output-directory", directory)
        super().__init__(directory)

    def run_until_refused(self, reason):
        self.stop_reason = reason
        self.run_until(None)
        self.stop_reason = None

    def record_reply(self, message, reply):
        self.reply = reply
        super().record_reply(message, reply)
        if reply.reason is self.stop_reason:
            raise PowerLoss

    def record_budget_wait(self, seconds):
        raise PowerLoss


def format_hours(first_hour, last_hour):
    now = datetime.now(ZoneInfo("Asia/Kathmandu"))
    return "-".join(f"{now + timedelta(hours=hour):%H:%M}" for hour in (first_hour, last_hour))


def test_site_has_its_own_pause_hours_and_budget(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        agent, other = SiteAgent(cluster, "Nepál", "ap"), SiteAgent(cluster, "Oslo", "other")

        def configure_site(*options):
            return cluster.run_cli("configure", "--site=Nepál", *options)

        assert "paused = true" in configure_site("--pause")
        other.run_until("saved")
        agent.run_until_refused(Reason.SITE_PAUSED)
        hours = ["--time-zone=Asia/Kathmandu", "--training-hours"]
        configure_site("--resume", *hours, format_hours(1, -1))
        cluster.run_cli("backup", "--output", tmp_path / "backup")
        cluster.restore_to_empty_disks(tmp_path / "backup")
        agent.run_until_refused(Reason.OUTSIDE_TRAINING_HOURS)
        # A device that stops its check-ins is soon silent, so it continues during the command.
        with ThreadPoolExecutor(1) as pool:
            status = pool.submit(cluster.run_cli, "status", "--device=ap")
            while not status.done():
                agent.run_until_refused(Reason.OUTSIDE_TRAINING_HOURS)
        assert "training hours" in status.result()
        assert not agent.acknowledged_payloads
        configure_site(*hours, format_hours(-1, 1))
        agent.run_until("saved")

        configure_site("--daily-bytes=12000")
        agent.run_until_refused(Reason.OVER_BUDGET)
        assert (agent.reply.daily_bytes, agent.reply.parts) == (12_000, ())
        assert cluster.client.get_device("ap").daily_bytes == 12_000
        assert load_credential(SiteAgent(cluster, "Nepál", "new").directory).daily_bytes == 12_000
        other.run_until("saved")
        assert other.reply.daily_bytes == 10**10

        for changes, message in [
            ({"daily_bytes": 100}, "pays for one contact"),
            ({"training_hours": "9-17"}, "HH:MM-HH:MM"),
            ({"time_zone": "Asia"}, "IANA"),
            ({"time_zone": "__init__/x"}, "IANA"),
            ({"time_zone": None}, "needs the site's time_zone"),
            ({"quorum": 1}, "unknown field"),
        ]:
            with pytest.raises(InputError, match=message):
                update_site(cluster.client, "Nepál", **changes)
        configure_site("--daily-bytes=auto", "--training-hours=auto", "--time-zone=auto")
        assert cluster.client.get_status().sites == {}


def test_site_name_and_budget_must_stay_usable(tmp_path):
    manifest, settings = create_manifest(ForecasterConfig(162_500)), Settings(daily_bytes=100_000)
    with run_separate_nodes(create_config(tmp_path, manifest, settings, 1)) as cluster:
        error = cluster.read_error("configure", "--site=small", "--daily-bytes=5000")
        minimum_bytes = int(re.search(r"between ([\d,]+), ", error)[1].replace(",", ""))
        update_site(cluster.client, "small", daily_bytes=minimum_bytes)
        assert "'small'" in cluster.read_error("configure", "--daily-bytes=10000000")
        assert "printable" in cluster.read_error("configure", "--site=a\nb", "--pause")
        cluster.run_cli("backup", "--output", path := tmp_path / "backup")
        lose_all_disks(cluster)
        assert "'small'" in cluster.read_error("restore", path, "--daily-bytes=10000000")


async def test_stored_budget_below_the_minimum_does_not_block_other_settings(tmp_path):
    manifest, settings = create_manifest(ForecasterConfig(162_500)), Settings(daily_bytes=100_000)
    harness = await CoordinatorHarness.create(tmp_path, settings=settings, manifest=manifest)
    sites = {"small": SiteSettings(daily_bytes=4_400)}
    view = dataclasses.replace(await harness.read_view(), sites=sites)
    await harness.context.metadata.close()

    assert apply_settings(manifest, view, Settings(daily_bytes=80_000)).plan.daily_bytes == 80_000


def test_busy_device_gets_a_rollback_without_training(tmp_path):
    config = create_config(tmp_path, create_manifest(ForecasterConfig(15_000)), EVERY_SECOND)
    with run_separate_nodes(config) as cluster, cluster.cluster.create_operator_client() as client:
        directory, busy_path = enroll_device(cluster, tmp_path / "ap", 128), tmp_path / "busy"
        options = ["--telemetry", EXAMPLE_TELEMETRY_PATH, "--busy-file", busy_path]
        with start_process(*SPARSEFED, "device", directory, *options) as device:
            read_line_until(device, lambda line: line["model_version"] >= 2)
            busy_path.touch()
            wait_until(lambda: client.get_device("ap").last_reason == "cannot_train")
            assert client.get_device("ap").state == "busy"
            version = client.rollback(1)
            read_line_until(device, lambda line: line["model_version"] == version)
        assert client.get_device("ap").last_verdict_version < version


def test_training_hours_follow_daylight_saving_time():
    site = SiteSettings(training_hours="22:00-06:00", time_zone="Europe/Prague")
    start = datetime(2026, 3, 28, 21, tzinfo=UTC).timestamp()
    assert site.find_training_window(start - 3600) == (start, start + 7 * 3600)
    assert site.find_training_window(start + 7 * 3600) == (start + 23 * 3600, start + 31 * 3600)


def list_contacts(parameter_count, daily_bytes, site, rank, day_count):
    """Return, for each contact of a punctual device, whether its site may train."""
    manifest, settings = (
        create_manifest(ForecasterConfig(parameter_count)),
        Settings(daily_bytes=daily_bytes),
    )
    counts = {128: 4000, 256: 0, 512: 0}
    control = Control(settings, counts, create_plan(manifest, settings, counts), 0.0)
    view = ClusterView(Head(), control, Clock(0), {}, 0.0, sites={"site": site}).select_site("site")
    record, time, contacts = DeviceRecord(Enrollment("ap", "site", 128, rank)), 0.0, []
    while time < day_count * 86_400:
        context = RequestContext(manifest, view, time)
        contacts.append(not find_site_exclusion(context, record))
        record = advance_due_time(context, record)
        time = context.get_next_check_in(record)
    return contacts


@pytest.mark.parametrize("model", [(15_000, 9_230), (162_500, 100_000)])
@pytest.mark.parametrize("rank", [5, 1234, 3999])
def test_short_training_hours_get_a_contact_nearly_every_day(model, rank):
    site = SiteSettings(training_hours="02:00-02:30", time_zone="America/Lima")
    contacts = list_contacts(*model, site, rank, day_count=20)
    assert sum(contacts) >= 19
    assert len(contacts) <= len(list_contacts(*model, SiteSettings(), rank, day_count=20)) + 20


def test_smaller_budget_spreads_fewer_contacts_over_the_day():
    counts = [
        len(list_contacts(162_500, 100_000, SiteSettings(daily_bytes=size), 5, day_count=20))
        for size in (None, 25_000)
    ]
    assert counts[1] == pytest.approx(counts[0] / 4, rel=0.05)
