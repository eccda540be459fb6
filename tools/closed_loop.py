"""Measures the widening policies with real agents, packets and `tc`. It needs CAP_SYS_ADMIN.

Each agent has its own interface in one new network namespace, with the same seeded bursts. The
`reactive` agents have several hold times, so that one of them is wide about as long as `forecast`.
"""

import argparse
import json
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices.access_point_links import FRAME_BYTES, create_link
from tests.support.devices.device_link import enter_loopback_namespace
from tests.support.devices.device_processes import SPARSEFED, run_command

HOOK_PATH = Path(__file__).parents[1] / "deploy" / "hooks" / "set-tc-rate"
NARROW_MBPS, WIDE_MBPS, IDLE_MBPS, BURST_MBPS = 2, 20, 0.3, 6
BURST_SECONDS = 4
TICK_SECONDS = 0.01
_SO_SNDBUFFORCE = 32


@dataclass
class Link:
    index: int
    widening: str
    hold_seconds: float
    wide_count: int = 0
    first_drop_count: int = 0

    @property
    def name(self) -> str:
        return f"ap{self.index}"


def start_agent(link: Link, cluster: LocalCluster, directory: Path) -> subprocess.Popen:
    create_link(link.name, f"10.9.{link.index}")
    options = [f"--config={cluster.config.directory}", f"--site={link.name}"]
    run_command(*SPARSEFED, "configure", *options, f"--widening={link.widening}")
    options += [f"--device={link.name}", "--tier=128", f"--output-directory={directory}"]
    run_command(*SPARSEFED, "enroll", *options)
    variables = {
        "SPARSEFED_TC_INTERFACE": link.name,
        "SPARSEFED_TC_BURST": "16kb",
        "SPARSEFED_NARROW_RATE": f"{NARROW_MBPS}mbit",
        "SPARSEFED_WIDE_RATE": f"{WIDE_MBPS}mbit",
    }
    command = [*SPARSEFED, "device", directory, f"--interface={link.name}", "--interval-seconds=1"]
    command += [f"--capacity={NARROW_MBPS}", f"--minimum-hold-seconds={link.hold_seconds}"]
    return subprocess.Popen(
        [*command, f"--on-change={HOOK_PATH}"],
        env=os.environ | variables,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def generate_burst_starts(arguments: argparse.Namespace) -> Iterator[float]:
    generator, period = random.Random(arguments.seed), arguments.period_seconds
    start = generator.uniform(0, period)
    while True:
        yield start
        pause = period - BURST_SECONDS
        start += BURST_SECONDS + (generator.expovariate(1 / pause) if arguments.random else pause)


def read_qdiscs() -> dict[str, dict]:
    qdiscs = json.loads(run_command("tc", "-json", "-statistics", "qdisc"))
    return {qdisc["dev"]: qdisc for qdisc in qdiscs if qdisc["kind"] == "tbf"}


def send_traffic(links: list[Link], arguments: argparse.Namespace) -> tuple[int, int]:
    """Return the frames for each link and the checks of its width, both after the warm-up."""
    starts, start_time = generate_burst_starts(arguments), time.monotonic()
    burst_start, owed_frames, previous_seconds = next(starts), 0.0, 0.0
    frame_count = check_count = 0
    next_check_seconds, generator = arguments.warm_up_seconds, random.Random(arguments.seed)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, 2**26)  # Only `tc` may drop.
        while (seconds := time.monotonic() - start_time) < arguments.seconds:
            if seconds > burst_start + BURST_SECONDS:
                burst_start = next(starts)
            if seconds >= next_check_seconds:
                qdiscs, next_check_seconds = read_qdiscs(), seconds + generator.uniform(0.1, 0.3)
                for link in links:
                    qdisc = qdiscs[link.name]
                    link.wide_count += qdisc["options"]["rate"] > NARROW_MBPS * 1e6 / 8
                    if not check_count:
                        link.first_drop_count = qdisc["drops"]
                check_count += 1
            rate = BURST_MBPS if seconds >= burst_start else IDLE_MBPS
            owed_frames += (seconds - previous_seconds) * rate * 1e6 / 8 / FRAME_BYTES
            count, owed_frames = divmod(owed_frames, 1)
            for link in links * int(count):
                sender.sendto(bytes(FRAME_BYTES - 42), (f"10.9.{link.index}.2", 9))
            frame_count += int(count) if check_count else 0
            previous_seconds = seconds
            time.sleep(TICK_SECONDS)
    return frame_count, check_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=360)
    parser.add_argument("--warm-up-seconds", type=float, default=240)
    parser.add_argument("--period-seconds", type=float, default=12)
    parser.add_argument("--random", action="store_true", help="exponential pauses between bursts")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    policies = [("off", 1), ("reactive", 1), ("reactive", 4), ("reactive", 7), ("forecast", 1)]
    links = [Link(index, *policy) for index, policy in enumerate(policies)]
    enter_loopback_namespace()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        manifest = create_manifest(ForecasterConfig(15_000))
        cluster = stack.enter_context(LocalCluster.create(directory / "cluster", 1, manifest))
        for link in links:
            agent = stack.enter_context(start_agent(link, cluster, directory / link.name))
            stack.callback(agent.terminate)
        frame_count, check_count = send_traffic(links, arguments)
        qdiscs = read_qdiscs()
    print("Policy    Hold, s  Time wide  Packets dropped")
    for link in links:
        drop_share = (qdiscs[link.name]["drops"] - link.first_drop_count) / frame_count
        wide_share = link.wide_count / check_count
        print(f"{link.widening:9} {link.hold_seconds:7} {wide_share:10.1%} {drop_share:16.2%}")


if __name__ == "__main__":
    main()
