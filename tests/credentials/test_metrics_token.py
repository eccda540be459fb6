"""`metrics-token` in a directory that has missed a rotation."""

import shutil

import pytest

from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import TOKEN_VARIABLE
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def test_metrics_token_is_the_clusters_current_one(tmp_path, monkeypatch, capsys):
    config = create_config(tmp_path, node_count=1)
    command = ["metrics-token", f"--config={shutil.copytree(config.directory, tmp_path / 'copy')}"]
    assert main(command) == 0
    first_token, notice = capsys.readouterr()
    assert "No node confirmed" in notice

    with run_separate_nodes(config) as cluster:
        assert cluster.list_statuses(first_token.strip(), path="/metrics") == [200]
        named_token = cluster.read_output("token", "create", "--name=second", "--role=operator")
        cluster.run_cli("rotate", "operator-token")
        assert main(command) == 1

        monkeypatch.setenv(TOKEN_VARIABLE, named_token.strip())
        assert main(command) == 0
        assert cluster.list_statuses(capsys.readouterr().out.strip(), path="/metrics") == [200]
