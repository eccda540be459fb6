"""The published weights that a device holds. Each shell has its own version, and copies."""

from collections.abc import Container, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.allocation import allocate_weights
from sparsefed.device.observer import Observer
from sparsefed.device.state.epochs import EpochStore, IdentityError
from sparsefed.device.state.lattices import Lattice
from sparsefed.device.state.shell import Shell
from sparsefed.device.state.shell_copies import LostCopyError
from sparsefed.device.state.storage import StateStorage
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import (
    FlatWeights,
    LatticeIndices,
    WeightStream,
    compute_weights,
    generate_weight_chunks,
)
from sparsefed.protocol.messages import Identity, Part, ShellProgress


class LocalModel:
    """The head, which the device trains: the leading shells that have the version of shell 0.

    With `requires_digest`, `initial_weights` are unusable until the cluster's digest is known.
    """

    def __init__(
        self,
        manifest: Manifest,
        tier_shell_count: int,
        storage: StateStorage,
        observer: Observer,
        initial_weights: FlatWeights | None,
        requires_digest: bool = False,
    ) -> None:
        self._requires_digest = requires_digest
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
        return max(self.published_version, foreign_version) + self.version_offset

    @property
    def version_offset(self) -> int:
        return self._epochs.record.version_offset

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

    def count_shells(self, version: int) -> int:
        """Return how many leading shells have `version`, as their own or as a copy."""
        missing = (i for i, shell in enumerate(self._shells) if not shell.has_version(version))
        return (
            self.shell_count
            if version == self.published_version
            else next(missing, len(self._shells))
        )

    @property
    def is_training(self) -> bool:
        return self.training_slice is not None

    @property
    def is_usable(self) -> bool:
        return self.can_use_version(self.published_version)

    def can_use_version(self, version: int) -> bool:
        """Return whether `version` is held, is the cluster's, and is not a seeded version 0."""
        is_unverified = self._requires_digest and self._epochs.record.model_digest is None
        has_weights = version > 0 or (self._initial_weights is not None and not is_unverified)
        is_valid = self.is_loaded and not self.is_outdated and self._has_cluster_digest()
        return has_weights and is_valid and self.count_shells(version) > 0

    def is_seeded(self, version: int) -> bool:
        """Return whether the held `version` has the weights of a seeded version 0."""
        # A replacement or a rollback publishes the weights of version 0 under a later number.
        shells = self._shells[: self.count_shells(version)]
        return self._initial_weights is None and all(shell.is_zero_at(version) for shell in shells)

    def count_unseeded_shells(self) -> int:
        """Return the head's shell count without the outer shells that have their seeded weights."""
        count = self.shell_count
        while count > 1 and self._initial_weights is None and self._shells[count - 1].is_zero:
            count -= 1
        return count

    def require_copies(self, versions: Container[int]) -> None:
        """Keep a copy of each of `versions` that a shell leaves or receives from now on."""
        for shell in self._shells:
            shell.copies.required_versions = versions

    def discard_unrequired_copies(self) -> None:
        for shell in self._shells:
            shell.copies.discard_unrequired()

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
            shell.copies.discard_from(shell.version)  # Nor these, which damage has left behind.
        pairs = zip(self._shells, identity.checksums, strict=False)
        undone_shells = [shell for shell, checksum in pairs if shell.checksum != checksum]
        if undone_shells or self.is_outdated:  # This history may not have `reached_version`.
            self._epochs.set_version_offset(self.version + 1)
        for shell in undone_shells:
            shell.discard_version()

    def _has_cluster_digest(self) -> bool:
        return self._epochs.record.model_digest in (None, self._digest)

    def get_lattice(self, version: int | None = None) -> Lattice:
        """Return the lattice of the head or a held `version`. The next download can change it."""
        if version is None or version == self.published_version:
            if (lattice := self._lattice) is None:
                return self._shells[0].release_lattice()
            return lattice[: self._manifest.shell_bounds[self.shell_count]]
        indices = self._open_lattice(version, self.count_shells(version))
        return indices[0 : len(indices)]

    def _open_lattice(self, version: int, shell_count: int) -> LatticeIndices:
        """Return the indices of the first `shell_count` shells, for one pass in order."""
        if version == self.published_version:
            size = self._manifest.shell_bounds[shell_count]
            return (
                self._shells[0].stream_lattice() if self._lattice is None else self._lattice[:size]
            )
        parts = [
            shell.lattice if shell.version == version else shell.stream_copy(version)
            for shell in self._shells[:shell_count]
        ]
        return parts[0] if len(parts) == 1 else np.concatenate([x[0 : len(x)] for x in parts])

    def get_weights(
        self, version: int | None = None, shell_count: int | None = None
    ) -> NDArray[np.float32]:
        """Return a new array with the flat weights of the head, or of a held `version`."""
        version = self.published_version if version is None else version
        if not (shell_count := shell_count or self.count_shells(version)):
            raise LostCopyError(f"the device does not hold version {version}")
        lattice = self._open_lattice(version, shell_count)
        weights = allocate_weights(len(lattice))
        return compute_weights(self._manifest, lattice, self._initial_weights, out=weights)

    def stream_weights(self, version: int | None = None) -> WeightStream:
        """Like `get_weights`, without the memory of the array."""
        version = self.published_version if version is None else version
        open_lattice = partial(self._open_lattice, version, self.count_shells(version))
        return WeightStream(self._manifest, open_lattice, self._initial_weights)

    @contextmanager
    def track_change(self, weights: NDArray[np.float32], shell_count: int) -> Iterator[None]:
        """Fill `weights` with a slice of the active version, and on exit subtract it again.

        The version is computed twice, because the smallest tier has no room for a second copy.
        """
        manifest, initial_weights = self._manifest, self._initial_weights
        open_lattice = partial(self._open_lattice, self.published_version, shell_count)
        compute_weights(manifest, open_lattice(), initial_weights, out=weights)
        self.training_slice = weights, shell_count
        try:
            yield
        finally:
            self.training_slice = None
        for part, chunk in generate_weight_chunks(manifest, open_lattice(), initial_weights):
            weights[part] -= chunk

    def get_progress(self) -> tuple[ShellProgress, ...]:
        return tuple(shell.get_progress() for shell in self._shells)

    def receive_part(self, part: Part, data: bytes) -> None:
        """Take `data`, which starts at `part.offset` and may be shorter than `part.length`."""
        # An active outer shell that moved before shell 0 would narrow the active version.
        is_narrowing = 0 < part.shell < self.shell_count and part.to_version > part.from_version
        if part.shell < len(self._shells) and not is_narrowing:
            self._shells[part.shell].receive(part, data)
