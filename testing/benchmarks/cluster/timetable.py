#!/usr/bin/env python3
"""Runs a part of the yardstick twice, and prints where its time goes, as tables in Markdown.

The first run gives the latencies and what the kernel counted. The second, under a profiler, gives only the CPU's shares.
"""

import argparse
import collections
import json
import os
import re
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import stages
import yardstick
from probe import Probe

# Each phase's name, and the second in which it ends.
PHASES = {
    "storm": {"Cold start": 10, "Calm": 20, "Feeds silent": 60, "Flush": 63, "Flush, one killed": 70, "Two nodes": 75,
              "Its return": 90, "Calm again": 100},
    "rate": {"Cold start": 10, "Warming": 40, "Warm": 70},
    "national": {"Cold start": 10, "Calm": 20, "Feeds silent": 60, "Flush": 62, "Flush, site lost": 70, "Two sites": 85},
}
# The floors in journal/figures-of-0.13.0.md, summed over three nodes. Reading and writing JSON add 130 ns each.
FLOOR_US = {"storm": 0.92, "rate": 0.66, "national": 0.66}
SITES_ROUND_TRIP_MS = {"national": 30}
PROFILE_EVERY_S = 2
SENDING = re.compile(r"SocketDispatcher\.|SocketChannelImpl\.|NioSocketImpl\.|SSLEngineImpl\.|channel/(unix|epoll)/|EPoll\.")
DISK = re.compile(r"FileDispatcherImpl\.|FileChannelImpl\.|sun/nio/fs/|rocksdb::Posix|fdatasync")


class Run:
    def __init__(self, options: argparse.Namespace, scratch: Path, java_options: str) -> None:
        part = yardstick.PARTS[options.part]
        self.scratch, self.cores = scratch, yardstick.node_cores(part, options)
        self.spans: list[dict[str, Any]] = []
        self.ready_s: list[float] = []
        environment = os.environ.get("HARBOR_WATCH_JAVA_OPTS", "")
        os.environ["HARBOR_WATCH_JAVA_OPTS"] = f"{environment} -Xlog:gc:file={scratch}/gc-%p.log:timemillis {java_options}"
        ends = ",".join(map(str, PHASES[options.part].values()))
        figures = yardstick.load(part, options, [f"--spans={ends}"], self.hear)
        os.environ["HARBOR_WATCH_JAVA_OPTS"] = environment
        self.line = yardstick.describe(part, figures, len(self.cores))

    def hear(self, line: str) -> None:
        if line.startswith("{"):
            self.spans.append(json.loads(line))
            return
        print(line, file=sys.stderr, flush=True)
        if match := re.match(r"Node \d+ was ready after (\d+) ms", line):
            self.ready_s.append(int(match[1]) / 1000)
        elif match := re.match(r"Sending to (\S+) from (\S+)", line):
            self.probe = Probe(Path(match[1]), datetime.fromisoformat(match[2]).timestamp(), self.cores)
            self.probe.start()

    def pauses_ms(self, node: int, first: int, last: int) -> list[float]:
        logs = [(self.scratch / f"gc-{pid}.log").read_text() for pid, its in self.probe.node_by_pid.items() if its == node]
        pauses = re.findall(r"(?m)^\[(\d+)ms\].* Pause .* ([0-9.]+)ms$", "".join(logs))
        return [float(ms) for at, ms in pauses if first <= int(at) / 1000 - self.probe.start_s < last]

    def profile(self, first: int, last: int) -> dict[str, float]:
        """The share of the nodes' CPU that each part took, and under "sending" and "disk" what cuts across the parts."""
        samples: dict[str, float] = collections.defaultdict(float)
        for file in self.scratch.glob("stacks-*"):
            ended = file.stat().st_mtime - self.probe.start_s
            weight = min(last, ended) - max(first, ended - PROFILE_EVERY_S)
            for stack in file.read_text().splitlines() if weight > 0 else ():
                count = weight * int(stack.rsplit(" ", 1)[1])
                samples["all"] += count
                samples[stages.part_of(stack)[1]] += count
                samples["disk calls" if DISK.search(stack) else "sending" if SENDING.search(stack) else "computing"] += count
        if not samples["tracker"]:
            raise yardstick.Failed("no sample was the tracker's, so the patterns in stages.py are out of date")
        return collections.defaultdict(float, {name: count / samples["all"] for name, count in samples.items()})


def least_latency_ms(folder: Path) -> tuple[float, float]:
    """The median times to append and fsync 32 kB, and for a round trip over loopback with nothing to wake."""
    syncs, trips = [], []
    with (folder / "sync").open("wb", buffering=0) as file, socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as near, server.accept()[0] as far:
            for _ in range(200):
                began = time.perf_counter()
                file.write(bytes(32_768))
                os.fdatasync(file.fileno())
                syncs.append(time.perf_counter() - began)
                began = time.perf_counter()
                for sender, receiver in ((near, far), (far, near)):
                    sender.sendall(b"x")
                    receiver.recv(1)
                trips.append(time.perf_counter() - began)
    return 1000 * statistics.median(syncs), 1000 * statistics.median(trips)


