import pytest

from sparsefed.coordinator.models.keys import MODEL_HEALTH_KEY
from sparsefed.coordinator.models.records import ModelHealth
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.operations.changes.requests import replace_model
from sparsefed.operations.quality import (
    WARM_UP_VERSION_COUNT,
    Comparison,
    assess_model,
    update_model_health,
)
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.messages import Verdict
from tests.support import operated_cluster
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.dashboard import run_rounds
from tests.support.devices.replacing_agent import SAME_SIZE
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def forecaster_cluster(tmp_path, monkeypatch):
    manifest = create_manifest(ForecasterConfig(parameter_count=20_000))
    monkeypatch.setattr(operated_cluster, "MANIFEST", manifest)
    with operated_cluster.run_operated_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def test_operator_quarantines_lists_and_releases_a_device(cluster, devices):
    training, staged, healthy = devices
    assignment = training.check_in().assignment
    staged.contribute()
    healthy.contribute()
    assert "not enrolled" in cluster.read_error("quarantine", "--device", "c", "--device", "x")
    cluster.read_output("quarantine", "--device", "a", "--device", "b")
    assert training.upload(assignment).verdict is Verdict.REFUSED
    cluster.start_next_round()

    assert cluster.client.list_versions()[0].update_counts[0] == 2
    listed = cluster.read_status("--quarantined")
    assert {item["device_id"]: item["quarantine_cause"] for item in listed} == {
        "a": "operator",
        "b": "operator",
    }
    assert "operator" in cluster.read_output("status", "--quarantined")
    assert "sparsefed release" in cluster.read_output("status", "--device", "a")
    reply = training.check_in()
    assert reply.parts
    assert reply.assignment is None

    cluster.read_output("release", "--device", "a")
    cluster.read_output("release", "--device", "b", "--exempt")
    cluster.start_next_round()
    assert training.contribute().verdict is Verdict.ACKNOWLEDGED
    assert cluster.read_status("--quarantined") == []
    numbers = [device.credential.device_number for device in (training, staged)]
    records = cluster.client.get_device_records(numbers)
    assert [record.screening.is_exempt for record in records] == [False, True]


def test_alert_names_a_version_that_rollback_accepts(cluster):
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(6)])
    cluster.start_next_round()
    assert cluster.read_status()["last_good_version"] is None

    def run_round(regression_percent):
        for device in devices:
            device.contribute(error_percent=80, regression_percent=regression_percent)
        cluster.start_next_round()

    for regression_percent in (None, None, 95):
        run_round(regression_percent)
    wait_until(lambda: cluster.read_status()["last_good_version"] == 1)
    run_round(110)
    wait_until(lambda: cluster.read_status()["is_worse_than_regression"])

    assert "sparsefed rollback 1'" in cluster.read_output("status")
    token = cluster.read_output("metrics-token").strip()
    metrics = cluster.send_request("GET", "/metrics", f"Bearer {token}")[2].decode()
    assert "sparsefed_model_worse_than_regression 1.0" in metrics
    assert "sparsefed_last_good_version 1.0" in metrics
    cluster.read_output("rollback", 1)
    run_round(95)
    wait_until(lambda: not cluster.read_status()["is_worse_than_regression"])


def test_reports_about_a_replaced_model_raise_no_alert(cluster):
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(12)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=80, regression_percent=110)
    wait_until(lambda: cluster.read_status()["is_worse_than_regression"])
    replace_model(cluster.client, SAME_SIZE, None, {}, True)
    cluster.cluster.wait_until_ready()
    devices[0].version = cluster.client.get_status().version
    devices[0].check_in(error_percent=80, regression_percent=95)

    assert cluster.read_status()["fleet"]["total"]["regression_errors"]["report_count"] == 1
    assert not cluster.read_status()["is_worse_than_regression"]


def test_untrained_model_is_not_advised_to_roll_back(forecaster_cluster):
    cluster = forecaster_cluster
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(6)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=80, regression_percent=110)
    assert cluster.read_output("status").startswith("Training is healthy\nNOTICE: The model is new")

    run_rounds(cluster, devices, 1, error_percent=70, regression_percent=95)
    wait_until(lambda: cluster.read_status()["last_good_version"] == 2)
    cluster.read_output("rollback", 0)
    run_rounds(cluster, devices, 3, error_percent=80, regression_percent=110)
    assert cluster.read_output("status").startswith("Training is healthy\nNOTICE: The model is new")


