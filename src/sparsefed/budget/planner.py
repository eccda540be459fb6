"""Derives the round schedule and the byte limits from the budget and the fleet's size."""

import bisect
import math
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from sparsefed.budget.capacity import compute_private_contact_bytes
from sparsefed.budget.costs import (
    CONTACT_OVERHEAD_BYTES,
    PAYLOAD_EXPANSION,
    compute_contact_bytes,
    compute_mean_upload_bytes,
    compute_payload_expansion,
    compute_scheduled_bytes,
    estimate_download_bytes,
    get_shell_size,
)
from sparsefed.budget.pace import (
    FAST_ROUND_FACTOR,
    NORMAL_DAILY_CONTACTS,
    Pace,
    choose_fast_seconds,
    choose_settled_share,
    choose_slow_factor,
    compute_downlink_factor,
    is_pace_automatic,
    limit_daily_contacts,
    widen_dead_zone,
)
from sparsefed.budget.plan import Plan, ShellPlan, TierPlan
from sparsefed.budget.privacy import (
    count_version_updates,
    create_privacy_plan,
    derive_private_settings,
)
from sparsefed.budget.recipe import Downlink, Recipe
from sparsefed.budget.regularization import (
    compute_input_noise,
    count_first_day_nonzeros,
    count_small_model_nonzeros,
    regularize_recipe,
)
from sparsefed.budget.settings import (
    MAXIMUM_DAILY_BYTES,
    Settings,
    get_default_daily_bytes,
    get_mode,
)
from sparsefed.compression.update import bound_update_bytes
from sparsefed.errors import InputError
from sparsefed.model.fixed_point import SCALE
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.slack import (
    MINIMUM_CHANGED_DAILY_BYTES,
    MINIMUM_DAILY_BYTES,
    compute_borrowed_slack_bytes,
    compute_download_slack_bytes,
    compute_margin_bytes,
)
from sparsefed.protocol.tiers import TIERS, get_shell_count
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

MAXIMUM_COHORT_SIZE = 2_000
"""Larger cohorts load the coordinator and do not improve a version."""
SYNCHRONIZATION_SECONDS = 5 * SECONDS_PER_HOUR
"""A device with rarer turns downloads this often, so a rollback and its retries take 6 hours."""
QUORUM_SHARE = 0.4
WIDE_ROUND_SHARE = 0.25
"""Outer shells take nine tenths of a wide device's work and upload, for a few of the moves."""
_LARGE_PARAMETER_COUNT = 1_000_000  # Below this, a contact's overhead outweighs the outer shells.
_MOVE_RESOLUTION = 2.0**-10
_COHORT_TOLERANCE = 1e-9


def create_plan(
    manifest: Manifest,
    settings: Settings,
    device_counts: Mapping[int, int],
    participant_counts: Mapping[int, int] | None = None,
    pace: Pace = Pace.NORMAL,
) -> Plan:
    """Return the plan for a fleet with `device_counts[tier]` devices. Raises InputError.

    If only `participant_counts` of them send updates, the automatic quorum and pace follow those.
    """
    settings.check_ranges()
    if settings.budget_share is not None:
        return _plan_share(manifest, settings, device_counts, participant_counts, pace)
    pace = pace if is_pace_automatic(settings) else Pace.NORMAL
    plan = _plan_fleet(manifest, settings, device_counts, pace)
    if participant_counts is None:
        return plan
    if settings.round_seconds is None:
        # A small fleet's weight decay would erase the model during an outage of a large one.
        reduced_plan = _plan_fleet(manifest, settings, participant_counts, pace)
        return replace(reduced_plan, recipe=plan.recipe)
    cohort_size = sum(
        count / plan.tiers[tier].period_slots for tier, count in participant_counts.items()
    )
    return replace(plan, quorum=_choose_quorum(settings, cohort_size, participant_counts))


def _choose_quorum(settings: Settings, cohort_size: float, device_counts: Mapping[int, int]) -> int:
    device_count = sum(device_counts.values())
    if privacy := create_privacy_plan(settings, device_count):
        cohort_size = count_version_updates(privacy, cohort_size, device_count)
    quorum = settings.quorum or math.floor(QUORUM_SHARE * cohort_size)
    return max(quorum, settings.minimum_update_count or 1)


