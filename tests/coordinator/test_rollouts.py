"""The gate, the operator's rollouts, tags and pins, with real gateways and a real leader."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.coordinator.downloads import differences
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.leader import retention
from sparsefed.coordinator.models.live_blobs import SAVED_KIND, list_live_blobs
from sparsefed.coordinator.rollouts import assignment, changes, decision, transitions
from sparsefed.coordinator.rollouts.evidence import MINIMUM_REPORT_COUNT
from sparsefed.coordinator.rollouts.leader import advance_rollouts
from sparsefed.coordinator.rollouts.records import Outcome, Rollouts
from sparsefed.coordinator.rollouts.store import write_rollouts
from sparsefed.coordinator.state.control import change_settings
from sparsefed.errors import InputError
from sparsefed.operations.rollouts.messages import describe_rollouts
from sparsefed.protocol.impact import ImpactCounts, ImpactGroup
from sparsefed.protocol.messages import Action, Identity, Reason, Verdict, compute_fingerprint
from sparsefed.protocol.serving import ServingAssignment
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.metadata import MetadataUnavailableError
from sparsefed.storage.store_wrapper import StoreWrapper
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.coordinator.test_concurrent_settings import pause_fleet
from tests.coordinator.test_rounds import run_rollback
from tests.support.coordinator_harness import ROUND_SECONDS, CoordinatorHarness
from tests.support.serving_devices import replace_devices, run_leader

TIERS = (128, 512) * 6


@pytest.fixture
async def harness(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path, TIERS)
    replace_devices(harness, TIERS)
    await run_rounds(harness, 4)
    yield harness
    await harness.context.metadata.close()


async def run_rounds(harness, round_count, devices=None, context=None, seconds=ROUND_SECONDS):
    """Two devices train. The others, which default to all, only download."""
    for _ in range(round_count):
        for device in harness.devices[:2]:
            await device.contribute()
        for device in harness.devices[2:] if devices is None else devices:
            await device.check_in(can_train=False)
        record = await run_leader(harness, context, seconds)
    return record


async def run_until(harness, condition):
    for _ in range(48):
        if condition(record := await run_rounds(harness, 1, seconds=1_800)):
            return record
    raise AssertionError(f"the condition does not hold after a day: {record}")


async def start_rollout(harness, version, steps):
    count = (await harness.read_view()).rollouts.started_count
    await changes.start_rollout(harness.context, version, steps, 2 * ROUND_SECONDS, count)


async def read_lattice(harness, version):
    return await DifferenceStore(harness.context).read_lattice(version)


async def test_small_fleet_serves_the_head_and_stores_nothing(harness):
    assert await run_rounds(harness, 12) == Rollouts()
    assert (await harness.read_view()).head.rollouts_digest == b""
    assert {device.assignment for device in harness.devices} == {None}


async def test_gate_withholds_a_version_that_harms_one_tier_and_promotes_a_later_one(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices[1::2]:
        device.error_percent = 120
    record = await run_until(harness, lambda record: record.aborted_count)
    assert record.history[-1].cause == "18.0% more error in the 512 MB tier"
    assert {device.serving_version for device in harness.devices} == {record.serving_version}

    for device in harness.devices:
        device.error_percent = 97
    record = await run_until(harness, lambda record: record.promoted_count)
    # The routes have led through the candidate, so its promotion needs no backward part.
    reply = await (device := harness.devices[3]).check_in()
    assert all(part.to_version > part.from_version for part in reply.parts)
    assert device.serving_version == record.history[-1].rollout.candidate_version
    expected = await read_lattice(harness, device.serving_version)
    assert np.array_equal(device.get_lattice(device.serving_version), expected)


@pytest.mark.parametrize(
    "fields", [{"agent_version": 301}, {"cannot_compare": True}, {"error_percent": None}]
)
async def test_gate_stays_open_if_the_devices_cannot_compare(harness, fields):
    replace_devices(harness, TIERS)
    for device in harness.devices:
        await harness.change_record(device, error_report=None)
        device.fields |= fields
        device.sequence, device.transfer_number = 100, 100
    await run_rounds(harness, 1)
    await changes.set_gate(harness.context, "on")
    assert (await run_rounds(harness, 5)).serving_version is None


async def test_gate_opens_if_no_comparison_arrives(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_percent = None
    record = await run_until(harness, lambda record: record.history)
    assert (record.history[-1].outcome, record.serving_version) == (Outcome.CANCELLED, None)


async def test_quiet_rows_promote_only_at_the_timeout_and_never_a_suspect_candidate(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_level = 4
    record = await run_until(harness, lambda record: record.history)
    assert record.history[-1].cause == "no harm has shown until the timeout"

    for device in harness.devices:
        device.error_level, device.error_percent = 8, (112, 110, 94)[device.number % 3]
    record = await run_until(harness, lambda record: len(record.history) == 2)
    assert record.history[-1].cause == "probably 4.9% more error"
    assert record.serving_version == record.history[0].rollout.candidate_version


@pytest.mark.parametrize(
    ("percent", "day_percent", "cause"),
    [(97, 105, "4.9% more error over a day"), (105, 97, "4.9% more error")],
)
async def test_gate_aborts_a_harm_in_either_the_new_rows_or_the_day(
    harness, percent, day_percent, cause
):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_percent, device.day_error_percent = percent, day_percent
    record = await run_until(harness, lambda record: record.history)
    assert (record.history[-1].outcome, record.history[-1].cause) == (Outcome.ABORTED, cause)


async def test_previous_day_promotes_a_candidate_at_night(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_level, device.day_error_percent = 2, 99
    record = await run_until(harness, lambda record: record.history)
    assert record.history[-1].cause == "it is not worse"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a promotion ends the comparison")
async def test_version_that_is_worse_only_on_a_later_day_stops_serving(harness):
    await changes.set_gate(harness.context, "on")
    record = await run_until(harness, lambda record: record.promoted_count)
    harmful_version = record.serving_version
    for _ in range(48):
        for device in harness.devices:
            versions = device.assignment.version, device.assignment.candidate_version or 0
            baseline, candidate = (1 + 0.2 * (each >= harmful_version) for each in versions)
            device.error_percent = round(100 * candidate / baseline)
        record = await run_rounds(harness, 1, seconds=1_800)
    assert record.serving_version < harmful_version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a decision takes 2 hours or more")
async def test_gate_delays_a_better_version_by_at_most_one_contact(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_percent = 97
    await run_until(harness, lambda record: record.promoted_count)
    await run_rounds(harness, 1, seconds=1_800)
    held_version = (device := harness.devices[2]).progress[0].version
    await run_rounds(harness, 1, seconds=1_800)
    assert device.serving_version >= held_version


async def test_first_reports_of_a_few_devices_abort_nothing(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path, tiers := (128,) * 24)
    replace_devices(harness, tiers)
    await run_rounds(harness, 4)
    await start_rollout(harness, 2, (0,))
    for device in harness.devices:
        device.error_percent = 200 if device.number < 5 else None
    assert (await run_rounds(harness, 3)).running.evidence.report_count == 5
    harness.devices[5].error_percent = 200
    assert (await run_rounds(harness, 1)).aborted_count == 1
    await harness.context.metadata.close()


async def test_outage_of_the_cluster_is_no_timeout(harness):
    await changes.set_gate(harness.context, "on")
    await run_until(harness, lambda record: record.running)
    assert (await run_leader(harness, seconds=30 * 86_400)).running


@pytest.mark.parametrize("online_count", [0, 4])
async def test_time_in_which_few_devices_reach_the_cluster_is_no_timeout(harness, online_count):
    await changes.set_gate(harness.context, "on")
    started = await run_until(harness, lambda record: record.running)
    for _ in range(30):
        for device in harness.devices[:online_count]:
            await device.check_in(can_train=False)
        record = await run_leader(harness, seconds=1_800)
    assert (record.history, record.serving_version) == ((), started.serving_version)
    record = await run_until(harness, lambda record: record.history)
    assert record.history[-1].cause == "it is not worse"


async def test_gate_opens_after_a_week_in_which_only_a_few_devices_remain(harness):
    await changes.set_gate(harness.context, "on")
    await run_until(harness, lambda record: record.running)
    await run_leader(harness, seconds=7 * 86_400)
    for _ in range(26):
        await harness.devices[0].check_in(can_train=False)
        record = await run_leader(harness, seconds=1_800)
    assert record.serving_version is None


async def test_outage_after_an_abort_does_not_serve_the_aborted_head(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_percent = 120
    record = await run_until(harness, lambda record: record.aborted_count)
    assert record.running is None
    # A restore of an old backup has the same effect: no record has a recent contact.
    for seconds in 3 * 86_400, 1_800:
        later = await run_leader(harness, seconds=seconds)
        assert later.serving_version == record.serving_version


class FailingStore(StoreWrapper):
    """Each write fails once before it is sent, and once after it has committed."""

    call_count = 0

    async def transact(self, comparisons, puts, delete_ranges=()):
        self.call_count += 1
        if self.call_count % 2 == 0:
            await self._metadata.transact(comparisons, puts, delete_ranges)
        raise MetadataUnavailableError("the leader has died")


async def test_rollout_continues_through_a_failure_at_every_transition(harness):
    await start_rollout(harness, 2, (30, 60, 100))
    context = harness.context.replace_metadata(FailingStore(harness.context.metadata))
    users_by_step = {}
    while (record := (await harness.read_view()).rollouts).running:
        with pytest.raises(MetadataUnavailableError):
            await run_rounds(harness, 1, context=context)
        users = {device.number for device in harness.devices if device.serving_version == 2}
        assert users_by_step.setdefault(record.running.percent, users) == users
    assert list(users_by_step) == [30, 60]
    assert users_by_step[30] <= users_by_step[60]
    assert (record.serving_version, record.promoted_count, len(record.history)) == (2, 1, 1)


async def test_decision_of_a_paused_leader_cannot_undo_an_abort(harness):
    await start_rollout(harness, 2, (50, 100))
    await run_rounds(harness, 1)
    view = await harness.read_view()
    await changes.finish_rollout(harness.context, 1, Outcome.ABORTED)
    await advance_rollouts(harness.context, view, view.time + 2 * ROUND_SECONDS)
    record = (await harness.read_view()).rollouts
    assert (record.running, record.serving_version, record.promoted_count) == (None, 4, 0)
    with pytest.raises(InputError, match="was aborted: an operator"):
        await changes.finish_rollout(harness.context, 1, Outcome.PROMOTED)


async def test_abort_returns_to_the_promoted_version_for_the_rest_of_its_day(harness):
    await start_rollout(harness, 2, (100,))
    await start_rollout(harness, 3, (50, 100))
    await changes.finish_rollout(harness.context, 2, Outcome.ABORTED)
    assert (await run_rounds(harness, 2)).serving_version == 2
    assert (await run_leader(harness, None, SECONDS_PER_DAY)).serving_version is None


@pytest.mark.parametrize("gate", ["auto", "on", "off"])
@pytest.mark.parametrize("has_later_rollout", [False, True])
async def test_gate_setting_does_not_end_a_promotion(harness, gate, has_later_rollout):
    await start_rollout(harness, 2, (100,))
    if has_later_rollout:
        await start_rollout(harness, 3, (0,))
    await changes.set_gate(harness.context, gate)
    if has_later_rollout:
        await changes.finish_rollout(harness.context, 2, Outcome.ABORTED)
    record = await run_rounds(harness, 2, seconds=11 * SECONDS_PER_HOUR)
    assert (record.serving_version, record.running) == (2, None)
    record = await run_rounds(harness, 1, seconds=3 * SECONDS_PER_HOUR)
    assert record.running if gate == "on" else record.serving_version is None


@pytest.mark.parametrize("outcome", [Outcome.PROMOTED, Outcome.ABORTED])
async def test_operator_decision_on_the_candidate_holds_the_gate_for_a_day(harness, outcome):
    await changes.set_gate(harness.context, "on")
    rollout = (await run_until(harness, lambda record: record.running)).running
    await changes.finish_rollout(harness.context, rollout.number, outcome)
    await changes.set_gate(harness.context, "on")
    assert (await run_rounds(harness, 2, seconds=11 * SECONDS_PER_HOUR)).running is None
    assert (await run_rounds(harness, 1, seconds=3 * SECONDS_PER_HOUR)).running


def silence_smallest_tier(harness):
    for device in harness.devices[::2]:
        device.error_percent = None


@pytest.mark.parametrize("offline_seconds", [0, 3 * SECONDS_PER_DAY], ids=["during", "before"])
async def test_outage_of_a_tier_passes_no_step(harness, offline_seconds):
    await run_leader(harness, seconds=offline_seconds)
    await start_rollout(harness, 2, (10, 100))
    for _ in range(40):
        for device in harness.devices[1::2]:
            await device.check_in(can_train=False)
        record = await run_leader(harness, seconds=1_200)
    evidence = record.running.evidence
    assert (evidence.report_count, evidence.expected_count) == (6, 12)
    assert record.running.elapsed_seconds > 12 * SECONDS_PER_HOUR
    assert (await run_rounds(harness, 2)).serving_version == 2


async def test_outage_of_all_devices_neither_passes_a_step_nor_counts_for_it(harness):
    silence_smallest_tier(harness)
    await start_rollout(harness, 2, (10, 100))
    elapsed_seconds = (await run_rounds(harness, 3)).running.elapsed_seconds
    for _ in range(8):
        record = await run_leader(harness)
    assert record.running.elapsed_seconds <= elapsed_seconds + ROUND_SECONDS
    assert not record.running.evidence.is_representative


async def test_short_step_does_not_shorten_the_timeout(harness):
    for device in harness.devices:
        device.error_level = 4  # Quiet rows prove nothing, so only the timeout passes the step.
    await changes.start_rollout(harness.context, 2, (10, 100), 1, 0)
    assert (await run_rounds(harness, 35, seconds=1_200)).running
    assert (await run_rounds(harness, 2, seconds=1_200)).serving_version == 2


async def test_tier_of_a_few_devices_must_report_also_after_the_timeout(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path, tiers := (512,) * 6 + (128,) * 2)
    replace_devices(harness, tiers)
    await run_rounds(harness, 4)
    await start_rollout(harness, 2, (10, 100))
    for device in harness.devices[6:]:
        device.error_percent = None
    rollout = (await run_rounds(harness, 38, seconds=1_200)).running
    assert rollout.elapsed_seconds > 12 * SECONDS_PER_HOUR
    assert rollout.evidence.missing_tiers == (128,)
    harness.devices[6].error_percent = 100
    assert (await run_rounds(harness, 1)).serving_version == 2
    await harness.context.metadata.close()


@pytest.mark.parametrize("cause", ["replaced model", "minimum tier"])
async def test_tier_that_does_not_run_the_model_is_not_expected(harness, cause):
    await start_rollout(harness, 2, (10, 100))
    if cause == "replaced model":
        for device in harness.devices[::2]:
            await device.request(fingerprint=compute_fingerprint(Identity(bytes(16), 1, ())))
    for _ in range(3):
        for device in harness.devices[1::2]:
            await device.check_in(can_train=False)
        record = await run_leader(harness)
    assert record.running.evidence.missing_tiers == (128,)

    view = await harness.read_view()
    if cause == "replaced model":
        view = dataclasses.replace(view, head=replace(view.head, model_version=view.head.version))
    else:
        settings = replace(view.control.settings, minimum_tier=256)
        view = dataclasses.replace(view, control=replace(view.control, settings=settings))
    sample = [await harness.read_record(device) for device in harness.devices]
    assert decision.decide_rollouts(view, sample).serving_version == 2


async def test_control_group_without_a_version_is_not_expected(harness):
    await change_settings(harness.context, lambda old: replace(old, control_share=0.9))
    await run_rounds(harness, 1)
    await start_rollout(harness, 2, (0,))
    evidence = (await run_rounds(harness, 2)).running.evidence
    assert MINIMUM_REPORT_COUNT <= evidence.report_count == evidence.expected_count < len(TIERS)


async def test_gate_waits_a_week_for_a_tier_that_does_not_report(harness):
    silence_smallest_tier(harness)
    await changes.set_gate(harness.context, "on")
    started = await run_until(harness, lambda record: record.running)
    record = await run_rounds(harness, 27, seconds=1_800)
    assert (record.history, record.serving_version) == ((), started.serving_version)

    running = replace(record.running, elapsed_seconds=7 * SECONDS_PER_DAY)
    view = await harness.read_view()
    assert await write_rollouts(harness.context, view, replace(record, running=running))
    record = await run_rounds(harness, 1, seconds=1_800)
    assert (record.history[-1].outcome, record.serving_version) == (Outcome.CANCELLED, None)


async def test_operator_abort_does_not_clear_the_alert(harness):
    await changes.set_gate(harness.context, "on")
    for device in harness.devices:
        device.error_percent = 120
    aborted = (await run_until(harness, lambda record: record.aborted_count)).history[-1]
    await start_rollout(harness, 2, (0,))
    await changes.finish_rollout(harness.context, aborted.rollout.number + 1, Outcome.ABORTED)
    assert describe_rollouts(await harness.read_view()).last_abort == aborted
    await start_rollout(harness, 2, (100,))
    assert describe_rollouts(await harness.read_view()).last_abort is None


@pytest.mark.parametrize("is_paused", [False, True])
async def test_pin_arrives_in_the_contact_that_repeats_a_lost_reply(harness, is_paused):
    if is_paused:
        await pause_fleet(harness)
    await (device := harness.devices[0]).request()
    await changes.set_pin(harness.context, "site", 1)
    assert (await device.check_in()).action == Action.CHECK_IN
    reply = await device.check_in()
    assert reply.action == (Action.WAIT if is_paused else Action.TRAIN)
    assert 1 in device.copies[0]


@pytest.mark.parametrize("is_rollback", [False, True])
async def test_device_that_is_late_in_a_round_gets_a_change_and_keeps_its_turn(
    harness, is_rollback
):
    if is_rollback:
        version = await run_rollback(harness, 1)
    else:
        await changes.set_pin(harness.context, "site", version := 1)
    await run_leader(harness, seconds=0.9 * ROUND_SECONDS)
    reply = await (device := harness.devices[0]).check_in()
    assert (reply.reason, reply.parts[-1].to_version) == (Reason.ROUND_CLOSING, version)
    assert reply.charged_bytes == (await harness.read_record(device)).ledger.charged_bytes
    await run_leader(harness, seconds=0.2 * ROUND_SECONDS)
    assert (await device.check_in()).action == Action.TRAIN


async def test_device_that_asks_for_a_verdict_gets_a_pin_too(harness):
    header, payload = await (device := harness.devices[0]).train()
    await device.upload(header, payload)
    await changes.set_pin(harness.context, "site", 1)
    assert (await device.check_in(pending=header)).verdict == Verdict.ACKNOWLEDGED
    assert 1 in device.copies[0]


async def test_pin_keeps_the_days_that_were_finished_before_it(harness):
    await change_settings(harness.context, lambda old: replace(old, control_share=0.1))
    await changes.set_pin(harness.context, "site", 1)
    counts = ImpactCounts((await harness.read_view()).clock.day - 1, ImpactGroup.FLEET, 1440)
    assert (await harness.devices[2].check_in(impact_counts=(counts,))).impact_group == 0
    [entry] = (await harness.read_record(harness.devices[2])).progress.impact_report.entries
    assert (entry.group, entry.sums[0]) == (ImpactGroup.FLEET, 1440)


async def test_repeated_start_does_not_restart_a_rollout_that_has_ended(harness):
    await changes.start_rollout(harness.context, 2, (1, 100), 600, 0)
    await changes.finish_rollout(harness.context, 1, Outcome.ABORTED)
    await changes.start_rollout(harness.context, 2, (1, 100), 600, 0)
    assert (await harness.read_view()).rollouts.running is None


async def test_rollback_overrides_the_rollout_and_the_pins_that_it_undoes(harness):
    await changes.set_pin(harness.context, "site", 3)
    await changes.set_pin(harness.context, "other", 1)
    await changes.set_tag(harness.context, "bad", 3)
    await start_rollout(harness, 4, (50, 100))
    version = await run_rollback(harness, 2)
    record = (await harness.read_view()).rollouts
    assert (record.pins, record.tags) == ({"other": 1}, {"bad": 3})
    assert (await harness.devices[2].check_in()).serving == ServingAssignment(version)
    for undone_version in 3, 4:  # Only the first is saved.
        with pytest.raises(InputError, match=f"has undone version {undone_version}"):
            await changes.set_pin(harness.context, "site", undone_version)


async def test_backward_part_resumes_while_the_head_moves(harness):
    await changes.set_pin(harness.context, "site", 1)
    device = harness.devices[2]
    reply, chunks = await device.request(can_train=False)
    assert [(part.from_version, part.to_version) for part in reply.parts] == [(3, 4), (4, 1)]
    device.receive_part(reply.parts[0], bytes(chunks[0]))
    device.receive_part(reply.parts[1], bytes(chunks[1][:5]))
    repeat = (await device.request(can_train=False)).reply
    assert [(part.to_version, part.offset) for part in repeat.parts] == [(1, 5)]
    assert repeat.charged_bytes == reply.charged_bytes

    await run_rounds(harness, 2, devices=[])
    device.transfer_number += 1
    harness.admission = Admission(harness.context)
    reply = await device.check_in(can_train=False)
    assert [(part.to_version, part.offset) for part in reply.parts] == [(1, 5), (6, 0)]
    assert (await device.check_in(can_train=False)).parts == ()


async def test_charged_backward_part_is_withheld_once_the_pin_is_gone(harness):
    await changes.set_pin(harness.context, "site", 1)
    await harness.devices[2].request()
    await changes.set_pin(harness.context, "site", None)
    reply = await harness.devices[2].check_in()
    assert (reply.action, reply.reason) == (Action.CHECK_IN, Reason.VERSION_CLOSED)
    assert [part.to_version for part in reply.parts] == [4]


async def test_earlier_agent_gets_neither_an_assignment_nor_a_backward_part(harness):
    await changes.set_pin(harness.context, "site", 1)
    reply = await harness.devices[2].check_in(agent_version=301)
    assert (reply.serving, [part.to_version for part in reply.parts]) == (None, [4])


async def test_named_versions_outlive_the_retention_window(harness, tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "RETAINED_VERSION_COUNT", 12)
    monkeypatch.setattr(retention, "SNAPSHOT_INTERVAL", 8)
    monkeypatch.setattr(differences, "_MAXIMUM_COMPOSED_VERSION_COUNT", 8)
    expected = {version: await read_lattice(harness, version) for version in (2, 3, 4)}
    await changes.set_tag(harness.context, "stable", 2)
    await changes.set_pin(harness.context, "other", 3)
    await start_rollout(harness, 2, (0,))  # The leader must save its baseline, version 4.
    await run_rounds(harness, 20, devices=[])
    assert (await harness.read_view()).head.oldest_version == 8
    BlobDirectory(tmp_path / "blobs").delete_garbage(
        (await list_live_blobs(harness.context.model))[0]
    )
    harness.admission, device = Admission(harness.context), harness.devices[3]

    await device.check_in()
    assert all(np.array_equal(device.get_lattice(v), expected[v]) for v in (2, 4))
    await changes.set_pin(harness.context, "site", 3)
    await device.check_in()
    assert np.array_equal(device.get_lattice(3), expected[3])
    assert np.array_equal(await read_lattice(harness, await run_rollback(harness, 2)), expected[2])


async def test_permanent_tag_does_not_keep_the_blobs_of_deleted_ones(harness):
    await changes.set_tag(harness.context, "stable", 1)
    for index in range(30):
        await changes.set_tag(harness.context, "latest", 2 + index % 2)
    await run_leader(harness)
    assert (await list_live_blobs(harness.context.model))[0][SAVED_KIND] == 30


async def test_sample_and_steps_have_their_size_in_a_large_fleet(harness):
    view, device_count = await harness.read_view(), 50_000
    stride = assignment.choose_sample_stride(device_count)
    rollout = replace(decision.create_rollout(view, 1, 2, (1, 100)), sample_stride=stride)
    record = transitions.start_rollout(transitions.freeze_version(Rollouts(), 1, 0), rollout)
    enrollment = (await harness.read_record(harness.devices[0])).enrollment
    assignments = [
        assignment.find_assignment(record, n, replace(enrollment, unit_id=n.to_bytes(8)), 400)
        for n in range(device_count)
    ]
    sample = [number for number, item in enumerate(assignments) if item.scores_candidate]
    assert sample == assignment.list_sample(device_count, stride, rollout.number)
    assert 3_500 < len(sample) <= assignment.SAMPLE_SIZE
    assert 400 < sum(item.uses_candidate for item in assignments) < 600


def test_only_a_device_that_scores_or_uses_an_earlier_candidate_downloads_it():
    assert assignment.list_held_versions(ServingAssignment(7, 5), 4) == (7, 5)
    assert assignment.list_held_versions(ServingAssignment(7, 5), 9) == (7,)
    assert assignment.list_held_versions(ServingAssignment(7, 5, True), 9) == (7, 5)


def test_transition_outside_the_table_is_refused():
    with pytest.raises(ValueError, match="RELEASE is invalid in the serving state FOLLOWING"):
        transitions.release_version(Rollouts(), 0.0)
