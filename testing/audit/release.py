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
        self.current = FORK.Event()
        """Set once no node of an older release runs any more."""
        if not older:
            self.current.set()

    def await_current(self, stop: Event) -> None:
        while not self.current.wait(0.2) and not stop.is_set():
            pass
