"""Faults for a cluster on this machine. Delays affect only the traffic between its nodes."""

import itertools
import random
import time
from collections.abc import Sequence

from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.local_cluster.faults import FaultInjector, Nodes
from sparsefed.local_cluster.launcher import LocalCluster
from tools.slow_nodes.recording import FaultTimes
from tools.slow_nodes.report import WARM_UP_ROUND_COUNT

FAULTS = [
    f"{kind}:{role}"
    for kind in ("kill", "pause", "partition", "delay")
    for role in ("leader", "follower")
]

_FAULT_SECONDS = 15.0
_INTERVAL_SECONDS = 42.0
_DELAY_SECONDS = 0.3
_SITE_ROUND_TRIP_SECONDS = (0.04, 0.06, 0.08)
# Both check-ins and uploads are in progress in this part of a round.
_ROUND_SHARES = (0.1, 0.45)


class _TimedInjector(FaultInjector):
    def _hold(self) -> None:
        time.sleep(_FAULT_SECONDS)

    def _delay(self, victims: Nodes) -> None:
        pairs = [(victims[0].name, other.name) for other in self._list_others(victims)]
        self._cluster.set_delays(dict.fromkeys(pairs, _DELAY_SECONDS))
        self._hold()
        self._cluster.set_delays({})


def get_duration_seconds(fault_count: int, round_seconds: float) -> float:
    return (WARM_UP_ROUND_COUNT + 1) * round_seconds + fault_count * _INTERVAL_SECONDS


def separate_sites(cluster: LocalCluster) -> None:
    delays = {}
    pairs = itertools.combinations(cluster.nodes, 2)
    for (first, second), seconds in zip(pairs, _SITE_ROUND_TRIP_SECONDS, strict=True):
        delays[first, second] = delays[second, first] = seconds / 2
    cluster.set_delays(delays)


def inject_faults(cluster: LocalCluster, faults: Sequence[str], schedule: Schedule) -> FaultTimes:
    """A fault's role is that of the node's etcd member."""
    times: FaultTimes = {}
    round_seconds = schedule.plan.round_seconds
    for index, fault in enumerate(faults):
        slot = WARM_UP_ROUND_COUNT + 1 + round(index * _INTERVAL_SECONDS / round_seconds)
        start_time = schedule.get_slot_start(slot) + random.uniform(*_ROUND_SHARES) * round_seconds
        time.sleep(max(start_time - time.time(), 0))
        cluster.wait_until_ready()
        kind, role = fault.split(":")
        name = cluster.find_etcd_leader()
        if role == "follower":
            name = random.choice([other for other in cluster.nodes if other != name])
        times.setdefault(fault, []).append(time.time())
        _TimedInjector(cluster, seed=0).inject_fault(kind, [cluster.nodes[name]])
        cluster.start()
    return times
