"""Device records that reach every branch of the classification."""

from sparsefed.coordinator.devices import records
from sparsefed.protocol.messages import Part, Reason, Verdict, compute_digest
from sparsefed.protocol.tiers import TIERS


def create_random_record(generator, number, view, site_count=5):
    choose, time, day = generator.choice, view.time, view.clock.day
    head_version, daily_bytes = view.head.version, view.control.plan.daily_bytes

    def draw_rare(value, default, probability=0.08):
        return value if generator.random() < probability else default

    def draw_version():
        return max(head_version + choose([1, 0, 0, -1, -2, -9, -600]), 0)

    def draw_bytes():
        return int(daily_bytes * choose([0, 0.05, 0.1, 0.3, 0.5, 0.55, 0.7, 0.98, 1, 1.2]))

    def draw_percent():
        return draw_rare(None, generator.randrange(201), 0.2)

    contact_time = time - choose([0, 1, 100, 599, 600, 601, 1500, 4000, 90_000]) - number / 1024
    contact = records.Contact(
        contact_time,
        draw_version(),
        1,
        0,
        draw_rare(choose(list(Reason)), draw_rare(Reason.CANNOT_TRAIN, Reason.NONE, 0.2), 0.4),
        draw_rare(0.0, contact_time + choose([300, 3000, 20_000])),
        choose([0, 180, 600]),
        draw_rare(True, False),
        draw_rare(2 * daily_bytes, 0),
    )
    verdict, version = choose([None, *Verdict]), draw_version()
    is_acknowledged = verdict is Verdict.ACKNOWLEDGED
    digest, reason = (
        draw_rare(compute_digest(b""), b"d"),
        draw_rare(choose(list(Reason)), Reason.NONE, 0.5),
    )
    surges = records.SurgeReport(
        day - choose([0, 6, 7]), 0, 1440, 5, 3, 2, 2.0, (9,) * 20, draw_percent()
    )
    part = Part(0, 0, draw_version(), 0, 900, choose([900, 901]), 0)
    progress = records.ModelProgress(
        selected_version=choose([None, head_version]),
        acknowledged_version=version if is_acknowledged else choose([None, draw_version()]),
        receipt=records.Receipt(1, digest, version, verdict, reason),
        transfer=records.Transfer.from_parts(1, choose([[], [part]])),
        contact=draw_rare(None, contact),
        error_report=draw_rare(
            None, records.ErrorReport(draw_version(), number % 201, draw_percent()), 0.3
        ),
        surge_report=choose([None, surges]),
        quarantine=draw_rare(records.Quarantine(time, "operator", None), None),
    )
    ledger = records.Ledger(
        day - choose([0, 0, 0, 1, 2]),
        draw_bytes(),
        draw_bytes(),
        draw_rare(choose([100, 100_000]), 0),
        daily_bytes=choose([0, daily_bytes // 2, daily_bytes, daily_bytes]),
        previous_overrun_bytes=draw_rare(5, 0),
    )
    faults = draw_rare(1 << generator.randrange(14), 0, 0.3) | draw_rare(128, 0, 0.2)
    enrollment = records.Enrollment(
        f"ap{number}",
        f"site{generator.randrange(site_count)}",
        choose(TIERS),
        number,
        revoked=draw_rare(True, False),
        enrollment_id=draw_rare(0, 1, 0.2),
        secret_generation=choose([0, 1]),
    )
    agent = records.AgentReport(choose([0, 3001, 4000]), faults, choose([0, 60, 60, 300]))
    privacy = {3: records.PrivacyState(shares_nothing=True), 7: records.PrivacyState(is_spent=True)}
    return records.DeviceRecord(
        enrollment, ledger, agent, progress, privacy=privacy.get(number % 23)
    )
