"""The pages of `coordinator.devices.revocations` in a configuration directory."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.cluster.config.site_budget_file import convert_site_budget_file, get_site_budget_path
from sparsefed.coordinator.devices.revocations import (
    Revocation,
    compute_page_name,
    decode_pages,
    redact_pages,
)
from sparsefed.errors import InputError
from sparsefed.files import create_directory, sync_directory, write_with_cleanup
from sparsefed.operations.client import OperatorClient

_DIRECTORY_NAME = "revocations"


def list_page_paths(config: ClusterConfig) -> list[Path]:
    return sorted((config.directory / _DIRECTORY_NAME).glob("*.json"))


def load_page(path: Path) -> bytes:
    if compute_page_name(page := path.read_bytes()) != path.stem:
        raise InputError(
            f"{path} is corrupt; copy it from another configuration directory, or delete it and "
            "repeat its revocations or settings"
        )
    return page


def load_pages(config: ClusterConfig) -> list[bytes]:
    while True:
        with suppress(FileNotFoundError):  # A node has just replaced a page.
            converted_pages, paths = convert_site_budget_file(config), list_page_paths(config)
            pages = list(map(load_page, filter(Path.exists, paths)))
            if paths == list_page_paths(config):
                return pages + converted_pages


def save_pages(config: ClusterConfig, pages: Iterable[bytes]) -> None:
    """Write those of `pages` whose file is absent or corrupt, and delete what is superseded."""
    directory, paths = config.directory / _DIRECTORY_NAME, {}
    for path in list_page_paths(config):
        with suppress(FileNotFoundError, InputError):
            paths[load_page(path)] = path
    converted_pages = []
    with suppress(InputError):
        converted_pages = convert_site_budget_file(config)
    replacements = redact_pages({*pages, *paths, *converted_pages})
    for page in set(replacements.values()) - paths.keys():
        path = directory / f"{compute_page_name(page)}.json"
        if not path.exists() or path.read_bytes() != page:
            create_directory(directory, 0o777)
            if os.geteuid() == 0:  # The node's user must still be able to add files.
                owner = config.directory.stat()
                os.chown(directory, owner.st_uid, owner.st_gid)
            write_with_cleanup(path, [page], mode=0o644, keeps_owner=True)
            sync_directory(config.directory)
    for page, path in paths.items():
        if replacements[page] != page:
            path.unlink(missing_ok=True)
    if converted_pages:
        get_site_budget_path(config).unlink(missing_ok=True)


def collect_pages(config: ClusterConfig, client: OperatorClient) -> list[bytes]:
    """Return those of the directory and of the cluster, which has those of the nodes' files."""
    return [*load_pages(config), *client.list_revocation_pages()]


def collect_revocations(config: ClusterConfig, client: OperatorClient) -> set[Revocation]:
    return decode_pages(collect_pages(config, client))
