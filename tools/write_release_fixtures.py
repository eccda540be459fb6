"""Writes the stored state of a release, which tests/compatibility opens with the current code.

Run it from the repository's root with the Python of an installation of that release:

    RELEASE/.venv/bin/python tools/write_release_fixtures.py tests/compatibility/fixtures/0.4.0

It needs 0.4.0 or later. The archives hold the throwaway credentials of their loopback clusters.
"""

import argparse
import dataclasses
import hashlib
import importlib
import json
import pkgutil
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import safetensors.numpy

import sparsefed
import sparsefed.coordinator
import sparsefed.protocol
import sparsefed.storage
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
# Replaces the command with one agent for each argument. Each scores 4 new rows a second.
COMPARING_AGENTS_CODE = """
import pathlib, threading, numpy, sparsefed
class NoiseTrainer:
    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        weights += numpy.random.default_rng(seed).normal(0, 0.05, len(weights)).astype("f4")
        return True
    def measure_error_ratio(self, weights, shell_count):
        return 0.9
    def measure_squared_errors(self, weights, shell_count, start_time):
        return numpy.ones(int((time.time() + {} - start_time) * 4))
def run_device(directory):
    with sparsefed.open_agent(directory) as agent:
        sparsefed.run_agent(agent, NoiseTrainer())
for directory in map(pathlib.Path, sys.argv[1:]):
    threading.Thread(target=run_device, args=(directory,)).start()
threading.Event().wait()
"""
SCENARIO = {
    "days": 0.25,
    "fleet": {"device_count": 12, "site_count": 2, "response_loss": 0.2, "reboots_per_day": 4.0},
    "model": {"parameter_count": 65_000},
    "telemetry": {"history_days": 3.9},
    "evaluation": {"row_count": 16},
}

