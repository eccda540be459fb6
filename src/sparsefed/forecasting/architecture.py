"""The forecaster's configuration, layer sizes and manifest."""

import bisect
import itertools
import math
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from typing import NamedTuple

from sparsefed.errors import InputError
from sparsefed.forecasting.designs import DEFAULT_FORMAT, DESIGNS, Design
from sparsefed.forecasting.quantiles.correction import create_correction_tensors
from sparsefed.forecasting.series import create_blank_series
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.shared_network import create_surge_tensors
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.telemetry.tables import normalize_name

MINIMUM_PARAMETER_COUNT = 15_000
MAXIMUM_PARAMETER_COUNT = 16_250_000
MAXIMUM_COLUMN_COUNT = 64
WIDTHS = (0.25, 0.5, 1.0)
KERNEL_SIZES = (2, 2, 2)
"""Each layer's stride equals its kernel size, so the window has their product of rows."""

# Each outer shell's heads are multiplied by this once more.
OUTER_GAIN = 0.5

CORRECTION_SHARE = 0.3
"""The most that the quantile branch takes of the network's weights in shell 0."""

FINE_LATTICE_FACTOR = 256
"""A downlink that publishes real values needs a lattice with this many points per default step."""


class Scales(NamedTuple):
    """Initial standard deviations and lattice steps, times the square root of the fan-in.

    Coarse steps carry the most per downlink byte.
    """

    first_layer: float = 0.55
    hidden: float = 1.2
    head: float = 0.0
    first_layer_step: float = 1.4  # This and the next are relative to the deviation.
    hidden_step: float = 0.55
    head_step: float = 0.55


NARROW_SCALES = Scales(first_layer=0.17, head=2.2, first_layer_step=3.2, head_step=0.33)
"""Of shell 0 from format 3 on. With random heads, the kernels learn from the first version on."""
_NARROW_SCALES_FORMAT = 3


class Multipliers(NamedTuple):
    """Factors that give the most useful weights the largest gradients, which top-k selects."""

    first_layer: float = 2.5
    head: float = 2.0


DEFAULT_MULTIPLIERS = Multipliers()
SGD_MULTIPLIERS = Multipliers(6.5, 1.8)
"""A server optimizer that does not normalize each weight's step learns faster with these."""


@dataclass(frozen=True)
class ForecasterConfig:
    """What the forecaster reads and predicts. It is stored in the manifest's attributes."""

    parameter_count: int = 162_500
    target_column: str = "downlink_mbps"
    feature_columns: tuple[str, ...] = ("downlink_mbps", "client_count")
    horizon_steps: int = 3
    forecaster_format: int = DEFAULT_FORMAT
    """Selects the inputs and the constant factors, without which weights have no meaning."""
    multipliers: Multipliers = DEFAULT_MULTIPLIERS
    target_scale: float | None = None
    """The load, in the target's unit, below which differences hardly matter."""

    def __post_init__(self) -> None:
        # The telemetry reader knows a column only by its normalized name.
        feature_columns = tuple(map(normalize_name, self.feature_columns))
        object.__setattr__(self, "feature_columns", feature_columns)
        object.__setattr__(self, "target_column", normalize_name(self.target_column))
        object.__setattr__(self, "multipliers", Multipliers(*self.multipliers))
        if not MINIMUM_PARAMETER_COUNT <= self.parameter_count <= MAXIMUM_PARAMETER_COUNT:
            raise InputError(
                f"parameter_count must be between {MINIMUM_PARAMETER_COUNT:,} and "
                f"{MAXIMUM_PARAMETER_COUNT:,}, not {self.parameter_count:,}"
            )
        if self.forecaster_format not in [*DESIGNS]:
            raise InputError(
                f"forecaster_format {self.forecaster_format} is not one of {[*DESIGNS]}; a later "
                "format needs a later release of sparsefed"
            )
        if self.horizon_steps < 1:
            raise InputError(f"horizon_steps must be at least 1, not {self.horizon_steps}")
        if self.target_scale is not None and not 1e-30 <= self.target_scale <= 1e30:
            raise InputError(f"target_scale must be from 1e-30 to 1e30, not {self.target_scale}")
        if len(self.columns) > MAXIMUM_COLUMN_COUNT:
            raise InputError(
                f"the forecaster reads at most {MAXIMUM_COLUMN_COUNT} columns, but target_column "
                f"and feature_columns name {len(self.columns)}"
            )

    @property
    def columns(self) -> tuple[str, ...]:
        """The telemetry columns that are read, with the target first."""
        return tuple(dict.fromkeys([self.target_column, *self.feature_columns]))

    @property
    def design(self) -> Design:
        design = DESIGNS[self.forecaster_format]
        return replace(design, target_scale=self.target_scale or design.target_scale)

    @classmethod
    def from_manifest(cls, manifest: Manifest) -> "ForecasterConfig":
        if "forecaster" not in manifest.attributes:
            raise InputError("the manifest describes a custom model, not the built-in forecaster")
        return cls(
            **manifest.attributes["forecaster"],
            forecaster_format=manifest.attributes.get("forecaster_format", 0),
            target_scale=manifest.attributes.get("target_scale"),
        )