def test_tie_with_the_regression_does_not_end_the_warm_up(forecaster_cluster):
    cluster = forecaster_cluster
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(6)])
    cluster.start_next_round()
    for regression_percent in (100, 105):
        run_rounds(cluster, devices, 3, error_percent=80, regression_percent=regression_percent)
        assert cluster.read_status()["health"] == "Training is healthy"


def test_model_that_is_bad_from_its_start_raises_the_alert(forecaster_cluster):
    cluster = forecaster_cluster
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(6)])
    cluster.start_next_round()
    for _ in range(2):
        run_rounds(cluster, devices, 3, error_percent=105, regression_percent=105)
        assert "sparsefed rollback 0'" in cluster.read_output("status")
        cluster.read_output("rollback", 0)
        # With hourly rows, an untrained forecaster is persistence.
        run_rounds(cluster, devices, 3, error_percent=100, regression_percent=130)
        assert cluster.read_status()["health"] == "Training is healthy"


@pytest.mark.parametrize("untrained_version", [0, 500])
def test_model_that_never_becomes_good_raises_the_alert(untrained_version):
    def is_worse(age):
        comparisons = [Comparison(untrained_version + age, True, may_be_untrained=True)] * 5
        return assess_model(comparisons, None, untrained_version).is_worse

    assert not is_worse(WARM_UP_VERSION_COUNT - 1)
    assert is_worse(WARM_UP_VERSION_COUNT)


@pytest.mark.parametrize("version", [0, 500])
def test_model_with_good_initial_weights_has_no_warm_up(version):
    health = assess_model([Comparison(version, False)] * 5, None, version)
    comparisons = [Comparison(version + 1, True, may_be_untrained=True)] * 5
    assert assess_model(comparisons, health, version).is_worse


def test_report_on_an_unpublished_version_does_not_disable_the_alert(cluster):
    faulty, *devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(7)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=80, regression_percent=95)
    faulty.version = 1_000_000
    faulty.check_in(error_percent=80, regression_percent=95)
    status = cluster.read_status()
    assert status["last_good_version"] == 1
    assert status["fleet"]["total"]["version_lag_sum"] == len(devices)
    run_rounds(cluster, devices, 1, error_percent=80, regression_percent=150)
    assert cluster.read_status()["is_worse_than_regression"]


async def test_stored_health_with_an_unpublished_version_is_reset(tmp_path):
    metadata = (await CoordinatorHarness.create(tmp_path)).context.metadata
    await metadata.transact({}, {MODEL_HEALTH_KEY: encode_value(ModelHealth(10**6, True, 10**6))})
    await update_model_health(ModelStore(metadata), [Comparison(0, False)] * 5, 0)
    [entry] = await metadata.read([MODEL_HEALTH_KEY])
    await metadata.close()
    assert decode_value(ModelHealth, entry.value) == ModelHealth(0, False, 0, 0)


def test_status_names_the_faults_that_a_device_reports(cluster, devices):
    devices[0].check_in(can_train=False, faults=DeviceFault.SPIKE | DeviceFault.STALE)
    status = cluster.read_status("--device", "a")
    assert status["faults"] == ["spike", "stale"]
    assert "spike, stale" in status["diagnosis"]
    wait_until(lambda: "Reported fault" in cluster.read_output("status"))
    assert cluster.read_status()["fleet"]["fault_counts"] == {"spike": 1, "stale": 1}


@pytest.mark.parametrize(
    ("versions", "worse_versions", "expected"),
    [
        (range(100, 104), range(100, 104), ModelHealth(50, False, 40)),
        (range(10, 30), range(10, 30), ModelHealth(50, False, 40)),
        (range(100, 200), range(100, 200, 4), ModelHealth(199, False, 175)),
        (range(100, 200), range(100, 200, 2), ModelHealth(199, False, 40)),
        (range(100, 200), range(190, 200), ModelHealth(199, False, 175)),
        (range(100, 200), range(175, 200), ModelHealth(199, True, 40)),
    ],
    ids=["few reports", "outdated scan", "minority", "half", "beginning", "newest majority"],
)
def test_only_a_clear_majority_of_recent_reports_raises_the_alert(
    versions, worse_versions, expected
):
    comparisons = [Comparison(version, version in worse_versions) for version in versions]
    assert assess_model(comparisons, ModelHealth(50, False, 40)) == expected
