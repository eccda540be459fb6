"""What a discarded data directory and a retired gateway key reveal."""

import pytest

from sparsefed.protocol import framing
from sparsefed.protocol.messages import FactoryEnrollment
from tests.support.separate_nodes import create_config, run_separate_nodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the metadata is not encrypted")
def test_data_directory_holds_neither_the_token_nor_the_secret(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        credentials = cluster.config.load_operator_token().encode(), cluster.config.load_secret()

    content = b"".join(path.read_bytes() for path in tmp_path.rglob("metadata.sqlite*"))

    assert [item for item in credentials if item in content] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only TLS protects the factory key")
def test_enrollment_does_not_reveal_the_factory_key_to_the_gateway():
    body = framing.encode_request(0, b"", FactoryEnrollment(bytes(16), factory_key := "a" * 32))

    assert factory_key.encode() not in body
