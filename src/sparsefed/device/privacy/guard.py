"""Enforces a unit's privacy settings, whatever the coordinator asks for.

| Setting | Check-ins | Updates |
|---|---|---|
| Neither | All fields | As assigned |
| Sharing `none`, in the enrollment or at the site | `ALLOWED_FIELDS` | None |
| An epsilon | Those, and whether it has ever had data | One sample of `randomizer` |

With an epsilon, an assignment always yields an update of the same shape at the same time, whatever
the trainer does. A refused sample returns to the residual, and is sent again as it is.
"""

import dataclasses
import logging
import os
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.update import Compression
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.observer import Observer
from sparsefed.device.privacy.allowance import Allowance
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.device.state.updates import UpdateStore
from sparsefed.device.trainer import Trainer
from sparsefed.model.fixed_point import SCALE
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import (
    Assignment,
    CheckIn,
    Reply,
    UpdateHeader,
    Verdict,
    compute_digest,
)
from sparsefed.protocol.privacy import compute_sample_magnitude, encode_epsilon, restrict_check_in

SITE_SHARING_FILE_NAME = "site-sharing"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _SiteRecord:
    shares_nothing: bool
    enrollment_digest: bytes = b""
    """Of the enrollment whose `site_sharing` this record supersedes."""


class PrivacyGuard:
    """One for all models of a unit. `site_storage` should outlast a loss of `storage`."""

    def __init__(
        self,
        credential: Credential,
        storage: StateStorage,
        host: Host,
        observer: Observer,
        site_storage: StateStorage | None = None,
        random_source: Callable[[int], bytes] = os.urandom,
    ) -> None:
        self._credential = credential
        self._host = host
        self._observer = observer
        self._site_storage = site_storage or storage
        self._random_source = random_source
        enrollment = credential.device_number, credential.location_digest, credential.site_sharing
        self._enrollment_digest = compute_digest(repr(enrollment).encode())
        enrolled = _SiteRecord(credential.site_sharing == "none", self._enrollment_digest)
        self._site = self._saved_site = (
            load_record(self._site_storage, SITE_SHARING_FILE_NAME, _SiteRecord, observer)
            or enrolled
        )
        if enrolled.shares_nothing and self._site.enrollment_digest != self._enrollment_digest:
            self._site = enrolled
        self._allowance: Allowance | None = None
        if credential.privacy_epsilon is not None:
            is_yearly = credential.is_privacy_yearly
            self._allowance = Allowance(storage, observer, host.get_uptime, is_yearly, site_storage)

    @property
    def shares_nothing(self) -> bool:
        return self._credential.sharing == "none" or self._site.shares_nothing

    @property
    def randomizes_updates(self) -> bool:
        return self._allowance is not None

    @property
    def is_restricted(self) -> bool:
        """Whether nothing that the coordinator can observe may follow the telemetry or the load."""
        return self.shares_nothing or self.randomizes_updates

    def restrict_check_in(self, check_in: CheckIn, updates: UpdateStore) -> CheckIn:
        """Return what may be sent of `check_in`."""
        if not self.is_restricted:
            return check_in
        is_spent = can_train = False
        if allowance := self._allowance:
            if allowance.record.sample_count == 0 and updates.sequence:
                allowance.count_sample()  # The count is older than the updates.
            allowance.count_uptime()
            is_spent = not (allowance.is_available or self._has_unsent_sample(check_in, updates))
            can_train = not is_spent and not self.shares_nothing and self._is_ready(allowance)
        check_in = dataclasses.replace(
            check_in,
            shares_nothing=self.shares_nothing,
            epsilon_thousandths=encode_epsilon(self._credential.privacy_epsilon),
            is_allowance_spent=is_spent,
        )
        return restrict_check_in(check_in, can_train)

    def may_upload(self, header: UpdateHeader) -> bool:
        is_private = self._allowance is None or self._holds_sample(header.model_id, header.sequence)
        return is_private and not self.shares_nothing

    def receive_reply(
        self, message: CheckIn | UpdateHeader, reply: Reply, has_foreign_rows: bool
    ) -> None:
        """Call it before the agent saves the verdict.

        With `has_foreign_rows`, the unit has moved, and its rows keep their site's `none`.
        """
        if self._allowance and reply.verdict is Verdict.SUPERSEDED:
            self._allowance.count_sample()
        # The other replies can lack the setting.
        has_setting = isinstance(message, CheckIn) and not message.model_id
        if reply.site_shares_nothing or (
            has_setting and reply.identity is None and not has_foreign_rows
        ):
            self._site = _SiteRecord(reply.site_shares_nothing, self._enrollment_digest)
            if self._site != self._saved_site:
                write_state(self._site_storage, SITE_SHARING_FILE_NAME, self._site)
                self._saved_site = self._site

    def create_update(
        self, agent: Agent, trainer: Trainer, reply: Reply, should_continue: Callable[[], bool]
    ) -> None:
        """Like `Agent.train`, but the update is a new sample, a refused one, or none at all."""
        # Its imports take 0.4 MB, which the smallest tier does not have to spare.
        from sparsefed.device.privacy.randomizer import randomize_change

        allowance, epsilon = self._allowance, self._credential.privacy_epsilon
        if not (allowance and epsilon and reply.assignment):
            raise ValueError("create_update needs an enrollment with an epsilon, and an assignment")
        assignment, updates = reply.assignment, agent.updates
        size, count = agent.manifest.shell_bounds[1], assignment.nonzero_count
        if (assignment.shell_count, assignment.compression) != (1, Compression.GLOBAL_TERNARY):
            return  # It is not of a cluster with local privacy, and would waste the sample.
        if self._has_unsent_sample(reply, updates):
            workspace = updates.allocate_workspace(assignment)
        elif allowance.is_available and allowance.record.is_ready:
            if not self._holds_sample(reply.model_id, updates.sequence):
                updates.discard_residual("it may hold a change that was not randomized")
            # Before training, or chosen weights could test again and again whether it crashes.
            allowance.count_sample(reply.model_id, updates.sequence + 1)
            self._observer.record_sample(epsilon)
            workspace = self._compute_change(agent, trainer, assignment, should_continue)
            magnitude = compute_sample_magnitude(assignment.norm_bound, count) / SCALE
            randomize_change(workspace[:size], epsilon, count, magnitude, self._random_source)
        else:
            return
        updates.create_update(workspace, reply.head_version, assignment)

    def _compute_change(
        self,
        agent: Agent,
        trainer: Trainer,
        assignment: Assignment,
        should_continue: Callable[[], bool],
    ) -> NDArray[np.float32]:
        """Return zeros instead of a failure, whose cause could be in the telemetry."""
        change = None
        try:
            if self._host.has_training_data():
                change = agent.compute_change(trainer, assignment, should_continue)
        except Exception:
            _logger.exception("training failed, so the randomized update has only noise")
        return agent.updates.allocate_workspace(assignment) if change is None else change

    def _is_ready(self, allowance: Allowance) -> bool:
        """It stays True, or each check-in would reveal whether the newest rows are faulty."""
        if not allowance.record.is_ready and self._host.has_training_data():
            allowance.set_ready()
        return allowance.record.is_ready

    def _has_unsent_sample(self, message: CheckIn | Reply, updates: UpdateStore) -> bool:
        is_sample = self._holds_sample(message.model_id, updates.sequence)
        return is_sample and (updates.pending is not None or updates.has_refused_mass())

    def _holds_sample(self, model_id: int, sequence: int) -> bool:
        """Return whether an update with `sequence` can hold nothing but samples."""
        assert self._allowance is not None
        record = self._allowance.record
        return record.model_id == model_id and 0 < record.sequence <= sequence
