"""Writes the enrollment directories that are copied to devices.

The files are not synced, because enrolling again writes the same ones.
"""

import dataclasses
import functools
import os
import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.meter import METER_FILE_NAME, write_first_meter
from sparsefed.device.privacy.allowance import ALLOWANCE_FILE_NAME, write_first_allowance
from sparsefed.device.state.epochs import (
    ENROLLED_MODEL_FILE_NAME,
    EPOCH_FILE_NAME,
    write_first_epoch,
)
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.credentials import (
    CREDENTIAL_FILE_NAME,
    INITIAL_WEIGHTS_FILE_NAME,
    LOCATION_FILE_NAME,
    MANIFEST_FILE_NAME,
    SECRET_DIGESTS_FILE_NAME,
    STATE_DIRECTORY_NAME,
    Credential,
)

CHUNK_SIZE = 1000

_FIRST_STATE_NAMES = {METER_FILE_NAME, EPOCH_FILE_NAME}
_UNSAFE_NAME_CHARACTERS = re.compile(r"^\.|[%/]")
# No device's directory has this name, because a leading period is escaped.
# Directories of an earlier model keep their links.
_SHARED_WEIGHTS_FILE_NAME = ".{digest}." + INITIAL_WEIGHTS_FILE_NAME


def get_directory_name(device_id: str) -> str:
    """Return `device_id` with "/", "%" and a leading "." percent-encoded."""
    return _UNSAFE_NAME_CHARACTERS.sub(lambda match: f"%{ord(match[0]):02X}", device_id)


def write_enrollment_directory(
    directory: Path,
    credential: Credential,
    manifest: Manifest,
    initial_weights: NDArray[np.float32] | None = None,
    keeps_sharing: bool = False,
) -> None:
    """Write one device's files into `directory`.

    With `keeps_sharing`, an existing credential's `none` stays: a restore can lose the record's.
    """
    model_digest = compute_model_digest(manifest, initial_weights)
    _write_device_files(directory, credential, manifest.to_json(), model_digest, keeps_sharing)
    if initial_weights is not None:
        np.save(directory / INITIAL_WEIGHTS_FILE_NAME, initial_weights)


def write_enrollment_directories(
    output_directory: Path,
    credentials: Sequence[Credential],
    manifest: Manifest,
    initial_weights: NDArray[np.float32] | None = None,
    map_function: Callable[..., Iterable[object]] = map,
    keeps_sharing: bool = False,
) -> None:
    """Write one subdirectory per device. Initial weights are symbolic links to one copy.

    `map_function` gets one item for every `CHUNK_SIZE` devices, and may run them in parallel.
    """
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    model_digest = compute_model_digest(manifest, initial_weights)
    weights_name = None
    if initial_weights is not None:
        weights_name = _SHARED_WEIGHTS_FILE_NAME.format(digest=model_digest.hex())
        np.save(output_directory / weights_name, initial_weights)
    write_chunk = functools.partial(
        _write_subdirectories,
        output_directory,
        manifest.to_json(),
        model_digest,
        weights_name,
        keeps_sharing,
    )
    starts = range(0, len(credentials), CHUNK_SIZE)
    list(map_function(write_chunk, [credentials[start : start + CHUNK_SIZE] for start in starts]))


def _write_subdirectories(
    output_directory: Path,
    manifest_text: str,
    model_digest: bytes,
    weights_name: str | None,
    keeps_sharing: bool,
    credentials: Sequence[Credential],
) -> None:
    for credential in credentials:
        directory = output_directory / get_directory_name(credential.device_id)
        _write_device_files(directory, credential, manifest_text, model_digest, keeps_sharing)
        if weights_name:
            (directory / INITIAL_WEIGHTS_FILE_NAME).symlink_to(Path("..", weights_name))


def _write_device_files(
    directory: Path,
    credential: Credential,
    manifest_text: str,
    model_digest: bytes,
    keeps_sharing: bool,
) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    credential_path = directory / CREDENTIAL_FILE_NAME
    state_directory, state = directory / STATE_DIRECTORY_NAME, MemoryStorage()
    if (is_repeat := credential_path.exists()) and keeps_sharing:
        with suppress(InputError):
            if Credential.from_json(credential_path.read_bytes()).sharing == "none":
                credential = dataclasses.replace(credential, sharing="none")
    # An agent may already have run here, and its meter must not be reset.
    if not is_repeat:
        state_directory.mkdir(mode=0o700, exist_ok=True)
        write_first_meter(state, credential)
        write_first_allowance(state, credential)
        write_first_epoch(state, model_digest)
    elif state_directory.is_dir():
        # An agent's `epoch` has the epochs that it has left, and the digest of its state's model.
        names = {path.name for path in state_directory.iterdir()} - {ALLOWANCE_FILE_NAME}
        is_unused = names == _FIRST_STATE_NAMES
        name = EPOCH_FILE_NAME if is_unused else ENROLLED_MODEL_FILE_NAME
        write_first_epoch(state, model_digest, name)
    for name, content in state.files.items():
        _write_private_file(state_directory / name, content)
    (directory / INITIAL_WEIGHTS_FILE_NAME).unlink(missing_ok=True)  # An earlier model's.
    _write_private_file(directory / MANIFEST_FILE_NAME, manifest_text.encode())
    _write_private_file(directory / LOCATION_FILE_NAME, credential.encode_location())
    if credential.retired_secret_digests:
        content = credential.encode_secret_digests()
        _write_private_file(directory / SECRET_DIGESTS_FILE_NAME, content)
    _write_private_file(credential_path, credential.to_json().encode())


def _write_private_file(path: Path, content: bytes) -> None:
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        os.fchmod(file.fileno(), 0o600)  # An existing file keeps its mode otherwise.
        file.write(content)
