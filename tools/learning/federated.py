"""Federated training without sockets, with the product's model, codec, planner and optimizer.

Devices follow the planner's schedule, which pays for the overhead of every contact. A device that
is offline makes up for its turn later, and is evaluated with the version of its last contact, or
without a model before it has a trained one.
"""

import math
from functools import cached_property, partial

import numpy as np

from sparsefed.aggregation.optimizer import apply_sums, create_state
from sparsefed.aggregation.publication import select_moves
from sparsefed.budget import pace
from sparsefed.budget.costs import compute_contact_bytes
from sparsefed.budget.planner import create_plan
from sparsefed.budget.recipe import Downlink
from sparsefed.compression.codec import add_payload, encode_dense
from sparsefed.compression.update import compress_update
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.quantiles.training import compute_correction_gradients
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.forecasting.training import draw_steps, train_slice
from sparsefed.model.fixed_point import to_fixed_point
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.scenario.availability import Availability
from sparsefed.simulation.scenario.definition import FleetSection
from sparsefed.units import SECONDS_PER_DAY

TIER_SHARES = (0.40, 0.35, 0.25)
FLEET = FleetSection()
CONTACT_PROBABILITY = 0.96  # The other contacts of an online device fail.
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2  # Spreads the faulty devices evenly over the ranks.


