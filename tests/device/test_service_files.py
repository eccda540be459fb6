"""The example services keep only the newest forecast, so that no file in memory grows."""

import argparse
import configparser
import os
import re
import subprocess
from pathlib import Path

import pytest

from sparsefed.cli.device import add_arguments

pytestmark = pytest.mark.integration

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


def parse_device_arguments(command):
    parser = argparse.ArgumentParser()
    add_arguments(parser)
    return parser.parse_args(command.replace("\\\n", "").partition("device ")[2].split())


def test_procd_service_keeps_the_forecast_in_memory(tmp_path):
    start_procd_service(tmp_path, f'echo "$@" > {tmp_path}/arguments')
    arguments = parse_device_arguments((tmp_path / "arguments").read_text())
    assert arguments.forecast_file == tmp_path / "sparsefed-forecast.json"


def test_sysupgrade_keeps_every_documented_file_but_the_telemetry(tmp_path):
    text = (DEPLOY_DIRECTORY.parents[1] / "docs" / "device.md").read_text()
    tables = text.partition("## State files")[2].partition("### Copies")[0].split("| File |")[1:]
    paths = {
        f"{prefix}{name}"
        for prefix, table in zip(["state/", ""], tables, strict=True)
        for cell in re.findall(r"^\| ([^|]+)", table, re.MULTILINE)
        for name in re.findall(r"`([^`]+)`", cell)
    }
    private_paths = {"state/history", "state/impact", "state/surges", "state/.history.12345678.tmp"}
    for group in paths, private_paths:
        group |= {path.replace("state/", "state/models/1/") for path in group}
    paths.remove("state/models/1/successor")
    (root := tmp_path / "etc" / "sparsefed").joinpath("state/models/1").mkdir(parents=True)
    for path in paths | private_paths:
        (root / path).touch()
    (keep_path := tmp_path / "keep.d" / "sparsefed").parent.mkdir()
    keep_path.write_text("/etc/sparsefed/\n")
    start_procd_service(tmp_path, "")
    # sysupgrade gives the lines to `find` without quotes.
    command = ["sh", "-c", 'find $(sed "s|^|$1|" "$0") -type f', keep_path, tmp_path]
    kept_paths = subprocess.check_output(command, text=True).replace(f"{root}/", "").split()
    assert set(kept_paths) == paths - private_paths > {"state/meter", "state/update"}


def read_systemd_service():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((DEPLOY_DIRECTORY / "sparsefed-device.service").read_text())
    return unit["Service"]


def test_systemd_service_allows_half_of_every_tier():
    limit = read_systemd_service()["MemoryMax"]
    assert limit.endswith("%")
    # The kernel and the firmware can reserve 15% of the memory.
    assert 50 <= 0.85 * int(limit.removesuffix("%")) < 60


def test_systemd_service_can_write_its_forecast_file():
    service = read_systemd_service()
    forecast_path = parse_device_arguments(service["ExecStart"]).forecast_file
    # ProtectSystem makes the rest of /run read-only.
    assert forecast_path.parent == Path("/run", service["RuntimeDirectory"])
    assert service["StandardOutput"] == "null"
