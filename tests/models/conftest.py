from contextlib import ExitStack
from functools import partial

import pytest

from tests.support.devices.model_fleet import ModelFleet


@pytest.fixture
def create_fleet(tmp_path):
    with ExitStack() as stack:
        yield partial(ModelFleet, stack, tmp_path)