class Federation:
    """A coordinator and a fleet. Devices reuse the dataset's series if it has fewer."""

    flipped_share = 0.0
    """Of the devices, which send the negative of their change. Nothing quarantines them here."""

    def __init__(self, dataset, manifest, settings, device_count, seed, faulty_share=0.0) -> None:
        self.dataset, self.manifest = dataset, manifest
        counts = {t: round(device_count * s) for t, s in zip(TIERS, TIER_SHARES, strict=True)}
        self.create_plan = partial(create_plan, manifest, settings, counts)
        self._set_pace(pace.Pace.FAST, 0.0)
        self.state = create_state(manifest)
        self.generator = np.random.default_rng(seed)
        self.order = self.generator.permutation(len(dataset.training_sets))
        self.availabilities = {
            (tier, rank): Availability(
                FLEET.availability, (), np.random.default_rng([seed, tier, rank])
            )
            for tier, count in counts.items()
            for rank in range(count)
        }
        self.due_devices = set()
        self.multipliers = ForecasterConfig.from_manifest(manifest).multipliers
        self.faulty_share = faulty_share
        self.version = 0
        self.lattices = {0: self.state.lattice.copy()}
        self.chain_bytes = [np.zeros(manifest.shell_count)]
        self.held_versions = {tier: np.zeros(count, int) for tier, count in counts.items()}
        self.residuals = {}
        self.sums = np.zeros(manifest.parameter_count, np.int64)
        self.update_counts = [0] * manifest.shell_count
        # Measured on the first device of each tier.
        self.sampled_bytes = dict.fromkeys(TIERS, 0.0)

    @cached_property
    def examples(self) -> list:
        return [create_examples(data.series) for data in self.dataset.training_sets]

    def run_until(self, day: float) -> None:
        while (end := self.schedule.get_slot_start(self.slot + 1)) <= day * SECONDS_PER_DAY + 1e-3:
            weights = self._compute_weights(self.version)
            for tier, tier_plan in self.plan.tiers.items():
                rate = tier_plan.device_count / tier_plan.period_slots
                positions = range(int(self.slot * rate), int((self.slot + 1) * rate))
                self.due_devices |= {(tier, p % tier_plan.device_count) for p in positions}
            for device in sorted(self.due_devices):
                if self.availabilities[device].is_online(end):
                    self.due_devices.remove(device)
                    if self.generator.random() < CONTACT_PROBABILITY:
                        self._run_contact(*device, weights)
            if self.update_counts[0] >= self.plan.quorum:
                self._publish()
            self.slot += 1
            training_seconds = self.version * self.plan.round_seconds
            if self.plan.pace == pace.Pace.FAST and training_seconds >= self.plan.fast_seconds:
                self._set_pace(pace.Pace.REDUCED, end)
            elif self.plan.pace == pace.Pace.REDUCED and end >= SECONDS_PER_DAY:
                self._set_pace(pace.Pace.NORMAL, end)

    def evaluate(self, tiers=TIERS, is_guarded: bool = True) -> dict:
        """Return the quality of the devices of `tiers`, as if spread over the test series."""
        networks = (
            self.create_network(tier, version) if version else None
            for tier, version in self.list_held_versions(tiers)
        )
        pairs = zip(self.dataset.test_sets, networks, strict=True)
        return self.dataset.summarize([test.compute_forecasts(n, is_guarded) for test, n in pairs])

    def evaluate_surges(self) -> dict:
        pairs = zip(self.dataset.test_sets, self.create_surge_networks(), strict=True)
        return self.dataset.summarize_surges([test.compute_surges(n) for test, n in pairs])

    def create_network(self, tier: int, version: int) -> Network:
        return Network(
            self._compute_tensors(tier, version), self._get_shell_count(tier), self.multipliers
        )

    def create_surge_networks(self) -> list[SurgeNetwork | None]:
        """Return the surge network that the device of each test series holds."""
        return [
            SurgeNetwork.from_tensors(self._compute_tensors(tier, version)) if version else None
            for tier, version in self.list_held_versions(TIERS)
        ]

    def _set_pace(self, next_pace: pace.Pace, time: float) -> None:
        plan = self.create_plan(pace=next_pace)
        self.plan, self.schedule, self.slot = plan, Schedule(plan, time), 0

    def _compute_weights(self, version: int) -> np.ndarray:
        return compute_weights(self.manifest, self.lattices[version])

    def list_held_versions(self, tiers) -> list[tuple[int, int]]:
        """Return the tier and version of each test series."""
        held = [(tier, version) for tier in tiers for version in self.held_versions[tier]]
        test_count = len(self.dataset.test_sets)
        positions = np.argsort(self.order[self.order < test_count])
        return [held[position * len(held) // test_count] for position in positions]

    def _compute_tensors(self, tier: int, version: int) -> dict:
        weights = compute_weights(self.manifest, self.lattices[version][: self._get_size(tier)])
        return unflatten_slice(self.manifest, weights, self._get_shell_count(tier))

    def _get_shell_count(self, tier: int) -> int:
        return min(TIERS.index(tier) + 1, self.plan.maximum_shell_count)

    def _count_trained_shells(self, tier: int) -> int:
        return min(self._get_shell_count(tier), self.plan.count_trained_shells(self.version))

    def _get_size(self, tier: int) -> int:
        return self.manifest.shell_bounds[self._get_shell_count(tier)]

    def _run_contact(self, tier: int, rank: int, published: np.ndarray) -> None:
        shell_count = self._count_trained_shells(tier)
        size = self.manifest.shell_bounds[shell_count]
        if (tier, rank) not in self.residuals:
            self.residuals[tier, rank] = np.zeros(self._get_size(tier), np.int32)
        residual = self.residuals[tier, rank][:size]
        upload_bytes = self._send_update(tier, rank, residual, published[:size])
        for shell in range(shell_count):
            self.update_counts[shell] += 1
        if rank == 0:
            download_bytes = self._measure_download(tier, self.held_versions[tier][rank])
            self.sampled_bytes[tier] += compute_contact_bytes(upload_bytes + download_bytes)
        self.held_versions[tier][rank] = self.version

    def _send_update(self, tier: int, rank: int, residual: np.ndarray, published) -> int:
        """Train, move an update from `residual` to the sums, and return its size in bytes."""
        recipe, size = self.plan.recipe, len(residual)
        shell_plan = self.plan.shells[self._count_trained_shells(tier) - 1]
        if rank * GOLDEN_RATIO % 1 >= 1 - self.faulty_share:
            residual[:] = self.generator.integers(-(2**29), 2**29, size)
        else:
            sign = -1 if rank * GOLDEN_RATIO % 1 < self.flipped_share else 1
            residual += sign * to_fixed_point(self._train(tier, rank, published))
        payload = compress_update(
            residual,
            self.manifest,
            recipe.compression,
            shell_plan.nonzero_count,
            shell_plan.norm_bound,
        )
        add_payload(residual, payload, -1)
        add_payload(self.sums, payload)
        return len(payload)

    def _draw_assignment(self, tier: int, rank: int) -> tuple[int, int, float, int]:
        """Return the device's series index, step count, learning rate and seed."""
        recipe = self.plan.recipe
        earlier_count = sum(len(self.held_versions[other]) for other in TIERS if other < tier)
        index = self.order[(earlier_count + rank) % len(self.order)]
        # A slow device stops at the deadline.
        seconds = FLEET.training_seconds * self.generator.lognormal(0, 0.5)
        fitting_count = int(recipe.step_count * (0.91 * self.plan.round_seconds - 3) / seconds) - 1
        step_count = min(max(fitting_count, 1), recipe.step_count)
        rate = recipe.learning_rate * self.dataset.config.design.rate_factor
        return index, step_count, rate, self.generator.integers(2**32)

    def _train(self, tier: int, rank: int, published: np.ndarray) -> np.ndarray:
        index, step_count, rate, seed = self._draw_assignment(tier, rank)
        training_sets, shell_count = self.dataset.training_sets, self._count_trained_shells(tier)
        weights = published.copy()
        tensors = unflatten_slice(self.manifest, weights, shell_count)
        network = Network(tensors, shell_count, self.multipliers)
        data, input_noise = training_sets[index], self.plan.input_noise
        correction_gradients = compute_correction_gradients(network, data, input_noise, seed)
        steps = draw_steps(data, step_count, input_noise, seed)
        surge = SurgeNetwork.from_tensors(tensors)
        surge_step = surge and (surge, surge.compute_gradients(self.examples[index], seed))
        train_slice(network, steps, surge_step, rate, lambda: True, correction_gradients)
        return weights - published

    def _measure_download(self, tier: int, held_version: int) -> float:
        if self.plan.recipe.downlink == Downlink.TERNARY:
            shell_bytes = self.chain_bytes[self.version] - self.chain_bytes[held_version]
            return shell_bytes[: self._get_shell_count(tier)].sum()
        difference = self.state.lattice - self.lattices[held_version]
        return len(encode_dense(difference[: self._get_size(tier)]))

    def _apply_sums(self) -> np.ndarray:
        """Return the lattice of the next version."""
        state, manifest = self.state, self.manifest
        apply_sums(state, manifest, self.plan.recipe, self.version, self.sums, self.update_counts)
        payloads = select_moves(state, manifest, self.plan, self.version)
        for start, payload in zip(manifest.shell_bounds, payloads, strict=False):
            add_payload(state.lattice[start:], payload)
        self.chain_bytes.append(self.chain_bytes[-1] + [len(payload) for payload in payloads])
        return state.lattice.copy()

    def _publish(self) -> None:
        published = self._apply_sums()
        self.sums[:] = 0
        self.update_counts = [0] * self.manifest.shell_count
        self.version += 1
        held = set(np.concatenate(list(self.held_versions.values())).tolist())
        self.lattices = {v: lattice for v, lattice in self.lattices.items() if v in held}
        self.lattices[self.version] = published
