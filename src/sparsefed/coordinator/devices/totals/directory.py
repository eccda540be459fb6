"""What rarely changes between scans: each device's site and ID, and whether it was replaced."""

import unicodedata
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.erasure import ERASED_SITE
from sparsefed.coordinator.devices.records import Enrollment, decode_enrollment
from sparsefed.coordinator.devices.summary_row import REVOKED, hash_site
from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.coordinator.devices.totals.device_ids import SEPARATOR, read_device_ids
from sparsefed.coordinator.devices.totals.kernel import REPLACED_SITE

# Unicode has no decomposition for these letters.
_BASE_LETTERS = str.maketrans(
    {"\N{LATIN SMALL LETTER DOTLESS I}": "i", "ø": "o", "ł": "l", "đ": "d", "ð": "d", "ħ": "h"}
    | {"æ": "ae", "œ": "oe", "þ": "th"}
)


class DeviceDirectory:
    """It belongs to one load of the table, because a restore can issue a number again."""

    def __init__(self, load_id: int = 0) -> None:
        self.load_id = load_id
        self.site_names: list[str] = []
        self.site_indices: dict[str, int] = {}
        self.device_sites = np.zeros(0, np.uint32)
        """By number, an index into `site_names`."""
        self.id_count = 0
        """The devices that `match_ids` searches."""
        self._site_hashes = np.zeros(1, np.uint64)
        self._indices_by_hash: dict[int, int] = {}
        self._is_replaced = np.zeros(0, np.bool_)
        self._id_chunks: list[bytes] = []

    def resize(self, device_count: int) -> None:
        if (count := device_count - len(self.device_sites)) > 0:
            self.device_sites = np.pad(self.device_sites, (0, count))
            self._is_replaced = np.pad(self._is_replaced, (0, count))

    def find_sites(self, table: RecordTable, start: int, rows: NDArray[Any]) -> NDArray[np.uint32]:
        """Return the site index of each row from the number `start` on, or `REPLACED_SITE`."""
        sites, hashes = self.device_sites[start : start + len(rows)], rows["site_hash"]
        if len(changed := np.flatnonzero(self._site_hashes.take(sites) != hashes)):
            sites[changed] = self._resolve_sites(table, start + changed, hashes[changed])
        is_replaced = self._is_replaced[start : start + len(rows)]
        if len(revoked := np.flatnonzero(rows["flags"] & REVOKED)):
            # An erased device is left out like a replaced one.
            is_replaced[revoked] |= hashes[revoked] == np.uint64(hash_site(ERASED_SITE))
            revoked = revoked[~is_replaced[revoked]]
            self._find_replacements(table, start + revoked, rows["id_hash"][revoked])
        return np.where(is_replaced, np.uint32(REPLACED_SITE), sites)

    def add_ids(self, table: RecordTable, count: int) -> None:
        """Read the next `count` IDs. Only a search for a part of an ID needs them."""
        ids = read_device_ids(table, range(self.id_count, self.id_count + count))
        if not b"".join(ids).isascii():
            ids = [_encode_text(item.decode()) for item in ids]
        self._id_chunks.append(SEPARATOR.join(ids).lower())
        self.id_count += len(ids)

    def match_ids(self, text: str) -> NDArray[np.bool_]:
        """Return for the first `id_count` devices whether their ID contains `text`."""
        pattern = _encode_text(text)
        matches = [_match_pattern(chunk, pattern) for chunk in self._id_chunks]
        return np.concatenate([np.zeros(0, np.bool_), *matches])

    def _resolve_sites(
        self, table: RecordTable, numbers: NDArray[np.intp], hashes: NDArray[np.uint64]
    ) -> NDArray[np.uint32]:
        distinct, first_indices, inverse = np.unique(hashes, True, True)
        indices = np.array([self._indices_by_hash.get(key, -1) for key in distinct.tolist()])
        unknown = np.flatnonzero(indices < 0)
        enrollments = _read_enrollments(table, numbers[first_indices[unknown]].tolist())
        for index, enrollment in zip(unknown.tolist(), enrollments, strict=True):
            # A device that has moved since its row was read names another site. Until the next
            # scan, that one stands in for the new site.
            indices[index] = self._add_site(enrollment.site)
        if len(unknown):
            self._site_hashes = np.fromiter(self._indices_by_hash, np.uint64)
        return indices.astype(np.uint32)[inverse]

    def _add_site(self, name: str) -> int:
        if name not in self.site_indices:
            self.site_indices[name] = self._indices_by_hash[hash_site(name)] = len(self.site_names)
            self.site_names.append(name)
        return self.site_indices[name]

    def _find_replacements(
        self, table: RecordTable, numbers: NDArray[np.intp], id_hashes: NDArray[np.uint32]
    ) -> None:
        """A replacement has the same ID as a revoked device, and a higher number."""
        indices, candidates = table.find_id_hashes(id_hashes.tolist())
        is_later = (candidates > numbers[indices]) & (candidates < len(self._is_replaced))
        earlier, later = numbers[indices[is_later]].tolist(), candidates[is_later].tolist()
        pairs = zip(_read_enrollments(table, earlier), _read_enrollments(table, later), strict=True)
        for number, (first, second) in zip(earlier, pairs, strict=True):
            self._is_replaced[number] |= first.device_id == second.device_id


def fold_text(text: str) -> str:
    """Return `text` without letter case and diacritics, so that "zurich" matches "Zürich"."""
    if text.isascii():
        return text.lower()
    letters = unicodedata.normalize("NFKD", text).casefold().translate(_BASE_LETTERS)
    return "".join(letter for letter in letters if not unicodedata.combining(letter))


def _encode_text(text: str) -> bytes:
    return fold_text(text).encode(errors="replace")


def _read_enrollments(table: RecordTable, numbers: list[int]) -> list[Enrollment]:
    return [decode_enrollment(row[1]) for row in table.read_rows(numbers) if row] if numbers else []


def _match_pattern(chunk: bytes, pattern: bytes) -> NDArray[np.bool_]:
    matches = np.full(chunk.count(SEPARATOR) + 1, not pattern)
    if pattern and pattern in chunk:
        ids = np.frombuffer(chunk, np.uint8)
        is_match = np.ones(len(ids) - len(pattern) + 1, np.bool_)
        for offset, byte in enumerate(pattern):
            is_match &= ids[offset : offset + len(is_match)] == byte
        matches[np.flatnonzero(ids == SEPARATOR[0]).searchsorted(np.flatnonzero(is_match))] = True
    return matches
