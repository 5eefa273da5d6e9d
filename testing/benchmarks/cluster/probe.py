"""What the kernel counts of a running cluster, each second. It needs Linux."""

import collections
import contextlib
import os
import re
import threading
import time
from collections.abc import Sequence
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SHARD_THREAD = re.compile(r"log-(\d+)-machine")
CORE_STATES = {"idle": 4, "iowait": 5, "stolen": 8}

# A name such as "idle", "cpu" or "running", and then the node and the shard, or -1.
Key = tuple[str, int, int]


class Probe(threading.Thread):
    """Every figure is in seconds, and adds up over the processes and threads that have come and gone."""

    def __init__(self, folder: Path, start_s: float, cores: Sequence[int]) -> None:
        super().__init__(daemon=True)
        self.folder, self.start_s, self.cores = folder, start_s, {f"cpu{core}" for core in cores}
        self.node_by_pid: dict[int, int] = {}
        self.latest: dict[tuple[Key, str], float] = {}
        self.seconds: list[dict[Key, float]] = []

    def run(self) -> None:
        while self.folder.exists():
            time.sleep(max(0, self.start_s + len(self.seconds) - time.time()))
            self.read_cores()
            for pid_file in self.folder.glob("node-*.pid"):
                with contextlib.suppress(OSError, ValueError):
                    self.read_node(int(pid_file.stem.removeprefix("node-")), int(pid_file.read_text()))
            totals: dict[Key, float] = collections.defaultdict(float)
            for (key, _), value in self.latest.items():
                totals[key] += value
            self.seconds.append(totals)

    def share(self, first: int, last: int, name: str, node: int = -1, shard: int = -1) -> float:
        """For each of the seconds between two."""
        return (self.seconds[last][name, node, shard] - self.seconds[first][name, node, shard]) / (last - first)

    def read_cores(self) -> None:
        for fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if fields[0] in self.cores:
                for state, column in CORE_STATES.items():
                    self.latest[(state, -1, -1), fields[0]] = int(fields[column]) / TICKS_PER_S

    def read_node(self, node: int, pid: int) -> None:
        self.node_by_pid[pid] = node
        stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
        self.latest[("cpu", -1, -1), str(pid)] = (int(stat[11]) + int(stat[12])) / TICKS_PER_S
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                if match := SHARD_THREAD.match((task / "comm").read_text()):
                    for name, ns in zip(("running", "queued"), (task / "schedstat").read_text().split()):
                        self.latest[(name, node, int(match[1])), task.name] = int(ns) / 1e9
