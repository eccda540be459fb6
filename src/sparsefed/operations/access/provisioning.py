"""The operator's side of enrollment at first boot: the factory keys and the firmware image."""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from sparsefed.coordinator.devices.revocations import Revocation, RevocationIndex
from sparsefed.errors import InputError
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.enrollment import (
    LARGE_BATCH_SIZE,
    EnrollmentRequest,
    InventoryRow,
    interleave_sites,
)
from sparsefed.operations.parallel_requests import send_in_parallel
from sparsefed.protocol.credentials import (
    BOOTSTRAP_FILE_NAME,
    INITIAL_WEIGHTS_FILE_NAME,
    MANIFEST_FILE_NAME,
    encode_bootstrap,
    load_bootstrap,
)
from sparsefed.protocol.privacy import Sharing

_IMAGE_FILE_NAMES = {BOOTSTRAP_FILE_NAME, MANIFEST_FILE_NAME, INITIAL_WEIGHTS_FILE_NAME}


class ProvisioningResult(NamedTuple):
    skipped_ids: list[str]
    """The rows whose device or key is revoked, or whose key may be."""
    reused_key_ids: list[str]
    """The devices that got the factory key of a revoked one."""
    moved_ids: list[str]
    erased_ids: list[str]
    """The skipped rows that have no record."""


def provision_devices(
    client: OperatorClient,
    rows: Sequence[InventoryRow],
    key_digests: Mapping[str, bytes],
    replace_units: bool = False,
    revocations: Collection[Revocation] = (),
    rename_sites: bool = False,
    sharing: Sharing | None = None,
) -> ProvisioningResult:
    """Let each row's factory key enroll it. `revocations` include those that a restore has lost."""
    index = RevocationIndex(revocations)
    # A row that is already registered is sent too, because it supersedes a delayed request.
    rows = interleave_sites(rows)

    def create_request(batch: list[InventoryRow]) -> EnrollmentRequest:
        digests = {row.device_id: key_digests[row.device_id] for row in batch}
        return EnrollmentRequest(
            batch,
            replace_revoked=replace_units,
            factory_key_digests=digests,
            replace_units=replace_units,
            rename_sites=rename_sites,
            sharing=sharing,
        ).add_revocations(index)

    starts = range(0, len(rows), LARGE_BATCH_SIZE)
    requests = [create_request(rows[start : start + LARGE_BATCH_SIZE]) for start in starts]
    if client.needs_enrollment_check(requests):
        dry_runs = (replace(request, is_dry_run=True) for request in requests)
        for _ in send_in_parallel(client, OperatorClient.send_enrollment, dry_runs, range(3)):
            pass
    # The repeat of a request whose response is lost finds the keys valid, and reports no reuse.
    checks = [replace(item, is_dry_run=True) for item in requests if item.revoked_key_digests]
    expected_ids = {name for item in checks for name in client.send_enrollment(item).reused_key_ids}
    skipped_ids, reused_key_ids, moved_ids, erased_ids = list[str](), [], [], []
    # The transactions of several nodes would conflict, but one node parses a request meanwhile.
    responses = send_in_parallel(client, OperatorClient.send_enrollment, requests, (0, 0))
    for request, response in zip(requests, responses, strict=True):
        skipped_ids += request.factory_key_digests.keys() - response.secrets.keys()
        moved_ids += response.moved_ids
        erased_ids += response.erased_ids
        reused_key_ids += sorted(
            (expected_ids & response.secrets.keys()).union(response.reused_key_ids)
        )
    return ProvisioningResult(sorted(skipped_ids), reused_key_ids, moved_ids, erased_ids)


def write_image_directory(
    client: OperatorClient, directory: Path, sharing: Sharing | None = None
) -> None:
    """Write the files that are the same on every device. Without `sharing`, an image keeps it."""
    if sharing is None:
        with suppress(OSError, InputError):
            sharing = load_bootstrap(directory).sharing
    cluster, (manifest, initial_weights) = client.read_in_one_epoch(
        lambda: (client.send_enrollment(EnrollmentRequest([])), client.get_model())
    )
    directory.mkdir(parents=True, exist_ok=True)
    if other_names := {path.name for path in directory.iterdir()} - _IMAGE_FILE_NAMES:
        raise InputError(
            f"{directory} holds {min(other_names)!r}, which must not go into a firmware image; "
            "use an empty directory"
        )
    (directory / MANIFEST_FILE_NAME).write_text(manifest.to_json(), "utf-8")
    (directory / INITIAL_WEIGHTS_FILE_NAME).unlink(missing_ok=True)
    if initial_weights is not None:
        np.save(directory / INITIAL_WEIGHTS_FILE_NAME, initial_weights)
    text = encode_bootstrap(
        cluster.addresses,
        cluster.authority_certificate,
        cluster.daily_bytes,
        sharing or "updates",
        cluster.privacy_epsilon,
        cluster.is_privacy_yearly,
    )
    (directory / BOOTSTRAP_FILE_NAME).write_text(text, "utf-8")
