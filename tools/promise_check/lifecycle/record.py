"""What a run has recorded about the cluster and each agent. Times are monotonic seconds."""

import json
import zlib
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from .agents import read_json_lines

RECORD_FILE_NAME = "cluster.json"
_NEVER = 1e18


class Version(msgspec.Struct):
    shell_bounds: tuple[int, ...]
    update_counts: list[int]
    sum_digests: list[bytes]
    checksums: dict[int, int]
    """The CRC-32 of each slice, by its size. Empty if the model was replaced before the read."""


class ClusterRecord(msgspec.Struct):
    """A run has at most one restore, and after it at most one new model."""

    versions: dict[int, Version] = {}
    lost_versions: dict[int, Version] = {}
    """Those that were read before the restore."""
    staged_digests: list[bytes] = []
    backup_time: float = _NEVER
    backup_version: int = 0
    restore_time: float = _NEVER
    model_version: int = 0
    old_shell_bounds: tuple[int, ...] = ()

    @property
    def is_restored(self) -> bool:
        return self.restore_time < _NEVER


@dataclass
class Update:
    name: str
    time: float
    base_version: int
    shell_count: int
    payload: bytes
    verdicts: list[tuple[float, str]] = field(default_factory=list)


class AgentRecord:
    def __init__(self, directory: Path) -> None:
        self.name = directory.stem
        self.events = read_json_lines(directory / "events.jsonl")
        self.forecasts = read_json_lines(directory / "forecasts.jsonl")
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
                    event["shell_count"],
                    (directory / f"payload-{sequence}").read_bytes(),
                )
            elif event.get("verdict"):
                self.updates[sequence].verdicts.append((event["time"], event["verdict"]))

    def read_vector(self, name: str) -> NDArray[np.int32]:
        return np.frombuffer(zlib.decompress((self._directory / name).read_bytes()), "<i4")
