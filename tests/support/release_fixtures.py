"""Extracts the archives of tools/write_release_fixtures.py, and moves their clusters to free ports.

This module edits the stored formats itself, because the product's writers would upgrade them.
"""

import json
import re
import shutil
import struct
from dataclasses import dataclass, replace
from pathlib import Path

import google_crc32c
import msgspec
import xxhash

from sparsefed.device.meter import load_meter_state
from sparsefed.device.observer import Observer
from sparsefed.device.state.anchors import read_anchor
from sparsefed.device.state.state_files import overwrite_record, write_state
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.local_cluster.ports import BLOCK_SIZE, reserve_port_block

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "compatibility" / "fixtures"

_PORT_PATTERN = re.compile(rb'(127\.0\.0\.1:|_port":|_port = )(\d{5})')
_FRAME_HEADER = struct.Struct("<Q")
# etcd's protobuf Record: the type, the CRC of all data so far, and the optional data with its size.
_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
_RECORD_PATTERN = re.compile(rb"(\x08.\x10)%b((?:\x1a%b)?)(.*)" % (_VARINT, _VARINT), re.DOTALL)
# etcd's snapshot file: the CRC of the data, and the data with its size.
_SNAPSHOT_PATTERN = re.compile(rb"\x08%b(\x12%b)(.*)" % (_VARINT, _VARINT), re.DOTALL)
# The checksummed metadata values with ports, in a put or a stored pair: key, size and magic.
_VALUE_PATTERN = re.compile(
    rb"(cluster/(?:membership|last-backup)).{0,16}?[\x12\x2a](%b)\xc1\x96\x5a\x02" % _VARINT,
    re.DOTALL,
)


@dataclass(frozen=True)
class _OriginRecord:
    anchor_change_nanoseconds: int


def extract_fixture(name, directory):
    """Return the values that the release reported for the state that is now in `directory`."""
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{name}.tar.xz", directory)
    # An upgrade does not copy the state, but the extraction does, which costs a device its meter.
    for path in directory.glob("*/state/anchor"):
        storage = DirectoryStorage(path.parent)
        write_state(storage, "origin", _OriginRecord(path.stat().st_ctime_ns))
        if (meter := load_meter_state(storage, Observer())).anchor:
            anchor = read_anchor(storage, meter.anchor.index)
            overwrite_record(storage, "meter", replace(meter, anchor=anchor))
    return json.loads((directory / "expected.json").read_bytes())


def move_to_free_ports(directory):
    """Replace each stored port. All ports have five digits, so no offset or size changes."""
    config_path = directory / "cluster" / "cluster.toml"
    ports = {}
    for node in msgspec.toml.decode(config_path.read_bytes())["nodes"]:
        first_port = reserve_port_block()
        ports |= {node["device_port"] + index: first_port + index for index in range(BLOCK_SIZE)}

    def replace_ports(data):
        data = _PORT_PATTERN.sub(lambda match: b"%b%d" % (match[1], ports[int(match[2])]), data)
        return _update_value_checksums(data)

    for path in [config_path, *directory.rglob("credential.json"), *directory.rglob("snap/db")]:
        path.write_bytes(replace_ports(path.read_bytes()))
    for path in directory.rglob("membership.json"):
        path.write_bytes(_update_json_checksum(replace_ports(path.read_bytes())))
    for path in directory.rglob("*.snap"):
        header, content = _SNAPSHOT_PATTERN.match(replace_ports(path.read_bytes())).groups()
        path.write_bytes(b"\x08" + _encode_varint(google_crc32c.value(content)) + header + content)
    for path in directory.rglob("*.wal"):
        path.write_bytes(b"".join(_update_log_checksums(replace_ports(path.read_bytes()))))


def _update_value_checksums(data):
    result = bytearray(data)
    for match in _VALUE_PATTERN.finditer(data):
        size = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(match[2]))
        content = data[match.end() + 8 : match.end(2) + size]
        checksum = xxhash.xxh3_64_digest(content, xxhash.xxh3_64_intdigest(match[1]))
        result[match.end() : match.end() + 8] = checksum
    return bytes(result)


def _update_json_checksum(data):
    fields = msgspec.json.decode(data)
    del fields["checksum"]
    checksum = xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))
    return msgspec.json.encode(fields | {"checksum": checksum})


def _update_log_checksums(data):
    """Yield the frames of an etcd log. A header's top byte has the padding to a multiple of 8."""
    offset = checksum = 0
    while size := _FRAME_HEADER.unpack_from(data, offset)[0] % 2**56:
        offset += _FRAME_HEADER.size
        prefix, data_header, content = _RECORD_PATTERN.match(data, offset, offset + size).groups()
        offset += size + -size % 8
        checksum = google_crc32c.extend(checksum, content)
        record = prefix + _encode_varint(checksum) + data_header + content
        padding = -len(record) % 8
        header = len(record) | (padding and (0x80 | padding) << 56)
        yield _FRAME_HEADER.pack(header) + record + bytes(padding)


def _encode_varint(number):
    high_bits, low_bits = divmod(number, 0x80)
    return bytes([0x80 | low_bits]) + _encode_varint(high_bits) if high_bits else bytes([low_bits])
