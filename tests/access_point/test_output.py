import contextlib
import os

import pytest

from sparsefed.access_point.output import NonBlockingOutput


def test_full_pipe_does_not_block_and_later_gets_the_newest_whole_lines():
    read_descriptor, write_descriptor = os.pipe()
    lines = [f"{index:0300}\n" for index in range(5000)]
    with os.fdopen(read_descriptor, "rb", 0) as reader, os.fdopen(write_descriptor, "w") as stream:
        output = NonBlockingOutput(stream)
        for line in lines:
            output.write(line)
            with contextlib.suppress(BlockingIOError):
                output.flush()
        with pytest.raises(BlockingIOError):
            output.flush()
        text = ""
        while not text.endswith(lines[-1]):
            text += reader.read(1 << 20).decode()
            with contextlib.suppress(BlockingIOError):
                output.flush()
    received = text.splitlines(keepends=True)
    assert received == lines[: len(received) - 128] + lines[-128:]
