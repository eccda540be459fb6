"""`sparsefed configure --site`."""

import argparse
import sys
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.cli.operations.revoke import save_revocations
from sparsefed.cli.options import connect_operator, format_option
from sparsefed.coordinator.devices.restrictions import SITE_SETTING_NAMES
from sparsefed.errors import InputError
from sparsefed.operations.changes.requests import update_site
from sparsefed.operations.client import OperatorClient
from sparsefed.protocol.privacy import SHARINGS

_SITE_OPTIONS = ("training_hours", "time_zone", "paused", "sharing")


def add_site_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("one site", argument_default=argparse.SUPPRESS)
    group.add_argument(
        "--site",
        default=None,
        help="apply --daily-bytes, --widening, --pin-version and these to one site",
    )
    group.add_argument(
        "--training-hours", metavar="HH:MM-HH:MM|auto", help="local time; auto: at any time"
    )
    group.add_argument("--time-zone", metavar="ZONE|auto", help="such as Europe/Prague")
    group.add_argument(
        "--sharing",
        choices=SHARINGS,
        help="none: the site's devices get every version, but send no update and no report",
    )
    pause = group.add_mutually_exclusive_group()
    for option, is_paused in (("--pause", True), ("--resume", False)):
        pause.add_argument(
            option,
            dest="paused",
            action="store_const",
            const=is_paused,
            default=argparse.SUPPRESS,
            help=f"{option[2:]} the site's training; its devices always get new versions",
        )


def get_site_changes(arguments: argparse.Namespace) -> dict[str, object]:
    values = {name: value for name, value in vars(arguments).items() if name in _SITE_OPTIONS}
    return {name: None if value in ("auto", "updates") else value for name, value in values.items()}


def parse_site_settings(items: Sequence[Sequence[str]]) -> dict[str, dict[str, Any]]:
    """Return the changes of `restore --site-setting SITE NAME VALUE`, by site."""
    changes: dict[str, dict[str, Any]] = {}
    for site, option, text in items:
        name = option.replace("-", "_")
        try:
            fields = {name: None if text == "auto" else text}
            settings = msgspec.convert(fields, SiteSettings, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"--site-setting {site!r} {option!r} {text!r}: {error}") from error
        changes.setdefault(site, {})[name] = getattr(settings, name)
    return changes


def save_restrictions(
    arguments: argparse.Namespace, client: OperatorClient, changed_names: Iterable[str]
) -> None:
    """Update the configuration directory if a restore must not loosen one of `changed_names`."""
    if any(name in SITE_SETTING_NAMES for name in changed_names):
        save_revocations(arguments, client.list_revocation_pages())


def check_pin(client: OperatorClient, arguments: argparse.Namespace) -> None:
    """Raise InputError for a pin that `change_pin` would refuse after the settings have changed."""
    if arguments.pin_version not in (None, "auto"):
        client.set_pin(arguments.site, arguments.pin_version, dry_run=True)


def change_pin(client: OperatorClient, arguments: argparse.Namespace, has_changes: bool) -> None:
    """A pin is a request of its own. It follows the settings, whose refusal changes nothing."""
    if (version := arguments.pin_version) is None:
        return
    try:
        client.set_pin(arguments.site, None if version == "auto" else version)
    except InputError as error:
        if has_changes:
            raise InputError(f"the settings have changed, but not the pin: {error}") from error
        raise


def configure_site(arguments: argparse.Namespace, setting_changes: dict[str, object]) -> None:
    if arguments.site is None:
        raise InputError(
            "--training-hours, --time-zone, --sharing, --pause and --resume need --site"
        )
    if names := setting_changes.keys() - {"daily_bytes", "widening"}:
        raise InputError(f"{format_option(min(names))} applies to the whole fleet, not to --site")
    if arguments.gate:
        raise InputError("--gate applies to the whole fleet, not to --site")
    with connect_operator(arguments) as client:
        if changes := setting_changes | get_site_changes(arguments):
            check_pin(client, arguments)
            update_site(client, arguments.site, **changes)
        save_restrictions(arguments, client, changes)
        change_pin(client, arguments, bool(changes))
        status, fleet = client.get_status(), client.get_fleet(arguments.site, limit_sites=True)
    if fleet is not None and arguments.site not in fleet.sites:
        print(f"No device is enrolled at the site {arguments.site!r} yet.", file=sys.stderr)
    site = status.sites.get(arguments.site, DEFAULT_SITE_SETTINGS)
    source = "fixed" if site.daily_bytes else "auto"
    print(f"daily_bytes = {site.daily_bytes or status.plan.daily_bytes} ({source})")
    print(f"training_hours = {site.training_hours or 'auto'}")
    print(f"time_zone = {site.time_zone or 'auto'}")
    print(f"paused = {str(site.paused).lower()}")
    if site.sharing:
        print(f"sharing = {site.sharing}")
    if arguments.site in status.rollouts.pins:
        print(f"pin_version = {status.rollouts.pins[arguments.site]}")
    if site.widening:
        print(f"widening = {site.widening}")
