import argparse

import pytest

from sparsefed.budget.recipe import Recipe
from sparsefed.cli.cluster_options import add_creation_arguments, derive_manifest, list_conflicts
from sparsefed.cli.main import main
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest

pytestmark = pytest.mark.integration


def parse_options(*options):
    parser = argparse.ArgumentParser()
    add_creation_arguments(parser)
    return parser.parse_args(options)


def test_replacement_keeps_the_target_scale_unless_the_column_changes(tmp_path):
    assert main(["init", str(tmp_path / "cluster"), "--target-scale", "1e6"]) == 0
    manifest = Manifest.from_json((tmp_path / "cluster" / "manifest.json").read_text())
    scales = [
        ForecasterConfig.from_manifest(
            derive_manifest(parse_options(option), manifest, Recipe())
        ).design.target_scale
        for option in ("--horizon-steps=5", "--target-scale=2", "--target-column=load")
    ]
    assert scales == [1e6, 2, None]


def test_current_target_column_keeps_the_model():
    config = ForecasterConfig(target_column="a", feature_columns=("a", "b"), target_scale=1.0)
    manifest = create_manifest(config, 0, Recipe().needs_fine_lattice)
    assert derive_manifest(parse_options("--target-column=a"), manifest, Recipe()) == manifest


@pytest.mark.parametrize("value", ["0", "-1", "nan", "inf"])
def test_invalid_target_scale_is_named(tmp_path, capsys, value):
    assert main(["init", str(tmp_path / "cluster"), f"--target-scale={value}"]) == 1
    assert "target_scale must be" in capsys.readouterr().err


def test_creation_options_still_match_a_cluster_of_an_earlier_format(tmp_path):
    manifest = create_manifest(ForecasterConfig(horizon_steps=5, forecaster_format=2))
    config = LocalCluster.create(tmp_path / "cluster", 1, manifest).config
    assert list_conflicts(parse_options("--horizon-steps=5"), config) == []
    assert list_conflicts(parse_options("--horizon-steps=4"), config) == ["horizon_steps"]
    assert list_conflicts(parse_options("--horizon-steps=5", "--target-scale=9"), config)
