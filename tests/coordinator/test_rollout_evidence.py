"""The statistical decision, on generated comparisons with uneven sites and site-wide noise."""

import numpy as np
import pytest

from sparsefed.coordinator.devices.records import ServingReport
from sparsefed.coordinator.rollouts.evidence import (
    Pair,
    describe_harm,
    evaluate_pairs,
)
from sparsefed.protocol.tiers import TIERS

DEVICE_COUNT, ROW_COUNT = 600, 24


def create_pairs(seed, site_count=24, get_harm=lambda site, tier: 0, congested=0, alarms=0):
    """`congested` and `alarms` are the shares of the rows that the candidate adds."""
    random = np.random.default_rng(seed)
    weights = random.lognormal(0, 0.7, site_count)
    site_noise = 1.5 * random.standard_t(5, site_count)
    # A burst hits a whole site, and either version may miss it.
    site_events = random.choice([-1, 0, 1], site_count, p=[0.1, 0.8, 0.1])
    pairs = []
    for site in random.choice(site_count, DEVICE_COUNT, p=weights / weights.sum()).tolist():
        tier = TIERS[random.integers(len(TIERS))]
        excess = get_harm(site, tier) + site_noise[site] + 3 * random.standard_t(3)
        counts = [
            site_events[site] + random.poisson(0.1 + share * ROW_COUNT) - random.poisson(0.1)
            for share in (congested, alarms)
        ]
        percent = min(round(100 * np.exp(excess / 100)), 200)
        pairs.append(Pair(f"site{site}", tier, ServingReport(1, 1, ROW_COUNT, percent, *counts)))
    return pairs


def evaluate(pairs, look_count=8, loss_percent=0.0):
    return evaluate_pairs(pairs, dict.fromkeys(TIERS, DEVICE_COUNT // 3), look_count, loss_percent)


@pytest.mark.parametrize("site_count", [10, 24, 300])
def test_equal_candidate_is_rarely_aborted_under_repeated_looks(site_count):
    abort_count = 0
    for seed in range(40):
        pairs = create_pairs(seed, site_count)
        looks = (evaluate(pairs[: 40 * count], count) for count in range(1, 16))
        abort_count += any(map(describe_harm, looks))
    assert abort_count <= 2


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"get_harm": lambda site, tier: 5}, "% more error"),
        ({"get_harm": lambda site, tier: 8 if tier == 256 else -4}, "in the 256 MB tier"),
        ({"get_harm": lambda site, tier: 22 if site < 4 else -4}, "sites, such as site"),
        (
            {"get_harm": lambda site, tier: 10 if site < 60 else -3, "site_count": 300},
            "sites, such as site",
        ),
        ({"congested": 0.05}, "more congested minutes a day"),
        ({"alarms": 0.05}, "more false alarms"),
    ],
)
def test_each_kind_of_harm_is_found(options, cause):
    causes = [describe_harm(evaluate(create_pairs(seed, **options))) or "" for seed in range(10)]
    assert sum(cause in text for text in causes) >= 9, causes


def test_better_candidate_is_acceptable_once_every_tier_has_reported():
    pairs = create_pairs(0, get_harm=lambda site, tier: -3)
    evidence = evaluate(pairs)
    assert evidence.is_representative
    assert all(estimate.is_acceptable for estimate in evidence.estimates)
    assert not evaluate([pair for pair in pairs if pair.tier != 512]).is_representative


def test_small_losses_do_not_add_up():
    percents = [100, 100, 101] * 200
    pairs = [Pair(str(i), 128, ServingReport(1, 1, 24, p)) for i, p in enumerate(percents)]
    assert describe_harm(evaluate(pairs)) is None
    assert describe_harm(evaluate(pairs, loss_percent=0.6)) == "0.3% more error"


def create_night_pairs(idle_percent, busy_percent):
    """One device in 20 has its usual errors, and the others have a 256th of theirs."""
    reports = [
        ServingReport(
            1, 1, 24, busy_percent if i % 20 == 0 else idle_percent, 0, 0, 8 * (i % 20 == 0)
        )
        for i in range(DEVICE_COUNT)
    ]
    return [Pair(str(i % 61), TIERS[i % 3], report) for i, report in enumerate(reports)]


def test_idle_devices_neither_hide_a_harm_nor_cause_an_abort():
    assert "more error" in describe_harm(evaluate(create_night_pairs(85, 130)))
    evidence = evaluate(create_night_pairs(130, 100))
    assert (describe_harm(evidence), evidence.is_quiet) == (None, True)


def add_liars(pairs, liar_count, percent):
    """They report the largest weight, and counts that agree with `percent`."""
    counts = [(percent - 100) * 2**50] * 2
    report = ServingReport(1, 1, 2**56, percent, *counts, 13, percent, 13)
    return [pair._replace(report=report) for pair in pairs[:liar_count]] + pairs[liar_count:]


@pytest.mark.parametrize(("liar_count", "harm"), [(12, 3), (18, 3), (42, 8), (54, 8)])
def test_few_devices_that_lie_cannot_hide_a_harm(liar_count, harm):
    for seed in range(5):
        pairs = create_pairs(seed, 300, lambda site, tier: harm)
        assert describe_harm(evaluate(add_liars(pairs, liar_count, 0)))


@pytest.mark.parametrize("site_count", [24, 300])
def test_few_devices_that_lie_can_neither_abort_nor_delay_a_better_candidate(site_count):
    for seed in range(5):
        pairs = create_pairs(seed, site_count, lambda site, tier: -2)
        pairs.sort(key=lambda pair: pair.tier)
        evidence = evaluate(add_liars(pairs, 12, 200))
        assert describe_harm(evidence) is None
        assert all(estimate.is_acceptable for estimate in evidence.estimates)


@pytest.mark.xfail(strict=True, reason="they are indistinguishable from a group of harmed sites")
def test_a_twentieth_of_the_devices_cannot_abort_a_better_candidate():
    pairs = create_pairs(0, 300, lambda site, tier: -2)
    assert describe_harm(evaluate(add_liars(pairs, 30, 200))) is None