def _plan_share(
    manifest: Manifest,
    settings: Settings,
    device_counts: Mapping[int, int],
    participant_counts: Mapping[int, int] | None,
    pace: Pace,
) -> Plan:
    """Return the plan that the model would have alone, with its share as the whole budget."""
    share, minimum_tier = settings.budget_share or 1.0, settings.minimum_tier or 0
    daily_bytes = settings.daily_bytes or get_default_daily_bytes(manifest.parameter_count)

    def select_tiers(counts: Mapping[int, int]) -> dict[int, int]:
        return {tier: count if tier >= minimum_tier else 0 for tier, count in counts.items()}

    plan = create_plan(
        manifest,
        replace(settings, daily_bytes=max(int(share * daily_bytes), 1), budget_share=None),
        select_tiers(device_counts),
        participant_counts and select_tiers(participant_counts),
        pace,
    )
    return replace(plan, daily_bytes=daily_bytes, budget_share=share)


def _plan_fleet(
    manifest: Manifest, settings: Settings, device_counts: Mapping[int, int], pace: Pace
) -> Plan:
    device_count = sum(device_counts.values())
    settings = derive_private_settings(settings, manifest, device_count)
    planner = _Planner(manifest, settings, device_counts, pace)
    round_count, cohort_size = planner.choose_rounds()
    shortest_periods = planner.compute_shortest_periods(round_count)
    longest_period = max(shortest_periods.values())
    slow_factor = choose_slow_factor(round_count / longest_period) if pace == Pace.SLOW else 1
    round_seconds = slow_factor * (settings.round_seconds or SECONDS_PER_DAY / round_count)
    # All tiers are slowed equally, to `cohort_size`.
    factor = planner.compute_cohort_size(round_count) / cohort_size if cohort_size else 1.0
    periods = {tier: factor * period for tier, period in shortest_periods.items()}
    contacts_per_turn = _count_contacts_per_turn(factor * longest_period * round_seconds, factor)
    contact_periods = {tier: period / contacts_per_turn for tier, period in periods.items()}
    downlink_factor = compute_downlink_factor(pace, planner.fast_seconds, planner.daily_bytes)
    recipe = planner.complete_recipe()
    if pace == Pace.SLOW and contacts_per_turn > 1:
        downlink_bytes = sum(map(planner.get_downlink_bytes, range(manifest.shell_count)))
        downlink_factor = choose_settled_share(downlink_bytes / slow_factor)
        if settings.recipe is None:
            recipe = replace(recipe, dead_zone=widen_dead_zone(recipe.dead_zone, downlink_factor))
    reduced_limits = planner.limit_contacts(Pace.REDUCED)
    return Plan(
        daily_bytes=planner.daily_bytes,
        round_seconds=round_seconds,
        quorum=_choose_quorum(settings, cohort_size, device_counts),
        contact_overhead_bytes=CONTACT_OVERHEAD_BYTES,
        maximum_shell_count=max(planner.shell_counts.values()),
        tiers={
            tier: TierPlan(
                device_count=planner.device_counts[tier],
                period_slots=periods[tier],
                later_period_seconds=SECONDS_PER_DAY / reduced_limits[tier]
                if pace == Pace.FAST
                else None,
            )
            for tier in TIERS
        },
        shells=[
            planner.plan_shell(shell, downlink_factor / round_count, contact_periods)
            for shell in range(manifest.shell_count)
        ],
        recipe=recipe,
        pace=pace,
        contacts_per_turn=contacts_per_turn,
        fast_seconds=planner.fast_seconds,
        input_noise=compute_input_noise(device_count),
        wide_round_share=planner.wide_round_share,
        minimum_update_count=settings.minimum_update_count or 0,
        privacy=create_privacy_plan(settings, device_count),
    )


def _count_contacts_per_turn(period_seconds: float, affordable_count: float) -> int:
    """An integer, so that an enrollment rarely changes which devices have turns."""
    required_count = math.ceil(period_seconds / SYNCHRONIZATION_SECONDS - _COHORT_TOLERANCE)
    return max(min(required_count, math.floor(affordable_count + _COHORT_TOLERANCE)), 1)


