"""`init --from`."""

from msgspec.structs import replace

from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import load_config, save_config
from sparsefed.model.manifest import Manifest, TensorSpec
from tests.support.separate_nodes import create_config


def test_model_that_no_new_cluster_may_have_is_moved_unchanged(tmp_path):
    """Release 0.1.0 had no `block_counts` for an LSTM's gates."""
    source = create_config(tmp_path / "source", node_count=1).directory
    manifest = Manifest((TensorSpec("lstm.weight_hh_l0", (256, 64), scaled_axes=(0,)),))
    (source / "manifest.json").write_text(manifest.to_json())

    assert main(["init", str(tmp_path / "moved"), f"--from={source}", "--node=a=localhost"]) == 0

    assert load_config(tmp_path / "moved").load_manifest() == manifest


def test_budget_that_no_new_cluster_may_have_is_moved(tmp_path):
    """Release 0.3.0 accepted it, and the backup has the settings that are in force."""
    source = create_config(tmp_path / "source", node_count=1)
    save_config(replace(source, settings=Settings(daily_bytes=6_500)))
    moved = tmp_path / "moved"

    assert main(["init", str(moved), f"--from={source.directory}", "--node=a=localhost"]) == 0

    assert load_config(moved).settings.daily_bytes == 6_500
