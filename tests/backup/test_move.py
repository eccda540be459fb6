"""`init --from`."""

from typing import get_args

import pytest
from msgspec.structs import replace

from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import Listener, load_config, save_config
from sparsefed.cluster.rotation.certificate_update import CertificateUpdate, save_update
from sparsefed.cluster.rotation.configuration_state import read_certificate_stage
from sparsefed.cluster.rotation.progress import RotationStep
from sparsefed.cluster.rotation.staging import StagedRotation
from sparsefed.model.manifest import Manifest, TensorSpec
from tests.support.separate_nodes import create_config

pytestmark = pytest.mark.integration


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


@pytest.mark.parametrize("step_count", [1, 2, 3])
@pytest.mark.parametrize("listeners", [("device", "peer"), get_args(Listener)])
def test_move_during_a_rotation_has_the_keys_of_its_authorities(tmp_path, step_count, listeners):
    source = create_config(tmp_path / "source", node_count=1)
    rotation, (node,) = StagedRotation(source), source.nodes
    old_peer_authority = source.load_authority("peer")
    rotation.add_listeners(listeners)
    rotation.issue_certificates(node)
    for step in list(RotationStep)[:step_count]:
        save_update(source, node.name, rotation.create_update(node, step))
    directory = tmp_path / "moved"

    assert main(["init", str(directory), f"--from={source.directory}", "--node=a=localhost"]) == 0

    moved = load_config(directory)
    assert moved.load_authority("device") == source.load_authority("device")
    assert read_certificate_stage(moved) >= read_certificate_stage(source)
    identities = {
        kind: moved.get_identity_path("a", kind).read_text() for kind in get_args(Listener)
    }
    for config in (source, moved):  # Each checks the certificates against its authorities.
        save_update(config, "a", CertificateUpdate({}, identities))
    assert (old_peer_authority in moved.load_authority("peer")) == (step_count == 1)
