"""Real agents that take part in the storm of `sparsefed bench fleet --storm-share`.

    python experiments/cluster/storm_agents.py CONFIG --boot-delay-seconds 60

Start it when the benchmark prints round 0. Each agent makes one contact, loses power for six hours
of its own wall clock, and boots within 90 s. With the interpreter of an earlier release, the agents
are that release's. They do not train.
"""

import argparse
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from sparsefed import Agent, Host, Observer
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.device.meter import write_first_meter
from sparsefed.device.runner import Runner
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport, create_ssl_context

BOOT_SECONDS = 90
DOWNTIME_SECONDS = 6 * 3_600


class Device(Host, Observer):
    """The host, the observer and the trainer of one agent."""

    def __init__(self, credential, manifest):
        self.credential, self.manifest, self.storage = credential, manifest, MemoryStorage()
        self.downtime_seconds = self.failure_count = 0
        self.boot_time, self.head_version = time.monotonic() - DOWNTIME_SECONDS, None
        write_first_meter(self.storage, credential)

    def get_uptime(self):
        return time.monotonic() - self.boot_time

    def get_wall_time(self):
        return time.time() + self.downtime_seconds

    def has_training_data(self):
        return False

    def measure_error_ratio(self, weights, shell_count):
        return None

    def record_reply(self, message, reply):
        self.head_version = reply.head_version

    def record_failure(self, message, error):
        self.failure_count += 1

    def run_until_current(self):
        self.failure_count, self.head_version = 0, None
        agent = Agent(self.credential, self.manifest, self.storage, self)
        context = create_ssl_context(self.credential.authority_certificate)
        for uptime in Runner(
            agent, Transport(self.credential.addresses, context), self, self
        ).run():
            if agent.model.published_version == self.head_version:
                return
            time.sleep(max(uptime - self.get_uptime(), 0))

    def run_storm(self, start_time):
        """Return the seconds from `start_time` to a current version, and the failed attempts."""
        time.sleep(random.uniform(0, (start_time - time.time()) / 2))
        self.run_until_current()
        time.sleep(max(start_time + random.uniform(0, BOOT_SECONDS) - time.time(), 0))
        self.boot_time, self.downtime_seconds = time.monotonic(), DOWNTIME_SECONDS
        self.run_until_current()
        return time.time() - start_time, self.failure_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--agent-count", type=int, default=60)
    parser.add_argument("--boot-delay-seconds", type=float, default=60)
    arguments = parser.parse_args()
    start_time, config = time.time() + arguments.boot_delay_seconds, load_config(arguments.config)
    rows = [
        (f"agent-{random.getrandbits(64):x}", "agents", 128) for _ in range(arguments.agent_count)
    ]
    credentials = create_operator_client(config).enroll_devices(rows)
    devices = [Device(credential, config.load_manifest()) for credential in credentials]
    with ThreadPoolExecutor(len(devices)) as executor:
        results = executor.map(lambda device: device.run_storm(start_time), devices)
        seconds, failure_counts = np.array(list(results)).T
    figures = {"median_seconds": np.median(seconds), "last_seconds": seconds.max()}
    print(json.dumps(figures | {"failed_attempts_per_device": failure_counts.mean()}))


if __name__ == "__main__":
    main()
