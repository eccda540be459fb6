"""The states of replayed devices as rows of an array, so that 10,000,000 take under 1 GB."""

import functools
import random
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.benchmark.client import ReplayDevice
from sparsefed.benchmark.sites import get_device_id, get_site_name
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, IssuedSecret
from sparsefed.operations.parallel_requests import send_in_parallel
from sparsefed.protocol.messages import Identity, PartialDownload, ShellProgress
from sparsefed.protocol.tiers import TIERS, get_shell_count

_POLL_SECONDS = 0.5
_SHELL_COUNT = 3
_SECRET_BYTES = 36
_STATE_DTYPE = np.dtype(
    [
        ("shell_count", "u1"),
        ("versions", "u4", _SHELL_COUNT),
        ("checksums", "u4", _SHELL_COUNT),
        # The shell and the fields of the first `PartialDownload`, or zeros.
        ("partial", "u4", 4),
        ("sequence", "u4"),
        ("transfer_number", "u4"),
        ("day", "u4"),
        ("charged_bytes", "u8"),
    ]
)
DEVICE_DTYPE = np.dtype([("number", "u4"), ("secret", "V", _SECRET_BYTES), ("state", _STATE_DTYPE)])

Rows = NDArray[np.void]
Numbers = NDArray[np.integer[Any]]


class DeviceTable:
    """Device `i` has the number `i`, the tier `TIERS[i % 3]` and the rank `i // 3`."""

    def __init__(self, manifest: Manifest, device_count: int) -> None:
        self.device_count = device_count
        self._shell_counts = np.array([get_shell_count(tier, manifest) for tier in TIERS])
        self._secrets = np.zeros(device_count, DEVICE_DTYPE["secret"])
        # The kernel allocates a page only once one of its devices has a contact.
        self._states = np.zeros(device_count, _STATE_DTYPE)

    def request_secrets(
        self, client: OperatorClient, numbers: Numbers, site_indices: Numbers, enrolls: bool
    ) -> None:
        """Enroll the devices, or else wait until another shard has. `site_indices` has all."""
        size, node_count = client.read_enrollment_limit(), len(client.get_status().nodes)
        batches = [numbers[start : start + size] for start in range(0, len(numbers), size)]

        def create_rows(batch: Numbers) -> list[InventoryRow]:
            return [
                InventoryRow(get_device_id(number), get_site_name(site), TIERS[number % len(TIERS)])
                for number, site in zip(batch.tolist(), site_indices[batch].tolist(), strict=True)
            ]

        # One request at a time keeps the numbers in order, and its node works while this thread
        # prepares the next. The enrollment occupies the first node's controller, so reads avoid it.
        node_index = 0 if enrolls else random.randrange(1, max(node_count, 2))
        send_rows = functools.partial(_request_secrets, enrolls=enrolls)
        responses = send_in_parallel(client, send_rows, map(create_rows, batches), [node_index])
        for batch, issued in zip(batches, responses, strict=True):
            if [item.device_number for item in issued] != batch.tolist():
                raise InputError("another program enrolls devices in the benchmark's cluster")
            content = b"".join(item.secret for item in issued)
            self._secrets[batch] = np.frombuffer(content, self._secrets.dtype)

    def read_rows(self, numbers: Numbers, versions: Numbers, checksums: Numbers) -> Rows:
        """A device without an earlier contact starts at `versions[i]`.

        `checksums[version, shell]` must cover `versions`.
        """
        rows = np.zeros(len(numbers), DEVICE_DTYPE)
        rows["number"], rows["secret"] = numbers, self._secrets[numbers]
        rows["state"] = self._states[numbers]
        states = rows["state"]
        is_new = states["shell_count"] == 0
        states["shell_count"] = self._shell_counts[numbers % len(TIERS)]
        states["versions"][is_new] = versions[is_new, np.newaxis]
        states["checksums"][is_new, : checksums.shape[1]] = checksums[versions[is_new]]
        states["transfer_number"][is_new] = 1
        return rows

    def get_secret(self, number: int) -> bytes:
        return bytes(self._secrets[number])

    def write_rows(self, rows: Rows) -> None:
        self._states[rows["number"]] = rows["state"]


def _request_secrets(
    client: OperatorClient, rows: list[InventoryRow], enrolls: bool
) -> list[IssuedSecret]:
    request = EnrollmentRequest(rows)
    if not enrolls:
        while client.read_credentials(rows[-1:]) is None:
            time.sleep(_POLL_SECONDS)
        request = EnrollmentRequest(rows, is_dry_run=True, reads_secrets=True)
    secrets = client.send_enrollment(request).secrets
    return [secrets[row.device_id] for row in rows]


def decode_device(row: np.void, model: Identity) -> ReplayDevice:
    """`model` has the cluster's digest and epoch."""
    fields: Any = row.item()
    number, secret, (shell_count, versions, checksums, partial, *counters) = fields
    shells = [ShellProgress(version) for version in versions[:shell_count].tolist()]
    if partial.any():
        shell, *items = partial.tolist()
        shells[shell] = ShellProgress(shells[shell].version, PartialDownload(*items))
    device = ReplayDevice(number, secret, shells, *counters)
    checksums = tuple(checksums[:shell_count].tolist())
    device.identity = Identity(model.model_digest, model.epoch_id, checksums)
    return device


def encode_device(device: ReplayDevice) -> tuple[Any, ...]:
    """Return the fields of a row."""
    assert device.identity is not None
    partials = (
        (shell, item.partial.from_version, item.partial.to_version, item.partial.received_bytes)
        for shell, item in enumerate(device.shells)
        if item.partial
    )
    padding = (0,) * (_SHELL_COUNT - len(device.shells))
    state = (
        len(device.shells),
        tuple(item.version for item in device.shells) + padding,
        device.identity.checksums + padding,
        next(partials, 0),
        device.sequence,
        device.transfer_number,
        device.day,
        device.charged_bytes,
    )
    return device.number, device.secret, state
