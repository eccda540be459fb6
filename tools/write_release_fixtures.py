"""Writes the stored state of a release, which tests/compatibility opens with the current code.

Run it from the repository's root with the Python of an installation of that release:

    RELEASE/.venv/bin/python tools/write_release_fixtures.py tests/compatibility/fixtures/0.2.0

It needs 0.2.0 or later. The archives hold the throwaway credentials of their loopback clusters.
"""

import argparse
import hashlib
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import safetensors.numpy

import sparsefed
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config

# The end of the example telemetry. Every run of the tests thus opens state that is long past.
START_TIME = 1_768_141_200
# Past the first snapshot and a checkpoint, with some versions to replay.
VERSION_COUNT = 68
TIMEOUT_SECONDS = 600
TELEMETRY_PATH = Path(__file__).parents[1] / "examples" / "telemetry.csv"
TIERS = {"unsent": 128, "unanswered": 512, "revoked": 256}
# Each agent ends, as in a power loss, when it calls this method of its observer with an upload.
EXIT_METHODS = {"unsent": "record_request", "unanswered": "record_reply"}
EXIT_PATCH = """
from sparsefed.device.observer import LoggingObserver
LoggingObserver.{} = lambda self, message, _: hasattr(message, "digest") and os._exit(0)
"""
# gRPC computes its deadlines from the same function, so only the product's calls are shifted.
CLOCK_PATCH = """
def get_shifted_time(get_time=time.time):
    return get_time() + {} * sys._getframe(1).f_globals["__name__"].startswith("sparsefed")
time.time = get_shifted_time
"""
# The first page of 1,024 versions is then archived at version 1,152 instead of 2,048.
RETENTION_PATCH = """
from sparsefed.coordinator.leader import retention
retention.RETAINED_VERSION_COUNT = 128
"""
ARCHIVING_VERSION_COUNT = 1152
SCENARIO = {
    "days": 0.25,
    "fleet": {"device_count": 12, "site_count": 2, "response_loss": 0.2, "reboots_per_day": 4.0},
    "model": {"parameter_count": 65_000},
    "telemetry": {"history_days": 3.9},
    "evaluation": {"row_count": 16},
}

_CLOCK_OFFSET_SECONDS = START_TIME - time.time()


def create_command(*arguments: object, setup_code: str = "") -> list[str]:
    """Return the command line of `sparsefed` on a clock that starts at START_TIME."""
    lines = [
        "import os, sys, time",
        CLOCK_PATCH.format(_CLOCK_OFFSET_SECONDS),
        setup_code,
        "from sparsefed.cli.main import main",
        "sys.exit(main())",
    ]
    return [sys.executable, "-c", "\n".join(lines), *map(str, arguments)]


def run_command(*arguments: object, setup_code: str = "") -> bytes:
    command = create_command(*arguments, setup_code=setup_code)
    return subprocess.check_output(command, timeout=TIMEOUT_SECONDS)


@contextmanager
def start_command(*arguments: object, setup_code: str = "") -> Iterator[None]:
    command = create_command(*arguments, setup_code=setup_code)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


@contextmanager
def run_nodes(config: Path) -> Iterator[None]:
    with ExitStack() as stack:
        for node in load_config(config).nodes:
            options = ["--config", config, "--name", node.name]
            stack.enter_context(start_command("node", *options, setup_code=RETENTION_PATCH))
        run_command("cluster", "wait", "--config", config)
        yield


def write_cluster(
    first_ports: list[int], prepare: Callable[[Path], None] | None, directory: Path
) -> dict[str, Any]:
    """Train a small fleet, and stop with a backup, one staged update and two pending ones."""
    config = directory / "cluster"
    options = ["--parameter-count=15000", "--round-seconds=1", "--daily-bytes=1000000000"]
    nodes = [f"--node=node{index}=127.0.0.1:{port}" for index, port in enumerate(first_ports)]
    run_command("init", config, "--gateway-count=1", *options, *nodes)
    with run_nodes(config):
        for name, tier in TIERS.items():
            options = ["--device", name, "--site", "Zürich", f"--tier={tier}"]
            run_command(
                "enroll", "--config", config, *options, "--output-directory", directory / name
            )
        run_command("revoke", "--config", config, "--device=revoked")
        options = ["--site=Lima", "--daily-bytes=500000000", "--training-hours=22:00-06:00"]
        run_command("configure", "--config", config, *options, "--time-zone=America/Lima")
    if prepare:
        prepare(config)
    with run_nodes(config), create_operator_client(load_config(config)) as client:
        token = run_command("token", "create", "--config", config, "--name=vera", "--role=viewer")
        client.update_settings(cohort_size=3, quorum=1)
        train_devices(directory, client)
        run_command("backup", "--config", config, "--output", directory / "backup")
        return describe_cluster(directory, client) | {"token": token.decode().strip()}


