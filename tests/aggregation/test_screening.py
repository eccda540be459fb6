import numpy as np
import pytest

from sparsefed.aggregation.screening import UpdateScreen
from sparsefed.compression.codec import encode_sparse
from sparsefed.coordinator.gateway.quarantine import QUARANTINE_SCORE

SLICE_SIZE = 16_000
VALUE_COUNT = 160
COMMON_INDICES = np.arange(1000)
DEVICE_COUNT = 20
FAULTY_COUNT = 7


def create_payload(generator, candidates=COMMON_INDICES, positive_share=0.5):
    indices = np.sort(generator.choice(candidates, VALUE_COUNT, replace=False))
    return encode_sparse(indices, np.where(generator.random(VALUE_COUNT) < positive_share, 9, -9))


def list_anomalies(
    create_faulty, create_healthy, sampling_interval=1, first_round=3, slice_size=SLICE_SIZE
):
    """Return the anomalies of the faulty and of the healthy devices, from `first_round` on."""
    screen, generator = UpdateScreen(slice_size), np.random.default_rng(1)
    sketches, faulty, healthy = [b""] * DEVICE_COUNT, set(), set()
    for round_index in range(30):
        for device in generator.permutation(DEVICE_COUNT):
            is_faulty = device < FAULTY_COUNT
            payload, norm_share = (create_faulty if is_faulty else create_healthy)(generator)
            assessment = screen.assess_update(
                payload, norm_share, sketches[device], sampling_interval
            )
            sketches[device] = assessment.sketch if assessment else b""
            if round_index >= first_round:
                (faulty if is_faulty else healthy).add(assessment.anomaly)
    return faulty, healthy


def create_small_update(generator):
    return create_payload(generator), generator.uniform(0.05, 0.15)


def create_stuck_update(_, norm_share=1.0):
    return create_payload(np.random.default_rng(0)), norm_share


@pytest.mark.parametrize("norm_share", [0.4, 1.0])
def test_noise_is_unrelated_also_below_the_norm_bound(norm_share):
    def create_noise(generator):
        return create_payload(generator, SLICE_SIZE), norm_share

    assert list_anomalies(create_noise, create_small_update) == ({"unrelated"}, {None})


@pytest.mark.parametrize("norm_share", [0.4, 1.0])
def test_stuck_update_is_repeated_also_below_the_norm_bound(norm_share):
    anomalies = list_anomalies(lambda _: create_stuck_update(_, norm_share), create_small_update)
    assert anomalies == ({"repeated"}, {None})


@pytest.mark.parametrize(
    ("norm_share", "median_share", "expected"),
    [(1.0, 0.15, "repeated"), (0.6, 0.15, None), (1.0, 0.45, None)],
)
def test_weak_repetition_counts_only_at_a_bound_far_above_the_median(
    norm_share, median_share, expected
):
    screen, generator = UpdateScreen(SLICE_SIZE), np.random.default_rng(1)
    for _ in range(DEVICE_COUNT):
        screen.assess_update(create_payload(generator), median_share, b"")
    sketch = b""
    for start in (0, 90):  # The two updates share 70 of their 160 values.
        payload = encode_sparse(start + np.arange(VALUE_COUNT), np.full(VALUE_COUNT, 9))
        anomaly, sketch = screen.assess_update(payload, norm_share, sketch)
    assert anomaly == expected


def test_minority_against_a_common_direction_is_opposed():
    anomalies = list_anomalies(
        lambda generator: (create_payload(generator, 200, positive_share=0), 1.0),
        lambda generator: (create_payload(generator, 200, positive_share=1), 0.3),
    )
    assert anomalies == ({"opposed"}, {None})


def test_saturated_update_is_opposed_without_repetition():
    screen, generator = UpdateScreen(SLICE_SIZE), np.random.default_rng(1)
    for _ in range(DEVICE_COUNT):
        screen.assess_update(create_payload(generator, 200, positive_share=1), 0.15, b"")
    payload = create_payload(generator, 200, positive_share=0)
    assert screen.assess_update(payload, 1.0, b"").anomaly == "opposed"
    assert screen.assess_update(payload, 0.6, b"").anomaly is None


def test_rare_indices_are_no_anomaly_at_a_normal_norm():
    anomalies = list_anomalies(
        lambda generator: (create_payload(generator, SLICE_SIZE), 0.15), create_small_update
    )
    assert anomalies == ({None}, {None})


def test_every_large_update_is_assessed_when_few_are_sampled():
    anomalies = list_anomalies(create_stuck_update, create_small_update, sampling_interval=16)
    assert anomalies == ({"repeated"}, {None})


def test_healthy_minority_against_a_stuck_majority_is_no_anomaly():
    # The history spans three rounds, and the first two rounds have no similarities.
    anomalies = list_anomalies(
        lambda generator: (create_payload(generator), 1.0), create_stuck_update, first_round=5
    )
    assert anomalies == ({None}, {None})


def test_large_norm_alone_is_no_anomaly():
    anomalies = list_anomalies(
        lambda generator: (create_payload(generator), 1.0), create_small_update
    )
    assert anomalies == ({None}, {None})


