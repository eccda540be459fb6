"""What one load generator of `bench fleet` has measured, and the report of all its shards.

A result has all that the verification needs, so the report needs no access to the cluster.
"""

import gzip
import io
import zlib
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from sparsefed.benchmark.contacts import (
    CONTACT_DTYPE,
    Payloads,
    select_payload,
    summarize_contacts,
)
from sparsefed.benchmark.device_table import Rows
from sparsefed.benchmark.fleet import is_sum_recorded
from sparsefed.benchmark.leader_fault import is_version_of_round, summarize_fault_latencies
from sparsefed.benchmark.overload import summarize_overload
from sparsefed.benchmark.storm import StormResult, summarize_storm
from sparsefed.benchmark.trained_updates import sum_payloads
from sparsefed.coordinator.models.records import VersionRecord
from sparsefed.errors import InputError
from sparsefed.protocol.messages import Reason

_MAXIMUM_SHED_SHARE = 0.02
_BUDGET_REASONS = (Reason.CATCHING_UP, Reason.OVER_BUDGET)
# With these, a contact takes about 10 bytes of a file.
_UNSTORED_COLUMNS = ("next_check_in", "retry_seconds", "boot_spread_seconds")
_TIME_STEP_SECONDS = 1 / 64


class ShardResult(msgspec.Struct, kw_only=True):
    shard_index: int
    shard_count: int
    start_time: float
    round_seconds: float
    measured_seconds: float
    version_count: int
    background_work: dict[str, bool | None]
    contacts: Rows
    """With Unix times."""
    payloads: Payloads
    shell_bounds: list[int]
    versions: list[VersionRecord]
    """Those that were published after the start."""
    are_downloads_correct: bool
    publication_times: dict[int, float]
    """By version, when the shard first saw it. Empty without an external fault."""
    storm: StormResult | None


def write_result(path: Path, result: ShardResult) -> None:
    """Latencies are rounded to 3 digits, and times to `_TIME_STEP_SECONDS`."""
    contacts = result.contacts[np.argsort(result.contacts["start_time"])]
    contacts["number"] *= contacts["acknowledged_shell_count"] > 0
    for name in _UNSTORED_COLUMNS:
        contacts[name] = 0
    for name in ("start_time", "upload_time"):
        contacts[name] -= contacts[name] % _TIME_STEP_SECONDS
    for name in ("check_in_seconds", "acknowledgement_seconds", "contact_seconds"):
        contacts[name] = contacts[name].astype(np.float16)
    result = msgspec.structs.replace(result, contacts=contacts)
    path.write_bytes(gzip.compress(msgspec.msgpack.encode(result, enc_hook=_encode_array), 6))


def read_result(path: Path) -> ShardResult:
    try:
        content = gzip.decompress(path.read_bytes())
        return msgspec.msgpack.decode(content, type=ShardResult, dec_hook=_decode_array)
    except (gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError) as error:
        raise InputError(f"{path} is not a result of `bench fleet --output`: {error}") from None


def _encode_array(array: Any) -> bytes:
    """Transpose the bytes of contacts, which compress far better by column."""
    is_contacts = array.dtype == CONTACT_DTYPE
    buffer = io.BytesIO()
    np.save(buffer, array[:, np.newaxis].view(np.uint8).T.copy() if is_contacts else array)
    return buffer.getvalue()


def _decode_array(_: object, content: bytes) -> Any:
    array = np.load(io.BytesIO(content))
    return array.T.copy().view(CONTACT_DTYPE)[:, 0] if array.ndim > 1 else array


