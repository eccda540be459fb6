"""The operator's side of enrollment at first boot: the factory keys and the firmware image."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from sparsefed.errors import InputError
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.enrollment import (
    FACTORY_BATCH_SIZE,
    EnrollmentRequest,
    InventoryRow,
    interleave_sites,
)
from sparsefed.protocol.credentials import (
    BOOTSTRAP_FILE_NAME,
    INITIAL_WEIGHTS_FILE_NAME,
    MANIFEST_FILE_NAME,
    encode_bootstrap,
)

_IMAGE_FILE_NAMES = {BOOTSTRAP_FILE_NAME, MANIFEST_FILE_NAME, INITIAL_WEIGHTS_FILE_NAME}


def provision_devices(
    client: OperatorClient,
    rows: Sequence[InventoryRow],
    key_digests: Mapping[str, bytes],
    replace_units: bool = False,
) -> int:
    """Let each row's factory key enroll it. Return the number of rows that are not revoked."""
    rows, device_count = interleave_sites(rows), 0
    for start in range(0, len(rows), FACTORY_BATCH_SIZE):
        batch = rows[start : start + FACTORY_BATCH_SIZE]
        digests = {row.device_id: key_digests[row.device_id] for row in batch}
        request = EnrollmentRequest(batch, replace_units, digests, replace_units)
        device_count += len(client.send_enrollment(request).secrets)
    return device_count


def write_image_directory(client: OperatorClient, directory: Path) -> None:
    """Write the files that are the same on every device."""
    cluster = client.send_enrollment(EnrollmentRequest([]))
    manifest, initial_weights = client.get_manifest(), client.get_initial_weights()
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
    text = encode_bootstrap(cluster.addresses, cluster.authority_certificate, cluster.daily_bytes)
    (directory / BOOTSTRAP_FILE_NAME).write_text(text, "utf-8")
