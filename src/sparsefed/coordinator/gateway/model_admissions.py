"""Passes each request to the admission of its model, so that no batch waits for another model."""

from collections.abc import Callable
from functools import partial

from sparsefed.coordinator.clock.request_time import RequestClock
from sparsefed.coordinator.gateway.admission import (
    Admission,
    Answer,
    RetryLaterError,
    Sender,
    Submission,
)
from sparsefed.coordinator.gateway.contested_exchanges import ContestedExchangeRecorder
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_contexts import load_context
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.coordinator.state.view import ModelChangedError, read_view
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import CheckIn, UpdateHeader


class ModelAdmissions(Admission):
    """The default model's admission, which also holds those of the added models."""

    def __init__(
        self,
        context: CoordinatorContext,
        secrets: SharedRead[ClusterSecrets],
        exchange_recorder: ContestedExchangeRecorder,
    ) -> None:
        super().__init__(context, secrets, exchange_recorder)
        self._added: dict[int, Admission] = {}
        self._added_requests: dict[int, Admission] = {}
        """By the `id` of each submission that is neither answered nor cancelled."""

    def can_admit(self, message: CheckIn | UpdateHeader) -> bool:
        """Return whether `message` needs no call of `prepare_admission`."""
        admission = self._added.get(message.model_id) if message.model_id else self
        if admission is None:
            return False
        return isinstance(message, CheckIn) or message.size <= admission.upload_limit

    async def prepare_admission(self, message: CheckIn | UpdateHeader) -> bool:
        """Return whether `message` has an allowed size. Raise ModelRemovedError."""
        admission: Admission = self
        if model_id := message.model_id:
            try:
                context = await load_context(self._context, model_id)
            except ModelChangedError:
                self._added.pop(model_id, None)
                await self._refuse_lost_model(message)
                raise
            if model_id not in self._added or self._added[model_id]._context is not context:
                self._added[model_id] = Admission(context, self._secrets, self._exchange_recorder)
            admission = self._added[model_id]
        return isinstance(message, CheckIn) or await admission.is_upload_size_allowed(message.size)

    def count_waiting_requests(self) -> int:
        return self.waiting_count + len(self._added_requests)

    def submit_request(
        self,
        sender: Sender,
        message: CheckIn | UpdateHeader,
        payload: bytes,
        clock: RequestClock,
        respond: Callable[[Answer | Exception], None],
    ) -> Submission:
        if not (model_id := message.model_id):
            return super().submit_request(sender, message, payload, clock, respond)
        if (admission := self._added.get(model_id)) is None:
            raise RetryLaterError(f"the model with the ID {model_id} has changed during an upload")
        respond = partial(self._forward_result, model_id, admission, respond)
        request = admission.submit_request(sender, message, payload, clock, respond)
        self._added_requests[id(request)] = admission
        return request

    def cancel_request(self, request: Submission) -> None:
        """The caller of `submit_request` must also call this after the answer."""
        if not request.message.model_id:
            super().cancel_request(request)
        elif admission := self._added_requests.pop(id(request), None):
            admission.cancel_request(request)

    async def _refuse_lost_model(self, message: CheckIn | UpdateHeader) -> None:
        """Raise DecodeError if a finished restore has lost the model. That is no removal."""
        control, model_id = (await read_view(self._context)).control, message.model_id
        if control.models.find_by_id(model_id) or not any(control.device_counts.values()):
            return
        checksum = message.model_checksum if isinstance(message, CheckIn) else 0
        if not any(
            item.matches_checksum(model_id, checksum or item.name_checksum)
            for item in control.models.list_removals()
        ):
            raise DecodeError(f"the cluster was restored without the model with the ID {model_id}")

    def _forward_result(
        self,
        model_id: int,
        admission: Admission,
        respond: Callable[[Answer | Exception], None],
        result: Answer | Exception,
    ) -> None:
        if isinstance(result, ModelChangedError) and self._added.get(model_id) is admission:
            del self._added[model_id]
        respond(result)
