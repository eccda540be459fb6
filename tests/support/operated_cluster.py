"""A real cluster on the simulated clock, with devices whose every message a test chooses."""

import http.client
import io
import json
import ssl
from contextlib import closing, contextmanager, redirect_stderr, redirect_stdout

import msgspec
import numpy as np

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import create_operator_client
from sparsefed.compression.update import compress_update
from sparsefed.device.transport import create_ssl_context
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol import framing
from sparsefed.protocol.messages import (
    CheckIn,
    ShellProgress,
    UpdateHeader,
    compute_digest,
)
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.units import SECONDS_PER_DAY
from tests.support.scripted_fleet import decode_response

MANIFEST = Manifest(
    (
        TensorSpec("hidden", (64, 64), scaled_axes=(0, 1), initial_scale=0.1),
        TensorSpec("output", (3, 64), scaled_axes=(1,)),
        TensorSpec("running_mean", (64,), scaled_axes=(0,), local=True),
    )
)
# The budget lets every device of a small fleet take part in every round, and the server rate
# lets every version change the published weights.
SETTINGS = Settings(
    recipe=Recipe(server_rate=20), daily_bytes=10_000_000, round_seconds=3600, quorum=2
)
START_TIME = 20_000.0 * SECONDS_PER_DAY


class ScriptedDevice:
    """Sends protocol messages without keeping a model."""

    def __init__(self, credential):
        self.credential = credential
        self.version = self.sequence = self.transfer_number = 0

    def check_in(self, **fields):
        self.transfer_number += 1
        shells = (ShellProgress(self.version),) * get_shell_count(self.credential.tier, MANIFEST)
        defaults = {"day": self.credential.day, "spent_bytes": 0, "carried_bytes": 0}
        message = CheckIn(
            self.sequence, None, self.transfer_number, shells=shells, **defaults | fields
        )
        reply = self._send(message, b"")
        if reply.parts:
            self.version = reply.head_version
        return reply

    def upload(self, assignment, payload=None):
        self.sequence += 1
        if payload is None:
            generator = np.random.default_rng([self.credential.device_number, self.sequence])
            size = MANIFEST.shell_bounds[assignment.shell_count]
            payload = compress_update(
                generator.integers(-50_000, 50_000, size, np.int32),
                MANIFEST,
                assignment.compression,
                assignment.nonzero_count,
                assignment.norm_bound,
            )
        digest = compute_digest(payload)
        header = UpdateHeader(
            self.sequence, self.version, assignment.shell_count, len(payload), digest
        )
        return self._send(header, payload)

    def contribute(self, **fields):
        return self.upload(self.check_in(**fields).assignment)

    def _send(self, message, payload):
        credential = self.credential
        body = framing.encode_request(credential.device_number, credential.secret, message)
        context = create_ssl_context(credential.authority_certificate)
        status, _, content = send_request(
            credential.addresses[0], context, "POST", "/", body + payload
        )
        assert status == 200, content
        return decode_response(content)[0]


class OperatedCluster:
    def __init__(self, cluster, client):
        self.cluster = cluster
        self.client = client
        self.config = cluster.config
        self._window_index = -1

    def enroll(self, rows):
        return [ScriptedDevice(credential) for credential in self.client.enroll_devices(rows)]

    def create_client(self, first_node_index):
        nodes = self.config.nodes[first_node_index:] + self.config.nodes[:first_node_index]
        return create_operator_client(msgspec.structs.replace(self.config, nodes=nodes))

    def start_next_round(self):
        """Advance the simulated clock by one window. The first call starts the first round."""
        finished_index = self._window_index
        while self._window_index == finished_index:
            self._window_index = self.client.finish_window(0, 1, finished_index).index

    def run_command(self, command, *arguments):
        """Return the exit status, the standard output and the standard error of a command."""
        with redirect_stdout(io.StringIO()) as output, redirect_stderr(io.StringIO()) as errors:
            status = main([command, *map(str, arguments), "--config", str(self.config.directory)])
        return status, output.getvalue(), errors.getvalue()

    def read_output(self, command, *arguments):
        status, output, errors = self.run_command(command, *arguments)
        assert status == 0, errors
        return output

    def read_error(self, command, *arguments):
        status, _, errors = self.run_command(command, *arguments)
        assert status == 1
        return errors

    def read_status(self, *arguments):
        return json.loads(self.read_output("status", "--json", *arguments))

    def send_request(self, method, path, authorization=None, body=None, node_index=0):
        """Return the status, the headers and the body of a request to an operator listener."""
        context = ssl.create_default_context(cafile=self.config.get_authority_path("operator"))
        headers = {"Authorization": authorization} if authorization else {}
        address = self.config.nodes[node_index].operator_address
        return send_request(address, context, method, path, body, headers)


def send_request(address, context, method, path, body=None, headers=None):
    with closing(http.client.HTTPSConnection(address, timeout=60, context=context)) as connection:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.headers, response.read()


@contextmanager
def run_operated_cluster(directory, node_count=1, **options):
    cluster = LocalCluster.create(
        directory, node_count, MANIFEST, SETTINGS, simulated_start_time=START_TIME, **options
    )
    with cluster, cluster.create_operator_client() as client:
        yield OperatedCluster(cluster, client)
