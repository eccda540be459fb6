"""Convert the Abilene traffic matrices to sparsefed telemetry: one CSV file per node pair."""

import argparse
from pathlib import Path

import pandas as pd

FIRST_DAY, LAST_DAY = "2004-05-03", "2004-05-30"
MINIMUM_MEAN_MBPS = 1.0


def read_pairs(path: Path) -> pd.DataFrame:
    """Return a column in Mbit/s for each pair of nodes that is in use before the test period."""
    matrix = pd.read_csv(path, index_col="time") / 1000
    matrix.index = pd.to_datetime(matrix.index, format="%Y-%m-%d-%H-%M").rename("timestamp")
    matrix = matrix.loc[FIRST_DAY:LAST_DAY]
    is_used = matrix.iloc[: len(matrix) * 3 // 4].mean() >= MINIMUM_MEAN_MBPS
    is_diagonal = matrix.columns.str.fullmatch(r"OD_(\d+)-\1")
    return matrix.loc[:, is_used & ~is_diagonal]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_file", type=Path, help="Abilene-OD_pair.csv")
    parser.add_argument(
        "--output-directory", type=Path, default=Path(__file__).parent / "telemetry"
    )
    arguments = parser.parse_args()
    try:
        pairs = read_pairs(arguments.data_file)
    except (OSError, TypeError, ValueError) as error:
        parser.error(f"cannot read {arguments.data_file}: {error}")
    if pairs.empty:
        parser.error(f"{arguments.data_file} has no traffic from {FIRST_DAY} to {LAST_DAY}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, values in pairs.items():
        values.rename("traffic_mbps").to_csv(
            arguments.output_directory / f"{Path(name).name.lower()}.csv",
            date_format="%Y-%m-%dT%H:%M:%SZ",
            float_format="%.6g",
        )
    print(f"Wrote {pairs.shape[1]} files of {len(pairs):,} rows to {arguments.output_directory}")


if __name__ == "__main__":
    main()
