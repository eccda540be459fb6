import pytest

from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.protocol.messages import (
    Action,
    CheckIn,
    Part,
    PartialDownload,
    Reply,
    ShellProgress,
    UpdateHeader,
    Verdict,
)

SHELLS = (ShellProgress(4), ShellProgress(0, PartialDownload(0, 4, 9)))
PARTS = (Part(0, 1, 2, 3, 4, 5, 6),)


@pytest.mark.parametrize(
    ("message", "encoding"),
    [
        (UpdateHeader(0, 127, 128, 2**63 - 1, b"ab"), "00 7f 8001 ffffffffffffffff7f 02 6162"),
        (
            CheckIn(1, None, 2, 300, 0, 0, SHELLS, False, 80),
            "01 00 02 ac02 00 00 02 0104 06000103000409 03 00 50",
        ),
        (
            Reply(
                1.0, 1, 2, 3, 4, 5, 6, 2.0, 0.0, Action.UPLOAD, verdict=Verdict.REFUSED, parts=PARTS
            ),
            "000000000000f03f 010203040506 0000000000000040 0000000000000000 "
            "15 02 02 01 0700010203040506",
        ),
    ],
    ids=["update_header", "check_in", "reply"],
)
def test_the_wire_format_is_stable(message, encoding):
    assert encode_record(message) == bytes.fromhex(encoding)
    assert decode_record(type(message), bytes.fromhex(encoding)) == message


@pytest.mark.parametrize("value", [-1, 2**63])
def test_an_integer_out_of_range_is_not_encoded(value):
    with pytest.raises(ValueError, match=f"{value} is not in"):
        encode_record(ShellProgress(value))
