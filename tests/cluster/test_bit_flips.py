"""A short run of tools/bit_flips on real nodes."""

import json
import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize(("node_count", "flip_count"), [(1, 8), (3, 4)])
def test_no_flipped_bit_is_served_or_merged(pytestconfig, tmp_path, node_count, flip_count):
    options = [f"--node-count={node_count}", f"--flip-count={flip_count}"]
    result = subprocess.run(
        [sys.executable, "-m", "tools.bit_flips", *options],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )

    assert result.returncode == 0, result.stdout + result.stderr
    assert sum(json.loads(result.stdout.splitlines()[-1]).values()) == flip_count
