"""Real agents with several models, on the simulated clock of a real cluster."""

import collections
import contextlib

import numpy as np

import sparsefed
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.device.enrollment.renewal import open_renewal
from sparsefed.device.models.group import ModelGroup
from sparsefed.device.models.own_trainers import OwnTrainers
from sparsefed.device.runner import Runner
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol.framing import SIMULATED_TIME_HEADER
from sparsefed.units import SECONDS_PER_DAY
from tests.support.operated_cluster import START_TIME, OperatedCluster

HOURLY = Settings(
    recipe=Recipe(server_rate=20), daily_bytes=10_000_000, round_seconds=3600, quorum=1
)


def create_manifest(side, seed=0):
    tensor = TensorSpec("hidden", (side, side), scaled_axes=(0, 1), initial_scale=0.1)
    return Manifest((tensor,), seed=seed)


class DriftTrainer:
    def __init__(self, agent):
        self.agent = agent
        self.call_count = 0

    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        self.call_count += 1
        weights += 0.002 * (1 + np.random.default_rng(seed).normal(size=len(weights)))
        return should_continue() or True

    def measure_error_ratio(self, weights, shell_count):
        return None


class Device(sparsefed.Host):
    """`trainer_types` are by the name of an added model."""

    has_renewal = False

    def __init__(self, fleet, directory, trainer_types, addresses=None, proxy=None):
        self.time = START_TIME
        self._addresses, self._proxy = addresses, proxy
        self.poll_count = self.connection_count = 0
        self.failing_model_ids = set()
        self.daily_bytes = collections.defaultdict(collections.Counter)
        """By day and model ID, from the meter's total."""
        self._fleet, self._trainer_types, self.directory = fleet, trainer_types, directory
        self._stack = fleet.stack.enter_context(contextlib.ExitStack())
        self.reboot()

    def shut_down(self):
        self._stack.close()

    def reboot(self):
        self.shut_down()
        agent = self._stack.enter_context(sparsefed.open_agent(self.directory))
        self.trainers, self.runner = {"default": DriftTrainer(agent)}, None
        context = create_ssl_context(agent.credential.authority_certificate)
        transport = Transport(
            self._addresses or agent.credential.addresses,
            context,
            get_header=self._get_header,
            proxy=self._proxy,
        )
        self._connect, transport.connect = transport.connect, self._count_connection
        self._post, transport.post = transport.post, self._post_request

        def create_runner(host, peers):
            trainer, renewal = self.trainers["default"], None
            if self.has_renewal:
                renewal = open_renewal(self.directory, agent, transport, peers)
            self.runner = Runner(agent, transport, trainer, host, 0, renewal, peers=peers)
            return self.runner

        def create_factory(name, trainer_type):
            def create_trainer(added_agent):
                self.trainers[name] = trainer_type(added_agent)
                return self.trainers[name]

            return create_trainer

        factories = {name: create_factory(name, item) for name, item in self._trainer_types.items()}
        self.group = ModelGroup(
            agent, self, create_runner, self.directory, OwnTrainers(factories, self)
        )
        self._stack.callback(self.group.close)
        self._steps = self.group.run()
        self._resume_time = next(self._steps)

    def run_window(self, window):
        while (time := max(self.time, self._resume_time, window.start)) < window.end:
            self.time, model_id = time, self.group._current.model_id
            earlier_bytes = self._get_spent_bytes()
            self._resume_time = next(self._steps)
            if earlier_bytes is not None:
                size = max(self._get_spent_bytes() - earlier_bytes, 0)
                self.daily_bytes[int((time - START_TIME) // SECONDS_PER_DAY)][model_id] += size

    def get_version(self, name):
        return self.trainers[name].agent.head.published_version

    def get_uptime(self):
        return self.time

    get_wall_time = get_uptime

    def poll(self):
        self.poll_count += 1

    def _get_spent_bytes(self):
        return self.runner and self.runner.meter.get_spent_bytes()

    def _get_header(self):
        return f"{SIMULATED_TIME_HEADER}:{self.time - self._fleet.window.start:.1f}\r\n".encode()

    def _count_connection(self, *arguments):
        self.connection_count += 1
        self._connect(*arguments)

    def _post_request(self, *arguments):
        response = self._post(*arguments)
        if self.group._current.model_id in self.failing_model_ids:
            response.read(response.remaining_bytes)
            raise ConnectionResetError("the response is lost after its last byte")
        return response


class ModelFleet(OperatedCluster):
    def __init__(self, stack, directory, settings=HOURLY, side=64, node_count=1):
        manifest, self.directory, self.stack = create_manifest(side), directory, stack
        cluster = LocalCluster.create(
            directory / "cluster", node_count, manifest, settings, simulated_start_time=START_TIME
        )
        stack.enter_context(cluster)
        super().__init__(cluster, stack.enter_context(cluster.create_operator_client()))
        self.devices, self.window = [], None

    def add_device(self, tier=512, site="site", addresses=None, proxy=None, **trainer_types):
        name = f"ap-{len(self.devices)}"
        options = "--device", name, "--site", site, "--tier", tier
        self.read_output("enroll", *options, "--output-directory", self.directory / name)
        self.devices.append(Device(self, self.directory / name, trainer_types, addresses, proxy))
        return self.devices[-1]

    def add_model(self, name, share, *options, side=48):
        path = self.directory / f"{name}.json"
        path.write_text(create_manifest(side).to_json())
        options = "--budget-share", share, "--manifest", path, *options
        return self.read_output("add-model", name, *options)

    def replace_model(self, side, options):
        path = self.directory / "replacement.json"
        path.write_text(create_manifest(side).to_json())
        return self.read_output("replace-model", "--manifest", path, *options)

    def get_versions(self):
        return {model.name: model.version for model in self.client.list_models()}

    def run_hours(self, hour_count):
        self.window = self.window or self._wait_for_window(-1)
        end_time = self.window.start + 3600 * hour_count
        while self.window.start < end_time:
            for device in self.devices:
                device.run_window(self.window)
            self.window = self._wait_for_window(self.window.index)

    def _wait_for_window(self, finished_index):
        while (window := self.client.finish_window(0, 1, finished_index)).index == finished_index:
            pass
        return window
