"""The times at which a simulation evaluates the devices' models."""

from itertools import pairwise

import pytest

from sparsefed.simulation.scenario.definition import EvaluationSection, Scenario
from sparsefed.simulation.scenario.setup import create_setup


def list_evaluation_hours(days, **keys):
    setup = create_setup(Scenario(days=days, evaluation=EvaluationSection(**keys)))
    return [24 * day for day in setup.list_evaluation_days()]


def test_default_interval_is_longer_after_the_first_day():
    assert list_evaluation_hours(1.6) == pytest.approx([*range(1, 25), 30, 36, 38.4])


def test_interval_share_bounds_each_interval_with_few_evaluations():
    hours = list_evaluation_hours(1, interval_hours=0.05, interval_share=0.1)
    assert (hours[0], hours[-1]) == pytest.approx((0.05, 24))
    assert all(end - start <= max(0.05, 0.1 * start) + 1e-9 for start, end in pairwise(hours))
    assert len(hours) < 60  # Of 480 intervals.
