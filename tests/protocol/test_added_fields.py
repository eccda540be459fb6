"""Records of two releases, of which the later has more fields."""

from dataclasses import dataclass

from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.protocol.messages import Reason


@dataclass(frozen=True)
class Item:
    size: int


@dataclass(frozen=True)
class Message:
    items: tuple[Item, ...]
    reason: Reason = Reason.NONE


@dataclass(frozen=True)
class LaterItem:
    size: int
    name: str = ""


@dataclass(frozen=True)
class LaterMessage:
    items: tuple[LaterItem, ...]
    reason: int = 0
    extra: LaterItem | None = None


def test_reader_skips_unknown_fields_at_every_depth():
    later = LaterMessage((LaterItem(1, "é"), LaterItem(2)), 99, LaterItem(3))
    assert decode_record(LaterMessage, encode_record(later)) == later
    message = decode_record(Message, encode_record(later))
    assert message == Message((Item(1), Item(2)), 99)
    assert message.reason.name == "UNKNOWN_99"


def test_field_at_its_default_costs_no_bytes():
    encoded = encode_record(Message((Item(1),)))
    assert decode_record(LaterMessage, encoded) == LaterMessage((LaterItem(1),))
    assert encode_record(LaterMessage((LaterItem(1),))) == encoded
