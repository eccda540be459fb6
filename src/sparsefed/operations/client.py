"""A blocking client for the operator API."""

import copy
import io
import math
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Self, TypeVar
from urllib.parse import urlencode

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sparsefed.coordinator.clock.simulated_clock import WindowOptions, WindowRequest
from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.revocations import REVOCATIONS_PATH
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.coordinator.devices.totals.summary import FleetSummary
from sparsefed.coordinator.fleet.records import Window
from sparsefed.coordinator.impact.estimates import Impact
from sparsefed.coordinator.models.records import Epoch, VersionQuality, VersionRecord
from sparsefed.coordinator.rollouts.changes import resolve_version
from sparsefed.coordinator.rollouts.decision import DEFAULT_STEP_SECONDS
from sparsefed.coordinator.rollouts.records import Gate
from sparsefed.coordinator.state.records import Control
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.connection import (
    LAST_CHANGE_HEADER,
    LAST_CHANGE_PATH,
    FailoverConnection,
    OutdatedRequestError,
    TokenSource,
)
from sparsefed.operations.device_status import DevicePage, DeviceStatus
from sparsefed.operations.enrollment import (
    BATCH_SIZE,
    LARGE_BATCH_SIZE,
    EnrollmentRequest,
    EnrollmentResponse,
    InventoryRow,
    deduplicate_inventory,
    interleave_sites,
)
from sparsefed.operations.erasure import ERASURE_PATH
from sparsefed.operations.messages import RollbackRequest, StagedUpdateStatus
from sparsefed.operations.models.messages import (
    MODEL_PARAMETER,
    MODELS_PATH,
    AdditionRequest,
    ModelStatus,
)
from sparsefed.operations.rollouts import messages as rollout_messages
from sparsefed.operations.rollouts.messages import RolloutStatus
from sparsefed.protocol.credentials import Credential, compute_location_digest
from sparsefed.protocol.models import DEFAULT_MODEL_NAME, MODEL_NAME_PATTERN
from sparsefed.protocol.privacy import Sharing

ItemT = TypeVar("ItemT")
ResponseT = TypeVar("ResponseT")

# How long one node may be silent before the client tries the next one.
_TIMEOUT_SECONDS = 5.0
_LONG_TIMEOUT_SECONDS = 25.0
_SHARD_CONNECTIONS_PER_SECOND = 200
# Queries, and steps that the ID of their backup or restore guards.
_UNORDERED_PATHS = re.compile(r"/v1/(devices/(status|records)|(backups|restore)/\w+/\w+)")


