import pytest
import torch


@pytest.fixture(autouse=True)
def use_one_seeded_thread():
    """With a thread for each busy core, a test of an LSTM takes a minute."""
    torch.set_num_threads(1)
    torch.manual_seed(0)
