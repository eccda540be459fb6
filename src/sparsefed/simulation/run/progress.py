"""The progress display of a run."""

import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

_LINE_INTERVAL_SECONDS = 10.0


class ProgressDisplay:
    """Shows a bar on a terminal. Elsewhere it prints one line per stage and every few seconds."""

    def __init__(self, days: float, is_quiet: bool) -> None:
        self._days = days
        self._console = Console(stderr=True, quiet=is_quiet, highlight=False)
        self._progress = Progress(
            BarColumn(),
            TimeElapsedColumn(),
            TextColumn("{task.description}"),
            console=self._console,
            transient=True,
            refresh_per_second=2,
            disable=not self._console.is_terminal,
        )
        self._task = self._progress.add_task("", total=days)
        self._start_time = self._line_time = time.monotonic()

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._console.is_terminal:
            self._progress.stop()

    def show_stage(self, description: str) -> None:
        self._progress.update(self._task, description=description)
        self._line_time = time.monotonic()
        if not self._console.is_terminal:
            self._console.out(f"{self._line_time - self._start_time:6.1f} s  {description}")

    def show_day(self, day: float, acknowledged_count: int) -> None:
        description = f"Day {day:.2f} of {self._days:g}: {acknowledged_count:,} updates"
        self._progress.update(self._task, completed=day, description=description)
        if time.monotonic() - self._line_time >= _LINE_INTERVAL_SECONDS:
            self.show_stage(description)
