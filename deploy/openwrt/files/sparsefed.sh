#!/bin/sh
PYTHONPATH=/usr/lib/sparsefed exec python3 -m sparsefed "$@"
