"""The sites' budgets and sharing in a configuration directory, so that no restore loosens them."""

from collections.abc import Mapping
from typing import Literal

import msgspec

from sparsefed.budget.sites import SiteSettings
from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.errors import InputError
from sparsefed.files import write_with_cleanup

_FILE_NAME = "site-budgets.json"


class _SiteBudgets(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    daily_bytes: dict[str, int]
    """Of the sites that have their own budget."""
    unshared_sites: tuple[str, ...] = ()


def load_site_budgets(config: ClusterConfig) -> dict[str, int] | None:
    """Return the budgets by site, or None if the directory has no record."""
    return record.daily_bytes if (record := _load_record(config)) else None


def load_unshared_sites(config: ClusterConfig) -> tuple[str, ...]:
    return record.unshared_sites if (record := _load_record(config)) else ()


def _load_record(config: ClusterConfig) -> _SiteBudgets | None:
    path = config.directory / _FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=_SiteBudgets)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(
            f"cannot read {path}: {error}. Copy it from another configuration directory, or delete "
            "it and pass each lowered budget and sharing none to 'restore --site-setting'"
        ) from error


def save_site_budgets(config: ClusterConfig, sites: Mapping[str, SiteSettings]) -> None:
    budgets = {name: site.daily_bytes for name, site in sites.items() if site.daily_bytes}
    path = config.directory / _FILE_NAME
    unshared_sites = tuple(sorted(name for name, site in sites.items() if site.sharing == "none"))
    content = msgspec.json.encode(_SiteBudgets(1, budgets, unshared_sites), order="sorted")
    if not path.exists() or path.read_bytes() != content:
        write_with_cleanup(path, [content], mode=0o644, keeps_owner=True)
