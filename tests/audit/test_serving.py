import pytest

from sparsefed.audit import events
from sparsefed.audit.catch_up import ObservedShell, list_observed_shells
from sparsefed.audit.serving import check_assignments, check_serving_order
from sparsefed.protocol.messages import Action, Reason


def create_served(model_version, version):
    return events.VersionServed(0, 0.0, model_version, version, (77,))


@pytest.mark.parametrize(
    ("later_events", "violation_count"),
    [
        ([create_served(9, 9), create_served(10, 5)], 0),
        ([create_served(5, 5)], 1),
        ([create_served(9, 5)], 1),
        ([events.DiskWiped(0, 0), create_served(5, 5)], 0),
    ],
)
def test_return_to_earlier_weights_needs_a_higher_number(later_events, violation_count):
    assert len([*check_serving_order([create_served(9, 9), *later_events])]) == violation_count


def test_served_weights_are_compared_with_the_published_ones():
    assert [*list_observed_shells([create_served(10, 5)])] == [ObservedShell(5, 0, 77)]


@pytest.mark.parametrize(
    ("transfer_number", "serving_version", "copy_versions", "violation_count"),
    [(4, 5, (5,), 0), (4, 9, (5, 9), 1), (3, 9, (5, 9), 0), (4, 2, (2,), 0)],
    ids=["returned", "kept the candidate", "cut reply", "still downloading"],
)
def test_device_leaves_an_aborted_candidate(
    transfer_number, serving_version, copy_versions, violation_count
):
    fields = {"serving_version": serving_version, "copy_versions": copy_versions}
    history = [
        events.CheckInSent(0, None, 3, (12,), None, serving_version=9),
        events.ReplyReceived(
            0, 0, 0, 12, 3, Action.WAIT, Reason.NONE, None, (), 0, 0, served_version=5
        ),
        events.CheckInSent(0, None, transfer_number, (12,), None, **fields),
    ]
    assert len([*check_assignments(history)]) == violation_count
