"""A socket filter with which the kernel drops a share of the connections before they exist.

An agent's ClientHello is the last packet of TCP's handshake, so the listening socket's filter sees
it. A dropped one leaves no connection to accept, and the device's kernel sends it again later.
The program is classic BPF, which needs no privilege. Its input starts at the TCP header, and a read
past the end drops the packet. See `Documentation/networking/filter.rst` of Linux.
"""

import contextlib
import ctypes
import socket
import struct
from pathlib import Path

from sparsefed.protocol.priority import DEFERRABLE_EXTENSION

_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_SYN_COOKIES_PATH = Path("/proc/sys/net/ipv4/tcp_syncookies")
# A SYN cookie rounds a smaller segment size up, and a small budget reserves nothing for that.
_MINIMUM_COOKIE_SEGMENT_BYTES = {socket.AF_INET: 536, socket.AF_INET6: 1_220}

# Operation codes of linux/bpf_common.h. A load is at the offset `k`, or if indexed at X + `k`.
_LOAD_WORD, _LOAD_BYTE, _LOAD_LENGTH = 0x20, 0x30, 0x80
_LOAD_INDEXED = {4: 0x40, 2: 0x48, 1: 0x50}
_ADD, _SUBTRACT, _AND, _SHIFT_RIGHT, _RETURN = 0x04, 0x14, 0x54, 0x74, 0x06
_COPY_TO_X, _COPY_FROM_X = 0x07, 0x87
_IS_EQUAL, _IS_GREATER, _IS_AT_LEAST, _HAS_BITS = 0x15, 0x25, 0x35, 0x45
_WITH_X = 0x08
_RANDOM_OFFSET = 0xFFFF_F038

_DATA_OFFSET_INDEX, _FLAGS_INDEX, _OPTIONS_INDEX = 12, 13, 20
_FIN, _SYN, _RST = 1, 2, 4
_SEGMENT_SIZE_OPTION = 0x0204_0000  # Linux sends it first.
_HANDSHAKE_RECORD = 0x1603
_SESSION_ID_INDEX = 43
# OpenSSL puts ALPN fifth or sixth. A later one only means that the gateway accepts the connection.
_EXTENSION_COUNT = 8

_Program = list[tuple[int, int, int, int]]
"""Of each instruction: the code, the instructions to skip if true and if false, and `k`."""

_PASS: _Program = [(_RETURN, 0, 0, 0xFFFF_FFFF)]
_DROP: _Program = [(_RETURN, 0, 0, 0)]


def attach_filter(server_socket: socket.socket, syn_share: float, deferrable_share: float) -> None:
    """Let only these shares of the SYNs and of the deferrable ClientHellos pass, or raise OSError.

    Dropped ClientHellos fill the table of half-open connections, so none is without SYN cookies.
    """
    check_syn, check_others = _emit_sampling(syn_share), _PASS
    if deferrable_share < 1 and int(_SYN_COOKIES_PATH.read_text("ascii")):
        check_syn = _emit_segment_check(server_socket.family) + check_syn
        check_others = _emit_hello_check(deferrable_share)
    program = _emit(_LOAD_BYTE, _FLAGS_INDEX) + _run_if(_HAS_BITS, _SYN, check_syn) + check_others
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in program))
    argument = struct.pack("HP", len(program), ctypes.addressof(code))
    server_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, argument)


def detach_filter(any_socket: socket.SocketType) -> None:
    """An accepted socket inherits the filter, and must lose it before it sends anything."""
    with contextlib.suppress(OSError):
        any_socket.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)


def _emit_sampling(share: float) -> _Program:
    program = _emit(_LOAD_WORD, _RANDOM_OFFSET)
    return program + _run_if(_IS_GREATER, round(share * 0xFFFF_FFFF), _DROP) + _PASS


def _emit_segment_check(family: socket.AddressFamily) -> _Program:
    program = _emit(_LOAD_WORD, _OPTIONS_INDEX) + _emit(_SUBTRACT, _SEGMENT_SIZE_OPTION)
    return program + _run_unless(_IS_AT_LEAST, _MINIMUM_COOKIE_SEGMENT_BYTES[family], _DROP)


def _emit_hello_check(share: float) -> _Program:
    """The accumulator must hold TCP's flags."""
    program = _run_if(_HAS_BITS, _FIN | _RST, _PASS)
    program += _emit(_LOAD_BYTE, _DATA_OFFSET_INDEX) + _emit(_AND, 0xF0) + _emit(_SHIFT_RIGHT, 2)
    # The answer to a repeated SYN-ACK has no payload, and would establish the connection.
    program += (
        _emit(_COPY_TO_X) + _emit(_LOAD_LENGTH) + _run_unless(_IS_GREATER | _WITH_X, 0, _DROP)
    )
    program += _load_field(0, 2) + _run_unless(_IS_EQUAL, _HANDSHAKE_RECORD, _PASS)
    # The session id, the cipher suites, the compression methods, and the extensions' length.
    program += _skip_vector(_SESSION_ID_INDEX, 1) + _skip_vector(0, 2) + _skip_vector(0, 1)
    program += _emit(_COPY_FROM_X) + _emit(_ADD, 2) + _emit(_COPY_TO_X)
    header, content = struct.unpack(">II", DEFERRABLE_EXTENSION)
    check_names = _load_field(4, 4) + _run_unless(_IS_EQUAL, content, _PASS)
    check_names += _emit_sampling(share)
    check_extension = _load_field(0, 4) + _run_if(_IS_EQUAL, header, check_names)
    return program + _EXTENSION_COUNT * (check_extension + _skip_vector(2, 2)) + _PASS


def _emit(code: int, operand: int = 0) -> _Program:
    return [(code, 0, 0, operand)]


def _run_if(condition: int, operand: int, block: _Program) -> _Program:
    return [(condition, 0, len(block), operand), *block]


def _run_unless(condition: int, operand: int, block: _Program) -> _Program:
    return [(condition, len(block), 0, operand), *block]


def _load_field(offset: int, size: int) -> _Program:
    """Load `size` bytes from X + `offset`. A packet that ends earlier passes."""
    program = _emit(_LOAD_LENGTH) + _run_unless(_IS_AT_LEAST | _WITH_X, 0, _PASS)
    program += _emit(_SUBTRACT | _WITH_X) + _run_unless(_IS_AT_LEAST, offset + size, _PASS)
    return program + _emit(_LOAD_INDEXED[size], offset)


def _skip_vector(offset: int, length_bytes: int) -> _Program:
    """Move X past the vector whose length is at X + `offset`."""
    program = _load_field(offset, length_bytes) + _emit(_ADD | _WITH_X)
    return program + _emit(_ADD, offset + length_bytes) + _emit(_COPY_TO_X)
