"""Counts the daily writes of a real-size agent at the block device, with ext4's journal.

    sudo unshare --mount python -m experiments.device.flash_writes --tier 128

The real runner, TLS gateway and coordinator run in virtual time. A high server rate makes the
versions of this one device as large as the planner allows.
"""

import argparse
import math
import os
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.device.meter import write_first_meter
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.protocol.messages import Verdict
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.samples.row_log import RowLog
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.units import SECONDS_PER_DAY
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import NoiseTrainer, VirtualDevice

CONFIG = ForecasterConfig(16_250_000)


class TrafficObserver(Observer):
    def __init__(self):
        self.counts = Counter()

    def record_reply(self, message, reply):
        self.counts["download_bytes"] += sum(part.length for part in reply.parts)
        self.counts["updates"] += reply.verdict is Verdict.ACKNOWLEDGED


@contextmanager
def mount_image(directory):
    image, options = f"{directory}.img", "lazy_itable_init=0,lazy_journal_init=0"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", options, image, "256M"], check=True)
    subprocess.run(["mount", "-o", "loop,noatime", image, directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", directory], check=True)


def read_written_bytes(directory):
    """Commit the journal first, as the kernel would have done in real time."""
    subprocess.run(["sync", "--file-system", directory], check=True)
    device = directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return 512 * int(fields[6])


def run_device(device, manifest, directory, arguments):
    telemetry = generate_telemetry(0, 0, 0, 29 + arguments.days).select_columns(CONFIG.columns)
    start_time = device.host.time

    def get_telemetry():
        seconds = 28 * SECONDS_PER_DAY + device.host.time - start_time
        return telemetry.select_rows_until(telemetry.start_time + seconds)

    device.storage, device.observer = DirectoryStorage(directory / "state"), TrafficObserver()
    device.trainer = NoiseTrainer(1e-5) if arguments.noise else Forecaster(manifest, get_telemetry)
    write_first_meter(device.storage, device.credential)
    device.reboot()
    history, stored_time = RowLog(device.storage, CONFIG.columns), -math.inf
    written_bytes = read_written_bytes(directory)
    for day in range(1, arguments.days + 1):
        earlier_bytes, device.observer.counts, peak_size = written_bytes, Counter(), 0
        while device.wake_time < start_time + day * SECONDS_PER_DAY:
            device.run_step()
            rows = get_telemetry()
            is_new, stored_time = rows.timestamps > stored_time, rows.end_time
            history.append_rows(rows.timestamps[is_new], rows.values[is_new], rows.interval_seconds)
            history.commit(rows.interval_seconds)
            written_bytes = read_written_bytes(directory)
            sizes = [path.stat().st_size for path in device.storage.directory.iterdir()]
            peak_size = max(peak_size, sum(sizes))
        print(
            f"day {day}: {(written_bytes - earlier_bytes) / 1e6:.1f} MB written, "
            f"{peak_size / 1e6:.1f} MB stored, {dict(device.observer.counts)}, "
            f"{time.process_time():.0f} CPU s",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tier", type=int, default=128)
    parser.add_argument("--parameter-count", type=int, default=CONFIG.parameter_count)
    parser.add_argument("--days", type=int, default=3)
    parser.add_argument("--daily-contacts", type=int, default=48)
    parser.add_argument("--noise", action="store_true", help="make every local change dense noise")
    parser.add_argument("--first-day", action="store_true", help="send the first day's updates")
    arguments = parser.parse_args()
    manifest = create_manifest(ForecasterConfig(arguments.parameter_count))
    # A fixed round length turns the automatic pace off, so its update size is set as a density.
    pace = Pace.FAST if arguments.first_day else Pace.NORMAL
    plan = create_plan(manifest, Settings(daily_bytes=10_000_000), {}, pace=pace)
    shell_count = get_shell_count(arguments.tier, manifest)
    density = plan.shells[shell_count - 1].nonzero_count / manifest.shell_bounds[shell_count]
    # Twice the budget pays for the contacts, and half the shares keep the default downloads.
    shares = tuple(share / 2 for share in Recipe().downlink_shares)
    settings = Settings(
        daily_bytes=20_000_000,
        quorum=1,
        round_seconds=SECONDS_PER_DAY // arguments.daily_contacts,
        recipe=Recipe(server_rate=64.0, downlink_shares=shares, uplink_density=density),
    )
    with (
        tempfile.TemporaryDirectory() as name,
        mount_image(Path(name, "flash")) as directory,
        ThreadedCoordinator(Path(name, "cluster"), manifest, settings, [arguments.tier]) as cluster,
    ):
        run_device(VirtualDevice(cluster, cluster.credentials[0]), manifest, directory, arguments)


if __name__ == "__main__":
    main()
