"""A patch for `inject_patch` that saves the routes of a node's operator listener."""

import json
from pathlib import Path

from sparsefed.cluster.node.runtime import Node
from sparsefed.files import write_atomically


def save_operator_routes(path):
    serve = Node.serve

    def save_and_serve(node, application, listener, port):
        if listener == "operator":
            routes = application.router.routes()
            names = [f"{route.method} {route.resource.canonical}" for route in routes]
            write_atomically(Path(path), [json.dumps(names).encode()])
        return serve(node, application, listener, port)

    Node.serve = save_and_serve