def archive_versions(config: Path) -> None:
    with run_nodes(config), create_operator_client(load_config(config)) as client:
        for _ in range(ARCHIVING_VERSION_COUNT):
            client.rollback(0)


def restore_rotate_and_replace_model(config: Path) -> None:
    backup_path = config.with_name("backup")
    with run_nodes(config):
        run_command("backup", "--config", config, "--output", backup_path)
    shutil.rmtree(config / "data")
    with run_nodes(config):
        run_command("restore", "--config", config, backup_path)
        for credential in ("certificates", "operator-token", "cluster-secret"):
            run_command("rotate", credential, "--config", config)
        run_command("replace-model", "--config", config, "--seed=7")


def train_devices(directory: Path, client: Any) -> None:
    commands = {
        name: ("device", directory / name, "--telemetry", TELEMETRY_PATH) for name in EXIT_METHODS
    }
    first_version = client.get_status().version
    with ExitStack() as stack:
        for command in commands.values():
            stack.enter_context(start_command(*command))
        wait_until(lambda: client.get_status().version >= first_version + VERSION_COUNT // 2)
        client.rollback(first_version + 10, force=True)
        wait_until(lambda: client.get_status().version >= first_version + VERSION_COUNT)
    wait_until(lambda: not client.list_staged_updates())
    client.update_settings(quorum=2, round_seconds=5)
    for name, command in commands.items():
        run_command(*command, setup_code=EXIT_PATCH.format(EXIT_METHODS[name]))


def describe_cluster(directory: Path, client: Any) -> dict[str, Any]:
    status = client.get_status()
    versions = (0, status.version - VERSION_COUNT + 10, status.version - 1, status.version)
    return {
        "settings": status.settings,
        "sites": status.sites,
        "versions": [
            (record.version, record.update_counts, record.sum_digests, record.checksums)
            for record in client.list_versions()
        ],
        "staged_digests": [update.digest.hex() for update in client.list_staged_updates()],
        "records": [
            (record.device_id, record.site, record.tier, record.revoked, record.receipt.sequence)
            for record in client.get_device_records(range(len(TIERS)))
        ],
        "exports": {version: describe_export(directory, version) for version in versions},
        "devices": {name: describe_device(directory / name) for name in EXIT_METHODS},
    }


def describe_export(directory: Path, version: int) -> dict[str, str]:
    path = directory / "export.safetensors"
    run_command("export", "--config", directory / "cluster", "--version", version, "--output", path)
    tensors = safetensors.numpy.load(path.read_bytes())
    path.unlink()
    return {name: hashlib.sha256(tensor).hexdigest() for name, tensor in tensors.items()}


def describe_device(directory: Path) -> dict[str, Any]:
    with sparsefed.open_agent(directory) as agent:
        return {
            "version": agent.model.version,
            "sequence": agent.updates.pending.sequence,
            "lattice": hashlib.sha256(agent.head.get_lattice()).hexdigest(),
            "payload": hashlib.sha256(agent.updates.read_payload()).hexdigest(),
            "residual": hashlib.sha256(agent.updates.read_residual()).hexdigest(),
        }


def write_simulation(directory: Path) -> dict[str, Any]:
    scenario_path, output_directory = directory / "scenario.toml", directory / "output"
    scenario_path.write_bytes(msgspec.toml.encode(SCENARIO))
    options = ["--output-directory", output_directory, "--process-count=2", "--quiet"]
    run_command("simulate", scenario_path, *options)
    shutil.rmtree(output_directory / "logs")
    (output_directory / "report.html").unlink()
    return {"audit": json.loads(run_command("audit", output_directory, "--json"))}


def write_archive(path: Path, write_content: Callable[[Path], dict[str, Any]]) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        expected = write_content(directory)
        (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
        for cache_directory in directory.glob("cluster/data/*/cache"):
            shutil.rmtree(cache_directory)
        # etcd preallocates 64 MB of zeros for each log file, and accepts a file without them.
        for log_path in directory.glob("cluster/data/*/etcd/member/wal/*"):
            log_path.write_bytes(log_path.read_bytes().rstrip(b"\0") + bytes(1024))
        with tarfile.open(path, "w:xz") as archive:
            archive.add(directory, ".")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    writers: dict[str, Callable[[Path], dict[str, Any]]] = {
        "one_node": partial(write_cluster, [32_100], archive_versions),
        "three_nodes": partial(write_cluster, [32_110, 32_120, 32_130], None),
        "three_changed_nodes": partial(
            write_cluster, [32_140, 32_150, 32_160], restore_rotate_and_replace_model
        ),
        "simulation": write_simulation,
    }
    paths = [output_directory / f"{name}.tar.xz" for name in writers]
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_archive, paths, writers.values()))


if __name__ == "__main__":
    main()
