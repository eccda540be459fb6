"""Convert the FLAG campus Wi-Fi sample to sparsefed telemetry: one CSV file per access point."""

import argparse
import pickle
from pathlib import Path

import pandas as pd

TIMESTAMPS = pd.date_range("2019-04-30 00:00", "2019-05-14 17:50", freq="10min", name="timestamp")
COLUMNS = {
    "Bytes": "traffic_mbps",
    "Active Users": "client_count",
    "Active Connections": "connection_count",
}
ALLOWED_GLOBALS = {
    ("builtins", "slice"),
    ("numpy", "dtype"),
    ("numpy", "ndarray"),
    ("numpy._core.multiarray", "_reconstruct"),
    ("numpy._core.numeric", "_frombuffer"),
    ("pandas", "DataFrame"),
    ("pandas", "DatetimeIndex"),
    ("pandas", "Index"),
    ("pandas._libs.arrays", "__pyx_unpickle_NDArrayBacked"),
    ("pandas._libs.internals", "_unpickle_block"),
    ("pandas.arrays", "DatetimeArray"),
    ("pandas.core.arrays.datetimes", "DatetimeArray"),
    ("pandas.core.frame", "DataFrame"),
    ("pandas.core.indexes.base", "Index"),
    ("pandas.core.indexes.base", "_new_Index"),
    ("pandas.core.indexes.datetimes", "DatetimeIndex"),
    ("pandas.core.indexes.datetimes", "_new_DatetimeIndex"),
    ("pandas.core.internals.managers", "BlockManager"),
}


class DataFrameUnpickler(pickle.Unpickler):
    """A pickle can call any function that it names, so this one resolves only a table's parts."""

    def find_class(self, module: str, name: str) -> object:
        if (module, name) not in ALLOWED_GLOBALS:
            raise pickle.UnpicklingError(f"{module}.{name} is not in ALLOWED_GLOBALS")
        return super().find_class(module, name)


def read_records(path: Path) -> pd.DataFrame:
    with path.open("rb") as file:
        records = pd.DataFrame(DataFrameUnpickler(file).load())[["AP ID", *COLUMNS]]
    if not records["AP ID"].astype(str).str.fullmatch(r"[0-9-]+").all():  # IDs become file names.
        raise ValueError("an AP ID has characters other than digits and hyphens")
    return records


def convert_access_point(records: pd.DataFrame) -> pd.DataFrame:
    """Take `Bytes` as bytes per second. The file omits the rows outside the recorded sessions."""
    rows = records[[*COLUMNS]].rename(columns=COLUMNS)
    rows["traffic_mbps"] *= 8e-6
    return rows.clip(lower=0).round(6).reindex(TIMESTAMPS, fill_value=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_file", type=Path, help="datasetLab3.pkl")
    parser.add_argument(
        "--output-directory", type=Path, default=Path(__file__).parent / "telemetry"
    )
    arguments = parser.parse_args()
    try:
        groups = read_records(arguments.data_file).groupby("AP ID")
    except (OSError, EOFError, KeyError, ValueError, pickle.UnpicklingError) as error:
        parser.error(f"cannot read {arguments.data_file}: {error}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for device_id, records in groups:
        convert_access_point(records).to_csv(
            arguments.output_directory / f"ap{device_id}.csv",
            date_format="%Y-%m-%dT%H:%M:%SZ",
            float_format="%.6g",
        )
    print(f"Wrote {len(groups)} files of {len(TIMESTAMPS):,} rows to {arguments.output_directory}")


if __name__ == "__main__":
    main()