def check_cohort_size(plan: Plan, settings: Settings) -> None:
    """Raise InputError if the fleet cannot afford the cohort at the chosen round length.

    `create_plan` selects fewer devices instead, because a fleet that is enrolling still grows.
    """
    fleet_size = sum(tier.device_count for tier in plan.tiers.values())
    if settings.cohort_size and plan.cohort_size * (1 + 1e-6) < settings.cohort_size <= fleet_size:
        raise InputError(
            f"cohort_size {settings.cohort_size:,} does not fit round_seconds "
            f"{plan.round_seconds:g}: {fleet_size:,} devices can afford "
            f"{plan.cohort_size * plan.rounds_per_day:,.0f} contacts a day, which is "
            f"{plan.cohort_size:,.1f} in each of {plan.rounds_per_day:,.1f} rounds"
        )


def check_upload_budget(plan: Plan, *, is_new_cluster: bool = False) -> None:
    """Raise InputError if no device could ever get an assignment, or send a nonzero update.

    `create_plan` counts the expected size of an upload, but a gateway needs room for its bound.
    """
    if not plan.shells[0].norm_bound:
        raise InputError(
            f"norm_bound {plan.recipe.norm_bound} rounds to 0 in units of {1 / SCALE:.1e}"
        )
    contact_bytes = math.ceil(compute_contact_bytes(plan.shells[0].upload_bytes))
    margin_bytes = compute_margin_bytes(plan.daily_bytes)
    if plan.budget_share < 1:  # Each share leaves its part of the whole budget's slack.
        margin_bytes = compute_download_slack_bytes(plan.daily_bytes)
        margin_bytes -= compute_borrowed_slack_bytes(plan.daily_bytes, plan.share_bytes, True)
        plan = replace(plan, daily_bytes=plan.share_bytes)
    if contact_bytes + margin_bytes > plan.daily_bytes:
        raise InputError(
            f"daily_bytes {plan.daily_bytes:,} does not pay for one contact: "
            f"{contact_bytes:,} bytes with the largest upload of the narrowest slice + "
            f"{margin_bytes:,} of the wire meter's margin = {contact_bytes + margin_bytes:,}"
        )
    minimum_bytes = MINIMUM_DAILY_BYTES if is_new_cluster else MINIMUM_CHANGED_DAILY_BYTES
    if plan.daily_bytes < minimum_bytes:
        raise InputError(
            f"daily_bytes {plan.daily_bytes:,} does not pay for one contact with the "
            f"retransmissions after a link failure; the minimum is {minimum_bytes:,}"
        )
    private_bytes = compute_private_contact_bytes(plan.daily_bytes, plan.shells[0].upload_bytes)
    if plan.privacy and private_bytes > plan.daily_bytes:
        raise InputError(
            f"daily_bytes {plan.daily_bytes:,} does not pay for a randomized update of "
            f"{plan.shells[0].upload_bytes:,} bytes, which needs at least {private_bytes:,} with "
            "its retransmissions through a load balancer"
        )


