"""`enroll` for devices that the cluster already has."""

import itertools

import pytest
from msgspec.structs import replace

from sparsefed.device.service import open_agent
from sparsefed.operations.enrollment import BATCH_SIZE, EnrollmentRequest, InventoryRow, Registrar
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.operated_cluster import run_operated_cluster

pytestmark = pytest.mark.integration

_DIGEST_ERROR = "which is not the cluster's"


@pytest.fixture
def cluster(tmp_path):
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def enroll_device(cluster, directory):
    """Return the content of the state file `epoch`."""
    options = "--device=a", "--site=Oslo", "--tier=128"
    cluster.read_output("enroll", *options, "--output-directory", directory)
    return (directory / "state" / "epoch").read_bytes()


def replace_model(cluster):
    cluster.read_output("replace-model", "--parameter-count=15000", "--seed=3")


def test_repeated_enrollment_records_the_current_model_digest(cluster, tmp_path):
    enroll_device(cluster, tmp_path / "repeated")
    replace_model(cluster)

    assert enroll_device(cluster, tmp_path / "repeated") == enroll_device(cluster, tmp_path / "new")


def test_agent_with_the_state_of_the_old_model_reports_only_changed_files(
    cluster, tmp_path, caplog
):
    def is_error_logged():
        caplog.clear()
        with open_agent(directory):
            return _DIGEST_ERROR in caplog.text

    epoch = enroll_device(cluster, directory := tmp_path / "a")
    assert not is_error_logged()
    replace_model(cluster)

    # The digest in `epoch` keeps the agent from using the old model's state.
    assert enroll_device(cluster, directory) == epoch
    assert not is_error_logged()

    path = directory / "manifest.json"
    path.write_text(path.read_text().replace('"seed": 3', '"seed": 4'))
    assert is_error_logged()


async def test_site_change_ends_although_gateways_keep_writing_records(tmp_path, monkeypatch):
    harness = await CoordinatorHarness.create(tmp_path, tiers=(128,) * 16)
    metadata, attempts = harness.context.metadata, itertools.count()
    transact = metadata.transact

    async def transact_after_a_check_in(*arguments):
        attempt = next(attempts)
        assert attempt < 100
        with monkeypatch.context() as patch:
            patch.setattr(metadata, "transact", transact)
            await harness.change_record(harness.devices[attempt * 7 % 16], due_time=attempt)
        return await transact(*arguments)

    records = [await harness.read_record(device) for device in harness.devices]
    rows = [InventoryRow(record.enrollment.device_id, "Lima", 128) for record in records]
    monkeypatch.setattr(metadata, "transact", transact_after_a_check_in)
    try:
        secrets = await Registrar(harness.context).enroll(EnrollmentRequest(rows))
        sites = {(await harness.read_record(device)).enrollment.site for device in harness.devices}
    finally:
        await metadata.close()

    assert [secrets[row.device_id].device_number for row in rows] == list(range(16))
    assert sites == {"Lima"}


def test_reading_credentials_changes_nothing_and_needs_unchanged_rows(cluster):
    client, rows = cluster.client, [InventoryRow("a", "Oslo", 128), InventoryRow("b", "Oslo", 256)]
    assert client.read_credentials(rows) is None
    credentials = client.enroll_devices(rows)

    assert client.read_credentials(rows) == credentials
    assert client.read_credentials([*rows, InventoryRow("c", "Oslo", 128)]) is None
    assert client.read_credentials([rows[0]._replace(site="Bergen")]) is None
    assert client.read_credentials(rows) == credentials
    client.revoke_devices(["b"])
    assert client.read_credentials(rows) is None
    assert client.get_status().device_count == 2


def test_enrollment_keeps_to_the_batch_size_of_the_node(cluster, monkeypatch):
    send_enrollment, row_counts = cluster.client.send_enrollment, []

    def send_to_smaller_node(request):
        row_counts.append(len(request.devices))
        return replace(send_enrollment(request), maximum_batch_size=BATCH_SIZE)

    monkeypatch.setattr(cluster.client, "send_enrollment", send_to_smaller_node)
    rows = [(f"ap{index}", "Oslo", 128) for index in range(BATCH_SIZE + 1)]

    assert len(cluster.client.enroll_devices(rows)) == len(rows)
    assert max(row_counts) == BATCH_SIZE
