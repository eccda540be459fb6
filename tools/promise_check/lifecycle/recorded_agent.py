"""Runs `sparsefed device DIRECTORY ...` of any release, and records its replies and updates."""

import functools
import json
import sys
import time
import zlib
from pathlib import Path
from typing import Any

from sparsefed.cli.main import main
from sparsefed.device import observer
from sparsefed.protocol import framing

_decode_reply = framing.decode_reply
_DIRECTORY = Path(sys.argv[2]).with_suffix(".record")


def _write_event(kind: str, **fields: object) -> None:
    with (_DIRECTORY / "events.jsonl").open("a") as file:
        file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")


def _record_reply(message: Any, data: bytes) -> object:
    reply = _decode_reply(data)
    header, verdict = getattr(message, "pending", message), reply.verdict and reply.verdict.name
    if header and (offer := getattr(reply, "model_offer", None)):
        verdict = "ACKNOWLEDGED" if offer.is_pending_acknowledged else "REFUSED"
    _write_event(
        "reply",
        sequence=message.sequence,
        verdict=verdict,
        charged_bytes=reply.charged_bytes,
        daily_bytes=reply.daily_bytes,
    )
    return reply


class _RecordingObserver(observer.LoggingObserver):
    """A kill before an update is saved reuses its sequence, so the last file of a name counts."""

    def record_change(self, sequence: int, change: Any) -> None:
        data = zlib.compress(change.astype("<i4").tobytes(), 1)
        (_DIRECTORY / f"change-{sequence}").write_bytes(data)

    def record_update(self, header: Any, payload: bytes) -> None:
        (_DIRECTORY / f"payload-{header.sequence}").write_bytes(payload)
        _write_event(
            "update",
            sequence=header.sequence,
            base_version=header.base_version,
            shell_count=header.shell_count,
        )

    def record_request(self, message: Any, payload: bytes) -> None:
        # The observer is not told about a reply that offers another model.
        vars(framing)["decode_reply"] = functools.partial(_record_reply, message)

    def record_activation(self, version: int, shell_count: int, lattice: Any) -> None:
        _write_event("activation", version=version, size=len(lattice), crc=zlib.crc32(lattice))
        super().record_activation(version, shell_count, lattice)

    def record_epoch(self, epoch_id: int) -> None:
        _write_event("epoch", epoch_id=epoch_id)
        super().record_epoch(epoch_id)

    def record_retirement(self, residual: Any, acknowledged_update: object) -> None:
        (_DIRECTORY / "retired").write_bytes(zlib.compress(residual.astype("<i4").tobytes()))
        _write_event("retirement")

    def record_state_loss(self, name: str, cause: str) -> None:
        _write_event("loss", name=name, cause=cause)
        super().record_state_loss(name, cause)


vars(observer)["LoggingObserver"] = _RecordingObserver
sys.exit(main())
