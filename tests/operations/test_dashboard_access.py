"""The dashboard's login, and what an open page does when it loses its token or its node."""

import os
import shutil
import subprocess

import pytest
from playwright.sync_api import Error as BrowserError

from tests.support.browser import open_page
from tests.support.dashboard import LOAD_ERRORS, install_clock, open_dashboard, wait_for_text
from tests.support.operated_cluster import run_operated_cluster
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def trust_authority(home_directory, certificate_path):
    """Return an environment in which Chromium trusts the certificate."""
    database_directory = home_directory / ".pki" / "nssdb"
    database_directory.mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{database_directory}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    options = ["-A", "-n", "sparsefed", "-t", "C,,", "-i", certificate_path]
    subprocess.run([*command, *options], check=True)
    return os.environ | {"HOME": str(home_directory)}


def assert_access_is_denied(page):
    wait_for_text(page, "#stale:visible", "revoked")
    assert "Oslo" not in page.content()
    assert "healthy" not in page.title() + page.locator("body").inner_text()


def test_browser_trusts_the_authority_logs_in_and_loses_a_revoked_token(cluster, devices, tmp_path):
    token = cluster.read_output("token", "create", "--name", "noc", "--role", "viewer").strip()
    address = cluster.config.nodes[0].operator_address
    with open_page() as (page, _), pytest.raises(BrowserError, match="CERT_AUTHORITY_INVALID"):
        page.goto(f"https://{address}/")

    environment = trust_authority(tmp_path / "home", cluster.config.get_authority_path("operator"))
    with open_page(LOAD_ERRORS, environment) as (page, _):
        install_clock(page)
        assert page.goto(f"https://{address}/healthz").ok
        assert page.goto(f"https://anyone:{token}@{address}/").ok
        assert page.goto(f"https://{address}/?view=sites").ok  # With the cached credentials.
        cluster.enroll([("d", "Accra", 128)])
        wait_for_text(page, "#sites", "Accra")
        cluster.read_output("token", "revoke", "--name", "noc")
        with page.expect_response(lambda response: response.status == 401) as refusal:
            assert_access_is_denied(page)
        # A browser with a window would open a login dialog, and keep the data until it is closed.
        assert "Basic" not in refusal.value.header_value("WWW-Authenticate")


def test_revoked_token_clears_the_page_and_cannot_log_in_again(cluster, devices):
    with open_dashboard(cluster, 1280, expected_errors=LOAD_ERRORS) as page:
        wait_for_text(page, "#sites", "Oslo")
        cluster.read_output("token", "revoke", "--name", "noc")
        assert_access_is_denied(page)
        assert page.reload().status == 401
        assert "revoked" in page.locator("body").inner_text()


def test_paused_node_is_reported_at_the_next_refresh(cluster, devices):
    devices[0].contribute()
    [node] = cluster.cluster.nodes.values()
    with open_dashboard(cluster, 1280) as page:
        assert page.title() == "sparsefed: training is healthy"
        node.pause()
        try:
            page.clock.run_for(30_000 + 5_000)
            assert page.locator("#stale").is_visible()
            assert "healthy" not in page.title() + page.locator("#health").inner_text()
        finally:
            node.resume()
        wait_for_text(page, "#health:not(.unknown)", "Training is healthy")
        assert page.locator("#stale").is_hidden()
        assert page.title() == "sparsefed: training is healthy"


def test_page_puts_the_action_for_a_cold_start_first(tmp_path):
    with (
        run_operated_cluster(tmp_path / "cluster", node_count=3) as cluster,
        open_dashboard(cluster, 1280, expected_errors=LOAD_ERRORS) as page,
    ):
        _, restarted, missing = cluster.cluster.nodes.values()
        restarted.kill()
        missing.kill()
        restarted.start()
        wait_for_text(page, "#health li:first-child b", "An operator must start")
        text = page.locator("main").inner_text()
        assert missing.name in page.locator("#health li").first.inner_text()
        assert not any(phrase in text for phrase in ("by itself", "etcd at", "failed to connect"))
        section = page.locator("#health")
        assert section.evaluate("section => section.scrollWidth <= section.clientWidth")

        url = f"https://{cluster.config.nodes[1].operator_address}/"
        response = page.request.get(url, timeout=120_000)
        assert (response.status, "An operator must" in response.text()) == (503, True)
        missing.start()
        wait_for_text(page, "#summary", "3 of 3")


def test_page_names_a_node_with_certificates_from_before_a_rotation(tmp_path):
    with (
        run_separate_nodes(create_config(tmp_path)) as cluster,
        open_dashboard(cluster, 1280, expected_errors=LOAD_ERRORS) as page,
    ):
        _, outdated, missing = cluster.cluster.nodes.values()
        ignore = shutil.ignore_patterns("data", "logs")
        shutil.copytree(tmp_path / outdated.name, tmp_path / "original", ignore=ignore)
        cluster.read_output("rotate", "certificates")
        outdated.kill()
        missing.kill()
        shutil.copytree(tmp_path / "original", tmp_path / outdated.name, dirs_exist_ok=True)
        outdated.start()
        action = f"copy the current configuration directory to {outdated.name}"
        wait_for_text(page, "#health li:first-child b", action)
        text = page.locator("main").inner_text()
        assert "empty disks" not in text
        assert f"Start {outdated.name}" not in text
