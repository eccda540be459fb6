"""Delays one operator request of this process, as a stalled link or a paused node does."""

import http.client
import re
from contextlib import contextmanager, suppress
from unittest.mock import patch


class AbandonedRequestError(Exception):
    """Ends a command like a timeout."""


@contextmanager
def intercept_request(route, handle_request):
    """Pass the first request for `route`, such as "PUT /v1/a/{id}", to `handle_request`.

    Its arguments are the connection, and a function that sends the request on it.
    """
    pattern = re.sub(r"{\w+}", r"\\w+", route) + r"(\?.*)?"
    send_request, matches = http.client.HTTPSConnection.request, []

    def send_or_intercept(connection, method, path, *arguments):
        if matches or not re.fullmatch(pattern, f"{method} {path}"):
            return send_request(connection, method, path, *arguments)
        matches.append(path)
        return handle_request(
            connection, lambda target: send_request(target, method, path, *arguments)
        )

    with patch.object(http.client.HTTPSConnection, "request", send_or_intercept):
        yield
    assert matches, f"no request was sent to {route}"


def hold_request(route, run_meanwhile):
    """Send the first request for `route` after `run_meanwhile`. Its client keeps waiting."""

    def handle_request(connection, send_request):
        run_meanwhile()
        connection.close()  # The node may have restarted.
        send_request(connection)

    return intercept_request(route, handle_request)


def lose_response(route, run_meanwhile):
    """Let the first request for `route` take effect, and its client retry after `run_meanwhile`."""

    def handle_request(connection, send_request):
        send_request(connection)
        assert connection.getresponse().status == 200
        run_meanwhile()
        raise TimeoutError

    return intercept_request(route, handle_request)


def abandon_request(route, run_command):
    """End `run_command` at its request. Return a function that delivers that one later."""
    captured = []

    def handle_request(connection, send_request):
        captured.extend([connection, send_request])
        raise AbandonedRequestError

    def deliver_request():
        connection, send_request = captured
        connection.close()
        send_request(connection)
        status = connection.getresponse().status
        connection.close()
        return status

    with intercept_request(route, handle_request), suppress(AbandonedRequestError):
        run_command()
    return deliver_request
