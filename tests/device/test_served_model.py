"""An agent that gets the parts and assignments of a scripted gateway."""

import contextlib
import dataclasses
import itertools
from unittest.mock import Mock

import numpy as np
import pytest

from sparsefed.compression.codec import encode_dense
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.observer import Observer
from sparsefed.device.reporter import Reporter
from sparsefed.device.serving.comparison import CandidateComparison, PairedSums
from sparsefed.device.state.state_files import overwrite_record
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.model.weights import compute_shell_checksum, compute_weights
from sparsefed.protocol.messages import Identity, Part, PartialDownload
from sparsefed.protocol.serving import Comparison, ServingAssignment
from tests.support.devices.device_doubles import create_square_manifest

MANIFEST = create_square_manifest(32)
BOUNDS = MANIFEST.shell_bounds
LATTICES = np.random.default_rng(0).integers(-3, 4, (10, BOUNDS[-1]), dtype=np.int8)
LATTICES[0] = 0


class PowerLossError(Exception):
    pass


class FailingStorage(MemoryStorage):
    """Loses the power before the write that follows `remaining_count` others."""

    remaining_count = -1

    def count_write(self):
        self.remaining_count -= 1
        if self.remaining_count == -1:
            raise PowerLossError

    def replace(self, name, chunks):
        self.count_write()
        super().replace(name, chunks)

    def append(self, name, data):
        self.count_write()
        super().append(name, data)

    def delete(self, name):
        self.count_write()
        super().delete(name)


def boot_agent(storage=None, tier=512, observer=None):
    agent = Agent(Mock(tier=tier), MANIFEST, storage or MemoryStorage(), observer)
    agent.head.keep_lattice_deflated()
    return agent


def create_part(shell, from_version, to_version):
    old, new = LATTICES[[from_version, to_version], BOUNDS[shell] : BOUNDS[shell + 1]]
    data = encode_dense(new - old)
    checksum = compute_shell_checksum(new)
    return Part(shell, from_version, to_version, 0, len(data), len(data), checksum), data


def run_contact(agent, head_version, assignment=None, shell_count=3):
    """Route each shell through the assigned versions, and send backward what it has passed."""
    assigned = {assignment.version, assignment.candidate_version or 0} if assignment else set()
    progress = agent.head.get_progress()[:shell_count]
    agent.model.receive_assignment(assignment, {head_version})
    for shell, held in enumerate(progress):
        route = sorted(x for x in {held.version, head_version, *assigned} if x >= held.version)
        steps = list(itertools.pairwise(route))
        steps += [(head_version, x) for x in assigned - {0, *route, *held.copy_versions}]
        for step in steps:
            agent.head.receive_part(*create_part(shell, *step))
    agent.report_activation()


def assert_serves(agent, version, number, shell_count=None):
    model = agent.model
    assert (model.published_version, model.version) == (version, number)
    assert model.shell_count == (shell_count or len(agent.head.get_progress()))
    expected = compute_weights(MANIFEST, LATTICES[version, : BOUNDS[model.shell_count]])
    np.testing.assert_array_equal(model.get_weights(), expected)


def list_copy_files(agent):
    return [name for name in agent.storage.files if name.startswith("copy-")]


STEPS = [
    # The head, the assignment, and then the served version and its number.
    (1, None, 1, 1),
    (2, ServingAssignment(1), 1, 1),
    (4, ServingAssignment(1, 3), 1, 1),
    (5, ServingAssignment(1, 3, uses_candidate=True), 3, 3),
    (5, ServingAssignment(1), 1, 4),  # An abort.
    (6, ServingAssignment(2), 2, 5),  # A pin of a version that the shells have passed.
    (6, ServingAssignment(0), 0, 6),  # A control group.
    (6, None, 6, 7),
    (7, None, 7, 8),
    (9, None, 9, 9),
]


