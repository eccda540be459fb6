"""Measures the CPU time of a real-size device's first updates, without a network or flash.

python experiments/device/contact_cost.py --tier 128 --update-count 20

Each update replays the log, so later ones cost more until a rewrite. The digest covers the file
`update` after each of them, and shows whether two commits compute and store the same.
"""

import argparse
import hashlib
import os
import time
from functools import partial
from types import SimpleNamespace

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from sparsefed.access_point.heap import limit_heap_growth
from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.local_model import LocalModel
from sparsefed.device.reporter import Reporter
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.state.update_file import UPDATE_FILE_NAME
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Assignment, Verdict
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.simulation.scenario.traffic import generate_telemetry

CONFIG = ForecasterConfig(16_250_000)


def create_assignment(manifest, tier):
    plan = create_plan(manifest, Settings(daily_bytes=10**7), {}, pace=Pace.FAST)
    shell_count, recipe = get_shell_count(tier, manifest), plan.recipe
    shell = plan.shells[shell_count - 1]
    arguments = recipe.step_count, recipe.learning_rate, recipe.compression, shell.nonzero_count
    return Assignment(shell_count, 0, *arguments, shell.norm_bound, shell.upload_bytes)


def measure_device(index, manifest, arguments, seconds, digest):
    def measure_call(name, function, *arguments):
        start = time.process_time()
        result = function(*arguments)
        seconds[name] += time.process_time() - start
        return result

    tier, period = arguments.tier, arguments.wide_period
    telemetry = generate_telemetry(51, index, 0, 14).select_columns(CONFIG.columns)
    agent = Agent(Credential("ap", index, tier, b"", (), "", 0, 10**7), manifest, MemoryStorage())
    wide, narrow = (create_assignment(manifest, each) for each in (tier, 128))
    for number in range(1, arguments.update_count + 1):
        reply = SimpleNamespace(assignment=narrow if number % period else wide, head_version=0)
        forecaster = Forecaster(manifest, lambda: telemetry)  # A cache must not span updates.
        trainer = SimpleNamespace(train=partial(measure_call, "trainer", forecaster.train))
        measure_call("report", Reporter(agent, forecaster, Host())._measure_errors)
        measure_call("around the trainer", agent.train, trainer, reply, lambda: True)
        agent.updates.record_verdict(Verdict.ACKNOWLEDGED, agent.updates.sequence)
        digest.update(agent.storage.open(UPDATE_FILE_NAME).read())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tier", type=int, default=128)
    parser.add_argument("--wide-period", type=int, default=1, help="other updates train shell 0")
    parser.add_argument("--device-count", type=int, default=3)
    parser.add_argument("--update-count", type=int, default=3)
    parser.add_argument("--agent-heap", action="store_true", help="use an agent's malloc options")
    arguments, manifest, digest = parser.parse_args(), create_manifest(CONFIG), hashlib.sha256()
    if arguments.agent_heap:
        limit_heap_growth(arguments.tier)
    LocalModel.is_usable, Agent.is_ready_for = True, lambda *_: True  # Both need a coordinator.
    seconds = dict.fromkeys(["report", "trainer", "around the trainer"], 0.0)
    for index in range(arguments.device_count):
        measure_device(index, manifest, arguments, seconds, digest)
    seconds["around the trainer"] -= seconds["trainer"]
    count = arguments.device_count * arguments.update_count
    times = (f"{name} {1e3 * total / count:.0f} ms" for name, total in seconds.items())
    print(*times, f"digest {digest.hexdigest()[:16]}", sep=", ")


if __name__ == "__main__":
    main()
