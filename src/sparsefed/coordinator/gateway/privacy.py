"""The gateway's side of the privacy settings.

The agent enforces them. These checks cover an agent that is too old or not yet informed, and keep
one that ignores them from having more updates or another shape of update than the others.
"""

import numpy as np
from msgspec.structs import replace

from sparsefed.aggregation.validation import decode_prefix
from sparsefed.coordinator.devices.erasure import erase_record, is_erased
from sparsefed.coordinator.devices.records import DeviceRecord, ModelProgress, PrivacyState
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.protocol.messages import CheckIn, Reason
from sparsefed.protocol.privacy import (
    YEAR_DAY_COUNT,
    compute_sample_magnitude,
    encode_epsilon,
    restrict_check_in,
)

_NO_STATE = PrivacyState()
_REPORT_NAMES = [name for name in ModelProgress.__struct_fields__ if name.endswith("_report")]
_MAXIMUM_BLOCK_COUNT = 16
_MINIMUM_BLOCK_NONZERO_COUNT = 256
# Noise gives a chi-squared value of at most 31 on average, and the largest epsilon adds at most 60.
_MAXIMUM_CHI_SQUARED = 250


def is_unshared(context: RequestContext, record: DeviceRecord) -> bool:
    """An erased unit has no site, whose setting may have been `none`."""
    site = context.view.sites.get(record.enrollment.site)
    is_site_unshared = site is not None and site.sharing == "none"
    return is_site_unshared or record.enrollment.shares_nothing or is_erased(record)


def receive_check_in(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn
) -> tuple[DeviceRecord, CheckIn]:
    """Return `record` with the device's privacy state, and what may be read of `check_in`."""
    shares_nothing = check_in.shares_nothing or is_unshared(context, record)
    if not shares_nothing and context.view.control.plan.privacy is None:
        return replace(record, privacy=None) if record.privacy else record, check_in
    is_spent = check_in.is_allowance_spent or _has_used_allowance(context, record)
    state = replace(record.privacy or _NO_STATE, shares_nothing=shares_nothing, is_spent=is_spent)
    if state != record.privacy:
        record = replace(
            record,
            privacy=state,
            progress=_remove_reports(record.progress),
            other_progress={k: _remove_reports(item) for k, item in record.other_progress.items()},
            other_agents={},
        )
    return record, restrict_check_in(check_in, check_in.can_train and not shares_nothing)


def find_exclusion(context: RequestContext, record: DeviceRecord, check_in: CheckIn) -> Reason:
    """Return the privacy setting that keeps the device from training now."""
    privacy, state = context.view.control.plan.privacy, record.privacy or _NO_STATE
    if state.shares_nothing:
        return Reason.NOT_SHARING
    if check_in.epsilon_thousandths != (encode_epsilon(privacy.epsilon) if privacy else 0):
        return Reason.PRIVACY_MISMATCH
    if state.is_spent:
        return Reason.ALLOWANCE_SPENT
    if privacy and not privacy.is_in_window(record.enrollment.rank, context.time):
        return Reason.NOT_SELECTED
    return Reason.NONE


def find_refusal(context: RequestContext, record: DeviceRecord) -> Reason:
    if is_unshared(context, record) or (record.privacy or _NO_STATE).shares_nothing:
        return Reason.NOT_SHARING
    return Reason.ALLOWANCE_SPENT if _has_used_allowance(context, record) else Reason.NONE


def is_sample(context: RequestContext, payload: bytes) -> bool:
    """Return whether the randomizer can have made the valid update `payload`.

    A sample has an exact number of values of one magnitude, and noise spreads both signs evenly.
    """
    shell, size = context.view.control.plan.shells[0], context.manifest.shell_bounds[1]
    indices, values = decode_prefix(payload, size)
    magnitude = compute_sample_magnitude(shell.norm_bound, shell.nonzero_count)
    if len(values) != shell.nonzero_count or np.any(np.abs(values) != magnitude):
        return False
    block_count = min(max(len(values) // _MINIMUM_BLOCK_NONZERO_COUNT, 1), _MAXIMUM_BLOCK_COUNT)
    cells = 2 * (indices * block_count // size) + (values > 0)
    counts = np.bincount(cells, minlength=2 * block_count)
    return bool(np.square(counts - counts.mean()).sum() <= _MAXIMUM_CHI_SQUARED * counts.mean())


def count_update(context: RequestContext, record: DeviceRecord) -> DeviceRecord:
    """Return `record` after an acknowledged randomized update."""
    return replace(record, privacy=PrivacyState(is_spent=True, update_day=context.view.clock.day))


def keep_erased(decision: Decision) -> Decision:
    """An erased unit may still check in, and must leave no contact and no report."""
    if decision.record and is_erased(decision.record):
        return decision._replace(record=erase_record(decision.record))
    return decision


def _remove_reports(progress: ModelProgress) -> ModelProgress:
    """Delete what the device has sent before its setting."""
    screening = progress.screening and replace(progress.screening, sketch=b"")
    return replace(progress, screening=screening, **dict.fromkeys(_REPORT_NAMES))


def _has_used_allowance(context: RequestContext, record: DeviceRecord) -> bool:
    privacy = context.view.control.plan.privacy
    if privacy is None or record.privacy is None or record.privacy.update_day is None:
        return False
    renewal_day = record.privacy.update_day + YEAR_DAY_COUNT
    return not privacy.is_yearly or context.view.clock.day < renewal_day
