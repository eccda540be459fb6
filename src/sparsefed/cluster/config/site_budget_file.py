"""Converts the file in which 0.4.0 has recorded the sites' budgets and sharing."""

from pathlib import Path
from typing import Literal

import msgspec

from sparsefed.budget.sites import SiteSettings
from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.coordinator.devices.restrictions import encode_setting_pages, list_site_entries
from sparsefed.errors import InputError


class _SiteBudgets(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    daily_bytes: dict[str, int]
    """Of the sites that have their own budget."""
    unshared_sites: tuple[str, ...] = ()


def get_site_budget_path(config: ClusterConfig) -> Path:
    return config.directory / "site-budgets.json"


def convert_site_budget_file(config: ClusterConfig) -> list[bytes]:
    """Return its content as pages. The file has no date, so every other entry supersedes them."""
    path = get_site_budget_path(config)
    try:
        record = msgspec.json.decode(path.read_bytes(), type=_SiteBudgets)
    except FileNotFoundError:
        return []
    except OSError as error:  # The content may be intact.
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except msgspec.DecodeError as error:
        raise InputError(
            f"cannot read {path}: {error}. Copy it from another configuration directory, or delete "
            "it and pass each lowered budget and sharing none to 'restore --site-setting'"
        ) from error
    sites = {name: SiteSettings(daily_bytes=size) for name, size in record.daily_bytes.items()}
    for name in record.unshared_sites:
        sites[name] = SiteSettings(daily_bytes=record.daily_bytes.get(name), sharing="none")
    entries = list_site_entries(sites, ("daily_bytes", "sharing"), serial=0)
    return list(encode_setting_pages(entries).values())