def create_report(
    results: Sequence[ShardResult], fault_time: float | None = None
) -> dict[str, Any]:
    """`fault_time` is the Unix time of an external fault.

    The downloads of an overload count only for the figures that are named after it.
    """
    first = min(results, key=lambda result: result.shard_index)
    indices = sorted(result.shard_index for result in results)
    if len({result.start_time for result in results}) > 1:
        raise InputError("the results are from different runs")
    if indices != list(range(first.shard_count)):
        raise InputError(f"expected one result of each of {first.shard_count} shards: {indices}")
    contacts = np.concatenate([result.contacts for result in results])
    overload_figures, contacts = summarize_overload(contacts), contacts[~contacts["is_sheddable"]]
    is_acknowledged = contacts["acknowledged_shell_count"] > 0
    if not is_acknowledged.any():
        raise InputError(
            f"no update was acknowledged in duration_seconds {first.measured_seconds:.3g}; "
            f"a round takes {first.round_seconds:g} s"
        )
    reasons = Counter(contacts["reason"][~is_acknowledged].tolist())
    seconds = max(result.measured_seconds for result in results)
    shed_share = _measure_shed_share(contacts, first.round_seconds)
    is_correct = _verify_versions(results) and all(item.are_downloads_correct for item in results)
    storms = [result.storm for result in results if result.storm]
    return {
        "start_time": first.start_time,
        "measured_seconds": seconds,
        "round_seconds": first.round_seconds,
        "version_count": first.version_count,
        **first.background_work,
        "contact_count": len(contacts),
        "update_count": int(is_acknowledged.sum()),
        "contacts_per_second": int(np.count_nonzero(~contacts["has_failed"])) / seconds,
        "egress_bytes_per_contact": float(contacts["egress_bytes"].mean()),
        **summarize_contacts(contacts),
        **(_summarize_fault(results, contacts, fault_time) if fault_time else {}),
        **(summarize_storm(storms, first.round_seconds) if storms else {}),
        **overload_figures,
        "unacknowledged_counts": {Reason(key).name.lower(): n for key, n in reasons.items()},
        "shed_share": shed_share,
        "is_correct": is_correct,
        "verified": is_correct and shed_share <= _MAXIMUM_SHED_SHARE,
    }


def _measure_shed_share(contacts: Rows, round_seconds: float) -> float:
    is_prompt = contacts["check_in_seconds"] < round_seconds / 2
    is_served = (contacts["reason"] == Reason.NOT_SELECTED) & is_prompt & contacts["is_current"]
    is_served |= np.isin(contacts["reason"], _BUDGET_REASONS)
    return float(np.mean(~is_served & (contacts["acknowledged_shell_count"] == 0)))


def _list_versions(results: Sequence[ShardResult]) -> list[VersionRecord]:
    return max((result.versions for result in results), key=len)


def _verify_versions(results: Sequence[ShardResult]) -> bool:
    """Return whether every version has exactly the updates that were acknowledged for it."""
    updates: dict[int, Counter[tuple[int, bytes]]] = {}
    for result in results:
        rows = result.contacts[result.contacts["acknowledged_shell_count"] > 0]
        columns = ["base_version", "number", "sequence", "acknowledged_shell_count"]
        for base_version, number, sequence, shell_count in rows[columns].tolist():
            payload = select_payload(result.payloads, number + sequence, shell_count)
            updates.setdefault(base_version + 1, Counter())[shell_count, payload] += 1
    bounds = results[0].shell_bounds
    for record in _list_versions(results):
        keys = list(updates.pop(record.version, Counter()).elements())
        total = sum_payloads(Counter(payload for _, payload in keys), bounds[-1])
        if not is_sum_recorded(record, bounds, total, [shell_count for shell_count, _ in keys]):
            return False
    return not updates


def _summarize_fault(
    results: Sequence[ShardResult], contacts: Rows, fault_time: float
) -> dict[str, float | None]:
    start_time, round_seconds = results[0].start_time, results[0].round_seconds
    if not 0 <= fault_time - start_time <= results[0].measured_seconds:
        raise InputError(f"fault_time {fault_time} is outside the run, which began at {start_time}")
    deadline = fault_time + (start_time - fault_time) % round_seconds
    delays = [
        result.publication_times[record.version] - deadline
        for record in _list_versions(results)
        if is_version_of_round(record, deadline, round_seconds)
        for result in results
        if record.version in result.publication_times
    ]
    latencies = summarize_fault_latencies(contacts, fault_time)
    return latencies | {"fault_publication_delay_seconds": min(delays, default=None)}
