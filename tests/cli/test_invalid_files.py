"""A file past a limit of size, nesting or magnitude gets a one-line error that names the cause."""

import codecs
import json
import struct
import zlib

import pytest

from sparsefed.audit.events import RunDescription
from sparsefed.audit.history import EVENTS_FILE_NAME, HistoryWriter
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.node.checksummed_json import CorruptFileError, read_checksummed_json
from sparsefed.cluster.node.membership import Membership
from sparsefed.errors import InputError
from sparsefed.protocol.credentials import CREDENTIAL_FILE_NAME, load_credential
from sparsefed.simulation.evaluation.results import RESULT_FILE_NAME, read_result
from tests.support.etcd import create_local_cluster

pytestmark = pytest.mark.integration

INVALID_TOML = pytest.mark.parametrize(
    ("text", "expected"),
    [
        pytest.param("a = " + "[" * 100_000, "nested more than 32", id="open arrays"),
        pytest.param("a = " + "[" * 200 + "]" * 200, "nested more than 32", id="arrays"),
        pytest.param("\na" + ".a" * 20_000 + " = 1", "line 2 has a name of more", id="key"),
        pytest.param("[a" + """ . "\\"".'b'""" * 9000 + "]", "than 16 parts", id="quoted key"),
        pytest.param("seed = " + "9" * 5000, "has 5000 digits", id="decimal"),
        pytest.param("seed = 0x" + "f" * 5000, "more than 256 bits", id="hexadecimal"),
        pytest.param("#" * 2**21, "exceeds the limit of 1,048,576 bytes", id="size"),
        pytest.param("a" * 100_000 + " = 1", "unknown field `aaa", id="long key"),
    ],
)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "input"


@pytest.fixture
def read_error(capsys):
    def run_command(*arguments):
        assert main(list(map(str, arguments))) == 1
        [line] = capsys.readouterr().err.splitlines()
        assert len(line) < 1000
        return line

    return run_command


@INVALID_TOML
@pytest.mark.parametrize("command", ["node --config", "plan"])
def test_toml_file(path, read_error, command, text, expected):
    path.write_text(text)

    assert expected in read_error(*command.split(), path)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("days = 1e-12", ">= 0.0001 - at `days`"),
        ("telemetry.directory = '~no-such-user/files'", "determine home directory"),
    ],
)
def test_scenario_value(path, read_error, text, expected):
    path.write_text(text)

    assert expected in read_error("plan", path)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"shape": [1000] * 2000}, "2000 axes"),
        ({"lattice_step": 10**400}, "more than 256 bits"),
        ({"lattice_step": 1e300}, "lattice_step 1e+300 must be"),
        ({"name": json.loads("[" * 500 + "]" * 500)}, "nested more than 32"),
    ],
)
def test_manifest(tmp_path, path, read_error, fields, expected):
    tensor = {"name": "a", "shape": [200_000]} | fields
    path.write_text(json.dumps({"tensors": [tensor], "widths": [1.0]}))

    assert expected in read_error("init", tmp_path / "cluster", "--manifest", path)


def test_nested_credential(tmp_path):
    (tmp_path / CREDENTIAL_FILE_NAME).write_text("[" * 100_000)

    with pytest.raises(InputError, match="nested more than 32"):
        load_credential(tmp_path)


def test_nested_shard_result(tmp_path):
    (tmp_path / RESULT_FILE_NAME).write_text('{"a":' + "[" * 100_000)

    with pytest.raises(InputError, match="is not a shard's result"):
        read_result(tmp_path)


def test_byte_order_marks_in_a_configuration_directory_are_ignored(tmp_path):
    def load_files():
        config = load_config(tmp_path)
        credentials = config.load_secret(), config.load_operator_token()
        return config, config.load_manifest(), credentials

    create_local_cluster(tmp_path)
    expected = load_files()
    for name in ["cluster.toml", "manifest.json", "cluster.secret", "operator.token"]:
        (tmp_path / name).write_bytes(codecs.BOM_UTF8 + (tmp_path / name).read_bytes())

    assert load_files() == expected


def test_nested_file_in_a_data_directory_counts_as_corrupt(path):
    path.write_text('{"a":' + "[" * 100_000)

    with pytest.raises(CorruptFileError, match="nested"):
        read_checksummed_json(path, Membership)


@pytest.mark.parametrize(
    "frame", [b"\x91" * 100_000, b"\xc1", b""], ids=["nested", "type", "zeros"]
)
def test_history_with_an_invalid_record(tmp_path, read_error, frame):
    HistoryWriter(tmp_path, RunDescription((0, 10), 1000)).close(is_complete=False)
    with (tmp_path / EVENTS_FILE_NAME).open("ab") as file:
        file.write(struct.pack("<II", len(frame), zlib.crc32(frame)) + frame)

    assert f"{EVENTS_FILE_NAME} has an invalid record" in read_error("audit", tmp_path)
