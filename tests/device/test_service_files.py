"""The example services append their output, so that its reader can truncate the file."""

import configparser
import os
import subprocess
from pathlib import Path

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy" / "device"
# Stands in for procd: it runs the instance's command.
PROCD_SCRIPT = """
procd_open_instance() { :; }
procd_close_instance() { :; }
procd_set_param() { if [ "$1" = command ]; then shift; "$@"; fi; }
. "$0" && start_service
"""


def start_procd_service(directory, agent_script):
    agent_path = directory / "sparsefed"
    agent_path.write_text(f"#!/bin/sh\n{agent_script}\n")
    agent_path.chmod(0o700)
    script = (DEPLOY_DIRECTORY / "sparsefed-device.init").read_text()
    for system_directory in ("/usr/bin/", "/var/run/", "/lib/upgrade/"):
        script = script.replace(system_directory, f"{directory}{os.sep}")
    (directory / "init").write_text(script)
    subprocess.run(["sh", "-c", PROCD_SCRIPT, directory / "init"], check=True)


def test_procd_output_restarts_at_offset_0_after_a_truncation(tmp_path):
    output_path = tmp_path / "sparsefed-forecasts.jsonl"
    start_procd_service(tmp_path, f'echo first\n: > {output_path}\necho "$1"')
    assert output_path.read_text() == "device\n"


def test_procd_service_keeps_the_enrollment_across_a_sysupgrade(tmp_path):
    (tmp_path / "keep.d").mkdir()
    start_procd_service(tmp_path, "")
    assert (tmp_path / "keep.d" / "sparsefed").read_text() == "/etc/sparsefed/\n"


def test_systemd_opens_the_output_for_appending():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((DEPLOY_DIRECTORY / "sparsefed-device.service").read_text())
    # With `file:` or `truncate:`, the offset survives a truncation and the file keeps its size.
    assert unit["Service"]["StandardOutput"].startswith("append:")
