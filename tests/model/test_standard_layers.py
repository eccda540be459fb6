"""Manifests and initial weights of PyTorch's recurrent and normalization layers."""

import json
from dataclasses import replace

import numpy as np
import pytest
import torch
from safetensors.torch import save_file

from sparsefed import InputError, Manifest, TensorSpec, flatten_slice, unflatten_slice
from sparsefed.cli.main import main
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.model.conventions import check_new_manifest
from sparsefed.model.weights import compute_weights

SCALE = TensorSpec("1.weight", (8,), (0,))
BIAS = TensorSpec("1.bias", (8,), (0,))


def describe_recurrent_layer(layer, gate_count=None):
    return [
        TensorSpec(
            name,
            tuple(tensor.shape),
            scaled_axes=(0, 1) if name.startswith("weight_hh") else (0,),
            block_counts=(gate_count, 1)[: tensor.ndim] if gate_count else (),
        )
        for name, tensor in layer.state_dict().items()
    ]


@pytest.mark.parametrize(("layer_type", "gate_count"), [(torch.nn.LSTM, 4), (torch.nn.GRU, 3)])
@pytest.mark.parametrize(("shell_count", "hidden_size"), [(1, 3), (2, 5), (3, 10)])
def test_each_gate_is_sliced(layer_type, gate_count, shell_count, hidden_size):
    layer = layer_type(2, 10)
    manifest = Manifest(describe_recurrent_layer(layer, gate_count))
    assert Manifest.from_json(manifest.to_json()) == manifest
    check_new_manifest(manifest, has_initial_weights=False)
    full = {name: tensor.numpy() for name, tensor in layer.state_dict().items()}
    prefix = flatten_slice(manifest, full, 3)[: manifest.shell_bounds[shell_count]]

    narrow = unflatten_slice(manifest, prefix, shell_count)
    for name, tensor in layer_type(2, hidden_size).state_dict().items():
        rows = np.concatenate([gate[:hidden_size] for gate in np.split(full[name], gate_count)])
        np.testing.assert_array_equal(narrow[name], rows[tuple(map(slice, tensor.shape))])
    np.testing.assert_array_equal(flatten_slice(manifest, narrow, shell_count), prefix)


def test_scale_starts_at_its_initial_value():
    manifest = Manifest([replace(SCALE, initial_value=1), BIAS])
    tensors = unflatten_slice(manifest, compute_weights(manifest, np.zeros(16, np.int8)), 3)
    assert (set(tensors["1.weight"]), set(tensors["1.bias"])) == ({1}, {0})


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        (describe_recurrent_layer(torch.nn.LSTM(2, 8)), "set block_counts to [4, 1]"),
        (describe_recurrent_layer(torch.nn.GRUCell(2, 8)), "set block_counts to [3, 1]"),
        ([SCALE, BIAS], "set initial_value to 1"),
        ([BIAS, TensorSpec("1.num_batches_tracked", ())], "set local to true"),
    ],
)
def test_init_refuses_a_misdescribed_layer(tmp_path, capsys, tensors, message):
    path = tmp_path / "manifest.json"
    path.write_text(Manifest(tensors).to_json())
    assert (
        main(["init", str(tmp_path / "new"), "--node", "127.0.0.1", "--manifest", str(path)]) == 1
    )
    assert message in capsys.readouterr().err


def test_unambiguous_layers_are_accepted():
    tensors = [*describe_recurrent_layer(torch.nn.RNN(2, 8)), replace(SCALE, initial_value=0), BIAS]
    assert check_new_manifest(Manifest(tensors), has_initial_weights=False) is None
    tensors = [*describe_recurrent_layer(torch.nn.LSTM(2, 8)), SCALE, BIAS]
    assert check_new_manifest(Manifest(tensors, widths=(1.0,)), has_initial_weights=True) is None


def test_unused_fields_are_not_written():
    (tensor,) = json.loads(Manifest([BIAS]).to_json())["tensors"]
    assert tensor.keys().isdisjoint({"block_counts", "initial_value"})


@pytest.mark.parametrize(
    "fields", [{"block_counts": (3,)}, {"block_counts": (2, 1)}, {"initial_value": 1e39}]
)
def test_invalid_field_is_named(fields):
    with pytest.raises(InputError, match=next(iter(fields))):
        replace(BIAS, **fields)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float64])
def test_initial_weights_are_converted(tmp_path, dtype):
    path, expected = tmp_path / "weights.safetensors", torch.linspace(-3, 5, 8).to(dtype)
    save_file({"1.bias": expected, "unused": torch.ones(2).to(torch.float8_e5m2)}, path)
    assert read_initial_weights(path, Manifest([BIAS])).tolist() == expected.float().tolist()


