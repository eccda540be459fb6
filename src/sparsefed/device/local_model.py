"""The published weights that a device holds. Each shell has its own version."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.allocation import allocate_weights
from sparsefed.device.observer import Observer
from sparsefed.device.state.epochs import EpochStore, IdentityError
from sparsefed.device.state.shell import Lattice, Shell
from sparsefed.device.state.storage import StateStorage
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import (
    FlatWeights,
    LatticeIndices,
    compute_weights,
    generate_weight_chunks,
)
from sparsefed.protocol.messages import Identity, Part, ShellProgress


class LocalModel:
    """The active slice is the leading shells that have the version of shell 0."""

    def __init__(
        self,
        manifest: Manifest,
        tier_shell_count: int,
        storage: StateStorage,
        observer: Observer,
        initial_weights: FlatWeights | None,
    ) -> None:
        self._manifest = manifest
        self._initial_weights = initial_weights
        self._digest = compute_model_digest(manifest, initial_weights)
        self._epochs = EpochStore(storage, observer)
        bounds = manifest.shell_bounds[: tier_shell_count + 1]
        lattice = np.zeros(bounds[-1], manifest.index_dtype)
        self._lattice: Lattice | None = lattice
        self._shells = [
            Shell(index, lattice[start:stop], storage, observer)
            for index, (start, stop) in enumerate(pairwise(bounds))
        ]
        self.reached_version = 0
        """A `version` that has been active."""
        self.training_slice: tuple[NDArray[np.float32], int] | None = None
        """While the device trains: the weights under training, and their shell count."""

    def keep_lattice_deflated(self) -> None:
        """Inflate the lattice for each use from now on, if the model has only one shell."""
        if len(self._shells) == 1:
            self._lattice = None

    def load(self) -> None:
        """Read the shells that are not yet in memory, narrowest first."""
        self._epochs.load()
        for shell in self._shells:
            shell.load()

    @property
    def is_loaded(self) -> bool:
        """False while a state file is unreadable. The version and the weights are then unknown."""
        return all(shell.is_loaded for shell in self._shells)

    @property
    def version(self) -> int:
        """The number of the active weights. It only increases, even if the cluster is restored."""
        return max(self._get_stored_version(), self.reached_version)

    @property
    def is_outdated(self) -> bool:
        """Whether damage has left older weights than were active. A rollback may have undone them.

        They are then only the base of the next download.
        """
        return self._get_stored_version() < self.reached_version

    def record_reached_slice(self, version: int, shell_count: int) -> None:
        """Take a slice that was active before this boot, and report the shell that has lost it."""
        if self.published_version == 0:  # No log is left, and the device starts again.
            return
        self.reached_version = version
        if (self._get_stored_version(), self.shell_count) < (version, shell_count):
            for shell in self._shells[0 if self.is_outdated else self.shell_count :][:1]:
                shell.report_lost_entries()

    def _get_stored_version(self) -> int:
        # New model files cannot load the old model's state, whose number stays until it is retired.
        foreign_version = 0 if self._has_cluster_digest() else self._shells[0].foreign_version
        return max(self.published_version, foreign_version) + self._epochs.record.version_offset

    @property
    def published_version(self) -> int:
        """The cluster's number for `version`. It is lower after a restore has undone versions."""
        return self._shells[0].version

    @property
    def shell_count(self) -> int:
        """The number of shells in the active slice."""
        version = self.published_version
        inactive = (i for i, shell in enumerate(self._shells) if shell.version != version)
        return next(inactive, len(self._shells))

    @property
    def is_trained(self) -> bool:
        """Whether the active weights are the cluster's, and are more than a random start."""
        # A replacement or a rollback publishes the weights of version 0 under a later number.
        is_initial = all(shell.is_zero for shell in self._shells[: self.shell_count])
        return self.is_usable and (not is_initial or self._initial_weights is not None)

    @property
    def is_usable(self) -> bool:
        """Like `is_trained`, but also for a later version in which no weight has moved yet."""
        has_weights = self.published_version > 0 or self._initial_weights is not None
        return (
            has_weights and self.is_loaded and not self.is_outdated and self._has_cluster_digest()
        )

    def check_digest(self) -> None:
        """Raise IdentityError if the model files are known to differ from the cluster's."""
        # After a repeated enrollment, the state is what is outdated. The next contact retires it.
        if not self._has_cluster_digest() and not self._epochs.is_enrolled_model(self._digest):
            self._require_cluster_digest()

    def _require_cluster_digest(self) -> None:
        if not self._has_cluster_digest():
            raise IdentityError(
                f"manifest.json and initial_weights.npy have the model digest "
                f"{self._digest.hex()}, which is not the cluster's: one of them is changed, "
                "damaged or missing. The model is neither used nor trained. Copy both files to "
                "the device again, and restart the agent"
            )

    def confirm_digest(self) -> None:
        """Record that a gateway has accepted the model's digest."""
        self._epochs.set_model_digest(self._digest)
        self._epochs.save_offset_copy()  # The state of an earlier release has none.

    def get_identity(self) -> Identity:
        checksums = tuple(shell.checksum for shell in self._shells)
        return Identity(self._digest, self._epochs.record.epoch_id, checksums)

    def has_model(self, identity: Identity) -> bool:
        """Return whether both the manifest and the state are of the model of `identity`."""
        return identity.model_digest == self._digest and self._has_cluster_digest()

    def has_state_of(self, identity: Identity) -> bool:
        """Return whether the state is of the model of `identity`, whatever the manifest is."""
        return identity.model_digest == self._epochs.record.model_digest

    def check_epoch(self, identity: Identity) -> None:
        """Raise IdentityError if the device has left the epoch of `identity`."""
        self._epochs.check_epoch(identity.epoch_id)

    def adopt_identity(self, identity: Identity) -> None:
        """Join the coordinator's epoch and drop the versions it lacks, or raise IdentityError."""
        self._epochs.join_epoch(identity.epoch_id)
        self._epochs.set_model_digest(identity.model_digest)
        self._require_cluster_digest()
        for shell in self._shells:
            shell.discard_download()  # The identity does not cover the version that it leads to.
        pairs = zip(self._shells, identity.checksums, strict=False)
        undone_shells = [shell for shell, checksum in pairs if shell.checksum != checksum]
        if undone_shells or self.is_outdated:  # This history may not have `reached_version`.
            self._epochs.set_version_offset(self.version + 1)
        for shell in undone_shells:
            shell.discard_version()

    def _has_cluster_digest(self) -> bool:
        return self._epochs.record.model_digest in (None, self._digest)

    def get_lattice(self) -> Lattice:
        """Return the active slice's lattice, which the next download can change."""
        if (lattice := self._lattice) is None:
            return self._shells[0].release_lattice()
        return lattice[: self._manifest.shell_bounds[self.shell_count]]

    def _open_lattice(self, size: int) -> LatticeIndices:
        """Return the first `size` indices, for one pass in order."""
        return self._shells[0].stream_lattice() if self._lattice is None else self._lattice[:size]

    def get_weights(self) -> NDArray[np.float32]:
        """Return a new array with the active slice's flat weights. Only the lattice is resident."""
        lattice = self._open_lattice(self._manifest.shell_bounds[self.shell_count])
        weights = allocate_weights(len(lattice))
        return compute_weights(self._manifest, lattice, self._initial_weights, out=weights)

    @contextmanager
    def track_change(self, weights: NDArray[np.float32], shell_count: int) -> Iterator[None]:
        """Fill `weights` with a slice of the active version, and on exit subtract it again.

        The version is computed twice, because the smallest tier has no room for a second copy.
        """
        manifest, size, initial_weights = self._manifest, len(weights), self._initial_weights
        compute_weights(manifest, self._open_lattice(size), initial_weights, out=weights)
        self.training_slice = weights, shell_count
        try:
            yield
        finally:
            self.training_slice = None
        lattice = self._open_lattice(size)
        for part, chunk in generate_weight_chunks(manifest, lattice, initial_weights):
            weights[part] -= chunk

    def get_progress(self) -> tuple[ShellProgress, ...]:
        return tuple(shell.get_progress() for shell in self._shells)

    def receive_part(self, part: Part, data: bytes) -> None:
        """Take `data`, which starts at `part.offset` and may be shorter than `part.length`."""
        # An active outer shell that moved before shell 0 would narrow the active version.
        if part.shell < len(self._shells) and not 0 < part.shell < self.shell_count:
            self._shells[part.shell].receive(part, data)