@pytest.mark.parametrize("tier", [128, 512])
def test_assigned_weights_forecast_under_increasing_numbers(tier):
    agent = boot_agent(tier=tier)
    for head_version, assignment, version, number in STEPS:
        run_contact(agent, head_version, assignment)
        for each in (agent, boot_agent(agent.storage, tier)):
            assert_serves(each, version, number)
            assert each.model.is_trained == each.model.is_usable == (version > 0)
            assert each.head.published_version == head_version
    assert not list_copy_files(agent)


def test_device_without_an_assignment_stores_nothing_for_serving():
    agent = boot_agent()
    run_contact(agent, 3)
    assert sorted(agent.storage.files) == ["shell-0", "shell-1", "shell-2"]


def test_power_loss_at_any_write_keeps_assigned_weights_and_their_order():
    for write_count in itertools.count():
        storage = FailingStorage()
        storage.remaining_count = write_count
        agent, previous = boot_agent(storage), (0, 0)
        for head_version, assignment, version, _ in STEPS:
            try:
                run_contact(agent, head_version, assignment)
            except PowerLossError:
                agent = boot_agent(storage)
                served = agent.model.version, agent.model.published_version
                assert served == previous or served[0] > previous[0]
                if assignment:
                    assert served[1] in (previous[1], version)
                assert_serves(agent, served[1], served[0], agent.model.shell_count)
                previous = served
                run_contact(agent, head_version, assignment)
            assert_serves(agent, version, agent.model.version)
            assert agent.model.version > previous[0] or version == previous[1]
            previous = agent.model.version, version
        if storage.remaining_count >= 0:
            assert write_count > 40
            return


def test_version_in_use_serves_until_the_next_one_arrives():
    agent = boot_agent()
    run_contact(agent, 2)
    run_contact(agent, 5, ServingAssignment(3, 4, uses_candidate=True))
    agent.model.receive_assignment(ServingAssignment(1))
    agent.report_activation()
    assert_serves(agent, 4, 4)  # A rollback to version 1 may have undone 3 and the head.
    run_contact(agent, 5, ServingAssignment(1), shell_count=1)
    assert_serves(agent, 1, 5, shell_count=1)
    run_contact(agent, 5, ServingAssignment(1))
    assert_serves(agent, 1, 5)
    assert len(list_copy_files(agent)) == 3


@pytest.mark.parametrize("assignment", [None, ServingAssignment(1), ServingAssignment(7)])
@pytest.mark.parametrize("pinned_version", [0, 2])
def test_reply_without_its_download_changes_no_weights(pinned_version, assignment):
    agent = boot_agent(tier=128)
    run_contact(agent, 5, ServingAssignment(pinned_version))
    agent.model.receive_assignment(assignment, {7})
    agent.report_activation()
    for each in (agent, boot_agent(agent.storage, 128)):
        assert_serves(each, pinned_version, pinned_version)
        assert each.create_check_in(0, 0, 0).serving_version == pinned_version
    run_contact(agent, 7, assignment)
    assert agent.model.published_version == (assignment.version if assignment else 7)


def test_new_device_does_not_serve_the_head_before_its_pinned_version_arrives():
    agent = boot_agent(tier=128)
    agent.model.receive_assignment(ServingAssignment(2), {5})
    agent.head.receive_part(*create_part(0, 0, 5))
    agent.report_activation()
    assert (agent.model.published_version, agent.model.is_usable) == (0, False)


def test_backward_part_resumes_after_a_reboot():
    agent = boot_agent(tier=128)
    run_contact(agent, 5)
    agent.model.receive_assignment(ServingAssignment(2))
    part, data = create_part(0, 5, 2)
    agent.head.receive_part(part, data[:10])
    agent = boot_agent(agent.storage, 128)
    assert agent.head.get_progress()[0].partial == PartialDownload(5, 2, 10)
    agent.head.receive_part(Part(0, 5, 2, 10, len(data) - 10, len(data), part.checksum), data[10:])
    agent.report_activation()
    assert_serves(agent, 2, 6)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_damaged_copy_is_never_used_and_is_downloaded_again(is_rebooted):
    observer = Mock(Observer)
    agent = boot_agent(tier=128, observer=observer)
    run_contact(agent, 5, ServingAssignment(2))
    agent.storage.files["copy-0-0"] = agent.storage.files["copy-0-0"][:-1] + b"?"
    if is_rebooted:
        agent = boot_agent(agent.storage, 128, observer)
    else:
        with pytest.raises(OSError, match="copy of version 2 is lost"):
            agent.model.get_weights()
        assert not agent.model.is_usable
    agent.report_activation()
    assert (agent.model.published_version, agent.model.is_usable) == (0, False)
    assert observer.record_state_loss.call_args.args[0] == "copy-0-0"
    assert agent.head.get_progress()[0].copy_versions == ()
    run_contact(agent, 5, ServingAssignment(2))
    assert agent.model.version >= 2
    assert_serves(agent, 2, agent.model.version)


