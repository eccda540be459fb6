"""Times `sparsefed backup` while `sparsefed bench round` runs, and then `sparsefed restore`."""

import argparse
import subprocess
import sys
import time

from sparsefed.benchmark.fleet import start_cluster
from sparsefed.local_cluster.launcher import LocalCluster

SPARSEFED = (sys.executable, "-m", "sparsefed")
REPEAT_COUNT = 3
PAUSE_SECONDS = 10


def time_command(cluster: LocalCluster, *arguments: object) -> None:
    start = time.monotonic()
    command = [*SPARSEFED, *map(str, arguments), f"--config={cluster.config.directory}"]
    output = subprocess.check_output(command, text=True)
    print(f"{time.monotonic() - start:.1f} s: {output.splitlines()[0]}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the bench.")
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--parameter-count", type=int, default=16_250_000)
    arguments, options = parser.parse_known_args()
    with start_cluster(arguments.node_count, arguments.parameter_count, 1) as cluster:
        path = cluster.config.directory / "backup"
        command = [*SPARSEFED, "bench", "round", f"--attach={cluster.config.directory}", "--json"]
        with subprocess.Popen([*command, *options]) as load:
            while load.poll() is None:
                time_command(cluster, "backup", "--output", path)
                time.sleep(PAUSE_SECONDS)
        time_command(cluster, "backup", "--output", path)
        for _ in range(REPEAT_COUNT):
            for node in cluster.nodes.values():
                node.wipe_disk()
            cluster.start()
            cluster.wait_until_ready()
            time_command(cluster, "restore", path)
        # The leader publishes only after it has replayed and verified the restored versions.
        time_command(cluster, "rollback", 1)


if __name__ == "__main__":
    main()