def test_integer_initial_weights_must_be_local(tmp_path):
    path, steps = tmp_path / "weights.safetensors", TensorSpec("steps", ())
    save_file({"1.bias": torch.ones(8), "steps": torch.tensor(5)}, path)
    with pytest.raises(InputError, match=r"'steps' has the type I64.*set local"):
        read_initial_weights(path, Manifest([BIAS, steps]))
    assert len(read_initial_weights(path, Manifest([BIAS, replace(steps, local=True)]))) == 8


def test_checkpoint_error_names_the_conversion(tmp_path):
    torch.save({"1.bias": torch.ones(8)}, path := tmp_path / "model.pt")
    with pytest.raises(InputError, match=r"PyTorch checkpoint.*safetensors\.torch\.save_file"):
        read_initial_weights(path, Manifest([BIAS]))


@pytest.mark.parametrize(
    ("name", "shape", "message"),
    [
        ("layers.1.weight", (32,), "set initial_value"),
        ("norm_out.weight", (32,), "set initial_value"),
        ("attention.c_attn.weight", (96, 32), r"block_counts to \[3, 1\]"),
        ("attention.c_attn.weight", (32, 96), r"block_counts to \[1, 3\]"),
        ("attention.qkv_proj.weight", (96, 32), r"block_counts to \[3, 1\]"),
    ],
)
def test_layer_without_a_bias_or_the_usual_name_is_recognized(name, shape, message):
    manifest = Manifest([TensorSpec(name, shape, scaled_axes=tuple(range(len(shape))))])
    with pytest.raises(InputError, match=message):
        check_new_manifest(manifest, has_initial_weights=False)


@pytest.mark.parametrize("name", ["1.weight", "norm.weight", "block.ln_1.weight"])
def test_random_normalization_weight_needs_an_initial_value(name):
    manifest = Manifest([replace(SCALE, name=name, initial_scale=0.02), BIAS])
    with pytest.raises(InputError, match="set initial_value to 1"):
        check_new_manifest(manifest, has_initial_weights=False)


def test_projected_lstm_has_four_gates():
    manifest = Manifest(describe_recurrent_layer(torch.nn.LSTM(2, 16, proj_size=4)))
    with pytest.raises(InputError, match=r"set block_counts to \[4, 1\]"):
        check_new_manifest(manifest, has_initial_weights=False)


def test_random_projection_with_normal_in_its_name_is_accepted():
    manifest = Manifest([replace(SCALE, name="normal_head.weight", initial_scale=0.02)])
    check_new_manifest(manifest, has_initial_weights=False)


@pytest.mark.parametrize(
    "shapes",
    [
        {"lora_A.weight": (8, 24), "lora_B.weight": (1, 8)},
        {"0.weight": (8, 24), "0.bias": (8,), "2.weight": (1, 8)},
        {"first.kernel": (24, 8), "second.kernel": (8, 1)},
        {"first.kernel": (3, 2, 16), "second.kernel": (3, 16, 1)},
        {"convolution.weight": (4, 2, 3), "head.weight": (1, 88)},
        {"lstm.weight_ih_l0": (32, 2), "lstm.weight_hh_l0": (32, 8), "head.weight": (1, 8)},
    ],
)
def test_product_of_two_zero_matrices_is_refused(shapes):
    first, *others = (TensorSpec(name, shape) for name, shape in shapes.items())
    manifest = Manifest([first, *others], widths=(1.0,))
    with pytest.raises(InputError, match="would both start at 0"):
        check_new_manifest(manifest, has_initial_weights=False)
    check_new_manifest(manifest, has_initial_weights=True)
    for accepted in replace(first, initial_scale=0.1), replace(first, initial_value=0):
        check_new_manifest(Manifest([accepted, *others], widths=(1.0,)), has_initial_weights=False)


@pytest.mark.filterwarnings("ignore:.*weight_norm.*deprecated")
@pytest.mark.parametrize(
    "weight_norm", [torch.nn.utils.weight_norm, torch.nn.utils.parametrizations.weight_norm]
)
@pytest.mark.parametrize("zero_index", [1, 2])
def test_zero_factor_of_weight_norm_is_refused(weight_norm, zero_index):
    parameters = list(weight_norm(torch.nn.Conv1d(2, 4, 3)).named_parameters("conv"))
    tensors = [
        TensorSpec(name, tuple(tensor.shape), initial_scale=0.1 * (index != zero_index))
        for index, (name, tensor) in enumerate(parameters)
    ]
    with pytest.raises(InputError, match=f"'{parameters[zero_index][0]}' is a factor of weight"):
        check_new_manifest(Manifest(tensors, widths=(1.0,)), has_initial_weights=False)


def test_complex_weights_are_refused(tmp_path):
    manifest, weights = Manifest([BIAS]), np.full(8, 1 + 2j)
    with pytest.raises(InputError, match=r"'1\.bias' is complex"):
        flatten_slice(manifest, {"1.bias": weights}, manifest.shell_count)
    np.save(path := tmp_path / "weights.npy", weights)
    with pytest.raises(InputError, match="has the type complex128"):
        read_initial_weights(path, manifest)
