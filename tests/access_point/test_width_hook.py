"""The hook runner with real programs, on a clock that the test advances."""

import os
import socket

import psutil
import pytest

from sparsefed.access_point.width.decision import Width
from sparsefed.access_point.width.hook import HookRunner
from sparsefed.access_point.width.link_monitor import LinkMonitor
from tests.support.polling import wait_until

WIDE, NARROW = Width.WIDE, Width.NARROW


class Hook:
    """A program that records its argument, and then runs the shell commands `body`."""

    def __init__(self, directory, body, timeout_seconds=30):
        self.path, self.uptime, self._log_path = directory / "a hook", 0, directory / "calls"
        self._log_path.touch()
        self.path.write_text(f'#!/bin/sh\ncd "{directory}"\necho "$1" >> calls\n{body}\n')
        self.path.chmod(0o755)
        detect_restart = LinkMonitor(["wlan0"], directory).detect_restart
        self.runner = HookRunner(
            str(self.path), lambda: self.uptime, timeout_seconds, detect_restart
        )

    def list_calls(self):
        return self._log_path.read_text().split()

    def poll_until_exit(self, width):
        """Poll, and if that starts a call, poll again once it has exited."""
        self.runner.poll(width)
        if process_id := self.runner._process_id:
            os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
            self.runner.poll(width)


def test_each_change_is_one_call_and_the_output_stays_clean(tmp_path, capfd):
    hook = Hook(tmp_path, "echo changed")
    for width in (NARROW, NARROW, WIDE, WIDE):
        hook.uptime += 40
        hook.poll_until_exit(width)
    hook.runner.close(NARROW)
    assert hook.list_calls() == ["narrow", "wide", "narrow"]
    assert capfd.readouterr().out == ""


def test_failed_call_is_repeated_with_a_bounded_delay(tmp_path):
    hook, call_uptimes = Hook(tmp_path, 'test "$1" = narrow || exit 3'), {}
    for hook.uptime in range(200):
        hook.poll_until_exit(WIDE)
        call_uptimes.setdefault(len(hook.list_calls()), hook.uptime)
    assert call_uptimes == dict(enumerate([0, 1, *range(5, 200, 16)], 1))
    assert hook.runner.error == f"{hook.path} wide exited with status 3"
    hook.poll_until_exit(NARROW)
    assert hook.runner.error is None


def test_successful_call_is_repeated_without_a_log_line(tmp_path, caplog):
    caplog.set_level("INFO")
    hook, call_uptimes = Hook(tmp_path, ""), {}
    for hook.uptime in range(100):
        hook.poll_until_exit(WIDE)
        call_uptimes.setdefault(len(hook.list_calls()), hook.uptime)
    assert (call_uptimes, caplog.messages) == ({1: 0, 2: 45, 3: 90}, ["width wide"])


def test_call_is_repeated_when_the_interface_or_the_socket_returns(tmp_path, monkeypatch):
    interface_index = 5

    def get_interface_index(_name):
        if interface_index is None:
            raise OSError("no interface with this name")
        return interface_index

    def count_calls():
        hook.poll_until_exit(NARROW)
        return len(hook.list_calls())

    monkeypatch.setattr(socket, "if_nametoindex", get_interface_index)
    hook = Hook(tmp_path, "")
    assert (count_calls(), count_calls()) == (1, 1)
    interface_index = None
    assert count_calls() == 1
    interface_index = 6
    assert (count_calls(), count_calls()) == (2, 2)
    for expected_count in (3, 4):
        (tmp_path / "new socket").touch()
        (tmp_path / "new socket").replace(tmp_path / "wlan0")
        assert (count_calls(), count_calls()) == (expected_count, expected_count)


def test_exit_sets_the_width_although_the_last_call_has(tmp_path):
    hook = Hook(tmp_path, "")
    hook.poll_until_exit(NARROW)
    hook.runner.close(NARROW)
    assert hook.list_calls() == ["narrow", "narrow"]


def test_running_call_finishes_before_the_last_one(tmp_path):
    hook = Hook(tmp_path, 'test "$1" = narrow || sleep 1.5; echo finished >> calls', 300)
    hook.runner.poll(WIDE)
    hook.runner.close(NARROW)
    assert hook.list_calls() == ["wide", "finished", "narrow", "finished"]


@pytest.mark.parametrize("is_closed", [False, True])
def test_hanging_call_is_killed_with_its_children(tmp_path, is_closed):
    hook = Hook(tmp_path, 'test "$1" = narrow && exit; sleep 600 & echo $! > id; mv id child; wait')
    hook.runner.poll(WIDE)
    wait_until((tmp_path / "child").exists)
    child = psutil.Process(int((tmp_path / "child").read_text()))
    hook.runner.poll(NARROW)
    assert hook.list_calls() == ["wide"]
    hook.uptime = 30
    if not is_closed:
        hook.runner.poll(NARROW)
        assert "wide did not exit in time" in hook.runner.error
    hook.runner.close(NARROW)
    assert (hook.list_calls(), hook.runner.error) == (["wide", "narrow"], None)
    wait_until(lambda: has_ended(child))


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("text", ["true\n", "#!/bin/sh\r\ntrue\r\n"])
def test_error_of_a_script_without_an_interpreter_names_its_first_line(tmp_path, text):
    hook = Hook(tmp_path, "")
    hook.path.write_text(text)
    hook.runner.poll(WIDE)
    assert "first line such as #!/bin/sh" in hook.runner.error


def test_program_that_was_removed_is_an_error(tmp_path):
    hook = Hook(tmp_path, "")
    hook.path.unlink()
    hook.runner.poll(WIDE)
    assert "cannot be started: No such file" in hook.runner.error
