"""A patch for `inject_patch` with which a sealed head stays sealed while a file exists."""

import asyncio
from pathlib import Path

from sparsefed.coordinator.leader.publisher import Publisher


def hold_publication(path):
    roll_forward, is_held = Publisher.roll_forward, Path(path).exists

    async def roll_forward_unless_held(*arguments):
        await (asyncio.sleep(0.1) if is_held() else roll_forward(*arguments))

    Publisher.roll_forward = roll_forward_unless_held
