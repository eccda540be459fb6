"""Keeps a small fleet, which has few rows, from overfitting them."""

_FLEET_WEIGHT_DECAY = 0.6
_FULL_NOISE_FLEET_SIZE = 100
_NOISE_EXPONENT = 0.6
_MINIMUM_INPUT_NOISE = 0.15


def compute_weight_decay(fleet_size: int) -> float:
    return _FLEET_WEIGHT_DECAY / max(fleet_size, 10)


def compute_input_noise(fleet_size: int) -> float:
    noise: float = (_FULL_NOISE_FLEET_SIZE / max(fleet_size, 1)) ** _NOISE_EXPONENT
    return min(max(noise, _MINIMUM_INPUT_NOISE), 1.0)