def test_repetition_is_no_anomaly_if_every_device_repeats_its_own_update():
    screen, sketches = UpdateScreen(SLICE_SIZE), {}
    for round_index in range(6):
        for device in range(DEVICE_COUNT):
            payload = create_payload(np.random.default_rng(device), SLICE_SIZE)
            if assessment := screen.assess_update(payload, 1.0, sketches.get(device, b"")):
                sketches[device] = assessment.sketch
                assert round_index < 4 or assessment.anomaly is None


@pytest.mark.parametrize("indices", [[], [3], range(SLICE_SIZE, SLICE_SIZE + 100)])
def test_update_with_few_values_in_the_narrowest_slice_is_no_anomaly(indices):
    payload = encode_sparse(np.array(indices, int), np.ones(len(indices), int))
    assert UpdateScreen(SLICE_SIZE).assess_update(payload, 1.0, b"") == (None, b"")


def test_stuck_update_of_a_small_model_is_repeated():
    def create_healthy(generator):
        indices = np.sort(generator.choice(600, 6, replace=False))
        return encode_sparse(indices, generator.choice([9, -9], 6)), 0.1

    stuck_update = encode_sparse(np.arange(6), np.full(6, 9)), 1.0
    faulty, healthy = list_anomalies(lambda _: stuck_update, create_healthy, slice_size=600)
    assert (None in faulty, healthy) == (False, {None})


@pytest.mark.parametrize("value_count", [1, 2, 3])
def test_only_faulty_devices_reach_the_quarantine_score_with_few_values(value_count):
    size, device_count, faulty_count = 100 * value_count, 30, 4
    for seed in range(3):
        screen, generator = UpdateScreen(size), np.random.default_rng(seed)
        scales, residuals = generator.lognormal(0, 1, size), np.zeros((device_count, size))
        norm_shares = np.minimum(generator.lognormal(np.log(0.2), 0.8, device_count), 1)
        norm_shares[:faulty_count] = 1
        sketches, scores, quarantined = [b""] * device_count, [0] * device_count, set()
        for device in list(range(device_count)) * 60:
            noise = generator.normal(0, 1, size)
            residuals[device] += noise if device < faulty_count else noise * scales
            indices = np.sort(np.argsort(-np.abs(residuals[device]))[:value_count])
            payload = encode_sparse(indices, np.where(residuals[device, indices] > 0, 9, -9))
            residuals[device, indices] = 0
            if assessment := screen.assess_update(payload, norm_shares[device], sketches[device]):
                anomaly, sketches[device] = assessment
                scores[device] = scores[device] + 1 if anomaly else max(scores[device] - 1, 0)
                if scores[device] >= QUARANTINE_SCORE:
                    quarantined.add(device)
        assert quarantined == set(range(faulty_count))


@pytest.mark.xfail(strict=True, reason="journal/bugs/stuck-change-is-not-quarantined.md")
def test_stuck_dense_change_is_repeated_despite_error_feedback():
    screen, generator = UpdateScreen(SLICE_SIZE), np.random.default_rng(1)
    change, residual = generator.uniform(50, 100, 1000).astype(int), np.zeros(1000, int)
    sketch, anomalies = b"", []
    for _ in range(30):
        for _ in range(DEVICE_COUNT):
            screen.assess_update(*create_small_update(generator), b"")
        residual += change
        indices = np.sort(np.argsort(residual)[-VALUE_COUNT:])
        payload = encode_sparse(indices, residual[indices])
        residual[indices] = 0
        anomaly, sketch = screen.assess_update(payload, 1.0, sketch)
        anomalies.append(anomaly)
    assert anomalies.count("repeated") >= anomalies.count(None) + QUARANTINE_SCORE


@pytest.mark.parametrize("noise_scale", [100, 10])
def test_persistent_dense_change_with_noise_is_no_anomaly(noise_scale):
    screen, generator = UpdateScreen(SLICE_SIZE), np.random.default_rng(1)
    mean_change, residual, sketch = generator.normal(0, 50, 1000), np.zeros(1000, int), b""
    for _ in range(60):
        for _ in range(DEVICE_COUNT):
            screen.assess_update(*create_small_update(generator), b"")
        residual += generator.normal(mean_change, noise_scale).astype(int)
        indices = np.sort(np.argsort(np.abs(residual), kind="stable")[-VALUE_COUNT:])
        payload = encode_sparse(indices, residual[indices])
        residual[indices] = 0
        anomaly, sketch = screen.assess_update(payload, 1.0, sketch)
        assert anomaly is None


def test_noise_of_a_minority_that_sends_most_updates_is_unrelated():
    screen, generator = UpdateScreen(SLICE_SIZE), np.random.default_rng(1)
    senders = [*range(DEVICE_COUNT), *range(FAULTY_COUNT), *range(FAULTY_COUNT)]
    sketches, anomalies = [b""] * DEVICE_COUNT, []
    for device in generator.permutation(senders * 20):
        payload, norm_share = create_small_update(generator)
        if device < FAULTY_COUNT:
            payload, norm_share = create_payload(generator, SLICE_SIZE), 1.0
        period = 1 / senders.count(device)
        if assessment := screen.assess_update(payload, norm_share, sketches[device], 1, period):
            sketches[device] = assessment.sketch
            if device < FAULTY_COUNT:
                anomalies.append(assessment.anomaly)
    assert anomalies.count("unrelated") > anomalies.count(None)
