import dataclasses
import json
import re
import shutil
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path
from string import Template
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest

from sparsefed.coordinator.devices.totals.activity import Activity
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.operations.health.activities import ACTIVITIES
from sparsefed.operations.health.table import CONDITIONS
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

PROGRAM_DIRECTORY = Path(sys.executable).parent
REPOSITORY = Path(__file__).parents[2]
DEPLOY_DIRECTORY = REPOSITORY / "deploy" / "prometheus"
GRAFANA_DASHBOARD = REPOSITORY / "deploy" / "grafana" / "dashboard.json"
ALERT_RULES = (DEPLOY_DIRECTORY / "alerts.yml").read_text()


@contextmanager
def run_prometheus(cluster, directory):
    """Run the example configuration with the cluster's addresses, and yield its API's URL."""
    shutil.copytree(DEPLOY_DIRECTORY, directory)
    shutil.copy(cluster.config.get_authority_path("operator"), directory)
    (directory / "metrics.token").write_text(cluster.read_output("metrics-token"))
    targets = json.dumps([node.operator_address for node in cluster.config.nodes])
    config_path = directory / "prometheus.yml"
    config = re.sub(r"targets: .*", f"targets: {targets}", config_path.read_text())
    config_path.write_text(config.replace("30s", "1s"))
    address = f"127.0.0.1:{reserve_port_block()}"
    command = [
        PROGRAM_DIRECTORY / "prometheus",
        f"--config.file={config_path}",
        f"--storage.tsdb.path={directory / 'data'}",
        f"--web.listen-address={address}",
    ]
    with subprocess.Popen(command) as process:
        try:
            yield f"http://{address}/api/v1"
        finally:
            process.kill()


def wait_for_result(api_url, query):
    def has_result():
        url = f"{api_url}/query?{urlencode({'query': query})}"
        with suppress(OSError), urlopen(url) as response:
            return json.load(response)["data"]["result"]
        return False

    print(f"Waiting for {query}")
    wait_until(has_result)


def list_grafana_queries():
    panels = json.loads(GRAFANA_DASHBOARD.read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    assert len(queries) >= len(panels) > 0
    return [Template(query).substitute(job="sparsefed", __rate_interval="5m") for query in queries]


def run_promtool(*arguments, **options):
    command = [PROGRAM_DIRECTORY / "promtool", *arguments]
    result = subprocess.run(command, capture_output=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def test_prometheus_scrapes_every_node_and_alerts_on_quorum_loss(tmp_path):
    with (
        run_operated_cluster(tmp_path / "cluster", node_count=3, gateway_count=2) as cluster,
        run_prometheus(cluster, tmp_path / "prometheus") as api_url,
    ):
        devices = cluster.enroll([(f"ap-{index}", "Oslo", 128) for index in range(4)])
        cluster.start_next_round()
        for device in devices:
            device.contribute(error_percent=75, regression_percent=90)
        cluster.start_next_round()

        wait_for_result(api_url, "sum(sparsefed_version) == 3 and sum(sparsefed_leader) == 1")
        wait_for_result(api_url, 'sparsefed_error_ratio{tier="128"} == 0.75')
        wait_for_result(
            api_url, 'sum(sparsefed_request_seconds_count{outcome="acknowledged"}) == 4'
        )
        for metric in set(re.findall(r"sparsefed_\w+", ALERT_RULES)):
            wait_for_result(api_url, metric)
        cluster.read_output("backup", "--output", tmp_path / "backup")
        for query in list_grafana_queries():
            wait_for_result(api_url, query)
        authorization = f"Bearer {cluster.config.load_operator_token()}"
        run_promtool(
            "check", "metrics", input=cluster.send_request("GET", "/metrics", authorization)[2]
        )

        for name in ("node1", "node2"):
            cluster.cluster.nodes[name].kill()
        wait_for_result(api_url, 'ALERTS{alertname="SparsefedUnavailable"}')
        assert cluster.send_request("GET", "/readyz")[0] == 503


def test_rejection_counts_survive_the_loss_of_the_processes(cluster, devices):
    devices[0].credential = dataclasses.replace(devices[0].credential, secret=bytes(32))
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    for count in (1, 2):
        with pytest.raises(AssertionError):
            devices[0].check_in()
        assert cluster.send_request("GET", "/metrics", "Bearer wrong")[0] == 401
        cluster.cluster.nodes["node0"].kill()
        cluster.cluster.nodes["node0"].start()
        cluster.cluster.wait_until_ready()
        text = cluster.send_request("GET", "/metrics", authorization)[2].decode()
        expected = {"invalid_secret": count, "invalid_token": count, "reused_secret": 0}
        for reason, value in expected.items():
            assert f'sparsefed_rejected_credentials_total{{reason="{reason}"}} {value}.0' in text


def test_alerts_fire_on_failures_and_not_otherwise():
    run_promtool("test", "rules", Path(__file__).with_name("alert_cases.yml"))


def test_health_table_and_alert_rules_name_the_same_alerts():
    selected_names = set(re.findall(r'sparsefed_condition{alert="(\w+)"}', ALERT_RULES))
    assert selected_names == {row.alert for row in CONDITIONS if row.alert and row.severity}
    assert set(ACTIVITIES) == set(Activity)


def test_every_alert_has_a_runbook_entry():
    runbook = (REPOSITORY / "docs" / "operations.md").read_text()
    assert [name for name in re.findall(r"alert: (\w+)", ALERT_RULES) if name not in runbook] == []