def create_manifest(
    config: ForecasterConfig, seed: int = 0, has_fine_lattice: bool = False
) -> Manifest:
    """Return the manifest of the largest network with at most `config.parameter_count` weights."""
    factor = FINE_LATTICE_FACTOR if has_fine_lattice else 1
    series = create_blank_series(config.design, len(config.columns))
    channel_count, context_count = len(series.channels), len(series.context)
    branches = []
    if config.design.has_surge_network:
        branches += create_surge_tensors(create_examples(series), config.parameter_count, factor)
    sizing = _Sizing(channel_count, context_count)
    layer_sizes = sizing.choose_layer_sizes(config.parameter_count - _count_weights(branches))
    if config.design.has_quantile_branch:
        # Shell 0 sets the smallest budget and the speed of learning, so it must not grow.
        narrow_count = sizing.count_parameters(layer_sizes, shell_count=1)
        correction = create_correction_tensors(
            len(config.columns), int(CORRECTION_SHARE * narrow_count), factor
        )
        sizing = sizing.limit_narrow_shell(layer_sizes, narrow_count - _count_weights(correction))
        branches += correction
        layer_sizes = sizing.choose_layer_sizes(config.parameter_count - _count_weights(branches))
    tensors = _create_tensors(sizing, layer_sizes, factor, config)
    attributes = asdict(config) | {
        "feature_columns": [*config.feature_columns],
        "multipliers": [*config.multipliers],
    }
    # An earlier agent fails on an unknown key in "forecaster" before it can refuse the format.
    outer_attributes = {
        name: value
        for name in ("forecaster_format", "target_scale")
        if (value := attributes.pop(name))
    }
    return Manifest(
        tensors=(*tensors, *branches),
        widths=WIDTHS,
        seed=seed,
        index_limit=31 if factor == 1 else 127 * factor,
        attributes=outer_attributes | {"forecaster": attributes},
    )


def get_kernel_name(layer: int, shell: int) -> str:
    return f"layer{layer}.shell{shell}.kernel"


def get_context_name(shell: int) -> str:
    return f"layer0.shell{shell}.context"


def get_head_name(layer: int, shell: int) -> str:
    return f"layer{layer}.shell{shell}.head"


def has_zero_outer_heads(manifest: Manifest) -> bool:
    """Return whether the outer shells of a seeded version 0 add nothing to the output."""
    blocks = itertools.product(range(len(KERNEL_SIZES)), range(1, len(WIDTHS)))
    names = set(itertools.starmap(get_head_name, blocks))
    heads = (tensor for tensor in manifest.tensors if tensor.name in names)
    return not any(head.initial_scale or head.initial_value for head in heads)


def compute_kernel_gain(layer: int, output_count: int, multipliers: Multipliers) -> float:
    """Return the constant factor on a kernel.

    With `compute_head_gain`, it makes one learning rate suit every model size (the maximal update
    parametrization).
    """
    return multipliers.first_layer * math.sqrt(output_count / 32) if layer == 0 else 1.0


def compute_head_gain(shell: int, output_count: int, multipliers: Multipliers) -> float:
    """Return the constant factor on a head."""
    return multipliers.head * OUTER_GAIN**shell / math.sqrt(output_count)


def _count_weights(tensors: Sequence[TensorSpec]) -> int:
    return sum(math.prod(tensor.shape) for tensor in tensors)


