"""Times `sparsefed replace-model` and `sparsefed configure --site` as the fleet grows."""

import argparse

from time_backup import REPEAT_COUNT, time_command

from sparsefed.benchmark.fleet import start_cluster
from sparsefed.operations.changes.requests import update_site
from sparsefed.protocol.tiers import TIERS

SITE_COUNT = 900


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-counts", type=int, nargs="+", default=[40_000, 1_000_000])
    parser.add_argument("--parameter-count", type=int, default=16_250_000)
    arguments = parser.parse_args()
    with (
        start_cluster(3, arguments.parameter_count, 1, is_simulated=False) as cluster,
        cluster.create_operator_client() as client,
    ):
        for index in range(SITE_COUNT):
            update_site(client, f"site{index}", training_hours="22:00-06:00", time_zone="UTC")
        enrolled_count = 0
        for device_count in arguments.device_counts:
            client.enroll_devices(
                (f"ap{number}", f"site{number % SITE_COUNT}", TIERS[number % len(TIERS)])
                for number in range(enrolled_count, device_count)
            )
            enrolled_count = device_count
            print(f"{device_count:,} devices:")
            for index in range(REPEAT_COUNT):
                size = f"--parameter-count={arguments.parameter_count}"
                time_command(cluster, "replace-model", size, "--seed", device_count + index)
                time_command(cluster, "configure", f"--site=site{index}", "--pause")
                time_command(cluster, "status")


if __name__ == "__main__":
    main()
