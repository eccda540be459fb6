"""The names and positions on which the programs and the stored state of a release depend."""

import dataclasses
import importlib
import json
import tomllib
from contextlib import closing

import msgspec
import pytest

from sparsefed.budget.settings import Settings
from sparsefed.cluster.config.cluster_config import load_config, save_config
from sparsefed.cluster.config.tls import create_blob_context
from sparsefed.coordinator.rollouts.records import Estimate, Evidence, Metric, SiteHarm
from sparsefed.errors import InputError
from sparsefed.operations import connection
from sparsefed.operations.backup import transfer
from sparsefed.operations.backup.messages import BackupHeader, RestoreRequest
from sparsefed.operations.backup.transfer import create_backup, restore_backup
from sparsefed.protocol.credentials import Credential, encode_bootstrap
from sparsefed.storage.blob_transport import BlobClient, Frame, FrameType
from sparsefed.storage.blobs import BlobUnavailableError
from tests.support.etcd import create_local_cluster
from tests.support.operated_cluster import run_operated_cluster
from tests.support.release_fixtures import FIXTURE_DIRECTORY

RELEASED = json.loads((FIXTURE_DIRECTORY / "0.3.1" / "fields.json").read_text())
POSITIONAL_FIELDS = {
    f"{path.parent.name}/{record_path}": names.split()
    for path in sorted(FIXTURE_DIRECTORY.glob("*/fields.json"))
    for record_path, names in json.loads(path.read_text())["positional"].items()
}
RENAMED_FIELDS = {"release": "unused_release"}
RELEASED_HEALTH_FRAME_TYPE = 7
RELEASED_METRICS = ["error", "congestion", "false_alarms"]


def list_fields(record_type):
    """Return the name of each field, and whether it has a default."""
    if issubclass(record_type, msgspec.Struct):
        return [(field.name, not field.required) for field in msgspec.structs.fields(record_type)]
    fields = dataclasses.fields(record_type)
    return [(field.name, field.default is not dataclasses.MISSING) for field in fields]


@pytest.mark.parametrize("path", POSITIONAL_FIELDS)
def test_positional_record_only_gains_optional_fields_at_its_end(path):
    module_name, _, class_name = path.partition("/")[2].rpartition(".")
    fields = list_fields(getattr(importlib.import_module(f"sparsefed.{module_name}"), class_name))
    expected = [RENAMED_FIELDS.get(name, name) for name in POSITIONAL_FIELDS[path]]

    assert [name for name, _ in fields[: len(expected)]] == expected
    assert all(has_default for _, has_default in fields[len(expected) :])


def test_evidence_has_a_new_metric_only_in_new_fields():
    estimates = [Estimate(x, None, 0, 0, 0, 0, False, False, True) for x in Metric]
    harms = [SiteHarm(metric, 1, 0, ()) for metric in Metric]
    content = msgspec.json.encode(Evidence().replace_results(estimates, harms))

    for name in ("estimates", "site_harms"):
        assert [item["metric"] for item in json.loads(content)[name]] == RELEASED_METRICS
    evidence = msgspec.json.decode(content, type=Evidence)
    assert (list(evidence.estimates), list(evidence.site_harms)) == (estimates, harms)


@pytest.mark.integration
def test_backup_and_restore_refuse_another_release(tmp_path, monkeypatch):
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        create_backup(client := cluster.client, path := tmp_path / "backup")
        request = RestoreRequest("id", BackupHeader("id", 0, b"", {}), {}, None)
        with monkeypatch.context() as patch:
            patch.setattr(connection, "RELEASE_HEADER", "Unknown-Header")
            with pytest.raises(InputError, match=r"this command has release 0\.4\.0 or earlier"):
                client.request_binary("PUT", f"/v1/backups/{0:032}", None, int)
            with pytest.raises(InputError, match=r"this command has release 0\.4\.0 or earlier"):
                client.request_binary("POST", "/v1/restore/begin", request, bool)

        monkeypatch.setattr(transfer, "RELEASE_PATH", "/v1/backups/unknown-route")
        for transfer_backup in (create_backup, restore_backup):
            with pytest.raises(InputError, match=r"the node has 0\.4\.0 or earlier"):
                transfer_backup(client, path)


def test_configuration_without_a_new_setting_has_no_new_key(tmp_path):
    create_local_cluster(tmp_path)
    fields = tomllib.loads((tmp_path / "cluster.toml").read_text())

    tables = {"cluster": fields, "settings": fields["settings"], "node": fields["nodes"][0]}
    for name, table in tables.items():
        assert table.keys() <= set(RELEASED["keys"][name].split())


@pytest.mark.parametrize("value", [False, True])
def test_every_switch_survives_its_omission_from_the_configuration(tmp_path, value):
    names = [field.name for field in msgspec.structs.fields(Settings) if field.type is bool]
    settings = Settings(privacy_epsilon=1.0, **dict.fromkeys(names, value))

    save_config(msgspec.structs.replace(create_local_cluster(tmp_path).config, settings=settings))

    assert load_config(tmp_path).settings == settings


def test_device_files_without_a_privacy_setting_have_no_new_key():
    credential = Credential("ap", 0, 128, bytes(32), ("node:8440",), "", 0, 10_000)

    for text in (credential.to_json(), encode_bootstrap(("node:8440",), "", 10_000)):
        assert json.loads(text).keys() <= set(RELEASED["keys"]["credential"].split())


@pytest.mark.integration
async def test_released_health_probe_is_refused_without_a_traceback(tmp_path):
    assert RELEASED_HEALTH_FRAME_TYPE not in set(FrameType)
    with create_local_cluster(tmp_path) as cluster:
        probe = Frame(RELEASED_HEALTH_FRAME_TYPE, body=b"{}")
        with (
            closing(BlobClient(create_blob_context(cluster.config, "node1"))) as client,
            pytest.raises(BlobUnavailableError, match="is not a blob key"),
        ):
            await client.request(cluster.config.nodes[0].blob_address, probe, 60)

    assert "Traceback" not in cluster.nodes["node0"].log_path.read_text()