def print_table(title: str, head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n## {title}\n")
    for row in (head, ["---"] * len(head), *rows):
        print("| " + " | ".join(f"{cell:,.0f}" if isinstance(cell, int | float) else str(cell) for cell in row) + " |")


def pair(latency: dict[str, int]) -> str:
    return f"{latency['p50']:,}; {latency['p99']:,}" if latency["count"] else ""


def saved_a_second(span: dict[str, Any]) -> float:
    return float(span["totals"]["saved"] / (span["to"] - span["from"]))


def requests_row(run: Run, span: dict[str, Any], floor_us: float) -> list[object]:
    cores = run.probe.share(span["from"], span["to"], "cpu")
    return [
        f"{span['from']} to {span['to']}",
        saved_a_second(span),
        f"{100 * span['totals']['refused'] / span['totals']['timely']:.1f}",
        f"{cores:.1f}; {saved_a_second(span) * floor_us / 1e6:.2f}",
        *(pair(span[step]) for step in ("acknowledged", "stream", "screen")),
    ]


def cores_row(run: Run, span: dict[str, Any], profile: dict[str, float]) -> list[object]:
    def percent(name: str) -> float:
        return 100 * run.probe.share(span["from"], span["to"], name) / len(run.cores)

    busy = [percent("cpu") * profile[kind] for kind in ("computing", "sending", "disk calls")]
    return [*busy, percent("iowait"), percent("idle"), percent("stolen")]


def last_row(run: Run, span: dict[str, Any]) -> list[object]:
    first, last = span["from"], span["to"]
    total = span["stream"]["count"]
    shards = sorted((its["p99"], int(shard), its["count"]) for shard, its in span["shards"].items() if its["count"] > total / 200)
    if not shards:
        return ["nothing was published", *[""] * 5]
    _, shard, reports = shards[-1]
    # A shard's thread is far busier on its worker's node than on the others.
    node = max(set(run.probe.node_by_pid.values()), key=lambda node: run.probe.share(first, last, "running", node, shard))
    running, queued = (100 * run.probe.share(first, last, name, node, shard) for name in ("running", "queued"))
    pauses = run.pauses_ms(node, first, last)
    return [
        f"{shards[(len(shards) - 1) // 2][0]:,}; {shards[-1][0]:,}",
        f"{shard} on node {node}",
        100 * reports / total,
        f"{running:.0f}; {queued:.0f}; {100 - running - queued:.0f}",
        f"{sum(pauses) / 10 / (last - first):.1f}",
        max(pauses, default=0),
    ]


def print_tables(part: str, plain: Run, profiled: Run, sync_ms: float, trip_ms: float) -> None:
    phases = list(zip(PHASES[part], plain.spans))
    profiles = [profiled.profile(span["from"], span["to"]) for span in plain.spans]
    least_ms = sync_ms + 2 * trip_ms + SITES_ROUND_TRIP_MS.get(part, 0)
    print(f"Timed: `{plain.line}`\n\nProfiled: `{profiled.line}`\n")
    print(f"An fsync took {sync_ms:.2f} ms and a round trip {trip_ms:.2f}, so no report could take under {least_ms:.1f} ms.")
    print(f"The nodes were ready after {', '.join(f'{seconds:.1f}' for seconds in plain.ready_s)} s, in that order.")
    print_table(
        "Requests: the median and the 99th percentile, in ms from the first send",
        ["phase", "seconds", "saved a second", "refused, %", "cores: used; floor", "acknowledged", "stream", "screen"],
        ([name, *requests_row(plain, span, FLOOR_US[part])] for name, span in phases),
    )
    print_table(
        f"The time of the nodes' {len(plain.cores)} cores, in %",
        ["phase", "computing", "sending", "disk calls", "idle, awaiting the disk", "idle", "stolen"],
        ([name, *cores_row(plain, span, profile)] for (name, span), profile in zip(phases, profiles)),
    )
    print_table(
        "The last shard",
        ["phase", "p99 of the middle shard; the last", "which", "its reports, %", "its worker, %: runs; awaits a core; sleeps",
         "its node's pauses, %", "the longest, ms"],
        ([name, *last_row(plain, span)] for name, span in phases),
    )
    each_us = [1e6 * plain.probe.share(span["from"], span["to"], "cpu") / max(1, saved_a_second(span)) for span in plain.spans]
    parts = sorted({part for _, part, _ in stages.PARTS}, key=lambda part: -sum(profile[part] for profile in profiles))
    print_table(
        "CPU for a saved report, in µs over all nodes",
        ["stage", *PHASES[part]],
        [[name, *(f"{us * profile[name]:.1f}" for us, profile in zip(each_us, profiles))] for name in [*parts, "all"]],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=PHASES)
    yardstick.add_options(parser)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
        agent = f"-agentpath:{stages.profiler(Path(other))}=start,event=cpu,interval=4ms,threads,collapsed"
        agent += f",loop={PROFILE_EVERY_S}s,file={other}/stacks-%p-%n"
        least = least_latency_ms(Path(one))
        try:
            plain = Run(options, Path(one), "")
            profiled = Run(options, Path(other), f"-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints {agent}")
            print_tables(options.part, plain, profiled, *least)
        except yardstick.Failed as failure:
            raise SystemExit(f"FAILED: {failure}") from None


if __name__ == "__main__":
    main()
