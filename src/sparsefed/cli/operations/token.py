"""`sparsefed token create`, `revoke` and `list`."""

import argparse
import secrets
from typing import get_args

from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.coordinator.state.records import Role
from sparsefed.errors import InputError
from sparsefed.operations.access.messages import REVOKE_TOKEN_PATH, TOKENS_PATH, TokenRequest
from sparsefed.operations.access.tokens import compute_token_digest
from sparsefed.operations.client import OperatorClient


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(metavar="ACTION", required=True)
    actions = {"create": _create_token, "revoke": _revoke_token, "list": _list_tokens}
    for name, run_action in actions.items():
        action = subparsers.add_parser(name, help=run_action.__doc__)
        action.set_defaults(run_action=run_action)
        add_config_argument(action)
        if name != "list":
            action.add_argument("--name", required=True, help="identifies the holder in the log")
        if name == "create":
            action.add_argument(
                "--role",
                required=True,
                choices=get_args(Role),
                help="a viewer can change nothing, and the role backup can only back up",
            )


def run_command(arguments: argparse.Namespace) -> int:
    with connect_operator(arguments) as client:
        arguments.run_action(client, arguments)
    return 0


def _create_token(client: OperatorClient, arguments: argparse.Namespace) -> None:
    """Print a new token. It cannot be shown again."""
    token = secrets.token_hex(32)
    request = TokenRequest(arguments.name, arguments.role, compute_token_digest(token))
    client.request("POST", TOKENS_PATH, request, object)
    print(token)


def _revoke_token(client: OperatorClient, arguments: argparse.Namespace) -> None:
    """Make all nodes refuse a token."""
    if arguments.name not in client.request("GET", TOKENS_PATH, None, dict[str, str]):
        raise InputError(f"no token is named {arguments.name!r}; see 'sparsefed token list'")
    client.request("POST", REVOKE_TOKEN_PATH, arguments.name, object)
    print(f"Revoked the token {arguments.name}.")


def _list_tokens(client: OperatorClient, _arguments: argparse.Namespace) -> None:
    """Print each token's name and role."""
    for name, role in client.request("GET", TOKENS_PATH, None, dict[str, str]).items():
        print(f"{name}\t{role}")
