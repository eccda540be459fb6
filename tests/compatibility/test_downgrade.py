"""The documented way back to 0.3.0 after a rotation or `remove-node`."""

import itertools
import re
import subprocess
from pathlib import Path

from sparsefed.cluster.config.credential_files import encode_secrets
from sparsefed.coordinator.state.records import ClusterSecrets, RetiredSecret
from sparsefed.files import write_atomically

UPGRADES_PATH = Path(__file__).parents[2] / "docs" / "upgrades.md"


def test_documented_command_keeps_every_rotation_in_the_format_of_0_3_0(tmp_path):
    (command,) = re.findall(r"`(sed [^`]*cluster\.secret)`", UPGRADES_PATH.read_text())
    flag_count = len(RetiredSecret.__struct_defaults__)
    retired = tuple(
        RetiredSecret(bytes([0xA0 + index]) * 32, 1.8e9 + index / 3, *flags)
        for index, flags in enumerate(itertools.product([False, True], repeat=flag_count))
    )
    secrets = ClusterSecrets(b"\xfe" * 32, retired)
    write_atomically(path := tmp_path / "cluster.secret", [encode_secrets(secrets)])

    subprocess.run(command, shell=True, check=True, cwd=tmp_path)

    # 0.3.0 needs exactly a secret and a time in each line after the first.
    current, *lines = path.read_text().splitlines()
    assert bytes.fromhex(current) == secrets.current
    assert [(bytes.fromhex(secret), float(time)) for secret, time in map(str.split, lines)] == [
        (item.secret, item.expiry_time) for item in retired
    ]
    assert path.stat().st_mode & 0o777 == 0o600
