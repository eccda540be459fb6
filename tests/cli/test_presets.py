"""A preset is used only with the lattice that it needs."""

import pytest

from sparsefed.budget.recipe import Downlink, Recipe
from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.lattice import check_lattice
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from tests.support.separate_nodes import create_config
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration


def test_init_chooses_the_lattice_of_its_preset(tmp_path):
    assert main(["init", str(tmp_path / "cluster"), "--preset=stc"]) == 0
    config = load_config(tmp_path / "cluster")
    assert (config.settings.preset, config.load_manifest().index_limit) == ("stc", 32_512)


def test_exact_downlink_needs_only_the_lattice_of_its_preset():
    manifest = create_manifest(ForecasterConfig())
    check_lattice(manifest, Settings(recipe=Recipe(downlink=Downlink.EXACT)))
    for settings in Settings(preset="naive"), Settings(recipe=Recipe(downlink=Downlink.TERNARY)):
        with pytest.raises(InputError, match="fine lattice"):
            check_lattice(manifest, settings)


def test_first_start_refuses_a_preset_that_needs_another_lattice(tmp_path):
    config = create_config(tmp_path, create_manifest(ForecasterConfig()), Settings(), node_count=1)
    path = config.directory / "cluster.toml"
    path.write_text(path.read_text().replace('preset = "default"', 'preset = "stc"'))
    status, _, errors = run_sparsefed("node", "--config", config.directory, "--name", "node0")
    assert status != 0
    assert "the preset 'stc'" in errors
