"""Measures how much sooner four real-size devices have their updates if each has a thread.

python -m experiments.device.training_threads    # on 4 idle cores
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from experiments.device.contact_cost import CONFIG, create_assignment
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.process.allocator import retain_freed_memory
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Verdict
from sparsefed.simulation.scenario.traffic import generate_telemetry

MANIFEST, TIERS = create_manifest(CONFIG), (512, 256, 128, 128)


def prepare_update(agent, is_wide):
    """Draw the samples first, as a shard does between windows."""
    telemetry = generate_telemetry(51, agent.credential.device_number, 0, 14)
    forecaster = Forecaster(MANIFEST, lambda: telemetry.select_columns(CONFIG.columns))
    assignment = create_assignment(MANIFEST, agent.credential.tier if is_wide else 128)
    forecaster.prepare_train_call(assignment.step_count, agent.get_training_seed())
    reply = SimpleNamespace(assignment=assignment, head_version=0)
    return agent, SimpleNamespace(train=forecaster.train), reply


def run_update(agent, trainer, reply):
    agent.train(trainer, reply, lambda: True)
    agent.updates.record_verdict(Verdict.ACKNOWLEDGED, agent.updates.sequence)


def measure_rounds(thread_count):
    credentials = [Credential("ap", i, tier, b"", (), "", 0, 10**7) for i, tier in enumerate(TIERS)]
    agents = [Agent(credential, MANIFEST, MemoryStorage()) for credential in credentials]
    seconds, cpu_seconds = [0.0, 0.0], 0.0
    with ThreadPoolExecutor(thread_count) as executor:
        for is_wide in (True, False, False, False):
            updates = [prepare_update(agent, is_wide) for agent in agents]
            start, cpu_start = time.perf_counter(), time.process_time()
            list(executor.map(run_update, *zip(*updates, strict=True)))
            seconds[is_wide] += time.perf_counter() - start
            cpu_seconds += time.process_time() - cpu_start
    print(f"{thread_count} threads: narrow {seconds[0] / 3:.2f} s, wide {seconds[1]:.2f} s", end="")
    print(f", CPU {cpu_seconds:.2f} s in all")


if __name__ == "__main__":
    retain_freed_memory()
    Agent.is_ready_for = lambda *_: True  # It needs a coordinator.
    for thread_count in (1, 2, 4) * 3:
        measure_rounds(thread_count)
