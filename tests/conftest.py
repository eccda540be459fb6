import gc
import os
import signal

import pytest
from hypothesis import settings
from hypothesis.internal.conjecture import providers

from tests.support.scheduling import (  # noqa: F401
    pytest_addoption,
    pytest_collection_modifyitems,
    pytest_terminal_summary,
)

# Tests run in parallel, so threads inside BLAS would only compete for the same cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# A shell starts background jobs with SIGINT ignored, and commands under test would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")
# Hypothesis also draws the literals of all loaded modules, and has no setting against that. The
# examples of a test would then depend on which other tests were collected.
providers._get_local_constants = lambda: providers._local_constants


@pytest.fixture(autouse=True, scope="module")
def _freeze_heap():
    """A full collection over all test modules, PyTorch and Numba stops every thread for 0.4 s.

    That exceeds TCP's retransmission timeout, in tests whose gateway or link is a thread.
    """
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True, scope="session")
def _redirect_journals(tmp_path_factory):
    """An agent that a test abandons would leave its journal in shared memory until a reboot."""
    from sparsefed.samples import journal  # NumPy must see OPENBLAS_NUM_THREADS.

    journal.JOURNAL_PARENT_DIRECTORY = tmp_path_factory.mktemp("journals")
