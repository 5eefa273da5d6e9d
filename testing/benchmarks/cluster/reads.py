#!/usr/bin/env python3
"""Loads a new cluster of three with the checker, and then times reading its observations back, and playback.

Last, it kills a node, and counts the trails that its standbys give otherwise than it did.

Further options go to `harbor-watch check`, as in: reads.py --rate 400000 --seed 7
"""

import argparse
import json
import os
import signal
import time
from pathlib import Path

from cpu import CHECKER_OPTIONS
from local import LAUNCHER, Cluster, fresh_cluster, running

HARBOR_MOUTH = "23.18,39.08,23.22,39.12"


def read_observations(cluster: Cluster, query: str) -> int:
    lines, after = 0, ""
    while True:
        with cluster.get(1, f"/v1/observations?{query}{after}") as reply:
            page = reply.read()
        lines += page.count(b"\n") - 1
        cursor = json.loads(page[page.rfind(b"\n", 0, -1) + 1 :]).get("next")
        if not cursor:
            return lines
        after = f"&after={cursor}"


def play_back(cluster: Cluster, query: str) -> int:
    with cluster.get(1, f"/v1/history?{query}") as reply:
        return reply.read().count(b'"points"')


def trails(cluster: Cluster, query: str) -> dict[str, object]:
    with cluster.get(1, f"/v1/history?{query}&step_ms=1000") as reply:
        return {track["track"]: track["points"] for track in json.load(reply)["tracks"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--launcher", default=LAUNCHER, help="another build's harbor-watch")
    parser.add_argument("--base-port", type=int, default=8400)
    parser.add_argument("--seconds", type=int, default=100, help="of load")
    options, for_checker = parser.parse_known_args()
    with fresh_cluster([options.launcher], options.base_port, []) as cluster:
        check = [options.launcher, "check", "--data", str(cluster.folder), "--scrutiny", "stream", "--no-score"]
        start = int(1000 * time.time()) + 40_000
        check += ["--seconds", str(options.seconds), *for_checker]
        with running(check, Path(cluster.folder, "check.log"), CHECKER_OPTIONS) as checker:
            checker.wait()
        minute = f"from={start}&to={start + 60_000}"
        reads = [
            ("5 s of all observations", read_observations, f"from={start}&to={start + 5_000}"),
            ("a minute of the harbor mouth's", read_observations, f"{minute}&bbox={HARBOR_MOUTH}"),
            ("playback of the harbor mouth", play_back, f"{minute}&step_ms=10000&bbox={HARBOR_MOUTH}"),
            ("playback of the coast", play_back, f"{minute}&step_ms=10000"),
        ]
        for name, read, query in reads:
            for _ in range(3):
                began, cpu = time.monotonic(), cluster.cpu_seconds()
                count = read(cluster, query)
                took, cpu = time.monotonic() - began, cluster.cpu_seconds() - cpu
                print(f"{name}: {count:,} in {took:.2f} s, for {cpu:.1f} s of CPU", flush=True)
        whole = f"from={start}&to={start + 1000 * options.seconds}&bbox={HARBOR_MOUTH}"
        # A cell that moves still changes its tracks' last points.
        earlier, before = None, trails(cluster, whole)
        while before != earlier:
            time.sleep(15)
            earlier, before = before, trails(cluster, whole)
        os.kill(cluster.pid(3), signal.SIGKILL)
        time.sleep(3)
        after = trails(cluster, whole)
        differing = sum(after.get(track) != points for track, points in before.items())
        print(f"{differing} of {len(before)} trails differ on the standbys")


if __name__ == "__main__":
    main()
