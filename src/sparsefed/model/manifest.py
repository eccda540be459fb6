"""The description of a model that devices and the coordinator share.

The flat parameter vector is ordered by shell: first the narrowest slice, then what each wider
slice adds. Every slice is therefore a prefix, and all tiers use one index space.
"""

import json
import math
from collections import Counter
from dataclasses import asdict, dataclass, field
from functools import cached_property
from itertools import pairwise
from typing import Any, Self

import numpy as np

from sparsefed.documents import parse_json
from sparsefed.errors import InputError

FORMAT_VERSION = 1
MAXIMUM_SHELL_COUNT = 3
MAXIMUM_PARAMETER_COUNT = 2**31 - 1
# The difference between any two lattice indices must fit in an int32.
MAXIMUM_INDEX_LIMIT = 2**30 - 1
MAXIMUM_AXIS_COUNT = 16
# With any index, a weight stays within the range of a float32.
MAXIMUM_SCALE = 1e20


def _is_integer(value: object, minimum: int, maximum: float = math.inf) -> bool:
    return type(value) is int and minimum <= value <= maximum


def _is_finite(value: object) -> bool:
    return isinstance(value, int | float) and math.isfinite(value)


@dataclass(frozen=True)
class TensorSpec:
    """One tensor of a model.

    Attributes:
        shape: The shape at full width.
        scaled_axes: The axes whose length is multiplied by the width and rounded up.
        first_shell: The tensor exists only in slices with more than this many shells.
        local: The tensor stays on the device and has no index in the flat vector.
        initial_scale: The standard deviation of the seeded uniform values of version 0.
        lattice_step: The distance between two adjacent published values of a weight.
        block_counts: For each axis, the number of equal blocks that are stacked along it, such as
            an LSTM's four gates. Each block is sliced by itself. Empty means one for each axis.
        initial_value: The mean of the seeded values of version 0. `None` means 0.
    """

    name: str
    shape: tuple[int, ...]
    scaled_axes: tuple[int, ...] = ()
    first_shell: int = 0
    local: bool = False
    initial_scale: float = 0.0
    lattice_step: float = 2.0**-8
    block_counts: tuple[int, ...] = ()
    initial_value: float | None = None

    def __post_init__(self) -> None:
        object.__setattr__(self, "shape", tuple(self.shape))
        object.__setattr__(self, "scaled_axes", tuple(self.scaled_axes))
        object.__setattr__(self, "block_counts", tuple(self.block_counts))
        rules = {
            "name must be a non-empty string": isinstance(self.name, str) and self.name != "",
            f"shape {self.shape} must hold positive integers": all(
                _is_integer(length, 1, MAXIMUM_PARAMETER_COUNT) for length in self.shape
            ),
            f"shape has {len(self.shape)} axes, more than {MAXIMUM_AXIS_COUNT}": (
                len(self.shape) <= MAXIMUM_AXIS_COUNT
            ),
            f"scaled_axes {self.scaled_axes} must be distinct axes of shape {self.shape}": (
                all(_is_integer(axis, 0, len(self.shape) - 1) for axis in self.scaled_axes)
                and len(set(self.scaled_axes)) == len(self.scaled_axes)
            ),
            f"first_shell {self.first_shell!r} must be a non-negative integer": _is_integer(
                self.first_shell, 0
            ),
            f"local {self.local!r} must be true or false": isinstance(self.local, bool),
            f"initial_scale {self.initial_scale!r} must be a non-negative number"
            f" up to {MAXIMUM_SCALE:g}": (
                _is_finite(self.initial_scale) and 0 <= self.initial_scale <= MAXIMUM_SCALE
            ),
            f"lattice_step {self.lattice_step!r} must be a positive number"
            f" up to {MAXIMUM_SCALE:g}": (
                _is_finite(self.lattice_step) and 0 < self.lattice_step <= MAXIMUM_SCALE
            ),
            f"block_counts {self.block_counts} must divide the lengths in {self.shape}": (
                len(self.block_counts) in (0, len(self.shape))
                and all(
                    _is_integer(count, 1) and _is_integer(length, 1) and length % count == 0
                    for count, length in zip(self.block_counts, self.shape, strict=False)
                )
            ),
            f"initial_value {self.initial_value!r} must be a number from -1e6 to 1e6": (
                self.initial_value is None
                or (_is_finite(self.initial_value) and abs(self.initial_value) <= 1e6)
            ),
        }
        _check_rules(f"tensor {self.name!r}", rules)

    def get_shape(self, width: float) -> tuple[int, ...]:
        """Return the shape in a slice of the given `width`."""
        return tuple(count * length for count, length in self.get_blocks(width))

    def get_blocks(self, width: float) -> list[tuple[int, int]]:
        """Return each axis's block count, and its block length in a slice of the given `width`."""
        counts = self.block_counts or (1,) * len(self.shape)
        return [
            (count, math.ceil(length // count * (width if axis in self.scaled_axes else 1)))
            for axis, (count, length) in enumerate(zip(counts, self.shape, strict=True))
        ]


@dataclass(frozen=True)
class Span:
    """The range [start, stop) of the flat vector that `shell` adds to `tensor`."""

    tensor: TensorSpec
    shell: int
    start: int
    stop: int


@dataclass(frozen=True)
class Manifest:
    """A model's tensors and widths.

    Attributes:
        widths: The width of each slice, in ascending order. Each adds one shell.
        seed: The seed of version 0.
        index_limit: Published lattice indices lie in [-index_limit, index_limit].
        attributes: JSON values for the model's trainer. The coordinator ignores them.
    """

    tensors: tuple[TensorSpec, ...]
    widths: tuple[float, ...] = (0.25, 0.5, 1.0)
    seed: int = 0
    index_limit: int = 31
    attributes: dict[str, Any] = field(default_factory=dict, hash=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "tensors", tuple(self.tensors))
        object.__setattr__(self, "widths", tuple(self.widths))
        self._check_fields()
        self._check_layout()

    def _check_fields(self) -> None:
        name_counts = Counter(tensor.name for tensor in self.tensors)
        repeated_names = [name for name, count in name_counts.items() if count > 1]
        rules = {
            f"tensor names {repeated_names} are repeated": not repeated_names,
            f"widths {self.widths} must be 1 to {MAXIMUM_SHELL_COUNT} ascending numbers"
            " in (0, 1]": (
                1 <= len(self.widths) <= MAXIMUM_SHELL_COUNT
                and all(map(_is_finite, self.widths))
                and all(low < high <= 1 for low, high in pairwise((0, *self.widths)))
            ),
            f"seed {self.seed!r} must be a non-negative integer": _is_integer(self.seed, 0),
            f"index_limit {self.index_limit!r} must be an integer from 1 to"
            f" {MAXIMUM_INDEX_LIMIT}": _is_integer(self.index_limit, 1, MAXIMUM_INDEX_LIMIT),
            "attributes must be a JSON object": isinstance(self.attributes, dict),
        }
        _check_rules("manifest", rules)

    def _check_layout(self) -> None:
        unused_names = [t.name for t in self.tensors if t.first_shell >= self.shell_count]
        rules = {
            f"first_shell of {unused_names} must be below {self.shell_count}": not unused_names,
            f"each of the widths {self.widths} must add parameters: declare scaled_axes,"
            " or use a single width": all(low < high for low, high in pairwise(self.shell_bounds)),
            f"{self.parameter_count} parameters exceed the limit of {MAXIMUM_PARAMETER_COUNT}": (
                self.parameter_count <= MAXIMUM_PARAMETER_COUNT
            ),
        }
        _check_rules("manifest", rules)

    @property
    def shell_count(self) -> int:
        return len(self.widths)

    @property
    def parameter_count(self) -> int:
        """The number of parameters that are trained and transmitted, at full width."""
        return self.shell_bounds[-1]

    @property
    def index_dtype(self) -> np.dtype[np.signedinteger[Any]]:
        """The type of a lattice index."""
        return np.dtype("<i1" if self.index_limit <= np.iinfo(np.int8).max else "<i4")

    @cached_property
    def spans(self) -> tuple[Span, ...]:
        """The non-empty spans, in flat order."""
        spans = []
        start = 0
        for shell in range(self.shell_count):
            for tensor in self.tensors:
                size = self._count_elements(tensor, shell) - self._count_elements(tensor, shell - 1)
                if size:
                    spans.append(Span(tensor, shell, start, start + size))
                    start += size
        return tuple(spans)

    @cached_property
    def shell_bounds(self) -> tuple[int, ...]:
        """Element n is the length of a slice of n shells."""
        return tuple(
            max((span.stop for span in self.spans if span.shell < shell_count), default=0)
            for shell_count in range(self.shell_count + 1)
        )

    def _count_elements(self, tensor: TensorSpec, widest_shell: int) -> int:
        if tensor.local or widest_shell < tensor.first_shell:
            return 0
        return math.prod(tensor.get_shape(self.widths[widest_shell]))

    def to_json(self) -> str:
        fields = asdict(self)
        for tensor in fields["tensors"]:
            # Earlier releases refuse these keys, rightly so only if a model uses them.
            for name in ("block_counts", "initial_value"):
                if tensor[name] == getattr(TensorSpec, name):
                    del tensor[name]
        return json.dumps({"format_version": FORMAT_VERSION, **fields}, indent=2)

    @classmethod
    def from_json(cls, text: str | bytes) -> Self:
        """Parse and validate a manifest. Raises InputError."""
        try:
            fields = parse_json(text)
        except InputError as error:
            raise InputError(f"manifest: not valid JSON: {error}") from error
        if not isinstance(fields, dict) or not isinstance(fields.get("tensors"), list):
            raise InputError('manifest: expected a JSON object with a list of "tensors"')
        if (format_version := fields.pop("format_version", FORMAT_VERSION)) != FORMAT_VERSION:
            raise InputError(f"manifest: format_version {format_version!r} is not {FORMAT_VERSION}")
        try:
            return cls(tuple(TensorSpec(**tensor) for tensor in fields.pop("tensors")), **fields)
        except TypeError as error:
            raise InputError(f"manifest: missing, unknown or mistyped key: {error}") from error


def _check_rules(subject: str, rules: dict[str, bool]) -> None:
    for message, holds in rules.items():
        if not holds:
            raise InputError(f"{subject}: {message}")
