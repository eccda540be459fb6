import json
import os
import subprocess
import sys

import pytest

from sparsefed.cli.main import COMMANDS, main

pytestmark = pytest.mark.integration


def run_python(code, environment=None):
    command = [sys.executable, "-c", code]
    return subprocess.run(command, capture_output=True, text=True, env=environment)


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_prints_its_help(command, capsys):
    with pytest.raises(SystemExit, match=r"^0$"):
        main([command, "--help"])
    assert capsys.readouterr().out.startswith(f"usage: sparsefed {command}")


def test_input_error_is_one_line(tmp_path, capsys):
    assert main(["status", "--config", str(tmp_path)]) == 1
    (line,) = capsys.readouterr().err.splitlines()
    assert line.startswith(f"sparsefed status: error: {tmp_path}/cluster.toml does not exist")


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("check-telemetry missing.csv", "missing.csv does not exist"),
        ("check-telemetry directory", "directory is a directory, not a file"),
        ("init new --manifest missing.json", "missing.json does not exist"),
        ("init new --initial-weights missing.safetensors", "missing.safetensors does not exist"),
        ("init new --initial-weights directory", "directory is a directory, not a file"),
        ("init file", "file is a file, not a directory"),
        ("init file/new", "file/new: a component of the path is a file, not a directory"),
    ],
)
def test_file_system_error_names_the_path(tmp_path, monkeypatch, capsys, command, expected):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "file").touch()
    (tmp_path / "directory").mkdir()

    assert main(command.split()) == 1

    assert capsys.readouterr().err == f"sparsefed {command.split()[0]}: error: {expected}\n"


def test_missing_server_dependency_names_the_extra():
    result = run_python(
        "import sys; sys.modules['msgspec'] = None\n"
        "from sparsefed.cli.main import main; sys.exit(main(['status']))"
    )
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    assert "[coordinator]" in line


def test_blas_has_one_thread_unless_the_user_chooses():
    environment = {name: value for name, value in os.environ.items() if "THREADS" not in name}
    result = run_python(
        "import os, sys; from sparsefed.cli.main import main\n"
        "is_imported = 'numpy' in sys.modules\n"
        "main(['check-telemetry', os.devnull])\n"
        "print(is_imported, os.environ['OPENBLAS_NUM_THREADS'], os.environ['MKL_NUM_THREADS'])",
        environment | {"MKL_NUM_THREADS": "4"},
    )
    assert result.stdout.split() == ["False", "1", "4"]


def test_logs_are_json_lines_without_local_variables():
    result = run_python(
        "import logging, structlog; from sparsefed.process.logs import configure_logging\n"
        "configure_logging(node='node0'); token = 'SECRET'.lower()\n"
        "logging.getLogger('aiohttp').warning('two\\nlines')\n"
        "try: 1 / 0\n"
        "except ZeroDivisionError: structlog.get_logger().exception('failed', version=3)"
    )
    library_record, own_record = map(json.loads, result.stderr.splitlines())
    assert library_record.items() >= {"event": "two\nlines", "node": "node0"}.items()
    assert own_record.items() >= {"level": "error", "version": 3, "node": "node0"}.items()
    assert "ZeroDivisionError" in own_record["exception"]
    assert "secret" not in result.stderr
