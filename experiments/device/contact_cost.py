"""Measures the CPU time of a real-size device's first updates, without a network or flash.

python experiments/device/contact_cost.py --tier 128
"""

import argparse
import os
import time
from functools import partial
from types import SimpleNamespace

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.local_model import LocalModel
from sparsefed.device.reporter import Reporter
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Assignment, Verdict
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.simulation.scenario.traffic import generate_telemetry

CONFIG = ForecasterConfig(16_250_000)
DEVICE_COUNT = UPDATE_COUNT = 3


def create_assignment(manifest, tier):
    plan = create_plan(manifest, Settings(daily_bytes=10**7), {}, pace=Pace.FAST)
    shell_count, recipe = get_shell_count(tier, manifest), plan.recipe
    shell = plan.shells[shell_count - 1]
    arguments = recipe.step_count, recipe.learning_rate, recipe.compression, shell.nonzero_count
    return Assignment(shell_count, 0, *arguments, shell.norm_bound, shell.upload_bytes)


def measure_device(index, manifest, tier, seconds):
    def measure_call(name, function, *arguments):
        start = time.process_time()
        result = function(*arguments)
        seconds[name] += time.process_time() - start
        return result

    telemetry = generate_telemetry(51, index, 0, 14).select_columns(CONFIG.columns)
    agent = Agent(Credential("ap", index, tier, b"", (), "", 0, 10**7), manifest, MemoryStorage())
    reply = SimpleNamespace(assignment=create_assignment(manifest, tier), head_version=0)
    for _ in range(UPDATE_COUNT):
        forecaster = Forecaster(manifest, lambda: telemetry)  # A cache must not span updates.
        trainer = SimpleNamespace(train=partial(measure_call, "trainer", forecaster.train))
        measure_call("report", Reporter(agent, forecaster, Host())._measure_errors)
        measure_call("around the trainer", agent.train, trainer, reply, lambda: True)
        agent.updates.record_verdict(Verdict.ACKNOWLEDGED, agent.updates.sequence)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tier", type=int, default=128)
    tier, manifest = parser.parse_args().tier, create_manifest(CONFIG)
    LocalModel.is_usable, Agent.is_ready_for = True, lambda *_: True  # Both need a coordinator.
    seconds = dict.fromkeys(["report", "trainer", "around the trainer"], 0.0)
    for index in range(DEVICE_COUNT):
        measure_device(index, manifest, tier, seconds)
    seconds["around the trainer"] -= seconds["trainer"]
    count = DEVICE_COUNT * UPDATE_COUNT
    print(", ".join(f"{name} {1e3 * total / count:.0f} ms" for name, total in seconds.items()))


if __name__ == "__main__":
    main()