class OperatorClient:
    """Sends each request to the nodes in turn until one answers. Use one client per thread.

    Methods raise InputError if the cluster rejects a request, and ClusterUnavailableError if no
    node completes it within `retry_seconds`. All of them can be repeated safely.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        authority_certificate: str,
        token: TokenSource,
        retry_seconds: float = 30.0,
    ) -> None:
        self._addresses = list(addresses)
        self._options = authority_certificate, token, retry_seconds
        self._connection = FailoverConnection(
            addresses, authority_certificate, token, retry_seconds
        )
        self._change_headers: dict[str, str] | None = None
        self._model_name = DEFAULT_MODEL_NAME

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def create_copy(self, first_node_index: int) -> "OperatorClient":
        """Return a client for another thread, which asks the node at this index first."""
        index = first_node_index % len(self._addresses)
        client = OperatorClient(self._addresses[index:] + self._addresses[:index], *self._options)
        return client.select_model(self._model_name)

    def select_model(self, name: str) -> Self:
        """Return a client whose requests concern the model `name`. It shares the connection."""
        client = copy.copy(self)
        client._model_name = name
        return client

    def list_models(self) -> list[ModelStatus]:
        """Return the default model, and then the added ones."""
        return self.request("GET", MODELS_PATH, None, list[ModelStatus])

    def add_model(
        self,
        name: str,
        manifest: Manifest,
        initial_weights: NDArray[np.float32] | None = None,
        **settings: object,
    ) -> bool:
        """Train another model. `settings` need a `budget_share`. Return False if it exists."""
        weights = None if initial_weights is None else initial_weights.astype("<f4").tobytes()
        body = AdditionRequest(manifest.to_json(), weights, settings)
        return self.request_binary("PUT", _get_model_path(name), body, bool)

    def remove_model(self, name: str) -> None:
        """Delete an added model with all its versions, if it exists."""
        self.request("DELETE", _get_model_path(name), None, bool)

    @contextmanager
    def order_changes(self, headers: dict[str, str] | None = None) -> Iterator[dict[str, str]]:
        """Make each change in the block fail after a conflicting one since the block's start.

        Yield the headers of those requests. `headers` continues the block that has yielded them.
        """
        if self._change_headers is not None:
            yield self._change_headers
            return
        if headers is None:
            headers = {LAST_CHANGE_HEADER: self.request("GET", LAST_CHANGE_PATH, None, str)}
        self._change_headers = headers
        try:
            yield headers
        finally:
            self._change_headers = None

    def read_in_one_epoch(self, read: Callable[[], ResponseT]) -> ResponseT:
        """Return the result of a call of `read` that no replacement or restore has overlapped."""
        epoch = self.request("GET", "/v1/epoch", None, Epoch)
        while True:
            result = read()
            first_epoch, epoch = epoch, self.request("GET", "/v1/epoch", None, Epoch)
            if epoch == first_epoch:
                return result

    def request(
        self,
        method: str,
        path: str,
        body: object,
        response_type: type[ResponseT],
        timeout_seconds: float = _TIMEOUT_SECONDS,
    ) -> ResponseT:
        """Send `body` as JSON, unless it is None, and decode the JSON response."""
        content = None if body is None else msgspec.json.encode(body, enc_hook=_encode_scalar)
        response = self._send(method, path, content, timeout_seconds)
        return msgspec.json.decode(response, type=response_type)

    def request_binary(
        self, method: str, path: str, body: object, response_type: type[ResponseT]
    ) -> ResponseT:
        """Like `request`, in MessagePack, for bodies that may be large."""
        content = None if body is None else msgspec.msgpack.encode(body)
        response = self._send(method, path, content, _LONG_TIMEOUT_SECONDS)
        return msgspec.msgpack.decode(response, type=response_type)

    def get_status(self) -> ClusterStatus:
        return self.request("GET", "/v1/status", None, ClusterStatus)

    def get_impact(self, day_count: int = 30) -> Impact:
        """Return the figures of the fleet and its control groups in the last `day_count` days."""
        return self.request("GET", f"/v1/impact/{day_count}", None, Impact, _LONG_TIMEOUT_SECONDS)

    def get_fleet(self, site: str | None = None, limit_sites: bool = False) -> FleetSummary | None:
        """Return recent totals by tier and site, or None during a node's first long scan.

        `limit_sites` keeps only `site` and the `LISTED_SITE_COUNT` sites that need attention most.
        """
        query = {"site": [site] if site else [], "limit_sites": [1] if limit_sites else []}
        content = self._download(f"/v1/fleet?{urlencode(query, doseq=True)}".rstrip("?"))
        summary: FleetSummary | None = msgspec.json.decode(content, type=FleetSummary | None)
        return summary

    def list_quality(self, last_version: int) -> list[VersionQuality]:
        """Return the devices' error reports for up to 2,000 versions that end with this one."""
        return self.request("GET", f"/v1/quality/{last_version}", None, list[VersionQuality])

    def update_settings(self, **changes: object) -> Control:
        """Change fields of `Settings`, and return the settings and the plan now in force."""
        _check_finite_values(changes)
        return self.request("PATCH", "/v1/settings", changes, Control)

    def rollback(self, version: int | str, force: bool = False) -> int:
        """Publish the weights of `version` again, and return the new version.

        Staged updates are committed first. `force` allows that below quorum.
        """
        body = RollbackRequest(version, self.get_status().version, force)
        return self.request("POST", "/v1/rollback", body, int, _LONG_TIMEOUT_SECONDS)

    def get_rollouts(self) -> RolloutStatus:
        return self.request("GET", rollout_messages.ROLLOUTS_PATH, None, RolloutStatus)

    def resolve_version(self, version: int | str) -> int:
        """Return the number of a version or of a tag's version."""
        is_tag = isinstance(version, str)
        return resolve_version(self.get_rollouts().tags, version) if is_tag else int(version)

    def set_tag(self, name: str, version: int | str | None) -> RolloutStatus:
        """Retain `version` under `name`. None deletes the tag."""
        body = rollout_messages.TagRequest(name, version)
        return self._change_rollouts("PATCH", rollout_messages.TAGS_PATH, body)

    def set_pin(
        self, site: str | None, version: int | str | None, dry_run: bool = False
    ) -> RolloutStatus:
        """Make `site`, or all sites without a pin, forecast with `version`. None unpins."""
        body = rollout_messages.PinRequest(site, version, dry_run)
        return self._change_rollouts("PATCH", rollout_messages.PINS_PATH, body)

    def set_gate(self, gate: Gate) -> RolloutStatus:
        body = rollout_messages.GateRequest(gate)
        return self._change_rollouts("PUT", rollout_messages.GATE_PATH, body)

    def start_rollout(
        self,
        version: int | str,
        steps: Sequence[float] = rollout_messages.DEFAULT_STEPS,
        step_seconds: float = DEFAULT_STEP_SECONDS,
    ) -> RolloutStatus:
        """`steps` are the percentages of the devices that use `version`. A shadow has only 0."""
        _check_finite_values({"step_seconds": step_seconds})
        count = self.get_rollouts().started_count
        body = rollout_messages.StartRequest(version, count, tuple(steps), step_seconds)
        return self._change_rollouts("POST", rollout_messages.ROLLOUTS_PATH, body)

    def finish_rollout(self, is_promoted: bool) -> RolloutStatus:
        """Promote or abort the running rollout."""
        if (rollout := self.get_rollouts().running) is None:
            raise InputError("no rollout is running; 'sparsefed rollout status' shows the last one")
        body = rollout_messages.DecisionRequest(
            rollout.number, "promoted" if is_promoted else "aborted"
        )
        return self._change_rollouts("PUT", rollout_messages.DECISION_PATH, body)

    def enroll_devices(
        self,
        rows: Iterable[tuple[str, str, int]],
        replace_revoked: bool = False,
        revoked_ids: frozenset[str] = frozenset(),
        rename_sites: bool = False,
        report_moves: Callable[[list[str]], object] = len,
        sharing: Sharing | None = None,
    ) -> list[Credential]:
        """Enroll (device_id, site, tier) rows, and return their credentials in the same order.

        A known device gets its existing credential. A revoked one is omitted, unless
        `replace_revoked` gives it a new device number and secret. `revoked_ids` include those
        whose record a restore has lost. A known device with another site has moved, and its ID goes
        to `report_moves`, unless `rename_sites` is set. Without `sharing`, it keeps its setting.
        """
        inventory = deduplicate_inventory(map(InventoryRow._make, rows))
        credentials = {}
        size = self.read_enrollment_limit() if len(inventory) > BATCH_SIZE else LARGE_BATCH_SIZE
        batches = _split_batches(interleave_sites(inventory), size)
        requests = [
            EnrollmentRequest(
                batch,
                replace_revoked,
                revoked_ids=revoked_ids.intersection(row.device_id for row in batch),
                rename_sites=rename_sites,
                sharing=sharing,
            )
            for batch in batches
        ]
        for request in requests if self.needs_enrollment_check(requests) else ():
            self.send_enrollment(replace(request, is_dry_run=True))
        for request in requests:
            response = self.send_enrollment(request)
            credentials.update(_create_credentials(request, response))
            report_moves(response.moved_ids)
        return [credentials[row.device_id] for row in inventory if row.device_id in credentials]

    def read_credentials(self, rows: list[InventoryRow]) -> list[Credential] | None:
        """Return None unless all `rows` are enrolled as they are, and not revoked.

        Enrollments are ordered in the change log, where hundreds at once conflict. This one is not.
        """
        credentials = {}
        for batch in _split_batches(rows, LARGE_BATCH_SIZE):
            request = EnrollmentRequest(batch, is_dry_run=True, reads_secrets=True)
            if len((response := self.send_enrollment(request)).secrets) < len(batch):
                return None
            credentials.update(_create_credentials(request, response))
        return [credentials[row.device_id] for row in rows]

    def read_enrollment_limit(self) -> int:
        """Return the most rows of one request. Benchmarks also run on nodes of 0.3.1."""
        return self.send_enrollment(EnrollmentRequest([], is_dry_run=True)).maximum_batch_size

    def needs_enrollment_check(self, requests: Sequence[EnrollmentRequest]) -> bool:
        """Return whether one of `requests` could be refused after another has taken effect."""
        return len(requests) > 1 and self.get_status().device_count > 0

    def send_enrollment(self, body: EnrollmentRequest) -> EnrollmentResponse:
        path = "/v1/devices/enroll"
        return self.request("POST", path, body, EnrollmentResponse, _LONG_TIMEOUT_SECONDS)

    def revoke_devices(self, device_ids: Iterable[str]) -> None:
        """Revoke all of `device_ids`, or none if one is unknown."""
        self._change_devices("/v1/devices/revoke", device_ids)

    def erase_devices(self, device_ids: Iterable[str]) -> None:
        """Like `revoke_devices`, and remove their names, sites and reports from the cluster."""
        self._change_devices(ERASURE_PATH, device_ids, f"{ERASURE_PATH}?dry_run")

    def list_revocation_pages(self) -> list[bytes]:
        """Return the pages of `coordinator.devices.revocations`."""
        return self.request("GET", REVOCATIONS_PATH, None, list[bytes], _LONG_TIMEOUT_SECONDS)

    def quarantine_devices(self, device_ids: Iterable[str]) -> None:
        """Stop selecting `device_ids` until they are released."""
        self._change_devices("/v1/devices/quarantine", device_ids)

    def release_devices(self, device_ids: Iterable[str], is_exempt: bool = False) -> None:
        """End any quarantine of `device_ids`. Gateways never quarantine an exempt device."""
        self._change_devices(f"/v1/devices/release?exempt={is_exempt:d}", device_ids)

    def get_device(self, device_id: str) -> DeviceStatus:
        return next(self.get_devices([device_id]))

    def get_devices(self, device_ids: Iterable[str]) -> Iterator[DeviceStatus]:
        for batch in _split_batches(_list_strings("device_ids", device_ids, "IDs")):
            yield from self.request("POST", "/v1/devices/status", batch, list[DeviceStatus])

    def list_devices(
        self, site: str | None = None, states: Iterable[DeviceState] = ()
    ) -> Iterator[DeviceStatus]:
        """Yield the devices of `site` in one of `states` (default: all), ordered by number."""
        names = _list_strings("states", states, "names")
        query = urlencode({"site": [] if site is None else [site], "state": names}, doseq=True)
        first_number: int | None = 0
        while first_number is not None:
            page = self.request(
                "GET", f"/v1/devices/search/{first_number}?{query}", None, DevicePage
            )
            yield from page.devices
            first_number = page.next_number

    def get_device_records(self, device_numbers: Iterable[int]) -> list[FlatRecord]:
        records = []
        for batch in _split_batches(list(device_numbers)):
            records += self.request("POST", "/v1/devices/records", batch, list[FlatRecord])
        return records

    def get_manifest(self) -> Manifest:
        return Manifest.from_json(self._download("/v1/manifest"))

    def get_initial_weights(self) -> NDArray[np.float32] | None:
        """Return the flat weights of a pretrained version 0, or None if it comes from the seed."""
        content = self._download("/v1/initial-weights")
        return np.load(io.BytesIO(content)) if content else None

    def get_model(self) -> tuple[Manifest, NDArray[np.float32] | None]:
        """Return the manifest and the initial weights of the same model."""
        return self.read_in_one_epoch(lambda: (self.get_manifest(), self.get_initial_weights()))

    def list_versions(self, first_version: int | str = 0) -> list[VersionRecord]:
        """Return the records from `first_version` on. Version 0 has none."""
        path = f"/v1/versions/{self.resolve_version(first_version)}"
        return self.request("GET", path, None, list[VersionRecord], _LONG_TIMEOUT_SECONDS)

    def download_lattice(self, version: int | str) -> NDArray[np.signedinteger[Any]]:
        """Return the lattice indices of `version` at full width."""
        content = self._download(f"/v1/lattice/{self.resolve_version(version)}")
        return np.asarray(np.load(io.BytesIO(content)))

    def list_staged_updates(self, only_readable: bool = False) -> list[StagedUpdateStatus]:
        path = "/v1/staged-updates" + "?readable" * only_readable
        return self.request("GET", path, None, list[StagedUpdateStatus], _LONG_TIMEOUT_SECONDS)

    def finish_window(
        self,
        shard_index: int,
        shard_count: int,
        finished_window_index: int,
        options: WindowOptions | None = None,
    ) -> Window:
        """Report a shard's progress to the leader, and return the simulated clock's window."""
        options = options or WindowOptions()
        body = msgspec.json.encode(
            WindowRequest(shard_index, shard_count, finished_window_index, options)
        )
        # The simultaneous TLS handshakes of 1,000 shards would cost a new leader its lease.
        jitter_seconds = (shard_count - 1) / _SHARD_CONNECTIONS_PER_SECOND
        path = "/v1/simulation/finish-window"
        # Only the leader answers, and it may have joined after this client got its addresses.
        response = self._connection.send(
            "POST", path, body, _TIMEOUT_SECONDS, self._list_addresses, jitter_seconds
        )
        return msgspec.json.decode(response, type=Window)

    def _change_rollouts(self, method: str, path: str, body: object) -> RolloutStatus:
        return self.request(method, path, body, RolloutStatus, _LONG_TIMEOUT_SECONDS)

    def _change_devices(
        self, change_path: str, device_ids: Iterable[str], check_path: str = "/v1/devices/status"
    ) -> None:
        """Change all of `device_ids`, or none if one is unknown."""
        batches = list(_split_batches(_list_strings("device_ids", device_ids, "IDs")))
        for path in (check_path, change_path):
            for batch in batches:
                self.request("POST", path, batch, object, _LONG_TIMEOUT_SECONDS)

    def _send(self, method: str, path: str, body: bytes | None, timeout_seconds: float) -> bytes:
        is_unordered = method == "GET" or _UNORDERED_PATHS.fullmatch(path)
        if self._model_name != DEFAULT_MODEL_NAME:
            path += ("&" if "?" in path else "?") + urlencode({MODEL_PARAMETER: self._model_name})
        if is_unordered:
            return self._connection.send(method, path, body, timeout_seconds)
        with self.order_changes() as headers:
            while True:
                try:
                    return self._connection.send(
                        method, path, body, timeout_seconds, headers=headers
                    )
                except OutdatedRequestError as error:
                    headers[LAST_CHANGE_HEADER] = error.last_change_id

    def _list_addresses(self) -> list[str]:
        return [node.operator_address for node in self.get_status().nodes]

    def _download(self, path: str) -> bytes:
        return self._send("GET", path, None, _LONG_TIMEOUT_SECONDS)


