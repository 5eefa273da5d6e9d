#!/usr/bin/env python3
"""Runs a new cluster under load while readers resume old cursors, node 3 is killed and restarted, and history expires.

It prints the heap, native memory, threads and open files of nodes 1 and 2 each minute. It exits with 1 if any of them is
clearly higher in the run's last quarter than in its second.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import sys
import time
import urllib.parse
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path
from typing import TypeVar

from local import LAUNCHER, Cluster, fresh_cluster, running

T = TypeVar("T")
WATCHED = (1, 2)
RESTARTED = 3
RESUMES_A_MINUTE = 4
# Each measure, and how far it may rise: a tenth, plus this.
SLACK = {"heap_mib": 100, "native_mib": 100, "threads": 10, "files": 50}


def measure(cluster: Cluster, node: int) -> dict[str, float]:
    process = Path(f"/proc/{cluster.pid(node)}")
    resident_kib = int(re.findall(r"RssAnon:\s*(\d+)", (process / "status").read_text())[0])
    return {
        "heap_mib": cluster.metric(node, r'jvm_memory_pool_used_bytes\{pool="G1 Old') / 2**20,
        "native_mib": resident_kib / 2**10 - cluster.metric(node, r'jvm_memory_committed_bytes\{area="heap') / 2**20,
        "threads": len(list((process / "task").iterdir())),
        "files": len(list((process / "fd").iterdir())),
    }


def newest_cursor(cluster: Cluster) -> str:
    with cluster.get(WATCHED[0], "/v1/updates") as stream:
        return str(json.loads(stream.readline())["cursor"])


def patiently(ask: Callable[[], T]) -> T:
    """A node may answer 503 for a moment around a kill, which must not end a run of hours."""
    for _ in range(30):
        try:
            return ask()
        except (OSError, HTTPException) as failure:
            print(f"asking again after: {failure}")
            time.sleep(1)
    return ask()


def resume(cluster: Cluster, node: int, cursor: str) -> None:
    """Reads on from an old cursor, and so from the disk, as fast as it can for a while. Then it leaves abruptly."""
    end = time.monotonic() + 5
    with cluster.get(node, "/v1/updates?format=binary&version=2&after=" + urllib.parse.quote(cursor)) as stream:
        while time.monotonic() < end and stream.read(1 << 16):
            pass


def typical(name: str, values: list[float]) -> float:
    # The old generation is a sawtooth, whose low points are what is alive.
    return min(values) if name == "heap_mib" else statistics.median(values)


def verdict(minutes: list[dict[int, dict[str, float]]]) -> int:
    quarter = len(minutes) // 4
    status = 0
    for node in WATCHED:
        for name, slack in SLACK.items():
            early = typical(name, [minute[node][name] for minute in minutes[quarter : 2 * quarter]])
            late = typical(name, [minute[node][name] for minute in minutes[-quarter:]])
            grows = late > 1.1 * early + slack
            print(f"node {node} {name}: {early:.0f}, then {late:.0f}{' GROWS' if grows else ''}")
            status |= grows
    return status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default=LAUNCHER, help="another build's harbor-watch")
    parser.add_argument("--base-port", type=int, default=8400)
    parser.add_argument("--minutes", type=int, default=60, choices=range(8, 100_000), metavar="8 OR MORE")
    parser.add_argument("--objects", type=int, default=60_000)
    options = parser.parse_args()
    # About ten minutes of observations at the default size.
    settings = ["history_gib=1"]

    # With the heap's pages all resident, what else is resident is native.
    with fresh_cluster([options.launcher], options.base_port, settings, "-XX:+AlwaysPreTouch") as cluster:
        load = [options.launcher, "simulate", "--data", str(cluster.folder), "--objects", str(options.objects)]
        restart = [options.launcher, "node", str(cluster.folder / f"node-{RESTARTED}.yaml")]
        with contextlib.ExitStack() as processes:
            processes.enter_context(running(load, cluster.folder / "simulate.log"))
            minutes, cursors, began = [], [newest_cursor(cluster)], time.monotonic()
            for minute in range(1, options.minutes + 1):
                if minute % 5 == 2:
                    os.kill(cluster.pid(RESTARTED), signal.SIGKILL)
                if minute % 5 == 3:
                    processes.enter_context(running(restart, cluster.folder / "restarts.log"))
                cursors = cursors[-2:] + [patiently(lambda: newest_cursor(cluster))]
                for turn in range(RESUMES_A_MINUTE):
                    try:
                        resume(cluster, WATCHED[turn % len(WATCHED)], cursors[0])
                    except (OSError, HTTPException) as failure:
                        print(f"minute {minute}: a resume failed: {failure}")
                time.sleep(max(0, began + 60 * minute - time.monotonic()))
                minutes.append({node: measure(cluster, node) for node in WATCHED})
                figures = ["  ".join(f"{name} {value:.0f}" for name, value in each.items()) for each in minutes[-1].values()]
                kept = json.loads(patiently(lambda: cluster.get(WATCHED[0], "/v1/observations?from=0&to=1").read()))["oldest"]
                print(f"minute {minute}: {' | '.join(figures)} | kept {time.time() - kept / 1000:.0f} s", flush=True)
    return verdict(minutes)


if __name__ == "__main__":
    sys.exit(main())
