"""Pretrains the quantile branch, and writes the file that the package ships.

    python -m tools.pretraining src/sparsefed/forecasting/quantiles/pretrained.bin

It uses a GPU if there is one. With several `--sizes`, each file's name ends with its size.
"""

import argparse
import multiprocessing
import os
import time
from itertools import chain
from pathlib import Path

import torch
from torch import nn
from torch.nn import functional

from sparsefed.forecasting.quantiles import outputs, pretrained
from tools.pretraining.examples import CHUNK_ROW_COUNT, draw_chunk

VALIDATION_CHUNK_COUNT = 16
LABEL_COUNT = 5
BATCH_SIZE = 16_384
SHIPPED_SIZE = f"{pretrained.FEATURE_COUNT}x{pretrained.BLOCK_COUNT}"


class Network(nn.Module):
    """One member of `sparsefed.forecasting.quantiles.pretrained`."""

    def __init__(self, input_count: int, width: int, block_count: int) -> None:
        super().__init__()
        self.embedding = nn.Linear(input_count, width)
        self.expansions = nn.ModuleList(nn.Linear(width, 4 * width) for _ in range(block_count))
        self.projections = nn.ModuleList(nn.Linear(4 * width, width) for _ in range(block_count))
        self.head = nn.Linear(width, outputs.OUTPUT_COUNT)
        for layer in (*self.projections, self.head):
            nn.init.zeros_(layer.weight)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        with torch.autocast("cuda", torch.bfloat16, enabled=inputs.is_cuda):
            states = self.embedding(inputs).float()
            for expansion, projection in zip(self.expansions, self.projections, strict=True):
                states = states + projection(expansion(normalize_states(states)).relu())
        return self.head(normalize_states(states))

    def encode_layers(self) -> bytes:
        blocks = chain(*zip(self.expansions, self.projections, strict=True))
        layers = self.embedding, *blocks, self.head
        weights = torch.cat([torch.column_stack([x.weight, x.bias]).flatten() for x in layers])
        integers = (weights.detach() / pretrained.WEIGHT_UNIT).round().cpu().numpy()
        if (largest := abs(integers).max()) > 32_767:
            raise ValueError(f"a weight of {largest:.0f} units exceeds the range of int16")
        return integers.astype("<i2").tobytes()


def normalize_states(states: torch.Tensor) -> torch.Tensor:
    return functional.rms_norm(states, states.shape[-1:], eps=1e-6)


def compute_losses(network: Network, examples: torch.Tensor, constants) -> torch.Tensor:
    """Return the Huber loss of the mean, and the pinball loss."""
    levels, level_weights = constants
    predictions, labels = network(examples[:, :-LABEL_COUNT].float()), examples[:, -LABEL_COUNT:]
    means, quantiles, mean_weights, weights = labels.float().split([1, 2, 1, 1], dim=1)
    huber = functional.huber_loss(predictions[:, :1], means, "none", outputs.ERROR_LIMIT)
    excess = quantiles.nan_to_num()[..., None] - predictions[:, 1:].unflatten(1, (2, -1))
    pinball = (torch.maximum(levels * excess, (levels - 1) * excess) * level_weights).sum(2)
    pinball = pinball * quantiles.isfinite() * weights
    return torch.stack([(mean_weights * huber).mean(), (pinball[:, 0] + pinball[:, 1] / 2).mean()])


def draw_examples(row_count: int, device: str) -> torch.Tensor:
    chunk_count, examples = row_count // CHUNK_ROW_COUNT + VALIDATION_CHUNK_COUNT, None
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for index, chunk in enumerate(pool.imap(draw_chunk, range(chunk_count))):
            if examples is None:
                examples = torch.empty(chunk_count, *chunk.shape, dtype=torch.half, device=device)
            examples[index] = torch.from_numpy(chunk)
    return examples


def train_network(network: Network, chunks: torch.Tensor, step_count: int, rate: float) -> list:
    """Train on all but the first chunks, and return the losses on those."""
    device, examples = chunks.device, chunks[VALIDATION_CHUNK_COUNT:].flatten(0, 1)
    constants = [torch.tensor(a, device=device) for a in (outputs.LEVELS, outputs.PINBALL_WEIGHTS)]
    matrices = [p for name, p in network.named_parameters() if p.ndim == 2 and "head" not in name]
    others = [p for name, p in network.named_parameters() if p.ndim == 1 or "head" in name]
    optimizers = [
        torch.optim.Muon(matrices, weight_decay=0.05, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(others, betas=(0.9, 0.98), weight_decay=0, fused=True),
    ]
    for step in range(step_count):
        batch = examples[torch.randint(len(examples), (BATCH_SIZE,), device=device)]
        huber, pinball = compute_losses(network, batch, constants)
        network.zero_grad()
        (huber + 2 * pinball).backward()
        nn.utils.clip_grad_norm_(network.parameters(), 1.0)
        for optimizer in optimizers:
            optimizer.param_groups[0]["lr"] = rate * min((step + 1) / 100, 1 - step / step_count)
            optimizer.step()
    with torch.no_grad():
        losses = [compute_losses(network, c, constants) for c in chunks[:VALIDATION_CHUNK_COUNT]]
    return torch.stack(losses).mean(0).tolist()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--sizes", nargs="+", default=[SHIPPED_SIZE], help="WIDTHxBLOCK_COUNT")
    parser.add_argument("--member-count", type=int, default=pretrained.MEMBER_COUNT)
    parser.add_argument("--row-count", type=int, default=24_000_000)
    parser.add_argument("--step-count", type=int, default=9000)
    parser.add_argument("--learning-rate", type=float, default=3e-3)
    options, start_time = parser.parse_args(), time.monotonic()
    device = "cuda" if torch.cuda.device_count() else "cpu"
    chunks = draw_examples(options.row_count, device)
    print(f"drew the examples in {time.monotonic() - start_time:.0f} s", flush=True)
    for size in options.sizes:
        path, data = options.output_path, b""
        path = path.with_stem(f"{path.stem}-{size}") if options.sizes[1:] else path
        for seed in range(options.member_count):
            torch.manual_seed(seed)
            network = Network(chunks.shape[2] - LABEL_COUNT, *map(int, size.split("x"))).to(device)
            losses = train_network(network, chunks, options.step_count, options.learning_rate)
            path.write_bytes(data := data + network.encode_layers())
            weight_count = sum(tensor.numel() for tensor in network.parameters())
            print(
                f"{size}: {weight_count:,} weights, Huber loss {losses[0]:.5f}, "
                f"pinball loss {losses[1]:.5f}, after {time.monotonic() - start_time:.0f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
