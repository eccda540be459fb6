"""Keeps the credentials that a run has retired, and checks that its own nodes refuse them."""

import random
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path

from sparsefed.campaign.recording.deployment import SITE, Deployment
from sparsefed.campaign.recording.probes import NO_RESPONSE, send_request
from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService, load_config
from sparsefed.protocol import framing
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import CheckIn, ShellProgress

_OPERATOR_PATH = "/v1/credentials/tokens"


class RetiredCredentials:
    def __init__(self, deployment: Deployment) -> None:
        self.tokens: dict[str, str] = {}
        """The description of each token."""
        self.violations: set[str] = set()
        self._device_status = HTTPStatus.OK
        """For a device that has been off since its enrollment."""
        self._deployment = deployment
        self._identity_paths: list[Path] = []
        self._credential = load_credential(deployment.enroll_device("offline", SITE, 128))

    def retire_peer_identity(self, identity: bytes) -> None:
        path = self._deployment.directory / f"retired-{hash(identity):x}.pem"
        path.write_bytes(identity)
        self._identity_paths.append(path)

    def retire_device_credential(self, is_renewable: bool) -> None:
        if not is_renewable:
            self._device_status = HTTPStatus.UNAUTHORIZED
        elif self._device_status == HTTPStatus.OK:
            self._device_status = HTTPStatus.CONFLICT

    def retire_node_files(self, directory: Path) -> None:
        """Retire all that a removed node has in `directory`, whenever it has received it."""
        removed, current = load_config(directory), load_config(self._deployment.config_directory)
        self.tokens[removed.load_operator_token()] = f"the token of the removed {directory.name}"
        self.retire_peer_identity(removed.get_identity_path(directory.name, "peer").read_bytes())
        if removed.load_secret() == current.load_secret():
            self.violations.add(f"the removed {directory.name} has the current cluster secret")
        for generation in current.list_device_generations()[-1:]:
            key = current.get_gateway_identity_path(generation).read_bytes()
            if key in map(Path.read_bytes, directory.glob("device_authorities/*")):
                self.violations.add(f"the removed {directory.name} has the current gateway key")

    def probe_random_token(self) -> None:
        """A node must refuse a retired token at all times, also while it starts with old files."""
        if self.tokens:
            token, description = random.choice(list(self.tokens.items()))
            node = random.choice(load_config(self._deployment.config_directory).nodes)
            if send_request(node.operator_address, _OPERATOR_PATH, token)[0] == HTTPStatus.OK:
                self.violations.add(f"{node.name} has accepted {description}")

    def list_problems(self) -> list[str]:
        """Call it while all nodes are ready."""
        config = load_config(self._deployment.config_directory)
        token = config.load_operator_token()
        return [
            f"{node.name} {text}" for node in config.nodes for text in self._check_node(node, token)
        ]

    def _check_node(self, node: NodeConfig, current_token: str) -> Iterator[str]:
        status, _ = send_request(node.operator_address, _OPERATOR_PATH, current_token)
        if status != HTTPStatus.OK:
            yield f"answers the current operator token with {status}"
        for token, description in self.tokens.items():
            status, _ = send_request(node.operator_address, _OPERATOR_PATH, token)
            if status != HTTPStatus.UNAUTHORIZED:
                yield f"answers {description} with {status}"
        credential, message = (
            self._credential,
            CheckIn(0, None, 0, 0, 0, 0, (ShellProgress(0),), False),
        )
        body = framing.encode_request(credential.device_number, credential.secret, message)
        status, _ = send_request(node.device_address, "/", body=body)
        if status != self._device_status:
            yield f"answers the first device secret with {status}, not {self._device_status}"
        for path in self._identity_paths:
            for service in (PeerService.COLD_START, PeerService.ETCD_CLIENT, PeerService.ETCD_PEER):
                address = node.get_peer_address(service)
                if send_request(address, "/version", identity_path=path)[0] != NO_RESPONSE:
                    yield f"accepts {path.name} on its port for {service.name}"
