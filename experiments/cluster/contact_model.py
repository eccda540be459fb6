"""A model of a large fleet's contacts, with the real decision and the agent's real schedule.

    python -m experiments.cluster.contact_model

It follows a sample of the devices, without sockets. See journal/synchronization.md.

- `rollback`: how long a new version takes to reach devices that fail and are busy at random.
- `storm`: a share of the fleet boots after 6 hours. The nodes refuse what exceeds their capacity,
  without `Retry-After`, and everything for 10 s. An agent of 0.3.1 ignores the boot spread.
"""

import asyncio
import dataclasses
import heapq
import random
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from sparsefed import Host, Observer
from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.devices.records import DeviceRecord, Enrollment
from sparsefed.coordinator.fleet.records import Boot
from sparsefed.coordinator.gateway.check_in import decide_check_in
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.coordinator.gateway.ledger import advance_day
from sparsefed.device.schedule import ContactSchedule
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.messages import Action, CheckIn, ShellProgress
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.coordinator_harness import START_TIME, CoordinatorHarness

MANIFEST = create_manifest(ForecasterConfig(1_625_000))
SETTINGS = Settings(daily_bytes=10_000_000)
SAMPLE_COUNT = 10_000
CAPACITY = 3_000
FAILURE_SHARE, BUSY_SHARE = 0.1, 0.1
FAILURE_BUDGET_SHARE = 1e-4


class Device(Host):
    def __init__(self, view, rank, knows_spread=True):
        self.view, self.knows_spread, self.time = view, knows_spread, START_TIME
        self.record = DeviceRecord(Enrollment("", "", 128, rank))
        self.storage, self.generator = MemoryStorage(), random.Random(rank)
        self.boot()

    def get_uptime(self):
        return self.time

    get_wall_time = get_uptime

    def boot(self):
        self.schedule = ContactSchedule(self.storage, self, Observer(), self.generator)

    async def check_in(self):
        """Return whether the device has got an assignment."""
        day, number = int(self.time // SECONDS_PER_DAY), self.record.progress.transfer.number + 1
        view = dataclasses.replace(self.view, clock=replace(self.view.clock, day=day))
        message = CheckIn(0, None, number, day, 0, 0, (ShellProgress(0),))
        context, record = RequestContext(MANIFEST, view, self.time), advance_day(self.record, day)
        reply, record, _ = await decide_check_in(context, 0, record, message, None)
        self.record = record.replace_progress(selected_version=None)
        if not self.knows_spread:
            reply = dataclasses.replace(reply, boot_spread_seconds=0)
        self.schedule.adopt_regular_contact(reply)
        self.schedule.wait_for_regular_contact()
        return reply.action is Action.TRAIN

    def fail(self):
        self.schedule.back_off(0, FAILURE_BUDGET_SHARE, float("inf"), is_failover=True)


def create_view(view, device_count, pace):
    counts = {128: device_count, 256: 0, 512: 0}
    plan = create_plan(MANIFEST, SETTINGS, counts, pace=pace)
    return dataclasses.replace(
        view,
        head=replace(view.head, deadline=None),
        control=replace(view.control, device_counts=counts, plan=plan),
        clock=replace(view.clock, boots=dict.fromkeys("abc", Boot("", 0))),
    )


async def measure_rollback(view, ranks):
    hours = []
    for rank in ranks:
        device, has_arrived = Device(view, rank), False
        rollback_time = START_TIME + SECONDS_PER_HOUR * device.generator.uniform(10, 20)
        while not has_arrived:
            is_busy = device.generator.random() < BUSY_SHARE
            schedule = device.schedule
            device.time = schedule.get_busy_deadline() if is_busy else schedule.next_contact
            if device.generator.random() < FAILURE_SHARE:
                device.fail()
                continue
            await device.check_in()
            is_served = device.record.progress.due_time > device.time
            has_arrived = is_served and device.time > rollback_time
        hours.append((device.time - rollback_time) / SECONDS_PER_HOUR)
    return {
        "p99_hours": round(float(np.percentile(hours, 99)), 2),
        "last_hours": round(max(hours), 2),
    }


async def measure_storm(view, ranks, share, knows_spread):
    start_time, queue = START_TIME + 6 * SECONDS_PER_HOUR, []
    for rank in ranks:
        device = Device(view, rank, knows_spread)
        await device.check_in()
        device.time = start_time + device.generator.uniform(0, 90)
        device.boot()
        heapq.heappush(queue, (device.schedule.next_contact, rank, device))
    plan, device_count = view.control.plan, view.control.device_counts[128]
    spare_rate = CAPACITY - (1 - share) * plan.contacts_per_round / plan.round_seconds
    limit = spare_rate * len(ranks) / (share * device_count)
    credit, credit_time, seconds, counts = 0.0, start_time, [], Counter()
    while queue:
        time, rank, device = heapq.heappop(queue)
        device.time = time
        # A gateway queues a second of work. In a sample, that must be several contacts.
        credit, credit_time = min(credit + limit * (time - credit_time), max(limit, 10)), time
        if credit < 1 or 120 < time - start_time < 130:
            counts["failures"] += 1
            device.fail()
            heapq.heappush(queue, (device.schedule.next_contact, rank, device))
        else:
            credit -= 1
            counts["assignments"] += await device.check_in()
            seconds.append(time - start_time)
    shares = {name: round(count / len(ranks), 4) for name, count in counts.items()}
    return {"p99_seconds": round(np.percentile(seconds, 99)), **shares}


async def main():
    with tempfile.TemporaryDirectory() as directory:
        harness = await CoordinatorHarness.create(Path(directory), (), SETTINGS, MANIFEST)
        empty_view = await harness.read_view()
        await harness.context.metadata.close()
    for device_count in (1_000_000, 10_000_000):
        ranks = random.Random(0).sample(range(device_count), SAMPLE_COUNT)
        for pace in (Pace.NORMAL, Pace.SLOW):
            view = create_view(empty_view, device_count, pace)
            print("rollback", device_count, pace, await measure_rollback(view, ranks[:3_000]))
    view = create_view(empty_view, device_count, Pace.NORMAL)
    for share in (0.2, 1.0):
        for agent in ("0.4.0", "0.3.1"):
            print("storm", share, agent, await measure_storm(view, ranks, share, agent == "0.4.0"))


if __name__ == "__main__":
    asyncio.run(main())
