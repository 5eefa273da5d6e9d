#!/usr/bin/env python3
"""Profiles a running cluster on this machine, and prints each stage's CPU for an observation, summed over the nodes."""

import argparse
import collections
import os
import platform
import re
import subprocess
import tempfile
import time
import zipfile
from pathlib import Path

from local import Cluster

PROFILER_VERSION = "4.6"

# A sample belongs to the first part whose pattern is in its stack, which begins with [the thread's name].
PARTS = [
    ("Collector, compilers, timers", "compilers", r"^\[C[12] Compiler"),
    ("Collector, compilers, timers", "collector", r"^\[(GC Thread|G1 |VM Thread)"),
    ("Tracker", "tracker", r"harborwatch/tracking/"),
    ("Encoding, alerts and readers", "alerts", r"harborwatch/alerts/|picture/alerts/"),
    ("History, the table, checkpoints", "checkpoints", r"\.(checkpoint|capture)[; ]|[cC]heckpointIfDue|Checkpoint"),
    # History wraps a shard's whole machine.
    ("History, the table, checkpoints", "history", r"harborwatch/history/(?!.*harborwatch/stream/(?!commit/))"),
    ("History, the table, checkpoints", "table", r"CommittedTracks\.|TrackChanges|Summariser|PromiseWatch"),
    ("History, the table, checkpoints", "saved ids", r"CommittedIds\.|ShardState\.apply"),
    ("History, the table, checkpoints", "RocksDB", r"^\[rocksdb|rocksdb::"),
    ("Encoding, alerts and readers", "encoding", r"SegmentEncoder\.|Composer\.encode"),
    ("Encoding, alerts and readers", "views", r"^\[views|picture/view/"),
    ("Encoding, alerts and readers", "stream", r"^\[updates|harborwatch/picture/"),
    ("HTTP, parsing, routing, admission", "admission", r"Composer\.admit|IdSet\.|Intake\.|Admission\."),
    ("HTTP, parsing, routing, admission", "parsing", r"JsonBody\.|BinaryBody\.|ObservationLines"),
    ("HTTP, parsing, routing, admission", "routing", r"Router\.submit"),
    ("HTTP, parsing, routing, admission", "HTTP", r"^\[vert"),
    ("Logs, peers and hand-overs", "shards' threads", r"^\[log--?\d+-machine"),
    ("Logs, peers and hand-overs", "disk", r"storage/disk/"),
    ("Logs, peers and hand-overs", "logs and links", r"^\[(log|peers|.*@group|JvmPause)"),
    ("Collector, compilers, timers", "timers, gossip", r""),
]
PATTERNS = [re.compile(pattern) for _, _, pattern in PARTS]


def part_of(stack: str) -> tuple[str, str]:
    """Its stage, and its part of that."""
    return next(PARTS[index][:2] for index, pattern in enumerate(PATTERNS) if pattern.search(stack))


def profiler(into: Path) -> str:
    """The library that ASYNC_PROFILER names, on a machine that cannot reach Maven's repository, or else a fresh copy."""
    if library := os.environ.get("ASYNC_PROFILER"):
        return library
    jar = f"tools.profiler:async-profiler:{PROFILER_VERSION}"
    fetch = ["mvn", "-q", "dependency:copy", f"-Dartifact={jar}", f"-DoutputDirectory={into}"]
    subprocess.run(fetch, cwd=into, check=True, capture_output=True)
    with zipfile.ZipFile(into / f"async-profiler-{PROFILER_VERSION}.jar") as archive:
        return archive.extract(f"linux-{'arm64' if platform.machine() == 'aarch64' else 'x64'}/libasyncProfiler.so", into)


def print_stages(cluster: Cluster, seconds: float, stacks_to: Path | None = None) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        agent = ("JVMTI.agent_load", profiler(Path(scratch)))
        for node in cluster.nodes:
            cluster.jcmd(node, *agent, '"start,event=cpu,interval=1ms,threads"')
        saved, cpu = cluster.saved(), cluster.cpu_seconds()
        time.sleep(seconds)
        ns_each = 1e9 * (cluster.cpu_seconds() - cpu) / max(1, cluster.saved() - saved)
        for node in cluster.nodes:
            cluster.jcmd(node, *agent, f'"stop,collapsed,threads,file={scratch}/{node}.txt"')
        stacks = [line for node in cluster.nodes for line in Path(scratch, f"{node}.txt").read_text().splitlines()]
    if stacks_to:
        stacks_to.write_text("\n".join(stacks))
    samples: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for line in stacks:
        stage, part = part_of(line)
        samples[stage][part] += int(line.rsplit(" ", 1)[1])
    if not samples["Tracker"]:
        raise SystemExit("no sample was the tracker's, so the patterns in stages.py are out of date")
    scale = ns_each / sum(parts.total() for parts in samples.values())
    print(f"{'ns an observation, under the profiler':40}{ns_each:6.0f}")
    for stage, parts in sorted(samples.items(), key=lambda item: -item[1].total()):
        detail = ", ".join(f"{part} {count * scale:.0f}" for part, count in parts.most_common())
        print(f"{stage:40}{parts.total() * scale:6.0f}   {detail}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the cluster's, as given to --data")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--stacks", type=Path, help="keep the collapsed stacks in this file")
    options = parser.parse_args()
    print_stages(Cluster(options.folder), options.seconds, options.stacks)
