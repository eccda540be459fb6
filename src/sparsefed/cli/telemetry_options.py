"""The options of every command that reads a telemetry file."""

import argparse
from dataclasses import fields
from typing import get_args

from sparsefed.telemetry.numeric_timestamps import NAMED_FORMATS
from sparsefed.telemetry.read_options import DateOrder, DecimalSeparator, ReadOptions


def add_read_arguments(parser: argparse.ArgumentParser) -> None:
    """Add one option for each field of `ReadOptions`."""
    group = parser.add_argument_group("telemetry format")
    group.add_argument("--timestamp-column", metavar="NAME", help="default: timestamp, time, ...")
    group.add_argument(
        "--timestamp-format",
        metavar="FORMAT",
        help=f"how to read timestamps that are numbers: {', '.join(NAMED_FORMATS)}, "
        "or a pattern such as %%Y%%m%%d%%H",
    )
    group.add_argument(
        "--interval-seconds",
        type=float,
        metavar="SECONDS",
        help="average the rows on this grid (default: the file's interval)",
    )
    group.add_argument(
        "--time-zone",
        default=ReadOptions.time_zone,
        metavar="NAME",
        help="IANA time zone of timestamps without an offset (default: %(default)s)",
    )
    group.add_argument(
        "--date-order", choices=get_args(DateOrder), help="how to read a date such as 01/02/2026"
    )
    group.add_argument(
        "--decimal-separator",
        choices=get_args(DecimalSeparator),
        metavar="CHARACTER",
        help="'.' or ',': how to read a number such as 1,234",
    )
    group.add_argument(
        "--counter-columns",
        type=split_names,
        default=(),
        metavar="NAME,...",
        help="cumulative counters, read as their increase per interval",
    )
    group.add_argument(
        "--gauge-columns",
        type=split_names,
        default=(),
        metavar="NAME,...",
        help="columns to read unchanged although they resemble counters or are negative",
    )
    group.add_argument(
        "--negated-columns",
        type=split_names,
        default=(),
        metavar="NAME,...",
        help="columns to read with the opposite sign, such as sent traffic that is negative",
    )
    group.add_argument(
        "--row-filter",
        type=split_names,
        default=(),
        metavar="COLUMN=VALUE,...",
        help="read only these rows of a file that has several series",
    )
    group.add_argument(
        "--state-columns",
        type=split_names,
        default=(),
        metavar="NAME,...",
        help="columns that describe one series although they seem to separate several",
    )


def get_read_options(arguments: argparse.Namespace) -> ReadOptions:
    names = [option.name for option in fields(ReadOptions)]
    return ReadOptions(**{name: getattr(arguments, name) for name in names})


def split_names(text: str) -> tuple[str, ...]:
    """Split a comma-separated list of column names."""
    return tuple(name for name in map(str.strip, text.split(",")) if name)