@dataclass(frozen=True)
class _Sizing:
    channel_count: int
    context_count: int
    narrow_size: int = MAXIMUM_PARAMETER_COUNT
    """The most outputs of a layer in shell 0."""

    def list_kernel_shapes(
        self, layer_sizes: Sequence[int]
    ) -> list[tuple[int, int, tuple[int, int, int]]]:
        """Return `(layer, shell, (outputs, inputs, kernel_size))`; a shell reads no wider shell."""
        shapes = []
        input_counts = [self.channel_count] * len(WIDTHS)
        for layer, (size, kernel_size) in enumerate(zip(layer_sizes, KERNEL_SIZES, strict=True)):
            bounds = [round(size * width) for width in WIDTHS]
            bounds[0] = min(bounds[0], self.narrow_size)
            for shell, (start, stop) in enumerate(itertools.pairwise([0, *bounds])):
                shapes.append((layer, shell, (stop - start, input_counts[shell], kernel_size)))
            input_counts = bounds
        return shapes

    def count_parameters(self, layer_sizes: Sequence[int], shell_count: int = len(WIDTHS)) -> int:
        return sum(
            math.prod(shape) + shape[0] * (1 + self.context_count * (layer == 0))
            for layer, shell, shape in self.list_kernel_shapes(layer_sizes)
            if shell < shell_count
        )

    def choose_layer_sizes(self, parameter_count: int) -> tuple[int, ...]:
        layer_count = len(KERNEL_SIZES)
        uniform_size = bisect.bisect(
            range(parameter_count),
            parameter_count,
            key=lambda size: self.count_parameters([size] * layer_count),
        )
        # Slightly unequal layers come much closer to the requested count than equal ones.
        nearby = itertools.product(range(uniform_size - 3, uniform_size + 3), repeat=layer_count)
        fitting = (sizes for sizes in nearby if self.count_parameters(sizes) <= parameter_count)
        return max(fitting, key=self.count_parameters)

    def limit_narrow_shell(self, layer_sizes: Sequence[int], parameter_count: int) -> "_Sizing":
        """Return a sizing whose shell 0 has at most `parameter_count` weights, or one channel."""
        wide_sizes = [2 * size for size in layer_sizes]
        narrow_size = bisect.bisect(
            range(1, max(layer_sizes) // 2),
            parameter_count,
            key=lambda size: replace(self, narrow_size=size).count_parameters(wide_sizes, 1),
        )
        return replace(self, narrow_size=max(narrow_size, 1))


def _create_tensors(
    sizing: _Sizing,
    layer_sizes: Sequence[int],
    lattice_factor: int,
    config: ForecasterConfig,
) -> list[TensorSpec]:
    tensors, context_count = [], sizing.context_count
    for layer, shell, shape in sizing.list_kernel_shapes(layer_sizes):
        is_narrow = shell == 0 and config.forecaster_format >= _NARROW_SCALES_FORMAT
        scales = Scales(*NARROW_SCALES) if is_narrow else Scales()
        output_count, fan_in = shape[0], shape[1] * shape[2]
        shapes: dict[str, tuple[int, ...]] = {get_kernel_name(layer, shell): shape}
        if layer == 0:
            if context_count:
                shapes[get_context_name(shell)] = output_count, context_count
            fan_in += context_count
            scale = (
                scales.first_layer
                / math.sqrt(fan_in)
                / compute_kernel_gain(layer, output_count, config.multipliers)
            )
            step = scales.first_layer_step * scale
        else:
            scale = scales.hidden / math.sqrt(fan_in)
            # Many weights of a wide layer move together, so each must move less.
            step = scales.hidden_step * scale * math.sqrt(128 / max(fan_in, 128))
        head_step = scales.head_step / math.sqrt(output_count)
        tensors += [
            *(
                TensorSpec(
                    name,
                    tensor_shape,
                    first_shell=shell,
                    initial_scale=scale,
                    lattice_step=step / lattice_factor,
                )
                for name, tensor_shape in shapes.items()
            ),
            TensorSpec(
                get_head_name(layer, shell),
                (output_count,),
                first_shell=shell,
                initial_scale=scales.head / math.sqrt(output_count),
                lattice_step=head_step / lattice_factor,
            ),
        ]
    return tensors