class _Planner:
    """The arithmetic for one configuration. Counts of rounds and contacts are per day."""

    def __init__(
        self, manifest: Manifest, settings: Settings, device_counts: Mapping[int, int], pace: Pace
    ) -> None:
        self._manifest = manifest
        self._settings = settings
        self.recipe = regularize_recipe(
            settings.get_recipe(), manifest, sum(device_counts.values())
        )
        self.daily_bytes = settings.daily_bytes or get_default_daily_bytes(manifest.parameter_count)
        if not get_mode(settings.preset).has_budget:
            self.daily_bytes = MAXIMUM_DAILY_BYTES
        self._payload_expansion = compute_payload_expansion(self.daily_bytes)
        self.device_counts = {tier: device_counts.get(tier, 0) for tier in TIERS}
        self.shell_counts = {
            tier: min(get_shell_count(tier, manifest), self.recipe.maximum_shell_count)
            for tier in TIERS
        }
        is_large = manifest.parameter_count >= _LARGE_PARAMETER_COUNT
        has_few_outer_moves = is_large and self.recipe.downlink != Downlink.EXACT
        self.wide_round_share = (
            WIDE_ROUND_SHARE if has_few_outer_moves and is_pace_automatic(settings) else 1.0
        )
        self._fleet_size = sum(self.device_counts.values())
        self._pace = pace
        self.fast_seconds = choose_fast_seconds(
            self.daily_bytes,
            min(self._count_affordable_contacts(tier, Pace.FAST) for tier in TIERS),
        )
        self.limit_contacts(Pace.NORMAL)  # Rejects a budget that is too small at any pace.
        self._contact_limits = self.limit_contacts(pace)
        round_factor = FAST_ROUND_FACTOR if pace == Pace.FAST else 1
        self._shortest_round_seconds = max(round_factor * self.recipe.shortest_round_seconds, 1)

    def limit_contacts(self, pace: Pace) -> dict[int, float]:
        return {
            tier: limit_daily_contacts(
                self._settings,
                pace,
                self.fast_seconds,
                self.daily_bytes,
                self._count_affordable_contacts(tier, pace),
            )
            for tier in TIERS
        }

    def choose_rounds(self) -> tuple[float, float]:
        """Return the most rounds that keep the cohort large enough, and the cohort's size."""
        settings = self._settings
        round_count = SECONDS_PER_DAY / (settings.round_seconds or self._shortest_round_seconds)
        required_size = settings.cohort_size or max(
            min(self.recipe.minimum_cohort_size, self._fleet_size / 4),
            max(settings.quorum or 0, settings.minimum_update_count or 0) / (2 * QUORUM_SHARE),
        )
        if settings.round_seconds is None:
            supplied_size = min(required_size, self._fleet_size)
            if self.compute_cohort_size(1) < supplied_size * (1 - _COHORT_TOLERANCE):
                # A round lasts at most a day, and every accepted budget pays for a contact a day.
                limits = self._contact_limits
                self._contact_limits = {tier: max(limit, 1.0) for tier, limit in limits.items()}
            round_count = self._limit_rounds(round_count, supplied_size)
        affordable_size = self.compute_cohort_size(round_count)
        if settings.cohort_size is None:
            return round_count, min(affordable_size, max(MAXIMUM_COHORT_SIZE, required_size))
        return round_count, min(affordable_size, settings.cohort_size)

    def compute_shortest_periods(self, round_count: float) -> dict[int, float]:
        """Return, by tier, the fewest rounds from one contact of a device to the next."""
        return {tier: max(round_count / limit, 1.0) for tier, limit in self._contact_limits.items()}

    def plan_shell(self, shell: int, day_share: float, periods: Mapping[int, float]) -> ShellPlan:
        """A version gets `day_share` of a day's downloads. `periods` are those of the contacts."""
        # The tier that synchronizes most often pays most per version.
        holder_periods = [periods[tier] for tier in TIERS if self.shell_counts[tier] > shell]
        period = min(holder_periods, default=1.0)
        size = get_shell_size(self._manifest, shell)

        def estimate_version_bytes(move_limit: float) -> float:
            downlink = self.recipe.downlink
            return (
                estimate_download_bytes(self._manifest, downlink, shell, move_limit, period)
                / period
            )

        def find_move_limit(expansion: float) -> float:
            byte_limit = self.get_downlink_bytes(shell) / expansion * day_share
            return _MOVE_RESOLUTION * bisect.bisect(
                range(1, round(size / _MOVE_RESOLUTION) + 1),
                byte_limit,
                key=lambda count: estimate_version_bytes(count * _MOVE_RESOLUTION),
            )

        # The headers of smaller segments must not freeze a shell. The reserve then pays for them.
        move_limit = find_move_limit(self._payload_expansion) or find_move_limit(PAYLOAD_EXPANSION)
        return ShellPlan(
            move_limit=size if self.recipe.downlink == Downlink.EXACT else move_limit,
            version_bytes=estimate_version_bytes(move_limit),
            nonzero_count=self._count_nonzeros(shell + 1, self._pace),
            upload_bytes=self._bound_upload_bytes(shell + 1, self._pace),
            norm_bound=round(self.recipe.norm_bound * SCALE),
        )

    def complete_recipe(self) -> Recipe:
        contact_limit = self.recipe.maximum_daily_contacts or NORMAL_DAILY_CONTACTS
        return replace(self.recipe, maximum_daily_contacts=contact_limit, fixed_names=UNSET)

    def _count_nonzeros(self, shell_count: int, pace: Pace) -> int:
        count = math.ceil(self.recipe.uplink_density * self._manifest.shell_bounds[shell_count])
        count = max(
            count,
            count_small_model_nonzeros(self.recipe, self._manifest, shell_count, self.daily_bytes),
        )
        first_day_count = count_first_day_nonzeros(self.recipe, self._manifest, self.daily_bytes)
        return max(count, first_day_count) if pace.is_first_day else count

    def _bound_upload_bytes(self, shell_count: int, pace: Pace) -> int:
        nonzero_count = self._count_nonzeros(shell_count, pace)
        compression = self.recipe.compression
        return bound_update_bytes(self._manifest, shell_count, compression, nonzero_count)

    def get_downlink_bytes(self, shell: int) -> float:
        """Return the daily wire bytes for one shell's deltas."""
        is_held = shell < self.recipe.maximum_shell_count
        return self.daily_bytes * self.recipe.downlink_shares[shell] if is_held else 0.0

    def _count_affordable_contacts(self, tier: int, pace: Pace) -> float:
        shell_count = self.shell_counts[tier]
        downlink_bytes = sum(map(self.get_downlink_bytes, range(shell_count)))
        upload_bytes = compute_mean_upload_bytes(
            self._bound_upload_bytes(1, pace),
            self._bound_upload_bytes(shell_count, pace),
            self.wide_round_share,
        )
        # The ledger charges the bound, and the wire carries the expected size.
        expected_bytes = self.recipe.upload_size_share * upload_bytes
        contact_bytes = max(compute_contact_bytes(expected_bytes), PAYLOAD_EXPANSION * upload_bytes)
        scheduled_bytes = compute_scheduled_bytes(self.daily_bytes)
        # If only the headers of smaller segments do not fit, the device sends a smaller update.
        if scheduled_bytes - downlink_bytes < contact_bytes and not pace.is_first_day:
            reserve_bytes = self.daily_bytes - scheduled_bytes
            raise InputError(
                f"daily_bytes {self.daily_bytes:,} does not pay for one contact a day in the "
                f"{tier} MB tier: {CONTACT_OVERHEAD_BYTES:,} bytes of overhead + "
                f"{contact_bytes - CONTACT_OVERHEAD_BYTES:,.0f} of upload + "
                f"{downlink_bytes:,.0f} of downloads + {reserve_bytes:,.0f} of reserve = "
                f"{contact_bytes + downlink_bytes + reserve_bytes:,.0f}"
            )
        wire_bytes = compute_contact_bytes(expected_bytes, self._payload_expansion)
        # Unused bytes do not carry over, so a fraction of a contact cannot be spent.
        contact_count = (scheduled_bytes - downlink_bytes) // max(wire_bytes, contact_bytes)
        return max(contact_count, 1)  # The reserve pays for the first day's larger update.

    def compute_cohort_size(self, round_count: float) -> float:
        """Return the largest cohort that the fleet can supply for `round_count` rounds."""
        return sum(
            self.device_counts[tier] * min(limit / round_count, 1.0)
            for tier, limit in self._contact_limits.items()
        )

    def _limit_rounds(self, round_count: float, cohort_size: float) -> float:
        """Return the most rounds, up to `round_count`, for which the fleet supplies the cohort."""
        lengths = range(math.ceil(SECONDS_PER_DAY / round_count), SECONDS_PER_DAY + 1)
        index = bisect.bisect_left(
            lengths,
            cohort_size * (1 - _COHORT_TOLERANCE),
            key=lambda seconds: self.compute_cohort_size(SECONDS_PER_DAY / seconds),
        )
        return SECONDS_PER_DAY / lengths[index]
