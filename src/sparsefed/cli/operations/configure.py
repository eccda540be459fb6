"""`sparsefed configure`."""

import argparse
import contextlib
import sys
from collections.abc import Callable, Iterable
from typing import get_args

from sparsefed.budget.settings import MAXIMUM_CONTROL_SHARE
from sparsefed.cli.options import (
    SETTING_OPTIONS,
    add_config_argument,
    add_model_name_argument,
    connect_operator,
    format_option,
    parse_version,
)
from sparsefed.cli.site_options import (
    add_site_arguments,
    change_pin,
    check_pin,
    configure_site,
    get_site_changes,
    save_restrictions,
)
from sparsefed.coordinator.rollouts.records import FLEET_PIN, Gate
from sparsefed.errors import InputError
from sparsefed.protocol.widening import DEFAULT_WIDENING, WIDENINGS

_AUTOMATIC = "auto"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)
    parser.epilog = "Without a setting, the command prints the current values."
    add_setting_arguments(parser)
    parser.add_argument(
        "--budget-share", type=float, metavar="X", help="with --model: its part of the budget"
    )
    add_widening_argument(parser, f"in the fleet or at --site (default: {DEFAULT_WIDENING})")
    parser.add_argument(
        "--pin-version",
        type=parse_version,
        metavar=f"VERSION|{_AUTOMATIC}",
        help="the version or tag that forecasts at --site, or at all sites without a pin",
    )
    parser.add_argument(
        "--gate",
        choices=get_args(Gate),
        help="whether devices compare a new version before they forecast with it (default: auto, "
        "which is on in a large enough fleet)",
    )
    parser.add_argument(
        "--control-share",
        type=_parse_share,
        default=argparse.SUPPRESS,
        metavar=f"X|{_AUTOMATIC}",
        help="the share of the devices in control groups, for 'status --impact': half forecast "
        "without a version, and half widen on the present load (default: none, and no reports)",
    )
    add_site_arguments(parser)


def add_round_arguments(parser: argparse.ArgumentParser, names: Iterable[str]) -> None:
    """Add the options for these `names` of `SETTING_OPTIONS`."""
    for name in names:
        parse_number, description = SETTING_OPTIONS[name]
        parser.add_argument(
            format_option(name),
            type=_allow_automatic(parse_number),
            default=argparse.SUPPRESS,
            metavar=f"N|{_AUTOMATIC}",
            help=description,
        )


def add_setting_arguments(parser: argparse.ArgumentParser) -> None:
    add_round_arguments(parser, SETTING_OPTIONS)
    parser.add_argument(
        "--device-address",
        dest="device_addresses",
        action="append",
        metavar=f"HOST:PORT|{_AUTOMATIC}",
        help="an address that devices prefer to those in their credentials; may be repeated",
    )


def add_widening_argument(parser: argparse.ArgumentParser, scope: str) -> None:
    parser.add_argument(
        "--widening",
        choices=[*WIDENINGS, _AUTOMATIC],
        help=f"when devices with --capacity widen their link, {scope}",
    )


def get_setting_changes(arguments: argparse.Namespace) -> dict[str, object]:
    changes = {name: value for name, value in vars(arguments).items() if name in SETTING_OPTIONS}
    if (share := getattr(arguments, "budget_share", None)) is not None:
        changes["budget_share"] = share
    if addresses := getattr(arguments, "device_addresses", None):
        changes["device_addresses"] = None if addresses == [_AUTOMATIC] else addresses
    if widening := getattr(arguments, "widening", None):
        changes["widening"] = None if widening == _AUTOMATIC else widening
    return changes


def run_command(arguments: argparse.Namespace) -> int:
    changes = get_setting_changes(arguments)
    if "control_share" in arguments:
        if arguments.site is not None:
            raise InputError("--control-share applies to the whole fleet, so it takes no --site")
        changes["control_share"] = arguments.control_share
    if arguments.site is not None or get_site_changes(arguments):
        configure_site(arguments, changes)
        return 0
    with connect_operator(arguments) as client:
        if changes:
            check_pin(client, arguments)
        state = client.update_settings(**changes) if changes else client.get_status()
        save_restrictions(arguments, client, changes)
        change_pin(client, arguments, bool(changes))
        rollouts = client.set_gate(arguments.gate) if arguments.gate else client.get_rollouts()
    for name, (parse_number, _) in SETTING_OPTIONS.items():
        if name == "minimum_update_count" and state.settings.minimum_update_count is None:
            continue
        source = _AUTOMATIC if getattr(state.settings, name) is None else "fixed"
        value = _format_value(getattr(state.plan, name), source, is_count=parse_number is int)
        print(f"{name} = {value} ({source})")
    if share := state.settings.budget_share:
        print(f"budget_share = {share:g}")
    if addresses := state.settings.device_addresses:
        print(f"device_addresses = {', '.join(addresses)} (fixed)")
    if widening := state.settings.widening:
        print(f"widening = {widening} (fixed)")
    if (control_share := state.settings.control_share) is not None:
        print(f"control_share = {control_share:g} (fixed)")
    if rollouts.gate != _AUTOMATIC:
        print(f"gate = {rollouts.gate} (fixed)")
    if FLEET_PIN in rollouts.pins:
        print(f"pin_version = {rollouts.pins[FLEET_PIN]} (fixed)")
    device_count = sum(tier.device_count for tier in state.plan.tiers.values())
    if state.plan.quorum > device_count:
        print(f"No version can commit yet: {device_count} devices are enrolled.", file=sys.stderr)
    return 0


def _format_value(value: float, source: str, is_count: bool) -> str:
    """Round only what the planner has computed. The result is valid as an option's value."""
    if is_count:  # The plan has the mean cohort size.
        return str(max(round(value), 1))
    return f"{round(value, 1) if source == _AUTOMATIC and value >= 1 else value:.15g}"


def _parse_share(text: str) -> float | None:
    if text == _AUTOMATIC:
        return None
    with contextlib.suppress(ValueError):
        if 0 <= (share := float(text)) <= MAXIMUM_CONTROL_SHARE:
            return share
    raise argparse.ArgumentTypeError(
        f"{text!r} is not a share from 0 to {MAXIMUM_CONTROL_SHARE} or {_AUTOMATIC!r}"
    )


def _allow_automatic(parse_number: Callable[[str], float]) -> Callable[[str], float | None]:
    def parse_setting(text: str) -> float | None:
        if text == _AUTOMATIC:
            return None
        try:
            if 0 < (number := parse_number(text)) < 2**63:
                return number
        except ValueError:
            pass
        kind = "integer" if parse_number is int else "number"
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive {kind} or {_AUTOMATIC!r}")

    return parse_setting
