import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils.parametrizations import weight_norm

from sparsefed import InputError, unflatten_slice
from sparsefed.model.conventions import check_new_manifest
from sparsefed.model.weights import compute_weights
from sparsefed.torch import ModuleTrainer, create_manifest


class Network(nn.Module):
    def __init__(self, forward, **layers):
        super().__init__()
        self.compute = forward
        for name, layer in layers.items():
            self.add_module(name, layer)

    def forward(self, *inputs):
        return self.compute(self, *inputs)


def create_mlp():
    return nn.Sequential(nn.Linear(5, 30), nn.ReLU(), nn.Linear(30, 5), nn.Tanh(), nn.Linear(5, 5))


def create_flattened():
    layers = nn.Conv1d(2, 8, 3), nn.BatchNorm1d(8), nn.ReLU(), nn.Conv1d(8, 8, 3, groups=8)
    return nn.Sequential(*layers, nn.MaxPool1d(2), nn.Flatten(), nn.Linear(8 * 5, 3))


def create_channels_last():
    return Network(
        lambda self, x: self.output(self.input(x).mT.flatten(1)),
        input=nn.Conv1d(2, 8, 3),
        output=nn.Linear(8 * 12, 1),
    )


def create_residual():
    def forward(self, x):
        hidden = self.input(x)
        return self.output((hidden + self.second(self.first(hidden).relu()))[:, :, -1])

    return Network(
        forward,
        input=nn.Conv1d(2, 16, 1),
        first=nn.Conv1d(16, 16, 3, padding=2, dilation=2),
        second=nn.Conv1d(16, 16, 3, padding=1),
        output=nn.Linear(16, 1),
    )


def create_input_skip():
    return Network(
        lambda self, x: self.output(x + self.second(self.first(x).relu())),
        first=nn.Linear(8, 8),
        second=nn.Linear(8, 8),
        output=nn.Linear(8, 1),
    )


def create_lstm():
    return Network(
        lambda self, x: self.output(self.lstm(x)[0][:, -1]),
        lstm=nn.LSTM(2, 12, num_layers=2, batch_first=True, bidirectional=True),
        output=nn.Linear(24, 1),
    )


def create_embedded_gru():
    return Network(
        lambda self, x: self.output(self.gru(self.embedding(x))[1][-1]),
        embedding=nn.Embedding(9, 8),
        gru=nn.GRU(8, 12, batch_first=True),
        output=nn.Linear(12, 9),
    )


def create_transformer():
    encoder = nn.TransformerEncoderLayer(8, 2, 32, batch_first=True)
    return nn.Sequential(nn.Linear(2, 8), encoder, nn.Linear(8, 1))


def create_normalized():
    layers = weight_norm(nn.Conv1d(2, 16, 3)), nn.GroupNorm(2, 16), nn.PReLU(16)
    head = nn.Linear(16, 8), nn.LayerNorm(8), nn.Linear(8, 1)
    return nn.Sequential(*layers, nn.AdaptiveAvgPool1d(1), nn.Flatten(), *head)


SEQUENCES = torch.randn(3, 2, 14, generator=torch.Generator().manual_seed(0))
# The factory, its inputs, and some of the expected shapes at width 1/4.
CASES = [
    (create_mlp, SEQUENCES[:, 0, :5], {"0.weight": (8, 5), "2.weight": (2, 8), "4.bias": (5,)}),
    (create_flattened, SEQUENCES, {"3.weight": (2, 1, 3), "6.weight": (3, 10)}),
    (create_channels_last, SEQUENCES, {"output.weight": (1, 24)}),
    (create_residual, SEQUENCES, {"second.weight": (4, 4, 3)}),
    (create_input_skip, SEQUENCES[:, 0, :8], {"first.weight": (2, 8), "second.weight": (8, 2)}),
    (create_lstm, SEQUENCES.mT, {"lstm.weight_ih_l1": (12, 6), "output.weight": (1, 6)}),
    (create_embedded_gru, torch.arange(8).reshape(2, 4), {"gru.weight_ih_l0": (9, 2)}),
    (create_transformer, SEQUENCES.mT, {"1.linear1.weight": (8, 8), "0.weight": (8, 2)}),
    (create_normalized, SEQUENCES, {"1.weight": (4,), "5.weight": (2, 4), "7.weight": (1, 2)}),
]


@pytest.mark.parametrize(("create_module", "inputs", "expected_shapes"), CASES)
@pytest.mark.parametrize("has_example", [False, True])
def test_hidden_channels_scale(create_module, inputs, expected_shapes, has_example):
    module = create_module()
    original = {name: tensor.clone() for name, tensor in module.state_dict().items()}

    manifest = create_manifest(module, inputs if has_example else None)

    shapes = {spec.name: spec.get_shape(0.25) for spec in manifest.tensors}
    assert {name: shapes[name] for name in expected_shapes} == expected_shapes
    assert {spec.name for spec in manifest.tensors if spec.local} == {*dict(module.named_buffers())}
    check_new_manifest(manifest, has_initial_weights=False)
    assert module.training
    torch.testing.assert_close(module.state_dict(), original)


@pytest.mark.parametrize(("create_module", "inputs"), [case[:2] for case in CASES[:-1]])
def test_narrow_slice_equals_the_full_module_without_its_outer_shells(create_module, inputs):
    module = create_module()
    manifest = create_manifest(module, inputs)
    trainer = ModuleTrainer(module, lambda: (inputs, None))
    trainer.set_manifest(manifest)
    weights = np.random.default_rng(0).normal(0, 0.5, manifest.parameter_count).astype(np.float32)

    for shell_count in (2, 1):
        size = manifest.shell_bounds[shell_count]
        weights[size:] = 0
        narrow_output = trainer.load_module(weights[:size], shell_count)(inputs)
        torch.testing.assert_close(
            narrow_output, trainer.load_module(weights, 3)(inputs), rtol=1e-4, atol=1e-4
        )


def test_version_0_has_the_distribution_of_the_module():
    module = nn.Sequential(nn.Linear(100, 200), nn.LayerNorm(200), nn.Linear(200, 1))
    manifest = create_manifest(module)
    weights = compute_weights(manifest, np.zeros(manifest.parameter_count, np.int8))

    tensors = unflatten_slice(manifest, weights, 3)

    assert tensors["0.weight"].std() == pytest.approx(0.1 / 3**0.5, rel=0.05)
    assert (tensors["1.weight"] == 1).all()
    assert not tensors["1.bias"].any()


def test_module_without_hidden_channels_has_one_width():
    assert create_manifest(nn.Linear(4, 2)).widths == (1.0,)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_scripted_module_is_refused():
    with pytest.raises(InputError, match="TorchScript"):
        create_manifest(torch.jit.script(nn.Linear(4, 2)))


def test_class_of_a_module_is_refused():
    with pytest.raises(InputError, match="must be an instance"):
        create_manifest(nn.Linear)


def test_module_with_two_arguments_needs_example_inputs():
    module = Network(lambda self, x, y: self.mlp(x + y), mlp=create_mlp())

    with pytest.raises(InputError, match="pass example_inputs"):
        create_manifest(module)
    assert create_manifest(module, (torch.ones(1, 5), torch.ones(1, 5))).shell_count == 3
