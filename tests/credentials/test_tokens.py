import base64
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import sparsefed
from sparsefed.cli.main import main
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

BACKUP_SERVICE = Path(__file__).parents[2] / "deploy" / "backup" / "sparsefed-backup.service"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_separate_nodes(create_config(tmp_path_factory.mktemp("tokens"))) as running_cluster:
        yield running_cluster


def create_token(cluster, name, role):
    (token,) = cluster.run_cli("token", "create", "--name", name, "--role", role).splitlines()
    return token


def test_viewer_reads_everything_and_changes_nothing(cluster, monkeypatch, tmp_path):
    cluster.enroll([("ap", "Oslo", 128)])
    token = create_token(cluster, "vera", "viewer")
    earlier_count = cluster.count_rejections("insufficient_role")
    monkeypatch.setenv("SPARSEFED_TOKEN", token)

    assert cluster.read_status("--device", "ap")["site"] == "Oslo"
    basic = "Basic " + base64.b64encode(f"vera:{token}".encode()).decode()
    assert cluster.send_request("GET", "/", basic)[0] == 200
    assert cluster.list_statuses(token, path="/metrics") == [200] * 3
    for command in (["pause"], ["revoke", "--device=ap"], ["backup", f"--output={tmp_path}/b"]):
        assert "token 'vera' has the role viewer" in cluster.read_error(*command)
    for method, path in [
        ("GET", "/v1/credentials/tokens"),
        ("POST", "/v1/credentials/tokens"),
        ("POST", "/v1/devices/enroll"),
        ("POST", "/v1/membership/remove"),
    ]:
        assert cluster.list_statuses(token, method, path) == [403] * 3
    assert cluster.count_rejections("insufficient_role") == earlier_count + 3 + 4 * 3


def test_backup_service_works_with_a_token_that_can_do_nothing_else(cluster, monkeypatch, tmp_path):
    cluster.enroll([("ap", "Oslo", 128)])
    token = create_token(cluster, "timer", "backup")
    monkeypatch.setenv("SPARSEFED_TOKEN", token)
    monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path))
    for name in ("cluster.toml", "operator_authority.pem"):
        shutil.copy(cluster.config.directory / name, tmp_path)
    unit = BACKUP_SERVICE.read_text().replace("\\\n", " ").replace("$$", "$").replace("%%", "%")
    command = re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1]
    command = command.replace("/opt/sparsefed", sys.prefix)

    subprocess.run(shlex.split(command.replace("/etc/sparsefed-backup", str(tmp_path))), check=True)

    (backup_path,) = tmp_path.glob("*.backup")
    assert main(["restore", str(backup_path), "--verify-only"]) == 0
    for method, path in [
        ("GET", "/"),
        ("GET", "/metrics"),
        ("GET", "/v1/status"),
        ("GET", "/v1/lattice/0"),
        ("GET", "/v1/credentials/tokens"),
        ("PATCH", "/v1/settings"),
        ("POST", "/v1/devices/records"),
        ("POST", "/v1/restore/begin"),
    ]:
        assert cluster.list_statuses(token, method, path) == [403] * 3, path
    monkeypatch.delenv("SPARSEFED_TOKEN")
    with sparsefed.connect_operator(cluster.config.directory) as client:
        assert isinstance(client, sparsefed.OperatorClient)
        assert not client.get_status().is_backup_needed


def test_operator_is_named_in_the_log_until_revoked(cluster, monkeypatch, tmp_path):
    token = create_token(cluster, "otto", "operator")
    for name in ("cluster.toml", "operator_authority.pem"):
        shutil.copy(cluster.config.directory / name, tmp_path)
    with monkeypatch.context() as patch:
        patch.setenv("SPARSEFED_TOKEN", token)
        assert main(["configure", "--quorum=7", f"--config={tmp_path}"]) == 0
    (event,) = cluster.list_events("settings_changed")
    assert (event["token_name"], event["changes"]) == ("otto", {"quorum": 7})
    assert "otto\toperator" in cluster.run_cli("token", "list")
    earlier_count = cluster.count_rejections("invalid_token")

    cluster.run_cli("token", "revoke", "--name", "otto")

    assert cluster.list_statuses(token) == [401] * 3
    assert cluster.count_rejections("invalid_token") == earlier_count + 3
    assert cluster.list_events("token_revoked")[0]["token_name"] == "operator.token"
    assert all(token not in node.log_path.read_text() for node in cluster.cluster.nodes.values())


def test_invalid_names_are_refused(cluster, capsys):
    create_token(cluster, "taken", "viewer")
    for arguments, expected in [
        (["create", "--role=operator", "--name=taken"], "a token named 'taken' exists"),
        (["create", "--role=viewer", "--name=operator.token"], "must have 1 to 64"),
        (["create", "--role=viewer", "--name=a\nb"], "must have 1 to 64"),
        (["revoke", "--name=absent"], "no token is named 'absent'"),
    ]:
        assert main(["token", *arguments, f"--config={cluster.config.directory}"]) == 1
        output = capsys.readouterr()
        assert expected in output.err
        assert not output.out


def test_empty_variable_does_not_select_the_operator_token(cluster, monkeypatch):
    monkeypatch.setenv("SPARSEFED_TOKEN", "")
    assert "$SPARSEFED_TOKEN is empty" in cluster.read_error("pause")
