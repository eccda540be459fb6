"""Trains a `torch.nn.Module`. Needs PyTorch, which sparsefed does not install."""

from sparsefed.torch.manifest import create_manifest
from sparsefed.torch.trainer import ModuleTrainer

__all__ = ["ModuleTrainer", "create_manifest"]
