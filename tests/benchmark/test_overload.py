"""The overload phase of `bench fleet`."""

import time

import numpy as np

from sparsefed.benchmark.client import Arrival, Endpoints, ReplayContact, ReplayDevice
from sparsefed.benchmark.contacts import CONTACT_DTYPE, FinishedContacts
from sparsefed.benchmark.device_table import DeviceTable
from sparsefed.benchmark.overload import summarize_overload
from sparsefed.benchmark.sites import Sites
from sparsefed.benchmark.traffic import Traffic
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.protocol.tiers import TIERS
from tests.support.devices.device_doubles import create_square_manifest


async def test_late_load_process_sends_no_sheddable_contact():
    arrival = Arrival(ReplayDevice(0, b"", []), time.monotonic() - 1, is_sheddable=True)

    result = await ReplayContact(arrival, Endpoints([], None, 1.0), None).run()

    assert (result.has_failed, result.retry_count) == (True, 0)


def test_figures_cover_only_the_time_of_the_overload():
    contacts = np.zeros(7, CONTACT_DTYPE)
    contacts["start_time"] = 1, 10, 11, 12, 13, 14, 20
    contacts["is_sheddable"] = 0, 1, 1, 1, 0, 0, 1
    contacts["has_failed"] = 0, 0, 1, 1, 0, 1, 0
    contacts["retry_count"] = 0, 0, 0, 4, 0, 4, 0
    contacts["acknowledged_shell_count"] = 1, 0, 0, 0, 1, 0, 0
    contacts["contact_seconds"] = 1

    assert summarize_overload(contacts) == {
        "overload_offered_per_second": 0.5,
        "overload_answered_per_second": 0.2,
        "overload_unsent_count": 1,
        "overload_update_share": 0.5,
    }


def test_surplus_downloads_are_sheddable_and_do_not_return_as_turns():
    manifest, device_count = create_square_manifest(124), 3_000
    settings = Settings(daily_bytes=10**9, round_seconds=20, cohort_size=30)
    plan = create_plan(manifest, settings, dict.fromkeys(TIERS, device_count // len(TIERS)))
    table, sites = (
        DeviceTable(manifest, device_count),
        Sites(device_count, np.random.default_rng(0)),
    )
    checksums, numbers = np.zeros((1, manifest.shell_count), int), np.arange(device_count)
    traffic = Traffic(table, sites, Schedule(plan, 0.0), checksums, 10, numbers, 1)
    assert not traffic.create_round(0)["is_sheddable"].any()

    arrivals = traffic.create_round(1, surplus_count=500)
    shed = arrivals[arrivals["is_sheddable"]]
    contacts = np.zeros(len(shed), CONTACT_DTYPE)
    contacts["number"] = shed["device"]["number"]
    contacts["has_failed"] = contacts["is_sheddable"] = True
    traffic.record_contacts(FinishedContacts(contacts, shed["device"], []))

    assert len(shed) == 510
    assert shed["is_deferrable"].all()
    assert max(len(traffic.create_round(slot)) for slot in range(2, 20)) < 100
