"""A preset is used only with the lattice that it needs."""

from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from tests.support.separate_nodes import create_config
from tests.support.simulations import run_sparsefed


def test_init_chooses_the_lattice_of_its_preset(tmp_path):
    assert main(["init", str(tmp_path / "cluster"), "--preset=stc"]) == 0
    config = load_config(tmp_path / "cluster")
    assert (config.settings.preset, config.load_manifest().index_limit) == ("stc", 32_512)


def test_first_start_refuses_a_preset_that_needs_another_lattice(tmp_path):
    config = create_config(tmp_path, create_manifest(ForecasterConfig()), Settings(), node_count=1)
    path = config.directory / "cluster.toml"
    path.write_text(path.read_text().replace('preset = "default"', 'preset = "stc"'))
    status, _, errors = run_sparsefed("node", "--config", config.directory, "--name", "node0")
    assert status != 0
    assert "the preset 'stc'" in errors
