"""One client's part of the record: a JSON Lines file of events."""

import json
import time
from pathlib import Path
from threading import Lock


class Log:
    def __init__(self, folder: Path, name: str) -> None:
        self._file = (folder / f"{name}.jsonl").open("ab", buffering=0)
        self._lock = Lock()

    def write(self, event: str, lines: list[bytes] | None = None, **fields: object) -> None:
        """`lines` are JSON values that go in unparsed, so that a reader can keep up with a storm."""
        head = json.dumps({"event": event, "at": time.time(), **fields}).encode()
        with self._lock:
            self._file.write(head[:-1] + b',"lines":[' + b",".join(lines or []) + b"]}\n")
