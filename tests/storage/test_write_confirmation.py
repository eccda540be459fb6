"""A second member confirms a transaction without a quorum's round trips, but only if it agrees."""

import math
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.storage import etcd_store
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_copies import Verification
from sparsefed.storage.etcd_store import EtcdBackend
from sparsefed.storage.metadata import FailoverError, MetadataUnavailableError

REVISION = 7


def create_member(address, value=b"value", is_behind=False):
    """Return an endpoint that has `value` at REVISION."""

    async def call(_method, request, _timeout_seconds):
        response = rpc_pb2.TxnResponse(succeeded=True, header={"revision": REVISION})
        for operation in getattr(request, "success", ()):
            if operation.request_range.serializable and is_behind:
                raise MetadataUnavailableError("required revision is a future revision")
            records = response.responses.add().response_range.kvs
            records.add(key=b"key", value=value, mod_revision=REVISION)
        return response

    return Mock(address=address, call=AsyncMock(side_effect=call))


def list_serializable_flags(member):
    requests = [call.args[1] for call in member.call.await_args_list if call.args[0] == "Txn"]
    return [item.success[0].request_range.serializable for item in requests]


@pytest.mark.parametrize(
    ("witness_options", "is_known_verified", "expected_flags"),
    [
        pytest.param({}, True, [True], id="agrees"),
        pytest.param({"is_behind": True}, True, [True, False], id="is behind"),
        pytest.param({}, False, [True, False], id="may be a copy"),
        pytest.param({"value": b"other"}, True, [True, False], id="contradicts"),
    ],
)
async def test_witness_needs_a_linearizable_read_unless_it_agrees(
    monkeypatch, witness_options, is_known_verified, expected_flags
):
    monkeypatch.setattr(etcd_store, "_CONFIRMATION_HEDGE_SECONDS", 3600)
    monkeypatch.setattr("sparsefed.storage.etcd_copies._VALID_SECONDS", math.inf)
    writer, witness = create_member("writer"), create_member("witness", **witness_options)
    client = EtcdClient(list, Mock(), AsyncMock(return_value=Verification.VERIFIED))
    client.list_endpoints = lambda: [writer, witness]
    client.write_member = AsyncMock(
        return_value=Mock(endpoint=writer, response=await writer.call("Txn", None, 0))
    )
    if is_known_verified:
        headers = dict.fromkeys(["writer", "witness"], rpc_pb2.ResponseHeader(revision=REVISION))
        assert await client.copies.are_independent(headers)

    with pytest.raises(FailoverError) if "value" in witness_options else nullcontext():
        assert await EtcdBackend(client).transact({}, {"key": b"value"}) == REVISION

    assert list_serializable_flags(witness) == expected_flags
