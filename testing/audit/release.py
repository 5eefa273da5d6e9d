"""The release that a cluster begins with, which may be older than this one."""

import multiprocessing
import subprocess
from multiprocessing.synchronize import Event
from pathlib import Path

COMMAND = str(Path(__file__).parents[2] / "harbor-watch")
FORK = multiprocessing.get_context("fork")


class Release:
    def __init__(self, older: str | None = None) -> None:
        self.program = older or COMMAND
        name = subprocess.run([self.program, "--version"], check=True, capture_output=True, text=True).stdout
        self.version = tuple(map(int, name.split()[-1].split(".")))
        self.rolls = self.version >= (0, 11)
        """Whether it has this release's formats and features, so that either can replace the other node by node."""
        self.current = FORK.Event()
        """Set once no node runs a release that lacks what the clients use."""
        if not older or self.rolls:
            self.current.set()

    def await_current(self, stop: Event) -> None:
        while not self.current.wait(0.2) and not stop.is_set():
            pass
