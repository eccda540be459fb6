"""`sparsefed status`."""

import argparse
from collections.abc import Callable
from functools import partial
from operator import attrgetter
from typing import Any

import msgspec

from sparsefed.cli.options import add_config_argument, add_model_name_argument, connect_operator
from sparsefed.cli.tables import format_fields, format_table
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.coordinator.devices.totals.summary import FleetSummary, GroupSummary
from sparsefed.errors import InputError
from sparsefed.operations import presentation
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.health.findings import get_severity, list_findings, remove_repetitions
from sparsefed.operations.impact.tables import describe_impact, tabulate_impact

_DEVICE_ORDER = attrgetter("site", "device_id")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)
    parser.add_argument("--json", action="store_true", help="print one JSON value")
    subject = parser.add_mutually_exclusive_group()
    subject.add_argument("--device", metavar="ID", help="explain the state of one device")
    subject.add_argument("--site", help="list the devices of a site")
    subject.add_argument("--sites", action="store_true", help="print totals for every site")
    subject.add_argument(
        "--silent", action="store_true", help="list the devices that are overdue or were never seen"
    )
    subject.add_argument("--quarantined", action="store_true", help="list the quarantined devices")
    subject.add_argument(
        "--impact", action="store_true", help="compare the fleet with its control groups"
    )
    parser.add_argument(
        "--days", type=int, metavar="N", help="the period of --impact, up to 366 (default: 30)"
    )


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.days is not None and not (arguments.impact and 0 < arguments.days < 10**10):
        raise InputError("--days needs --impact and a number from 1 to 366")
    with connect_operator(arguments) as client:
        if arguments.impact:
            data, text = _describe_impact(client, arguments.days)
        elif arguments.device is not None:
            data, text = _describe_device(client, arguments.device)
        elif arguments.silent:
            data, text = _list_silent_devices(client)
        elif arguments.site is not None:
            data, text = _describe_site(client, arguments.site)
        elif arguments.quarantined:
            data, text = _list_quarantined_devices(client)
        elif arguments.sites:
            fleet = client.get_fleet()
            data = _convert_fleet(fleet)["sites"] if fleet else None
            text = _format_totals(fleet, partial(presentation.tabulate_sites, client.get_status()))
        else:
            data, text = _describe_cluster(client)
    print(msgspec.json.encode(data).decode() if arguments.json else text)
    return 0


def _describe_cluster(client: OperatorClient) -> tuple[object, str]:
    # First, because its scan updates the alert in the status.
    fleet = client.get_fleet(limit_sites=True)
    status = client.get_status()
    findings, models = remove_repetitions(list_findings(status, fleet)), client.list_models()
    headlines = {models[0].name: get_severity(findings).headline}
    if len(models) > 1:
        headlines = {item.name: _read_headline(client.select_model(item.name)) for item in models}
    total = _convert_group(fleet.total if fleet else GroupSummary())
    data = msgspec.structs.asdict(status) | {
        "phase": status.phase,
        "health": get_severity(findings).headline,
        "findings": [
            finding._asdict() | {"severity": finding.severity.name.lower()} for finding in findings
        ],
        "fleet": _convert_fleet(fleet) if fleet else None,
        "gain": total["gain"],
        "loss": fleet.loss.median if fleet and fleet.loss else None,
        "surges": total["surges"],
        "models": [
            msgspec.structs.asdict(model) | {"health": headlines[model.name]} for model in models
        ],
        "quality": [
            msgspec.structs.asdict(record) for record in client.list_quality(status.version)
        ],
    }
    lines = [f"{item.severity.name}: {item.cause} {item.advice}" for item in findings]
    sections = [
        "\n".join([get_severity(findings).headline, *lines]),
        format_fields(
            presentation.list_round_fields(status)
            | presentation.list_loss_fields(fleet)
            | presentation.list_privacy_fields(status, fleet)
        ),
        _format_totals(fleet, presentation.tabulate_tiers),
        format_table(presentation.tabulate_nodes(status)),
    ]
    if len(models) > 1:
        sections.append(format_table(presentation.tabulate_models(models, headlines)))
    if fleet and fleet.agent_versions:
        sections.append(format_table(presentation.tabulate_agent_versions(fleet)))
    if status.sites:
        sections.append(format_table(presentation.tabulate_site_settings(status)))
    if fleet and fleet.fault_counts:
        sections.append(format_table(presentation.tabulate_faults(fleet)))
    return data, "\n\n".join(sections)


def _read_headline(client: OperatorClient) -> str:
    fleet = client.get_fleet(limit_sites=True)
    return get_severity(list_findings(client.get_status(), fleet)).headline


def _convert_fleet(fleet: FleetSummary) -> dict[str, Any]:
    sites = {name: _convert_group(site) for name, site in fleet.sites.items()}
    return msgspec.structs.asdict(fleet) | {"total": _convert_group(fleet.total), "sites": sites}


def _convert_group(group: GroupSummary) -> dict[str, Any]:
    """Return the fields of `group` and the values that follow from them."""
    surges = msgspec.structs.asdict(group.surges) | {
        "onset_recall": group.surges.onset_recall,
        "false_alarms_per_day": group.surges.false_alarms_per_day,
    }
    derived = {"gain": group.gain, "has_outage": group.has_outage, "surges": surges}
    return msgspec.structs.asdict(group) | derived


def _describe_impact(client: OperatorClient, day_count: int | None) -> tuple[object, str]:
    impact = client.get_impact(day_count) if day_count else client.get_impact()
    return impact, f"{format_table(tabulate_impact(impact))}\n{describe_impact(impact)}"


def _describe_device(client: OperatorClient, device_id: str) -> tuple[object, str]:
    device = client.get_device(device_id)
    return device, format_fields(presentation.list_device_fields(device))


def _list_silent_devices(client: OperatorClient) -> tuple[object, str]:
    states = [DeviceState.SILENT, DeviceState.NEVER_SEEN]
    devices = sorted(client.list_devices(states=states), key=_DEVICE_ORDER)
    return devices, format_table(presentation.tabulate_devices(devices))


def _describe_site(client: OperatorClient, site: str) -> tuple[object, str]:
    devices = sorted(client.list_devices(site), key=_DEVICE_ORDER)
    fleet, status = client.get_fleet(site, limit_sites=True), client.get_status()
    if not devices and site not in status.sites:
        raise InputError(f"no device is enrolled at the site {site!r}")
    text = format_table(presentation.tabulate_devices(devices))
    group = (fleet.sites if fleet else {}).get(site, GroupSummary())
    has_reports = group.errors.report_count or group.surges.device_days
    if site in status.sites or group.has_outage or has_reports:
        text += "\n\n" + format_fields(presentation.list_site_fields(status, site, group))
    return devices, text


def _list_quarantined_devices(client: OperatorClient) -> tuple[object, str]:
    devices = sorted(client.list_devices(states=[DeviceState.QUARANTINED]), key=_DEVICE_ORDER)
    return devices, format_table(presentation.tabulate_quarantines(devices))


def _format_totals(
    fleet: FleetSummary | None, tabulate: Callable[[FleetSummary], presentation.TextTable]
) -> str:
    if fleet is None:
        return "The node is still scanning the devices. Repeat the command for their totals."
    return f"{format_table(tabulate(fleet))}\nAs of {presentation.format_time(fleet.time)}."
