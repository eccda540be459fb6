"""Publishes 20,480 versions with churn in one process, on SQLite. See journal/version-archive.md.

Run it from the repository's root: python -m experiments.cluster.in_process_soak
"""

import asyncio
import tempfile
from pathlib import Path

import psutil
import xxhash

from sparsefed.coordinator.models.live_blobs import list_live_blobs
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.models.version_archive import read_version_history
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.metadata import ALL_KEYS
from tests.coordinator.test_rounds import compute_sum_digests
from tests.support.coordinator_harness import CoordinatorHarness, ScriptedDevice

VERSION_COUNT = 20_480


async def replace_device(harness: CoordinatorHarness) -> None:
    number = len(harness.secrets)
    await harness.change_record(harness.devices[0], revoked=True)
    request = EnrollmentRequest([InventoryRow(f"ap{number}", "site", 128)])
    [credential] = (await Registrar(harness.context).enroll(request)).values()
    harness.secrets.append(credential.secret)
    harness.devices[0] = ScriptedDevice(harness, number, 128)


async def run_soak(directory: Path) -> None:
    harness = await CoordinatorHarness.create(directory)
    metadata, expected_digest = harness.context.metadata, xxhash.xxh3_128()
    for version in range(1, VERSION_COUNT + 1):
        updates = await harness.run_round(harness.devices[:2])
        expected_digest.update(b"".join(compute_sum_digests(harness.manifest, updates)))
        if version % 128 == 0:
            await replace_device(harness)
            BlobDirectory(directory / "blobs").delete_garbage(
                (await list_live_blobs(ModelStore(metadata)))[0]
            )
        if version % 3000 == 0:
            await harness.devices[2].check_in()  # Its version has left the retention window.
        if version % 1024 == 0:
            entries = await metadata.read_range(*ALL_KEYS)
            value_bytes = sum(len(entry.value) for entry in entries)
            rss_mib = psutil.Process().memory_info().rss >> 20
            print(f"{version=} {rss_mib=} key_count={len(entries)} {value_bytes=}", flush=True)
    history = await read_version_history(harness.context, 1, VERSION_COUNT)
    digests = b"".join(digest for record in history for digest in record.sum_digests)
    print("verified:", xxhash.xxh3_128_digest(digests) == expected_digest.digest())


with tempfile.TemporaryDirectory() as path:
    asyncio.run(run_soak(Path(path)))
