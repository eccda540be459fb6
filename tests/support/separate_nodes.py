"""Three nodes on the real clock, each with its own copy of the configuration directory."""

import json
import shutil
from contextlib import contextmanager

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode
from tests.support.devices.device_processes import SPARSEFED, run_command
from tests.support.operated_cluster import MANIFEST, SETTINGS, OperatedCluster
from tests.support.polling import wait_until

FAST_ROUNDS = msgspec.structs.replace(SETTINGS, daily_bytes=10**10, round_seconds=1, quorum=1)


class SeparateNodes(OperatedCluster):
    def run_cli(self, *arguments):
        return run_command(*SPARSEFED, *arguments, "--config", self.config.directory)

    def provision_unit(self, directory, tier=512):
        """Register the factory key in `directory`, under the directory's name."""
        key, path = (directory / "factory.key").read_text(), directory.with_suffix(".csv")
        path.write_text(f"device_id,site,tier,factory_key\n{directory.name},site,{tier},{key}")
        self.read_output("provision", "--inventory", path)

    def wait_for_saved_secrets(self):
        def read_secrets(config):
            return config.load_operator_token(), config.load_secrets()

        configs = [load_config(self.config.directory.with_name(n.name)) for n in self.config.nodes]
        wait_until(lambda: set(map(read_secrets, configs)) == {read_secrets(self.config)})

    def restore_to_empty_disks(self, path):
        self.wait_for_saved_secrets()
        self.cluster.stop()
        for node in self.cluster.nodes.values():
            node.wipe_disk()
        self.cluster.start()
        self.cluster.wait_until_ready()
        self.run_cli("restore", path)

    def list_events(self, name):
        logs = "".join(node.log_path.read_text() for node in self.cluster.nodes.values())
        return [json.loads(line) for line in logs.splitlines() if f'"event": "{name}"' in line]

    def count_rejections(self, reason):
        authorization = f"Bearer {self.config.load_operator_token()}"
        return sum(
            sample.value
            for index in range(len(self.config.nodes))
            for family in text_string_to_metric_families(
                self.send_request("GET", "/metrics", authorization, node_index=index)[2].decode()
            )
            for sample in family.samples
            if sample.name == "sparsefed_rejected_credentials_total"
            and sample.labels["reason"] == reason
        )

    def list_statuses(self, token, method="GET", path="/v1/status"):
        """Return the HTTP status with which each node answers."""
        return [
            self.send_request(method, path, f"Bearer {token}", node_index=index)[0]
            for index in range(len(self.config.nodes))
        ]


def deploy_node(config, name):
    """Copy the directory as docs/deployment.md says."""
    other_names = [node.name for node in config.nodes if node.name != name]
    ignore = shutil.ignore_patterns("authority_keys", *other_names)
    directory = shutil.copytree(config.directory, config.directory.with_name(name), ignore=ignore)
    return LocalNode(load_config(directory), name)


@contextmanager
def run_separate_nodes(config):
    cluster = LocalCluster(config)
    cluster.nodes = {name: deploy_node(config, name) for name in cluster.nodes}
    with cluster, cluster.create_operator_client() as client:
        yield SeparateNodes(cluster, client)


def create_config(directory, manifest=MANIFEST, settings=FAST_ROUNDS, node_count=3):
    return LocalCluster.create(directory / "cluster", node_count, manifest, settings).config
