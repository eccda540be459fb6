"""A backup from the directory with `authority_keys/`, after a rotation from another one."""

import shutil

import pytest

from sparsefed.cli.main import main
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def test_backup_is_still_needed_while_its_directory_cannot_restore_it(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        cluster.enroll([("a", "Oslo", 128)])
        other = shutil.copytree(cluster.config.directory, tmp_path / "other")
        assert main(["rotate", "cluster-secret", f"--config={other}"]) == 0
        options = "--output", tmp_path / "backup"

        status, _, errors = cluster.run_command("backup", *options)
        assert cluster.client.get_status().changes_since_backup == ("cluster secret",)
        assert (status, "cannot restore this backup" in errors) == (0, True)

        shutil.copy(other / "cluster.secret", cluster.config.secret_path)
        assert cluster.run_command("backup", *options)[2] == ""
        assert cluster.client.get_status().changes_since_backup == ()