def _encode_scalar(value: object) -> object:
    """The cells of a NumPy array or a pandas table are not built-in values."""
    if isinstance(value, np.generic):
        return value.item()
    raise InputError(f"a request cannot contain the {type(value).__name__} {value!r:.100}")


def _check_finite_values(values: Mapping[str, object]) -> None:
    """In JSON, NaN and infinity would become `null`, which resets a setting."""
    for name, value in values.items():
        if isinstance(value, float | np.floating) and not math.isfinite(value):
            raise InputError(f"{name} must be a finite number, not {value}")


def _list_strings(name: str, values: Iterable[str], noun: str) -> list[str]:
    if isinstance(values, str):  # Each character would count as a value.
        raise InputError(f"{name} must be a list of {noun}, not the string {values!r}")
    return list(values)


def _get_model_path(name: str) -> str:
    if not re.fullmatch(MODEL_NAME_PATTERN, name):
        raise InputError(f"the model name {name[:100]!r} must match {MODEL_NAME_PATTERN}")
    return f"{MODELS_PATH}/{name}"


def _create_credentials(
    request: EnrollmentRequest, response: EnrollmentResponse
) -> dict[str, Credential]:
    unshared_ids, checked_in_ids = set(response.unshared_ids), set(response.checked_in_ids)
    return {
        row.device_id: Credential(
            device_id=row.device_id,
            device_number=issued.device_number,
            tier=row.tier,
            secret=issued.secret,
            addresses=response.addresses,
            authority_certificate=response.authority_certificate,
            day=response.day,
            daily_bytes=response.site_daily_bytes.get(row.site, response.daily_bytes),
            location_digest=response.location_digests.get(row.device_id)
            or compute_location_digest(row.device_id, row.site),
            retired_secret_digests=response.retired_secret_digests.get(row.device_id, ()),
            sharing="none" if row.device_id in unshared_ids else "updates",
            site_sharing="none" if row.site in response.unshared_sites else "updates",
            privacy_epsilon=response.privacy_epsilon,
            is_privacy_yearly=response.is_privacy_yearly,
            has_checked_in=row.device_id in checked_in_ids,
        )
        for row in request.devices
        if (issued := response.secrets.get(row.device_id))
    }


def _split_batches(items: list[ItemT], size: int = BATCH_SIZE) -> Iterator[list[ItemT]]:
    return (items[start : start + size] for start in range(0, len(items), size))
