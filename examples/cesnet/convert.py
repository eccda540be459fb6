"""Convert CESNET-TimeSeries24 to sparsefed telemetry: one CSV file per IP address."""

import argparse
import csv
import math
from collections.abc import Collection
from datetime import datetime
from pathlib import Path

INTERVAL_SECONDS = 600
ROWS_PER_WEEK = 7 * 86_400 // INTERVAL_SECONDS
COLUMNS = ("timestamp", "megabytes", "packet_count", "flow_count", "destination_count")


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(encoding="utf-8", newline="") as file:
        return list(csv.DictReader(file))


def read_timestamps(path: Path, row_count: int) -> dict[str, int]:
    """Map each `id_time` to Unix seconds, rounded to one grid: the collector's phase shifts."""
    rows = read_rows(path)[:row_count]
    times = {row["id_time"]: datetime.fromisoformat(row["time"]) for row in rows}
    return {
        interval_id: round(time.timestamp() / INTERVAL_SECONDS) * INTERVAL_SECONDS
        for interval_id, time in times.items()
    }


def measure_activity(source: Path, interval_ids: Collection[str]) -> float:
    rows = (row for row in read_rows(source) if row["id_time"] in interval_ids)
    return sum(math.log1p(float(row["n_bytes"]) / 1e6) for row in rows)


def convert_address(source: Path, destination: Path, timestamps: dict[str, int]) -> None:
    """Write one row per interval. The data set omits the intervals without any flow."""
    records = {row["id_time"]: row for row in read_rows(source)}
    with destination.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(COLUMNS)
        for interval_id, timestamp in timestamps.items():
            record = records.get(interval_id, {})
            counts = [float(record.get(name, 0)) for name in ("n_packets", "n_flows", "n_dest_ip")]
            megabytes = float(record.get("n_bytes", 0)) / 1e6
            writer.writerow([timestamp, megabytes, *map(round, counts)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "data_directory", type=Path, help="contains times_10_minutes.csv and agg_10_minutes/"
    )
    parser.add_argument(
        "--output-directory",
        type=Path,
        default=Path(__file__).parent / "telemetry",
        help="default: %(default)s, which scenario.toml reads",
    )
    parser.add_argument("--device-count", type=int, default=100, help="default: %(default)s")
    parser.add_argument("--week-count", type=int, default=8, help="default: %(default)s")
    arguments = parser.parse_args()
    if min(arguments.device_count, arguments.week_count) < 1:
        parser.error("--device-count and --week-count must be at least 1")

    times_path = arguments.data_directory / "times_10_minutes.csv"
    sources = sorted(arguments.data_directory.glob("agg_10_minutes/*.csv"))
    if not times_path.is_file() or not sources:
        parser.error(f"{arguments.data_directory} lacks {times_path.name} or agg_10_minutes/*.csv")
    timestamps = read_timestamps(times_path, arguments.week_count * ROWS_PER_WEEK)
    training_ids = set([*timestamps][: len(timestamps) * 3 // 4])
    sources.sort(key=lambda source: -measure_activity(source, training_ids))
    del sources[arguments.device_count :]
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for source in sources:
        convert_address(source, arguments.output_directory / source.name, timestamps)
    print(f"Wrote {len(sources)} files of {len(timestamps):,} rows to {arguments.output_directory}")


if __name__ == "__main__":
    main()
