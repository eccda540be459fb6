"""The server's CPU time for a device's TLS handshake, by OpenSSL option and group size.

No option gains more than 7%, which is 2% of a contact. See journal/batch-gateway.md.
"""

import socket
import ssl
import statistics
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from OpenSSL import SSL

from sparsefed.cluster.config.creation import create_cluster
from sparsefed.device.transport import create_ssl_context
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.network.tls_stream import RECORD_BYTES, create_tls_context

MODE_NO_AUTO_CHAIN = 8
OPTIONS = {
    "unchanged": lambda context: None,
    "one_cipher": lambda context: context.set_cipher_list(b"ECDHE-ECDSA-AES128-GCM-SHA256"),
    "no_auto_chain": lambda context: context.set_mode(MODE_NO_AUTO_CHAIN),
    "kept_buffers": lambda context: context.clear_mode(SSL.MODE_RELEASE_BUFFERS),
}


def measure_group(server_context, client_context, group_size):
    """Return the seconds per handshake. The server runs each flight for the whole group."""
    with ExitStack() as stack:
        pairs = [list(map(stack.enter_context, socket.socketpair())) for _ in range(group_size)]
        for pair in pairs:
            for item in pair:
                item.setblocking(False)
        clients = [
            stack.enter_context(client_context.wrap_socket(item, do_handshake_on_connect=False))
            for item, _ in pairs
        ]
        servers, seconds = [], 0.0
        for _ in range(2):
            for client in clients:
                with suppress(ssl.SSLWantReadError):
                    client.send(b"request")
            start_time = time.thread_time()
            for _, item in pairs[len(servers) :]:
                servers.append(SSL.Connection(server_context, item))
                servers[-1].set_accept_state()
            for server in servers:
                with suppress(SSL.WantReadError):
                    server.recv(RECORD_BYTES)
            seconds += time.thread_time() - start_time
        return seconds / group_size


def main():
    with tempfile.TemporaryDirectory() as directory:
        manifest = create_manifest(ForecasterConfig(15_000))
        config = create_cluster(Path(directory, "cluster"), [create_local_node("node")], manifest)
        client_context = create_ssl_context(config.get_authority_path("device").read_text())
        identity_path = config.get_identity_path("node", "device")
        contexts = {name: create_tls_context(identity_path) for name in OPTIONS}
    for name, set_option in OPTIONS.items():
        set_option(contexts[name])
    for group_size in (1, 8, 32):
        samples = {name: [] for name in contexts}
        for _ in range(1024 // group_size):
            for name, context in contexts.items():
                samples[name].append(measure_group(context, client_context, group_size))
        medians = [f"{name} {1e6 * statistics.median(samples[name]):.0f}" for name in samples]
        print(f"group_size {group_size}, microseconds:", *medians)


if __name__ == "__main__":
    main()
