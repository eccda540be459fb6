"""`sparsefed plan`."""

import argparse
from collections.abc import Iterator
from pathlib import Path

import msgspec
from rich import box
from rich.console import Console
from rich.table import Column, Table

from sparsefed.budget.breakdown import (
    MODEL_AGE_DAYS,
    OFFLINE_DAYS,
    TierBreakdown,
    compute_breakdown,
)
from sparsefed.budget.plan import Plan
from sparsefed.budget.privacy import RECOMMENDED_DEVICE_COUNT, PrivacyPlan
from sparsefed.simulation.scenario.setup import prepare_run
from sparsefed.units import SECONDS_PER_HOUR

_SECTIONS = (
    (
        ("Devices", "{0.device_count:,}"),
        ("Parameters held", "{0.parameter_count:,}"),
        ("Contacts a day", "{0.daily_contacts:,.1f}"),
        ("Updates a day", "{0.daily_updates:,.2f}"),
    ),
    (
        ("k (values per update)", "{0.nonzero_count:,}"),
        ("Update, bytes", "{0.upload_bytes:,.0f}"),
        ("Delta, moves per version", "{0.move_limit:,.1f}"),
        ("Delta, bytes per contact", "{0.download_bytes:,.0f}"),
    ),
    (
        ("Uplink, bytes a day", "{0.daily_uplink_bytes:,.0f}"),
        ("Downlink, bytes a day", "{0.daily_downlink_bytes:,.0f}"),
        ("Overhead, bytes a day", "{0.daily_overhead_bytes:,.0f}"),
        ("Reserve, bytes a day", "{0.daily_reserve_bytes:,.0f}"),
    ),
    (
        (f"Days to catch up, {OFFLINE_DAYS} days offline", "{0.offline_catch_up_days:.2f}"),
        (f"Days to catch up, new on day {MODEL_AGE_DAYS}", "{0.new_device_catch_up_days:.2f}"),
    ),
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "scenario", nargs="?", type=Path, metavar="SCENARIO", help="a scenario file (TOML)"
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def run_command(arguments: argparse.Namespace) -> int:
    setup = prepare_run(arguments.scenario)
    plan = setup.create_fleet_plan()
    breakdowns = {tier: compute_breakdown(setup.manifest, plan, tier) for tier in plan.tiers}
    if arguments.json:
        print(msgspec.json.encode({"plan": plan, "tiers": breakdowns}).decode())
        return 0
    print(
        f"Preset {setup.settings.preset}: {setup.manifest.parameter_count:,} parameters, "
        f"{plan.daily_bytes:,} bytes per device and day\n"
        f"{plan.rounds_per_day:,.1f} rounds a day of {plan.round_seconds:,.0f} s, "
        f"cohort {plan.cohort_size:,.0f}, quorum {plan.quorum:,}"
    )
    if plan.wide_round_share < 1 < plan.maximum_shell_count:
        print(f"Outer shells train in {plan.wide_round_share:.0%} of the rounds; bytes are means")
    if plan.privacy:
        print(*_describe_privacy(plan, plan.privacy), sep="\n")
    Console().print(_create_table(breakdowns))
    return 0


def _describe_privacy(plan: Plan, privacy: PrivacyPlan) -> Iterator[str]:
    device_count = sum(tier.device_count for tier in plan.tiers.values())
    hours = device_count / plan.cohort_size * plan.round_seconds / SECONDS_PER_HOUR
    yield f"Privacy: {privacy.describe()}"
    yield (
        f"{privacy.initial_share * device_count:,.0f} devices are spent after {hours:,.1f} hours, "
        f"and then {privacy.count_daily_updates(device_count):,.0f} a day. "
        "The table's uplink is that of a device that is not spent"
    )
    if device_count < RECOMMENDED_DEVICE_COUNT:
        yield f"Noise takes most of what training adds below {RECOMMENDED_DEVICE_COUNT:,} devices"


def _create_table(breakdowns: dict[int, TierBreakdown]) -> Table:
    columns = (Column(f"{tier} MB", justify="right") for tier in breakdowns)
    table = Table("Tier", *columns, box=box.SIMPLE)
    for section in _SECTIONS:
        for label, template in section:
            table.add_row(label, *map(template.format, breakdowns.values()))
        table.add_section()
    return table
