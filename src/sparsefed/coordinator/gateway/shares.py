"""Keeps each model's guaranteed share of a device's budget from the other models.

The wire meter does the same with physical bytes, and reports the result as `withheld_bytes`.
"""

from msgspec.structs import replace

from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.coordinator.state.cluster_time import get_day_start
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, CheckIn
from sparsefed.protocol.models import compute_name_checksum


def compute_charge_limit(context: RequestContext, record: DeviceRecord) -> int:
    """Return the total of the ledger up to which the selected model may be charged.

    Another model leaves its share once it has no further contact today. An added one also does so
    on a device that does not run it.
    """
    control, ledger = context.view.control, record.ledger
    daily_bytes, registry = control.plan.daily_bytes, control.models
    if not registry.added:
        return daily_bytes
    shares = {model.model_id: model.budget_share for model in registry.added}
    shares[DEFAULT_MODEL_ID] = registry.default_share
    charges = ledger.added_charges | {
        DEFAULT_MODEL_ID: ledger.charged_bytes - sum(ledger.added_charges.values())
    }
    return daily_bytes - sum(
        max(int(share * daily_bytes) - charges.get(model_id, 0), 0)
        for model_id, share in shares.items()
        if model_id != record.model_id and _has_contact_today(context, record, model_id)
    )


def _has_contact_today(context: RequestContext, record: DeviceRecord, model_id: int) -> bool:
    progress = record.other_progress.get(model_id)
    if progress is None or progress.due_time is None:
        return model_id == DEFAULT_MODEL_ID
    # An assignment that ends without an update is repeated in the next round.
    if progress.due_time >= context.day_end and progress.selected_version is None:
        return False
    return model_id == DEFAULT_MODEL_ID or progress.due_time >= get_day_start(context.view.clock)


def check_model_name(registry: ModelRegistry, check_in: CheckIn) -> None:
    """Raise DecodeError if the device means a model that had this ID before a restore."""
    model = registry.find_by_id(check_in.model_id)
    if model and check_in.model_checksum not in (0, compute_name_checksum(model.name)):
        raise DecodeError(f"model_id {model.model_id} now belongs to the model {model.name!r}")


def drop_removed_models(record: DeviceRecord, registry: ModelRegistry) -> DeviceRecord:
    """Their charges stay in the ledger until its day ends."""
    model_ids = registry.list_ids()
    if all(model_id in model_ids for model_id in record.other_progress):
        return record
    return replace(
        record,
        other_progress={k: v for k, v in record.other_progress.items() if k in model_ids},
        other_agents={k: v for k, v in record.other_agents.items() if k in model_ids},
    )