@pytest.mark.parametrize("content", [None, b"damaged"])
def test_weights_stay_and_their_number_does_not_fall_if_the_serving_file_is_lost(content):
    agent = boot_agent(tier=128)
    for assignment in (None, ServingAssignment(2), ServingAssignment(1)):
        run_contact(agent, 5, assignment)
        agent.finish_transfer(Mock(transfer_number=1))
    assert_serves(agent, 1, 7)
    del agent.storage.files["serving"]
    if content:
        agent.storage.files["serving"] = content
    for _ in range(2):
        assert_serves(agent := boot_agent(agent.storage, 128), 1, 8)
    run_contact(agent, 5, ServingAssignment(2))
    assert_serves(agent, 2, 9)


def test_pin_below_the_head_outlasts_the_loss_of_the_serving_file():
    agent = boot_agent(tier=128)
    run_contact(agent, 5, ServingAssignment(2))
    agent.finish_transfer(Mock(transfer_number=1))
    del agent.storage.files["serving"]
    assert_serves(boot_agent(agent.storage, 128), 2, 6)


def test_version_that_damage_has_left_does_not_serve_during_the_download_of_a_pin():
    agent = boot_agent(tier=128)
    run_contact(agent, 3)
    earlier_shell = agent.storage.files["shell-0"]
    run_contact(agent, 5)  # A rollback may have undone version 3.
    agent.finish_transfer(Mock(transfer_number=1))
    agent.storage.files["shell-0"] = earlier_shell
    agent = boot_agent(agent.storage, 128)
    assert not agent.model.is_usable

    agent.model.receive_assignment(ServingAssignment(2), {6})
    agent.head.receive_part(*create_part(0, 3, 6))
    agent.report_activation()
    assert (agent.model.published_version, agent.model.is_usable) == (0, False)
    run_contact(agent, 6, ServingAssignment(2))
    assert_serves(agent, 2, 7)


def test_serving_file_with_a_fallback_version_opens():
    """Release 0.4.0 wrote that fourth field."""
    agent = boot_agent(tier=128)
    run_contact(agent, 5, ServingAssignment(3, 4, uses_candidate=True))
    names = "served_version", "number", "fallback_version"
    fields = [("assignment", ServingAssignment | None, None)]
    fields += [(name, int, 0) if name == "number" else (name, int | None, None) for name in names]
    record = dataclasses.make_dataclass("Record", fields)(ServingAssignment(1), 3, 9, 3)
    overwrite_record(agent.storage, "serving", record)

    agent = boot_agent(agent.storage, 128, observer := Mock(Observer))
    assert_serves(agent, 3, 9)
    observer.record_state_loss.assert_not_called()
    run_contact(agent, 5, ServingAssignment(1))
    assert_serves(agent, 1, 10)


@pytest.mark.parametrize("is_shell_lost", [False, True])
def test_restore_discards_the_copies_of_an_undone_history(is_shell_lost):
    agent = boot_agent(tier=128)
    run_contact(agent, 5, ServingAssignment(4))
    if is_shell_lost:
        del agent.storage.files["shell-0"]
        agent = boot_agent(agent.storage, 128)
    number, checksum = agent.model.version, 0 if is_shell_lost else None
    agent.head.adopt_identity(Identity(agent.head.get_identity().model_digest, 7, (checksum,)))
    agent.report_activation()
    assert not list_copy_files(agent)
    assert not agent.model.is_usable
    run_contact(agent, 3, ServingAssignment(2))
    assert agent.model.version > number
    assert_serves(agent, 2, agent.model.version)


