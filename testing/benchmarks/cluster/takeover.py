#!/usr/bin/env python3
"""Fills one worker with ships, kills or freezes its node, and prints the longest time in which its cells gave no answer."""

import argparse
import http.client
import json
import math
import os
import random
import signal
import struct
import threading
import time
from contextlib import suppress
from itertools import pairwise

from local import LAUNCHER, Cluster, fresh_cluster

WIDTH_M = 190_000
"""A wider fleet would leave its cell."""
SPEED_MPS = 5
METRES_A_DEGREE = 111_320
REQUESTS_A_SECOND = 20
CALM_S = 10
WATCHED_S = 15


class Fleet:
    """Ships on a grid that sail east, and are reported in no order."""

    def __init__(self, ships: int, period_s: int) -> None:
        self._side = math.isqrt(ships) + 1
        self._apart_m = min(270, WIDTH_M / self._side)
        self._places = random.Random(1).sample(range(ships), ships)
        self._each = ships // (period_s * REQUESTS_A_SECOND)
        self._began = time.time()

    def body(self, request: int) -> bytes:
        """In the binary form, since this process could not write so much JSON."""
        count, now = self._each, time.time()
        seqs = range(request * count, (request + 1) * count)
        ships = [seq % len(self._places) for seq in seqs]
        grid = [divmod(self._places[ship], self._side) for ship in ships]
        lats = [39 + (row - self._side / 2) * self._apart_m / METRES_A_DEGREE for row, _ in grid]
        easts = [(column - self._side / 2) * self._apart_m + SPEED_MPS * (now - self._began) for _, column in grid]
        lons = [-30 + east / (METRES_A_DEGREE * math.cos(math.radians(lat))) for east, lat in zip(easts, lats, strict=True)]

        def column(kind: str, values: list[int]) -> bytes:
            return struct.pack(f"<{count}{kind}", *values)

        def stated(value: int) -> bytes:
            return b"\1" + column("f", [value] * count)

        size = bytes([count & 127 | 128, count >> 7])
        head = b"\2" + size + size + b"\0\3ais" + column("q", list(seqs)) + column("q", [int(now * 1000)] * count)
        places = column("i", [round(lat * 1e7) for lat in lats]) + column("i", [round(lon * 1e7) for lon in lons])
        motion = stated(10) + bytes(4) + stated(SPEED_MPS) + stated(90) + b"\0"
        vessels = b"\1" * count + b"\1" + column("q", [(1 << 32) + 201_000_000 + ship for ship in ships]) + b"\0"
        return head + places + motion + vessels + column("H", [1 << 9] * count)


class Feed(threading.Thread):
    """Sends on time whatever the answers are, and notes when each request was sent and saved whole."""

    def __init__(self, cluster: Cluster, fleet: Fleet) -> None:
        super().__init__(daemon=True)
        self._cluster, self._fleet = cluster, fleet
        self.gateway = 1
        self.saved: list[tuple[float, float]] = []

    def run(self) -> None:
        began = time.time()
        for request in range(1 << 30):
            time.sleep(max(0.0, began + request / REQUESTS_A_SECOND - time.time()))
            threading.Thread(target=self._post, args=(self._fleet.body(request),), daemon=True).start()

    def is_calm(self) -> bool:
        return sum(sent > time.time() - CALM_S for sent, _ in self.saved) > 0.97 * CALM_S * REQUESTS_A_SECOND

    def _post(self, body: bytes) -> None:
        sent = time.time()
        with suppress(OSError, http.client.HTTPException), self._cluster.post(self.gateway, body) as reply:
            if not json.load(reply)["refused"]:
                self.saved.append((sent, time.time()))


def fullest(cluster: Cluster, node: int) -> tuple[int, int]:
    with cluster.get(node, "/v1/cluster") as reply:
        return max((shard["tracks"], shard["worker"]) for shard in json.load(reply)["shards"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ships", type=int, default=690_000)
    parser.add_argument("--period", type=int, default=28, help="seconds between a ship's reports")
    parser.add_argument("--fault", choices=("kill", "freeze"), default="kill")
    parser.add_argument("--launcher", default=LAUNCHER)
    parser.add_argument("--base-port", type=int, default=8400)
    options = parser.parse_args()
    # With cells this large, and no balancer, one worker has all the ships.
    with fresh_cluster([options.launcher], options.base_port, ["shards_per_node=1", "cell_level=4"]) as cluster:
        cluster.command(options.launcher, "balancer", "off")
        feed = Feed(cluster, Fleet(options.ships, options.period))
        feed.start()
        # Finding so many ships strains the worker, and its successor would inherit that.
        while fullest(cluster, 1)[0] < 0.99 * options.ships or not feed.is_calm():
            time.sleep(1)
        tracks, victim = fullest(cluster, 1)
        feed.gateway = victim % len(cluster.nodes) + 1
        time.sleep(3)
        pid, at = cluster.pid(victim), time.time()
        os.kill(pid, signal.SIGKILL if options.fault == "kill" else signal.SIGSTOP)
        time.sleep(WATCHED_S)
        times = sorted([at, time.time(), *(done for _, done in feed.saved if done > at)])
        dark, since = max((later - earlier, earlier - at) for earlier, later in pairwise(times))
        after = [(done, done - sent) for sent, done in feed.saved if at <= sent < at + 10]
        print(
            f"{tracks} tracks, {options.fault} at {at:.3f}: first answer after {min(after, default=(math.inf,))[0] - at:.2f} s;"
            f" dark {dark:.2f} s, from {since:.1f} s on; {len(after)} of {10 * REQUESTS_A_SECOND} requests saved whole,"
            f" the slowest in {max((wait for _, wait in after), default=math.inf):.2f} s;"
            f" then {fullest(cluster, feed.gateway)[0]} tracks"
        )
        if options.fault == "freeze":
            os.kill(pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
