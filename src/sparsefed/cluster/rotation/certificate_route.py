"""The operator route through which a node gets new certificates."""

import structlog
from aiohttp import web

from sparsefed.cluster.config.tls import compute_certificate_digest
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.rotation.certificate_update import CertificateUpdate, save_update
from sparsefed.errors import InputError
from sparsefed.operations.access.messages import CREDENTIALS_PREFIX
from sparsefed.operations.json_bodies import create_json_response, read_json_body

CERTIFICATES_PATH = CREDENTIALS_PREFIX + "certificates"

_logger = structlog.get_logger()


def create_certificate_route(node: Node) -> web.RouteDef:
    async def install_certificates(request: web.Request) -> web.Response:
        """Answer whether the node runs with the certificates. If not, it restarts."""
        update = await read_json_body(request, CertificateUpdate)
        try:
            save_update(node.cluster_config, node.name, update)
        except OSError as error:
            raise InputError(
                f"{node.name} must be able to write to {node.cluster_config.directory}: {error}"
            ) from error
        digest = compute_certificate_digest(node.cluster_config, node.name)
        if digest != node.certificate_digest and not node.state.is_restart_requested:
            _logger.info("certificates_installed")
            node.state.is_restart_requested = True
        return create_json_response(not node.state.is_restart_requested)

    return web.put(CERTIFICATES_PATH, install_certificates)
