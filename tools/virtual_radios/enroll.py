"""Writes a device's directory from a temporary cluster. The agent forecasts without that."""

import sys
import tempfile
from pathlib import Path

from sparsefed.cli.main import main
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster

if __name__ == "__main__":
    manifest = create_manifest(ForecasterConfig(15_000))
    options = ["--device=ap", "--site=site", "--tier=128", f"--output-directory={sys.argv[1]}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory, "cluster"), 1, manifest) as cluster,
    ):
        sys.exit(main(["enroll", f"--config={cluster.config.directory}", *options]))
