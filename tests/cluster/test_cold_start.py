"""The choice of members for a cold start, and the exchange of the reports that it is based on."""

from itertools import combinations, product
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.node.membership import Membership
from sparsefed.etcd.files.history import History
from sparsefed.etcd.files.log import LogSummary
from sparsefed.etcd.start import report_exchange
from sparsefed.etcd.start.cold_start import (
    is_new_cluster,
    needs_promotion_commit,
    plan_cold_start,
)
from sparsefed.etcd.start.reports import HistoryConflictError, Report, select_logs
from sparsefed.etcd.start.unready_reasons import describe_unsafe_logs
from tests.support.etcd import serve_exchanges

pytestmark = pytest.mark.integration


def create_log(member_id, index, voter_ids=(1, 2, 3), latest_voter_ids=None, term=2):
    return LogSummary(
        member_id=member_id,
        position=(term, index),
        committed_voter_ids=frozenset(voter_ids),
        latest_voter_ids=frozenset(latest_voter_ids or voter_ids),
    )


@pytest.mark.parametrize(
    ("logs", "expected"),
    [
        pytest.param([create_log(1, 9), create_log(2, 9), create_log(3, 9)], "abc", id="equal"),
        pytest.param([create_log(1, 9), create_log(2, 9), create_log(3, 5)], "abc", id="one lower"),
        pytest.param([create_log(1, 5), create_log(2, 8), create_log(3, 9)], "bc", id="two lower"),
        pytest.param(
            [create_log(1, 5, term=3), create_log(2, 8), create_log(3, 9)], "ac", id="higher term"
        ),
        pytest.param([create_log(1, 9), None, create_log(3, 5)], "ac", id="empty disk"),
        pytest.param([create_log(1, 9), None, None], "", id="two empty disks"),
        pytest.param(
            [create_log(1, 9, (1, 2, 4)), create_log(2, 8, (1, 2, 4)), create_log(3, 5)],
            "ab",
            id="old disk of a replaced member",
        ),
        pytest.param(
            [create_log(1, 9, latest_voter_ids=(1, 2)), create_log(2, 7), create_log(3, 8)],
            "ab",
            id="uncommitted removal",
        ),
        pytest.param(
            [create_log(1, 8, (1, 2)), create_log(2, 8, (1, 2)), create_log(4, 9, (1, 2))],
            "ab",
            id="learner with the highest log",
        ),
        pytest.param(
            [
                create_log(1, 9, (1, 2), (1, 2, 4)),
                create_log(2, 8, (1, 2)),
                create_log(4, 8, (1, 2)),
            ],
            "ab",
            id="uncommitted promotion",
        ),
        pytest.param(
            [
                create_log(1, 8, (1, 2)),
                create_log(2, 8, (1, 2)),
                create_log(4, 9, (1, 2), (1, 2, 4)),
            ],
            "ab",
            id="promotion that only the learner has",
        ),
        pytest.param(
            [
                create_log(1, 9, (1, 2), (1, 2, 4)),
                create_log(2, 8, (1, 2)),
                create_log(4, 10, (1, 2), (1, 2, 4)),
            ],
            "",
            id="entry that the promoted learner and an old disk may have committed",
        ),
    ],
)
def test_starters(logs, expected):
    logs_by_name = {name: log for name, log in zip("abc", logs, strict=True) if log}

    assert plan_cold_start(logs_by_name) == (set(expected), set())


@pytest.mark.parametrize("lost_log", [{}, {"b": create_log(5, 3, (1, 3, 5))}])
def test_empty_member_completes_a_quorum_of_two(lost_log):
    logs = {"a": create_log(1, 9, (1, 2)), "c": create_log(4, 9, (1, 2))} | lost_log

    assert plan_cold_start(logs) == ({"a"}, {2})