def test_weights_under_training_forecast_only_if_the_head_is_served():
    agent = boot_agent(tier=128)
    for assignment in (ServingAssignment(3), ServingAssignment(2)):
        run_contact(agent, 3, assignment)
        with agent.head.track_change(np.zeros(BOUNDS[1], np.float32), 1):
            assert agent.model.is_training
            assert (agent.model.training_slice is not None) == (assignment.version == 3)


def create_reporter(measure_squared_errors):
    agent = boot_agent(tier=128)
    trainer = Mock(["measure_error_ratio"], **{"measure_error_ratio.return_value": 0.9})
    if measure_squared_errors:
        trainer.measure_squared_errors = measure_squared_errors
    host = Host()
    host.get_wall_time = lambda: 1234.0
    run_contact(agent, 5, ServingAssignment(2, 4, scores_candidate=True))
    reporter = Reporter(agent, trainer, host)
    return lambda: reporter.add_reports(agent.create_check_in(0, 0, 0))


@pytest.mark.parametrize(
    ("errors", "candidate_errors", "expected"),
    [
        ([4.0] * 8, [1.0] * 9, (8, 50)),
        ([1.0] * 5, [1.0] * 5, None),
        ([0.0] * 8, [1.0] * 8, None),
        ([1.0] * 7 + [np.nan], [1.0] * 7 + [np.nan], (7, 100)),
        ([1.0] * 8, [1.0] * 7 + [np.nan], (8, 200)),
        ([np.inf] * 8, [1.0] * 8, (8, 0)),
    ],
)
def test_own_trainer_scores_both_versions(errors, candidate_errors, expected):
    def measure_squared_errors(weights, shell_count, start_time):
        if start_time == 1234.0 - 86_400:
            return []
        assert (shell_count, start_time) == (1, 1234.0)
        is_candidate = np.array_equal(weights, compute_weights(MANIFEST, LATTICES[4, : BOUNDS[1]]))
        return candidate_errors if is_candidate else errors

    check_in = create_reporter(measure_squared_errors)()
    assert check_in.comparison == (expected and Comparison(2, 4, *expected))
    assert (check_in.serving_version, check_in.cannot_compare) == (2, False)


def test_own_trainer_scores_the_previous_day_once():
    measure_squared_errors = Mock(
        side_effect=[[4.0] * 8, [1.0] * 8, [4.0] * 50, [9.0] * 50, [1.0] * 9, [1.0] * 9]
    )
    create_check_in = create_reporter(measure_squared_errors)
    assert create_check_in().comparison == Comparison(2, 4, 58, 50, day_error_percent=150)
    assert create_check_in().comparison == Comparison(2, 4, 59, 100, day_error_percent=150)


def test_trainer_without_the_method_reports_that():
    check_in = create_reporter(None)()
    assert (check_in.comparison, check_in.cannot_compare) == (None, True)


def test_failing_scorer_does_not_prevent_every_check_in():
    create_check_in, check_ins = create_reporter(Mock(side_effect=ValueError)), []
    for _ in range(4):
        with contextlib.suppress(ValueError):
            check_ins.append(create_check_in())
    assert len(check_ins) == 2


def test_new_rows_start_at_the_reply_before_the_candidate():
    agent, scorers = boot_agent(tier=128), []

    def create_scorer():
        scorers.append(Mock(**{"score_pair.return_value": PairedSums()}))
        return scorers[-1]

    comparison = CandidateComparison(agent.head, create_scorer)
    for assignment in [ServingAssignment(2)] * 2 + [ServingAssignment(2, 4, False, True)] * 2:
        run_contact(agent, assignment.candidate_version or 2, assignment)
        comparison.receive_assignment(assignment)
        comparison.compare_versions()
    assert [scorer.score_pair.call_count for scorer in scorers] == [0, 2, 0, 0]
