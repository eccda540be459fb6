"""Runs `sparsefed` commands of any release in one process, and disturbs them at an exact point.

Usage: interrupted_command.py none|kill|stall POINT_INDEX JSON_OF_ARGUMENT_LISTS

A point lies before each rename of a file, and between each changing request and its response.
Most commands work for milliseconds after a much longer start, so a timer would miss these points.
"""

import itertools
import json
import os
import signal
import sys
import time
from http.client import HTTPConnection, HTTPResponse
from importlib.metadata import entry_points
from unittest import mock

_STALL_SECONDS = 3.0


def _run_commands(disturbance: str, point_index: int, commands: list[list[str]]) -> bool:
    """Return whether a command has failed."""
    point_indices, get_response = itertools.count(), HTTPConnection.getresponse

    def pass_point(is_point: bool) -> None:
        if is_point and next(point_indices) == point_index:
            if disturbance == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            elif disturbance == "stall":
                print("stalled", flush=True)
                time.sleep(_STALL_SECONDS)

    def get_disturbed_response(connection: HTTPConnection) -> HTTPResponse:
        pass_point(vars(connection)["_method"] != "GET")
        return get_response(connection)

    main = entry_points(group="console_scripts")["sparsefed"].load()
    sys.addaudithook(lambda event, _: pass_point(event == "os.rename"))
    with mock.patch.object(HTTPConnection, "getresponse", get_disturbed_response):
        return any(map(main, commands))


if __name__ == "__main__":
    sys.exit(_run_commands(sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3])))
