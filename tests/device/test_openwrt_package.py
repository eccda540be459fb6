"""The OpenWrt service, with stand-ins for the functions of procd and UCI."""

import argparse
import shlex
import subprocess
from pathlib import Path

import pytest

from sparsefed.cli import device

pytestmark = pytest.mark.integration

FILE_DIRECTORY = Path(__file__).parents[2] / "deploy" / "openwrt" / "files"
SCRIPT = """
config() { :; }
option() { eval "CONFIG_$1=\\$2"; }
list() { eval "CONFIG_$1=\\"\\${CONFIG_$1:+\\$CONFIG_$1 }\\$2\\""; }
config_load() { . "$FILES/$1.config"; eval "$CHANGES"; }
config_get() { eval "$1=\\${CONFIG_$3:-${4-}}"; }
config_get_bool() { config_get "$@"; }
config_list_foreach() { for item in $(eval "echo \\$CONFIG_$2"); do "$3" "$item"; done; }
procd_open_instance() { :; }
procd_close_instance() { :; }
procd_set_param() { printf "'%s' " "$@"; echo; }
procd_append_param() { procd_set_param "$@"; }
. "$FILES/sparsefed.init"
prepare_files() { :; }
start_service
"""


def read_instance(changes):
    """Return the procd parameters for the shipped configuration after `changes`."""
    environment = {"FILES": FILE_DIRECTORY, "CHANGES": changes, "PATH": "/usr/bin:/bin"}
    parameters = {}
    for line in subprocess.check_output(["sh", "-ec", SCRIPT], env=environment).splitlines():
        name, *values = shlex.split(line.decode())
        parameters.setdefault(name, []).extend(values)
    return parameters


@pytest.mark.parametrize(("changes", "capacity"), [("", 100), ("option capacity ''", None)])
def test_configuration_gives_a_valid_command_without_root(changes, capacity):
    instance = read_instance(f"option enabled 1; list interface phy0-ap0; {changes}")
    device.add_arguments(parser := argparse.ArgumentParser())
    arguments = parser.parse_args(instance["command"][2:])
    assert (arguments.interface, arguments.capacity) == (("phy1-ap0", "phy0-ap0"), capacity)
    assert (arguments.on_change is None) == (capacity is None)
    assert instance["user"] == ["sparsefed"]
    assert "SPARSEFED_WIDE_MHZ=80" in instance["env"]
    assert int(instance["limits"][0].split()[1]) > 64e6


def test_service_is_disabled_until_it_is_configured():
    assert read_instance("") == {}


@pytest.mark.parametrize("value", ["60%", "auto", "060", "0"])
def test_invalid_memory_limit_is_named(value, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        read_instance(f"option enabled 1; option memory_percent {value}")
    assert f"from 1 to 100, not '{value}'" in capfd.readouterr().err