CLUSTER_OPTIONS = [
    *("--gateway-count=1", "--parameter-count=15000"),
    *("--round-seconds=1", "--daily-bytes=1000000000"),
]
MESSAGE_MODULES = tuple(
    f"sparsefed.protocol.{name}" for name in ("impact", "messages", "models", "serving", "surges")
)
REPLY_NAMES = "rollouts", "versions/0", "staged-updates", "status"
# These change without a command: by the leader, or with the offset of the cluster's clock.
VOLATILE_KEYS = {
    *("time", "due_time", "start_time", "end_time", "look_time"),
    *("look_count", "elapsed_seconds", "evidence"),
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


def enroll_device(directory: Path, name: str, site: str, *options: str) -> None:
    paths = ["--config", directory / "cluster", "--output-directory", directory / name]
    run_command("enroll", *paths, "--device", name, "--site", site, *options)


def write_cluster(
    first_ports: list[int], prepare: Callable[[Path], None], directory: Path
) -> dict[str, Any]:
    """Train a small fleet, and stop with a backup, one staged update and two pending ones."""
    config = directory / "cluster"
    nodes = [f"--node=node{index}=127.0.0.1:{port}" for index, port in enumerate(first_ports)]
    run_command("init", config, *CLUSTER_OPTIONS, *nodes)
    with run_nodes(config):
        for name, tier in TIERS.items():
            enroll_device(directory, name, "Zürich", f"--tier={tier}")
        run_command("revoke", "--config", config, "--device=revoked")
        options = ["--site=Lima", "--daily-bytes=500000000", "--training-hours=22:00-06:00"]
        run_command("configure", "--config", config, *options, "--time-zone=America/Lima")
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


def write_rollouts_and_models(first_port: int, directory: Path) -> dict[str, Any]:
    """Stop two paused models with tags, a pin, past rollouts, a running one and an erased unit."""
    config, sites = directory / "cluster", {"pinned": "Lima", "free": "Oslo", "unshared": "Oslo"}
    run_command("init", config, *CLUSTER_OPTIONS, "--quorum=1", f"--node=127.0.0.1:{first_port}")

    def run_commands(*lines: str) -> None:
        for line in lines:
            run_command(*line.split(), "--config", config)

    with run_nodes(config), create_operator_client(load_config(config)) as client:
        for name, site in (sites | {"erased": "Oslo"}).items():
            sharing = "none" if name == "unshared" else "updates"
            enroll_device(directory, name, site, "--tier=256", f"--sharing={sharing}")
        shutil.rmtree(directory / "erased")
        run_commands(
            "revoke --device=erased --erase",
            "add-model clients --target-column=client_count --budget-share=0.25",
            "configure --control-share=0 --cohort-size=3",
            "configure --site=Lima --widening=reactive",
            "configure --site=Pune --sharing=none",
        )
        with ExitStack() as stack:
            for name in sites:
                options = ["--telemetry", TELEMETRY_PATH, "--capacity=10"]
                stack.enter_context(start_command("device", directory / name, *options))
            wait_until(lambda: min(model.version for model in client.list_models()) >= 8)
            run_commands(
                "tag 2 --name=stable",
                "tag 3 --name=first --model=clients",
                "configure --site=Lima --pin-version=stable",
                *("rollout start 4 --steps=1", "rollout promote"),
                *("rollout start 5 --steps=1", "rollout abort"),
                "rollout start 6 --shadow",
            )
            serving_version = client.get_rollouts().serving_version
            wait_until(lambda: list_serving_versions(client, sites)[:2] == [2, serving_version])
            run_commands("pause")
        run_commands("configure --minimum-update-count=2 --quorum=2")
        run_command("backup", "--config", config, "--output", directory / "backup")
        expected = describe_replies(client, "", "?model=clients")
    return expected | {"forecasts": {name: list_forecasts(directory / name) for name in sites}}


def write_rollout_evidence(first_port: int, directory: Path) -> dict[str, Any]:
    """Stop with a finished rollout and a running one, which both have estimates."""
    config, names = directory / "cluster", [f"ap{index}" for index in range(6)]
    run_command("init", config, *CLUSTER_OPTIONS, "--quorum=1", f"--node=127.0.0.1:{first_port}")
    with run_nodes(config), create_operator_client(load_config(config)) as client:

        def start_rollout(version: int) -> None:
            options = ["--steps=0", "--step-hours=0.01", "--config", config]
            run_command("rollout", "start", version, *options)
            wait_until(lambda: client.get_rollouts().running.evidence.estimates)

        for index, name in enumerate(names):
            enroll_device(directory, name, f"site{index % 2}", "--tier=128")
        code = COMPARING_AGENTS_CODE.format(_CLOCK_OFFSET_SECONDS)
        with start_command(*(directory / name for name in names), setup_code=code):
            wait_until(lambda: client.get_status().version >= 5)
            start_rollout(2)
            run_command("rollout", "abort", "--config", config)
            start_rollout(3)
        run_command("backup", "--config", config, "--output", directory / "backup")
        expected = describe_replies(client, "")
        expected["rollouts"] = client.request("GET", "/v1/rollouts", None, object)
    for name in names:
        shutil.rmtree(directory / name)
    return expected


def list_serving_versions(client: Any, device_ids: Iterable[str]) -> list[int | None]:
    return [device.serving_version for device in client.get_devices(list(device_ids))]


def list_forecasts(directory: Path) -> dict[str, dict[str, Any]]:
    """Return the versions with which the agent of two models forecasts, without a cluster."""
    command = create_command("device", directory, "--telemetry", TELEMETRY_PATH, "--all-models")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        forecasts: dict[str, dict[str, Any]] = {}
        while len(forecasts) < 2:
            line = json.loads(process.stdout.readline())
            names = line.keys() & {"model_version", "weights_version", "shell_count"}
            forecasts[line["model"]] = {name: line[name] for name in sorted(names)}
        process.terminate()
    return forecasts


def write_local_privacy(first_port: int, directory: Path) -> dict[str, Any]:
    """Stop a paused cluster after one of its two devices has spent its allowance."""
    config = directory / "cluster"
    options = ["--privacy-epsilon=8", "--privacy-yearly", "--quorum=1", "--cohort-size=2"]
    run_command("init", config, *CLUSTER_OPTIONS, *options, f"--node=127.0.0.1:{first_port}")
    with run_nodes(config), create_operator_client(load_config(config)) as client:
        for name, activity in (("spent", "allowance_spent"), ("unspent", "paused")):
            enroll_device(directory, name, "Oslo", "--tier=128")
            with start_command("device", directory / name, "--telemetry", TELEMETRY_PATH):
                wait_until(lambda: client.get_status().version == 1)
                wait_until(lambda a=activity, n=name: client.get_device(n).activity == a)
            run_command("pause", "--config", config)
        run_command("backup", "--config", config, "--output", directory / "backup")
        return describe_replies(client, "")


def describe_replies(client: Any, *queries: str) -> dict[str, Any]:
    """Return what the API must say again, for the models that `queries` select."""
    replies = {"/v1/models": client.request("GET", "/v1/models", None, object)}
    for query in queries:
        for path in (f"/v1/{name}{query}" for name in REPLY_NAMES):
            replies[path] = remove_volatile_keys(client.request("GET", path, None, object))
        replies[path] = {key: replies[path][key] for key in ("version", "settings", "sites")}
    records = client.get_device_records(range(client.get_status().device_count))
    return {
        "replies": replies,
        "records": [(x.device_id, x.site, x.tier, x.revoked, x.receipt.sequence) for x in records],
    }


def remove_volatile_keys(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: remove_volatile_keys(value[key]) for key in value if key not in VOLATILE_KEYS}
    return list(map(remove_volatile_keys, value)) if isinstance(value, list) else value


def write_simulation(directory: Path) -> dict[str, Any]:
    scenario_path, output_directory = directory / "scenario.toml", directory / "output"
    scenario_path.write_bytes(msgspec.toml.encode(SCENARIO))
    options = ["--output-directory", output_directory, "--process-count=2", "--quiet"]
    run_command("simulate", scenario_path, *options)
    shutil.rmtree(output_directory / "logs")
    (output_directory / "report.html").unlink()
    return {"audit": json.loads(run_command("audit", output_directory, "--json"))}


def write_fields(path: Path) -> None:
    """Write the field names of the messages and stored records, which are encoded by position."""
    names = {}
    for package in (sparsefed.protocol, sparsefed.coordinator, sparsefed.storage):
        for item in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            for name, value in vars(importlib.import_module(item.name)).items():
                is_defined_here = isinstance(value, type) and value.__module__ == item.name
                if is_defined_here and (fields := list_positional_fields(value)):
                    names[f"{item.name.removeprefix('sparsefed.')}.{name}"] = " ".join(fields)
    path.write_text(json.dumps({"positional": names}, indent=2, sort_keys=True) + "\n")


def list_positional_fields(value: Any) -> Sequence[str]:
    if value.__name__.startswith(("_", "Earlier")):  # Not stored, or only by an earlier release.
        return ()
    if dataclasses.is_dataclass(value) and value.__module__.startswith(MESSAGE_MODULES):
        return [field.name for field in dataclasses.fields(value)]
    is_array = issubclass(value, msgspec.Struct) and value.__struct_config__.array_like
    return value.__struct_fields__ if is_array else ()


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
    write_fields(output_directory / "fields.json")
    writers: dict[str, Callable[[Path], dict[str, Any]]] = {
        "one_node": partial(write_cluster, [32_100], archive_versions),
        "rollouts_and_models": partial(write_rollouts_and_models, 32_110),
        "local_privacy": partial(write_local_privacy, 32_120),
        "rollout_evidence": partial(write_rollout_evidence, 32_130),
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
