#!/usr/bin/env python3
"""Gives a new cluster's archive a month of trails, and times one ship's month and one corridor's week through a node."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from local import LAUNCHER, Cluster, started_cluster

DAY_MS = 86_400_000
STEP_MS = 60_000


def ships_month(cluster: Cluster, ship: int, start: int, end: int) -> str:
    steps: set[int] = set()
    following = start
    while following:
        query = f"identity=mmsi:{200_000_000 + ship}&from={following}&to={end}&step_ms={STEP_MS}"
        with cluster.get(1, f"/v1/history?{query}") as reply:
            page = json.load(reply)
        steps.update(point[0] // STEP_MS for track in page["tracks"] for point in track["points"])
        following = page.get("next")
    return f"{len(steps):,} of {(end + 1 - start) // STEP_MS:,} minutes"


def corridors_week(cluster: Cluster, lon: float, end: int) -> str:
    """It is 11 km long and 1 km wide."""
    line = {"type": "LineString", "coordinates": [[lon, 39.0], [lon + 0.02, 39.1]]}
    feature = json.dumps({"type": "Feature", "geometry": line, "properties": {"radius_m": 500}}).encode()
    ships: set[str] = set()
    following = end + 1 - 7 * DAY_MS
    while following:
        with cluster.ask(1, f"/v1/passages?from={following}&to={end}&under_mps=1.543", feature, {}) as reply:
            page = json.load(reply)
        ships.update(passage["identity"] for passage in page["passages"])
        following = page.get("next")
    return f"{len(ships)} ships"


def measure(cluster: Cluster, start: int, end: int) -> None:
    for ship in (0, 3, 6, 1):
        began = time.monotonic()
        print(f"the month of ship {ship}: {ships_month(cluster, ship, start, end)} in {time.monotonic() - began:.2f} s")
    for lon in (22.0, 23.0, 24.0):
        began = time.monotonic()
        print(f"a corridor's week, under 3 knots: {corridors_week(cluster, lon, end)} in {time.monotonic() - began:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=8400)
    parser.add_argument("--ships", type=int, default=600)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder, archive = Path(scratch, "cluster"), Path(scratch, "archive")
        with started_cluster([LAUNCHER], folder, options.base_port, ["shards_per_node=2"]):
            pass
        for file in folder.glob("node-*.yaml"):
            file.write_text(f"{file.read_text()}archive: file://{archive}\n")
        fill = [str(Path(__file__).resolve().parents[1] / "run"), "history.FillArchive", f"--data={folder}"]
        _, start, _, end = subprocess.check_output([*fill, f"--ships={options.ships}"], text=True).split()
        print(f"{options.ships} ships: {sum(file.stat().st_size for file in archive.rglob('*')) / 1e9:.2f} GB")
        with started_cluster([LAUNCHER], folder, options.base_port, []) as cluster:
            measure(cluster, int(start), int(end) - 5 * STEP_MS - 1)


if __name__ == "__main__":
    main()
