"""The file of `--forecast-file`."""

from pathlib import Path

from sparsefed.files import write_atomically
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

_MODE = 0o644  # The firmware can run as another user.


class ForecastFile:
    """The newest line of each model, the default model's first. It is replaced atomically."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lines = {DEFAULT_MODEL_NAME: ""}
        self._saved_text = ""

    def set_line(self, model_name: str, line: str) -> None:
        self._lines[model_name] = line

    def remove_line(self, model_name: str) -> None:
        self._lines.pop(model_name, None)

    def save_lines(self) -> None:
        text = "".join(self._lines.values())
        if text and (text != self._saved_text or not self.path.exists()):
            write_atomically(self.path, [text.encode()], _MODE)
            self._saved_text = text
