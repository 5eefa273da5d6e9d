#!/usr/bin/env python3
"""Loads a new cluster of three that has an archive, and times exports and playback of its first minutes.

The load goes on, for the live p99 beside each read. Last, the archive alone must give exports with the same checksums.
Further options go to `harbor-watch check`.
"""

import argparse
import contextlib
import functools
import json
import statistics
import subprocess
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

from cpu import CHECKER_OPTIONS
from local import LAUNCHER, Cluster, fresh_cluster, running
from reads import HARBOR_MOUTH

LEAD_S = 45
EMPTY = "10,10,10.1,10.1"
BOXES = {"the harbor mouth's export": HARBOR_MOUTH, "the whole export": "-180,-90,180,90"}


def export(launcher: str, *options: str) -> str:
    size = checksum = 0
    command = [launcher, "export", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, pipesize=1 << 20) as run:
        while run.stdout and (piece := run.stdout.read(1 << 20)):
            size, checksum = size + len(piece), zlib.crc32(piece, checksum)
    return f"{size / 1e6:,.1f} MB, {checksum:08x}" if run.returncode == 0 else "FAILED"


def first_page(cluster: Cluster, query: str) -> str:
    with cluster.get(1, f"/v1/observations?{query}") as reply:
        return "cut short" if b'"next"' in reply.read() else "whole"


def play_back(cluster: Cluster, start: int, end: int) -> str:
    pages = 0
    while start:
        with cluster.get(1, f"/v1/history?from={start}&to={end}&step_ms=10000") as reply:
            start = json.loads(reply.read().split(b',"tracks":', 1)[0] + b"}").get("next")
        pages += 1
    return f"{pages} pages"


def timed(name: str, read: Callable[[], str]) -> tuple[float, float]:
    began = time.time()
    print(f"{name}: {read()} in {time.time() - began:.2f} s", flush=True)
    return began, time.time()


def exports(launcher: str, source: str, start: int, end: int) -> dict[str, Callable[[], str]]:
    span = [f"--from={start}", f"--to={end}"]
    return {name: functools.partial(export, launcher, source, f"--bbox={box}", *span) for name, box in BOXES.items()}


def print_latencies(timeline: Path, began: float, spans: dict[str, tuple[float, float]]) -> None:
    by_second = [int(line.split(",")[2]) for line in timeline.read_text().splitlines()[1:]]
    for name, (start, end) in spans.items():
        if during := by_second[int(start - began) : int(end - began) + 2]:
            print(f"live p99 beside {name}: {statistics.median(during):.0f} ms, {max(during)} in the worst second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--launcher", default=LAUNCHER, help="another build's harbor-watch")
    parser.add_argument("--base-port", type=int, default=8400)
    parser.add_argument("--seconds", type=int, default=600, help="that are read")
    parser.add_argument("--longer", type=int, default=150, help="seconds for which the load goes on")
    parser.add_argument("--set", action="append", default=[], help="a node's setting, such as history_gib=1")
    options, for_checker = parser.parse_known_args()
    launcher = options.launcher
    with tempfile.TemporaryDirectory() as archive:
        with fresh_cluster([launcher], options.base_port, [f"archive=file://{archive}", *options.set]) as cluster:
            log, timeline = cluster.folder / "check.log", cluster.folder / "timeline.csv"
            began = int(time.time()) + LEAD_S
            start, end = 1000 * began, 1000 * (began + options.seconds)
            check = [launcher, "check", f"--data={cluster.folder}", "--scrutiny=stream", "--no-score", f"--timeline={timeline}"]
            check += [f"--seconds={options.seconds + options.longer}", time.strftime("--start-at=%FT%TZ", time.gmtime(began))]
            reads: dict[str, Callable[[], str]] = {
                "an empty box's page": lambda: first_page(cluster, f"from={start}&to={end}&bbox={EMPTY}"),
                "playback of the coast": lambda: play_back(cluster, start, end),
            }
            with running(check + for_checker, log, CHECKER_OPTIONS) as checker:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    checker.wait(LEAD_S + options.seconds + 35)
                    raise SystemExit(log.read_text())
                spans = {"no read": (time.time() - 65, time.time() - 5)}
                for name, read in (reads | exports(launcher, f"--data={cluster.folder}", start, end)).items():
                    spans[name] = timed(name, read)
                    time.sleep(2)
                print("the checker exits with", checker.wait())
            print_latencies(timeline, began, spans)
        for name, read in exports(launcher, f"--archive=file://{archive}", start, end).items():
            timed(f"{name}, with no cluster", read)


if __name__ == "__main__":
    main()
