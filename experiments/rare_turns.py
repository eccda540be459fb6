"""What the rules for a large fleet do to learning. See journal/synchronization.md.

    python -m experiments.rare_turns turns|cohort|settled|expiry|minority SOURCE CACHE --seed 1

SOURCE is `builtin` or a scenario's directory. Training is real, on shell 0. Devices share the
source's series, so the recipe is that of a fleet with so many devices. Pace and move limits are
those of 1,000,000 devices.
"""

import argparse
import copy
import json
import math
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from sparsefed import budget
from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import encode_dense
from sparsefed.forecasting import candidates
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.scenario.setup import create_recipe_manifest
from sparsefed.units import SECONDS_PER_DAY
from tools.learning.compiled import CompiledFederation
from tools.learning.pool import load_cached_dataset

SERIES_COUNT = 512
COHORT_SIZE = 32
TIER = TIERS[0]
SETTINGS = Settings(daily_bytes=10_000_000)
RELEASED_CONTACT_SLOTS = 120  # 0.3.1 gave 1,000,000 devices 4 contacts in 480 rounds, at any pace.


class LargeFleet(CompiledFederation):
    def set_pace(self, pace: Pace) -> None:
        plan = create_plan(self.manifest, SETTINGS, dict.fromkeys(TIERS, 333_333), pace=pace)
        own = self.create_plan(pace=pace)
        recipe = msgspec.structs.replace(own.recipe, dead_zone=plan.recipe.dead_zone)
        self.plan = msgspec.structs.replace(plan, recipe=recipe, input_noise=own.input_noise)

    def run_rounds(self, count: int, cohort_size: int, period: int | None) -> None:
        """A device has a turn every `period` rounds. None: only one, with an empty residual."""
        for _ in range(count):
            published = self._compute_weights(self.version)[: self._get_size(TIER)]
            first_rank = cohort_size * (self.version % period if period else self.version)
            for rank in range(first_rank, first_rank + cohort_size):
                residual = np.zeros(len(published), np.int32)
                residual = self.residuals.setdefault(rank, residual) if period else residual
                self._send_update(TIER, rank, residual, published)
            self.update_counts[0] = cohort_size
            self._publish()

    def measure_gain(self) -> float:
        for versions in self.held_versions.values():
            versions[:] = self.version
        return round(self.evaluate()["gain"], 2)


def create_fleet(arguments, parameter_count: int, device_count: int = 0) -> LargeFleet:
    options = arguments.source, arguments.seed, SERIES_COUNT, 0.75, 1.0
    dataset, pool = load_cached_dataset(arguments.cache, *options)
    config = replace(dataset.config, parameter_count=parameter_count)
    manifest = create_recipe_manifest(config, arguments.seed, SETTINGS.get_recipe())
    count = device_count or len(dataset.training_sets)
    fleet = LargeFleet(pool, dataset, manifest, SETTINGS, count, arguments.seed)
    if not device_count:
        fleet.set_pace(Pace.NORMAL)
    return fleet


def measure_curve(fleet: LargeFleet, versions: list[int], *options) -> dict[int, float]:
    gains = {}
    for version in versions:
        fleet.run_rounds(version - fleet.version, *options)
        gains[version] = fleet.measure_gain()
    return gains


def compare_turns(arguments: argparse.Namespace):
    for period in (20, 120, 400, None):
        fleet = create_fleet(arguments, 162_500)
        yield {"period": period, "gains": measure_curve(fleet, [40, 400, 800], COHORT_SIZE, period)}


def compare_cohorts(arguments: argparse.Namespace):
    for size in (125, 500, 2_000, 8_333):
        fleet = create_fleet(arguments, 162_500)
        yield {"cohort_size": size, "gains": measure_curve(fleet, [10, 20], size, None)}


def compare_settled_paces(arguments: argparse.Namespace):
    """Train for half a day at the normal pace, and for a day at either release's slow pace."""
    fleet = create_fleet(arguments, 1_625_000)
    fleet.run_rounds(240, COHORT_SIZE // 2, RELEASED_CONTACT_SLOTS // 2)
    yield {"pace": "before", "gains": [fleet.measure_gain()]}
    start = copy.deepcopy((fleet.state, fleet.version, fleet.lattices, fleet.residuals))
    for factor in (None, *arguments.dead_zone_factors):
        name, pace = (f"slow {factor}", Pace.SLOW) if factor else ("released", Pace.NORMAL)
        budget.pace._SETTLED_DEAD_ZONE_FACTOR = factor or 1
        fleet.state, fleet.version, fleet.lattices, fleet.residuals = copy.deepcopy(start)
        fleet.measure_gain()
        fleet.set_pace(pace)
        slots = RELEASED_CONTACT_SLOTS if name == "released" else fleet.plan.get_contact_slots(TIER)
        contact_count, gains, sizes = fleet.plan.rounds_per_day / slots, [], []
        for _ in range(round(contact_count)):
            held = fleet.state.lattice.copy()
            fleet.run_rounds(round(slots), COHORT_SIZE // 2, round(slots))
            sizes.append(len(encode_dense(fleet.state.lattice - held)))
            gains.append(fleet.measure_gain())
        yield {"pace": name, "gains": gains, "daily_bytes": round(contact_count * np.mean(sizes))}


def compare_expiry(arguments: argparse.Namespace):
    """The planner's own fast pace, with and without making up for turns after three rounds."""
    for round_count in (math.inf, 3):
        fleet, due_slots, gains = create_fleet(arguments, 162_500, arguments.device_count), {}, {}
        for slot in range(1, 31):
            fleet.run_until(slot * fleet.plan.round_seconds / SECONDS_PER_DAY)
            due_slots = {device: due_slots.get(device, slot) for device in fleet.due_devices}
            fleet.due_devices = {d for d, due in due_slots.items() if slot + 1 - due < round_count}
            if slot % 10 == 0:
                gains[slot] = round(fleet.evaluate()["gain"], 2)
        yield {"device_count": arguments.device_count, "expires": round_count == 3, "gains": gains}


def compare_minorities(arguments: argparse.Namespace):
    """After 400 versions, a few devices train alone for 8 hours, as after an outage."""
    for device_count in (6, 12):
        fleet = create_fleet(arguments, 162_500)
        gains = measure_curve(fleet, [400], COHORT_SIZE // 2, 20)
        # At 32 contacts a day, each has 11 turns.
        gains |= measure_curve(fleet, [400 + 11 * device_count // 3], 3, device_count // 3)
        yield {"device_count": device_count, "gains": gains}


def main() -> None:
    comparisons = {
        "turns": compare_turns,
        "cohort": compare_cohorts,
        "settled": compare_settled_paces,
        "expiry": compare_expiry,
        "minority": compare_minorities,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparison", choices=comparisons)
    parser.add_argument("source")
    parser.add_argument("cache", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--device-count", type=int, default=4_000, help="for expiry")
    parser.add_argument("--dead-zone-factors", type=float, nargs="+", default=[1, 1.25])
    arguments = parser.parse_args()
    candidates.BATCH_SIZE = 256  # Only evaluation uses it.
    for result in comparisons[arguments.comparison](arguments):
        print(
            json.dumps({"source": arguments.source, "seed": arguments.seed, **result}), flush=True
        )


if __name__ == "__main__":
    main()
