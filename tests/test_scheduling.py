import pytest

from tests.support.scheduling import order_tests


@pytest.mark.parametrize("worker_count", [1, 2, 3, 16])
@pytest.mark.parametrize("long_count", [0, 3, 10])
def test_every_test_runs_once_and_short_ones_keep_their_order(worker_count, long_count):
    durations = {index: 100 + index if index < long_count else 0 for index in range(10)}
    ordered = order_tests(durations, worker_count)
    assert sorted(ordered) == list(durations)
    assert [test for test in ordered if test >= long_count] == list(range(long_count, 10))


def test_each_worker_starts_with_an_equal_share_of_the_long_tests():
    durations = dict(zip("abcdefghi", [0, 0, 0, 0, 0, 0, 70, 200, 90], strict=True))
    assert "".join(order_tests(durations, 2)) == "habc" + "igdef"
