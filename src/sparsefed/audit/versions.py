"""Compares the coordinator's final versions with what the devices saw (P1, P4, P5)."""

from collections.abc import Iterator, Mapping, Sequence

from sparsefed.audit.catch_up import ObservedShell
from sparsefed.audit.events import ClusterObserved, VersionClaim
from sparsefed.audit.result import Violation
from sparsefed.audit.updates import Update
from sparsefed.protocol.messages import Verdict


def check_durability(
    cluster: ClusterObserved,
    observed_shells: Mapping[ObservedShell, int],
    highest_announced_version: int,
) -> Iterator[Violation]:
    """Every version that a device saw still exists unchanged."""
    claims = {claim.version: claim for claim in cluster.versions}
    last_version = max(highest_announced_version, 0, *claims, *(s.version for s in observed_shells))
    if missing := sorted(set(range(1, last_version + 1)) - claims.keys()):
        yield Violation(
            "P4",
            f"version {last_version} was published, but {len(missing)} versions have no record, "
            f"first version {missing[0]}",
        )
    for (version, shell, checksum), device_number in observed_shells.items():
        if version in claims and checksum != claims[version].checksums[shell]:
            yield Violation(
                "P4",
                f"device {device_number} saw shell {shell} of version {version} with checksum "
                f"{checksum}, but the version records {claims[version].checksums[shell]}",
            )
    for download in cluster.downloads:
        if download.checksums is None:
            yield Violation("P4", f"the retained version {download.version} cannot be downloaded")
        elif download.checksums != claims[download.version].checksums:
            yield Violation(
                "P4",
                f"version {download.version} downloads with the checksums {download.checksums}, "
                f"but records {claims[download.version].checksums}",
            )


def check_quorum(claim: VersionClaim, configured_quorum: int | None) -> Iterator[Violation]:
    """A version has a quorum of updates, unless an operator made it (its quorum is then 0)."""
    quorum = claim.quorum and (configured_quorum or claim.quorum)
    if claim.update_counts[0] < quorum:
        yield Violation(
            "P5",
            f"version {claim.version} was committed with {claim.update_counts[0]} updates, below "
            f"the quorum of {quorum}",
        )


def check_staged_updates(
    staged_updates: Sequence[tuple[int, bytes]],
    head_version: int,
    updates: Sequence[Update],
    has_all_uploads: bool,
) -> Iterator[Violation]:
    """The staged updates are those of `updates` that are acknowledged, and perhaps unanswered ones.

    `updates` are all those that no version can hold yet: their base is `head_version` or higher.
    """
    staged = set(staged_updates)
    if repeat_count := len(staged_updates) - len(staged):
        yield Violation("P1", f"{repeat_count} updates are staged twice on version {head_version}")
    for update in updates:
        is_open = update.name.base_version == head_version
        is_staged = is_open and (update.device_number, update.name.digest) in staged
        if update.verdict is Verdict.ACKNOWLEDGED and not is_staged:
            yield Violation(
                "P1",
                f"{update} was acknowledged, but is neither applied nor staged on the head, "
                f"version {head_version}",
            )
    acceptable = {
        (update.device_number, update.name.digest)
        for update in updates
        if update.payload and update.verdict is not Verdict.REFUSED
    }
    sent = {(update.device_number, update.name.digest) for update in updates}
    for device_number, digest in sorted(staged - acceptable):
        if has_all_uploads or (device_number, digest) in sent:
            yield Violation(
                "P1",
                f"the staged update of device {device_number} with digest {digest.hex()} was "
                "refused or never sent",
            )