@given(st.sampled_from([3, 5]), st.data())
def test_a_quorum_starts_and_every_possible_quorum_has_the_highest_log(voter_count, data):
    quorum = voter_count // 2 + 1
    indices = data.draw(st.lists(st.integers(5, 8), min_size=quorum, max_size=voter_count))
    logs = {str(i): create_log(i, index, range(voter_count)) for i, index in enumerate(indices)}

    starters = plan_cold_start(logs).starter_names

    assert len(starters) >= quorum
    for names in combinations(starters, quorum):
        assert max(logs[name].position[1] for name in names) == max(indices)


PROMOTION_INDEX = 9


def create_promotion_log(member_id, index, is_committed, voter_count):
    """Return a log of a cluster whose learner, with the ID `voter_count`, is being promoted."""
    latest_ids = range(voter_count + (index >= PROMOTION_INDEX))
    return create_log(member_id, index, range(voter_count + is_committed), latest_ids)


@pytest.mark.parametrize("voter_count", [2, 3, 4])
def test_every_power_loss_during_a_promotion_has_a_safe_start(voter_count):
    states = [(PROMOTION_INDEX - 1, False), *product(range(PROMOTION_INDEX, 12), [False, True])]
    for member_states in product(states, repeat=voter_count + 1):
        indices = sorted(index for index, _ in member_states[:-1])
        commit_index = indices[(voter_count - 1) // 2]
        if commit_index < PROMOTION_INDEX and any(state[1] for state in member_states):
            continue
        logs = {
            str(member_id): create_promotion_log(member_id, *state, voter_count)
            for member_id, state in enumerate(member_states)
        }
        if needs_promotion_commit(logs, name := str(voter_count)):
            logs[name] = create_promotion_log(voter_count, member_states[-1][0], True, voter_count)

        names = plan_cold_start(logs).starter_names

        assert names, member_states
        assert max(logs[name].position[1] for name in names) >= indices[-1]


@pytest.mark.parametrize(
    "states",
    [
        pytest.param([(9, False), (9, False)], id="a lost disk"),
        pytest.param([(8, False), (8, False), (8, False)], id="all disks older than the promotion"),
        pytest.param([(8, False), (8, False), (20, True)], id="two disks older than the promotion"),
    ],
)
def test_log_of_the_fourth_voter_is_not_discarded_if_it_may_be_committed(states):
    logs = {
        str(index): create_promotion_log(index, *state, 3) for index, state in enumerate(states)
    }

    assert not plan_cold_start(logs | {"3": create_promotion_log(3, 99, True, 3)}).starter_names


def test_reason_names_the_operator_command_for_logs_that_cannot_start():
    logs = {
        "a": create_log(1, 9, (1, 2), (1, 2, 4)),
        "b": create_log(2, 8, (1, 2)),
        "c": create_log(4, 10, (1, 2), (1, 2, 4)),
    }

    assert "stop c and run 'sparsefed cluster recover" in describe_unsafe_logs(logs)
    assert "run 'sparsefed restore'" in describe_unsafe_logs({"a": create_log(1, 9)})


def test_reason_never_advises_a_start_from_two_old_disks():
    logs = {"a": create_log(1, 5), "b": create_log(2, 5), "c": create_log(3, 99, (3, 4, 5))}

    assert "bring back the other disks" in describe_unsafe_logs(logs)


def test_cluster_is_new_only_if_no_log_has_had_a_leader():
    assert is_new_cluster({"a": create_log(1, 3, term=1)})
    assert not is_new_cluster({"a": create_log(1, 3, term=1), "b": create_log(2, 4)})


@pytest.fixture
async def exchanges(tmp_path):
    logs = [create_log(member_id, 9) for member_id in (1, 2, 3)]
    async with serve_exchanges(tmp_path, logs) as exchanges:
        yield exchanges


async def test_no_voter_acts_before_all_have_seen_the_same_reports(exchanges):
    first, second, third = exchanges

    assert await first.poll_agreement() is None
    assert await second.poll_agreement() is None
    logs = await third.poll_agreement()

    assert logs == {f"node{index}": create_log(index + 1, 9) for index in range(3)}
    assert await first.poll_agreement() == logs


async def test_new_report_cancels_a_decision_that_one_voter_has_acted_on(exchanges):
    restarted, waiting, started = exchanges
    for exchange in exchanges:
        await exchange.poll_agreement()
    started.report.is_etcd_running = True
    assert not await started.is_cold_start_requested()

    restarted.publish_log(create_log(1, 4))

    for exchange in [restarted, waiting] * 2:
        assert await exchange.poll_agreement() is None
    assert await started.is_cold_start_requested()
    started.publish_log(create_log(3, 10))
    *_, logs = [await exchange.poll_agreement() for exchange in exchanges]
    assert [log.position[1] for log in logs.values()] == [4, 9, 10]


async def test_added_voter_without_a_log_does_not_raise_the_majority_of_a_history(tmp_path):
    logs = [create_log(7, 99, (7, 8, 9)), create_log(2, 9), create_log(3, 9), None]
    old, current = (History(start_time=item, identifiers={"id": str(item)}) for item in (1.0, 2.0))
    async with serve_exchanges(tmp_path, logs) as exchanges:
        for index, history in enumerate([old, current, current]):
            exchanges[index].publish_log(logs[index], history)

        *_, agreed_logs = [await exchange.poll_agreement() for exchange in exchanges]

    assert plan_cold_start(agreed_logs).starter_names == {"node1", "node2"}


@pytest.mark.parametrize(
    ("vote_time", "expected"), [(0.0, "0.2.0 lies between"), (1.0, "only node0 has the later")]
)
async def test_majority_that_may_be_the_earlier_of_two_restores_does_not_start(
    tmp_path, vote_time, expected
):
    logs = [create_log(member_id, 9) for member_id in (1, 2, 3)]
    old = History(is_restored=True, identifiers={"id": "old"})
    current = History(is_restored=True, vote_time=vote_time, identifiers={"id": "current"})
    async with serve_exchanges(tmp_path, logs) as exchanges:
        for exchange, log, history in zip(exchanges, logs, [current, old, old], strict=True):
            exchange.publish_log(log, history)
        for exchange in exchanges[1:]:
            assert await exchange.poll_agreement() is None
        with pytest.raises(HistoryConflictError, match=expected):
            await exchanges[0].poll_agreement()


@pytest.mark.parametrize(
    ("format_version", "vote_times", "expected"),
    [
        pytest.param(4, [0, 1, 2], "bc", id="upgraded cluster"),
        pytest.param(1, [0, 1, 2], "abc", id="upgrade in progress"),
        pytest.param(4, [1, 0, 0], "abc", id="upgraded minority"),
    ],
)
def test_disk_that_only_0_2_0_has_run_does_not_start_after_the_upgrade(
    format_version, vote_times, expected
):
    nodes = tuple(NodeConfig(name=name, host=name) for name in "abc")
    logs = [create_log(1, 103, term=6), create_log(2, 768), create_log(3, 768)]
    reports = {
        name: Report(
            membership=Membership(format_version=format_version if vote_time else 1, nodes=nodes),
            log=log,
            history=History(is_restored=True, vote_time=vote_time, identifiers={"id": "reused"}),
        )
        for name, log, vote_time in zip("abc", logs, vote_times, strict=True)
    }

    assert select_logs(reports).keys() == set(expected)


async def test_exclusion_ends_when_the_voter_reports_or_after_its_time(exchanges, monkeypatch):
    exchange = exchanges[0]
    request = SimpleNamespace()
    monkeypatch.setattr(
        report_exchange, "read_json_body", AsyncMock(return_value=frozenset({"node2", "absent"}))
    )
    await exchange._handle_exclusions(request)

    await exchange.collect_reports()
    assert exchange.excluded_names == {"absent"}

    monkeypatch.setattr(report_exchange, "EXCLUSION_SECONDS", 0)
    await exchange._handle_exclusions(request)
    await exchange.collect_reports()
    assert not exchange.excluded_names


async def test_voter_that_rejoins_blocks_a_cold_start(exchanges):
    exchanges[0].withdraw_report()

    for exchange in exchanges[1:] * 2:
        assert await exchange.poll_agreement() is None
