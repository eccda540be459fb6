"""Deliberate defects. `inject_patch` applies one to every process of the real product."""

import dataclasses
import importlib
import math
from unittest import mock

from msgspec.structs import replace


def wrap_function(module_name, path):
    """Return a decorator that replaces an existing function with `wrapper(original, ...)`.

    The module is imported only when a defect is applied. `mock.patch.stopall` undoes the patch.
    """
    *class_names, name = path.split(".")
    owner = importlib.import_module(f"sparsefed.{module_name}")
    for class_name in class_names:
        owner = getattr(owner, class_name)
    original = getattr(owner, name)

    def install(wrapper):
        def call_wrapper(*arguments, **options):
            return wrapper(original, *arguments, **options)

        mock.patch.object(owner, name, call_wrapper).start()

    return install


def omit_record_comparison():
    @wrap_function("coordinator.devices.table", "RecordTable.apply_batch")
    def compare_nothing(original, self, position, rows):
        revisions = [row[0] if row else 0 for row in self.read_rows(rows.numbers)]
        original(self, position, replace(rows, revisions=revisions))


def acknowledge_before_write_quorum():
    from sparsefed.coordinator.models.live_blobs import SEGMENT_KIND
    from sparsefed.storage.blobs import BlobPointer, Replica, create_blob_key

    @wrap_function("storage.replication", "ReplicatedBlobStore.write")
    async def write_one_copy(original, self, kind, version, data):
        if kind != SEGMENT_KIND:  # A lost batch of the record log would stop the audit instead.
            return await original(self, kind, version, data)
        key = create_blob_key(kind, version, data)
        replica = Replica(self._node_name, await self._local_node.write(key, data))
        return BlobPointer(key, len(data), (replica,), self._node_name)


def vote_with_old_disk():
    from sparsefed.etcd.process import EtcdStart

    @wrap_function("etcd.member_service", "MemberService._wait_for_start")
    async def start_from_own_disk(original, self):
        if self._read_disk()[0]:
            return EtcdStart({self._node.name: self._peer_url})
        return await original(self)


def discard_updates_on_abort():
    from sparsefed.coordinator.models.keys import get_segment_prefix
    from sparsefed.storage.metadata import get_prefix_end

    @wrap_function("coordinator.leader.rounds", "write_head")
    async def write_and_discard(original, context, view, head):
        if head.aborted_count > view.head.aborted_count:
            prefix = get_segment_prefix(head.version)
            await context.metadata.transact({}, {}, [(prefix, get_prefix_end(prefix))])
        return await original(context, view, head)


def commit_below_quorum():
    @wrap_function("coordinator.leader.rounds", "decide_round")
    def decide_with_quorum_1(original, view, *arguments):
        control = replace(view.control, plan=replace(view.control.plan, quorum=1))
        return original(dataclasses.replace(view, control=control), *arguments)


def apply_update_twice():
    """The counts stay right, so only the recomputed sums can show it."""

    @wrap_function("coordinator.leader.merge", "Merge._read_payloads")
    async def repeat_first_update(original, self, blobs, segments):
        segment = next(iter(segments.values()))
        repeated = {"repeated": replace(segment, updates=segment.updates[:1])}
        return await original(self, blobs, segments | repeated)


def charge_retry_again():
    @wrap_function("coordinator.gateway.check_in", "_repeat_transfer")
    def charge_again(original, context, record, *arguments):
        ledger, progress = record.ledger, record.progress
        charge = sum(part.length for part in progress.transfer.parts) + progress.upload_credit
        ledger = replace(ledger, charged_bytes=ledger.charged_bytes + charge)
        return original(context, replace(record, ledger=ledger), *arguments)


def forget_failed_exchanges():
    """The wire meter counts only the connections that end without an error."""

    @wrap_function("device.metered_socket", "MeteredSocket.close")
    def close_without_charge(original, self, error=None):
        state = self._meter._state
        original(self, error)
        if error is not None:
            self._meter._state = state


def lose_refused_mass():
    from sparsefed.protocol.messages import Verdict

    @wrap_function("device.state.updates", "UpdateStore.record_verdict")
    def treat_refusal_as_acknowledgement(original, self, verdict, sequence):
        original(self, Verdict.ACKNOWLEDGED if verdict is Verdict.REFUSED else verdict, sequence)


def treat_timeout_as_refusal():
    from sparsefed.protocol.messages import Verdict

    @wrap_function("device.runner", "Runner._handle_failure")
    def return_pending_mass(original, self, error):
        updates = self._agent.updates
        updates.record_verdict(Verdict.REFUSED, updates.sequence)
        original(self, error)


def lose_model_in_reboot():
    @wrap_function("device.state.shell", "Shell._load_lattice")
    def load_nothing(original, self):
        pass


def disclose_error_ratio():
    @wrap_function("device.reporter", "Reporter._measure_errors")
    def measure_precisely(original, self):
        model = self._model
        ratio = self._trainer.measure_error_ratio(model.get_weights(), model.shell_count)
        return None if ratio is None else math.floor(100 * ratio), None, None
