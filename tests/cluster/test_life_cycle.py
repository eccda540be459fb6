import asyncio
import multiprocessing

from hypothesis import given
from hypothesis import strategies as st

from sparsefed.cluster.node.life_cycle import RUNNING_PHASES, Event, LifeCycle, Phase
from tests.support.polling import TIMEOUT_SECONDS

START_EVENTS = [
    Event.CONFIGURATION_CHECKED,
    Event.BLOBS_CHECKED,
    Event.TABLE_LOADED,
    Event.GATEWAY_STARTED,
]
STOP_EVENTS = {Event.CERTIFICATES_CHANGED, Event.STOP_REQUESTED, Event.FATAL_ERROR}


def apply_events(events):
    life_cycle = LifeCycle()
    for event in events:
        life_cycle.apply_event(event)
    return life_cycle


@given(st.lists(st.sampled_from(Event)))
def test_node_serves_after_a_reload_from_any_phase_unless_it_stops(events):
    reload_events = [Event.MODEL_REPLACED, Event.MODEL_PROCESSES_STOPPED]

    phase = apply_events([*events, *reload_events, *START_EVENTS]).phase

    assert phase not in RUNNING_PHASES if STOP_EVENTS & set(events) else phase is Phase.SERVING


def test_first_fatal_error_is_kept():
    life_cycle = apply_events([Event.STOP_REQUESTED])

    for message in ("first", "second"):
        life_cycle.apply_event(Event.FATAL_ERROR, message)

    assert (life_cycle.phase, life_cycle.detail) == (Phase.FAILED, "first")


async def test_event_in_another_process_wakes_every_waiter():
    life_cycle = apply_events(START_EVENTS)
    waiters = asyncio.gather(*(life_cycle.wait_for_phase(Phase.SLOW) for _ in range(2)))
    await asyncio.wait([waiters], timeout=0.05)
    assert not waiters.done()

    context = multiprocessing.get_context("fork")
    process = context.Process(target=life_cycle.apply_event, args=[Event.LATENCY_HIGH])
    process.start()

    await asyncio.wait_for(waiters, TIMEOUT_SECONDS)
    process.kill()
    process.join()
