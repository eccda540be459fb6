"""What a run has recorded about the cluster and each agent. Times are monotonic seconds."""

import json
import zlib
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.campaign.recording.agents import get_model_directory, read_forecasts, read_json_lines
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

RECORD_FILE_NAME = "branches.json"


class Version(msgspec.Struct, array_like=True):
    """The first fields of an item of `/v1/versions`, which every release has."""

    version: int
    time: float
    update_counts: list[int]
    sum_digests: list[bytes]
    checksums: list[int]
    moves: object
    recipe: object
    quorum: int

    def __post_init__(self) -> None:
        self.moves = self.recipe = None  # A restore or an upgrade may rewrite these.


class Backup(msgspec.Struct, frozen=True):
    path: str
    branch_index: int
    start_time: float
    end_time: float
    version: int


class Branch(msgspec.Struct):
    """The cluster's history from its creation or from a restore, until the next restore."""

    start_time: float = 0.0
    backup: Backup | None = None
    versions: dict[int, Version] = {}
    """Those of `backup` included."""
    slice_crcs: dict[int, dict[int, int]] = {}
    """By version and slice size. A version is absent if its weights could not be read."""
    lost_versions: set[int] = set()
    """Those that a later read found missing or different."""
    staged_digests: list[bytes] | None = None
    """Known only for the last branch."""

    @property
    def head(self) -> int:
        return len(self.versions)


@dataclass
class Update:
    name: str
    time: float
    base_version: int
    base_crc: int
    shell_count: int
    shell_bounds: list[int]
    payload: bytes
    verdicts: list[tuple[float, str]] = field(default_factory=list)


class AgentRecord:
    def __init__(self, directory: Path, model_name: str = DEFAULT_MODEL_NAME) -> None:
        self.name = directory.stem
        self.forecasts = read_forecasts(directory, model_name)
        directory = get_model_directory(directory, model_name)
        self.events = read_json_lines(directory / "events.jsonl")
        self.final_state = json.loads((directory / "final.json").read_text())
        self.updates: dict[int, Update] = {}
        self._directory = directory
        for event in self.events:
            sequence = event.get("sequence", 0)
            if event["kind"] == "update" and sequence <= self.final_state["sequence"]:
                self.updates[sequence] = Update(
                    f"update {sequence} of {self.name}",
                    event["time"],
                    event["base_version"],
                    event["base_crc"],
                    event["shell_count"],
                    event["shell_bounds"],
                    (directory / f"payload-{sequence}").read_bytes(),
                )
            elif event.get("verdict"):
                self.updates[sequence].verdicts.append((event["time"], event["verdict"]))

    def read_vector(self, name: str) -> NDArray[np.int32]:
        return np.frombuffer(zlib.decompress((self._directory / name).read_bytes()), "<i4")


def read_records(directory: Path) -> tuple[list[Branch], list[AgentRecord]]:
    branches = msgspec.json.decode((directory / RECORD_FILE_NAME).read_bytes(), type=list[Branch])
    return branches, [AgentRecord(path) for path in sorted(directory.glob("*.record"))]
