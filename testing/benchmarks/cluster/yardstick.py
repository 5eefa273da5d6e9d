#!/usr/bin/env python3
"""Measures the main job on new clusters, and prints one line. Each part's seconds go to standard error.

  storm     60,000 objects from plain JSON senders, on three nodes that share six cores; one is killed in the flush and returns
  rate      400,000 reports a second in binary with 200 officers, on three warm nodes that share twelve cores
  national  four coasts and 2,000 officers, on six nodes of four cores in three sites; one site is lost in the flush

Name the parts first, or none for all. Options that are not listed here go to load.Load.
A part that lost or doubled a report, or could not be measured, gives no figures but FAILED, and the status is 1.
So it is if any 10 s of a part break promise 3, the first ten included.
"""

import argparse
import os
import re
import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from local import LAUNCHER

RUN = str(Path(__file__).resolve().parents[1] / "run")
LOAD_CORES = 8
# A heap that had to grow would pause the load, and that would count as the cluster's latency.
LOAD_OPTIONS = "-Xms3g -XX:+UseTransparentHugePages"
PROMISED_MS = 3000
MOST_REFUSED_PERCENT = 1
# Of the time of the nodes' cores. More than this has been seen to turn one second into ten.
MOST_WITHHELD_SHARE = 0.02


@dataclass(frozen=True)
class Part:
    options: str
    rate: int
    officers: int
    node_cores: int
    figures: str
    # Each node has its own cores, if there are several groups.
    core_groups: int = 1


PARTS = {
    "storm": Part(
        "--scenario tessaly-storm --plain --warm 0 --window 100 --flush-at 60 --kill-at 63 --return-at 75",
        rate=150_000,
        officers=0,
        node_cores=6,
        figures="worst_p99={worst10s:.0f}ms accepted_p99={accepted_worst10s:.0f}ms refused={refused:.2f}% unsaved={unsaved:.2f}%"
        " unanswered={unanswered:.0f} per_cpu_s={per_cpu_second:.0f}",
    ),
    "rate": Part(
        "--warm 40 --window 30",
        rate=400_000,
        officers=200,
        node_cores=12,
        figures="cpu={us:.2f}us p99={p99:.0f}ms screen_p99={screen_p99:.0f}ms refused={refused:.2f}%",
    ),
    "national": Part(
        "--scenario tessaly-storm --coasts 4 --nodes 6 --sites 3 --warm 35 --window 50 --flush-at 60 --lose-site-at 62",
        rate=150_000,
        officers=2000,
        node_cores=24,
        core_groups=6,
        figures="refused={refused:.2f}% screen_worst_p99={screen_worst10s:.0f}ms cpu={us:.2f}us;"
        " from the first second: refused={whole_refused:.2f}% screen_worst_p99={whole_screen_worst10s:.0f}ms"
        " accepted_p99={accepted_worst10s:.0f}ms",
    ),
}


class Failed(Exception):
    pass


def parse_cores(text: str) -> list[int]:
    ranges = [piece.split("-") for piece in text.split(",")]
    return [core for ends in ranges for core in range(int(ends[0]), int(ends[-1]) + 1)]


def listed(cores: Sequence[int]) -> str:
    return ",".join(map(str, cores))


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--launcher", default=LAUNCHER, help="the harbor-watch to measure, of any release")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=8400, help="the 900 ports above it must be free")
    parser.add_argument("--cores", type=parse_cores, default=sorted(os.sched_getaffinity(0)), help="all to use, as in 8-15")
    parser.add_argument("--node-cores", type=int, metavar="N", help="how many of them the nodes get; the load gets the rest")
    parser.add_argument("--scale", type=float, default=1, help="of the objects, reports and officers, as in 0.25")
    parser.add_argument("--bursts", type=float, default=0, metavar="SHARE", help="of the CPU to take away in bursts, as in 0.33")


def node_cores(part: Part, options: argparse.Namespace) -> list[int]:
    """Unless told otherwise, it leaves the load a quarter of the cores."""
    count = options.node_cores or max(1, min(part.node_cores, len(options.cores) * 3 // 4))
    if not 0 < count <= len(options.cores):
        raise Failed(f"the nodes cannot have {count} of {len(options.cores)} cores")
    if count > part.core_groups > 1:
        count -= count % part.core_groups
    return list(options.cores[:count])


def load(part: Part, options: argparse.Namespace, further: Sequence[str], on_line: Callable[[str], None]) -> dict[str, float]:
    """Runs load.Load, and returns its figures."""
    cores = node_cores(part, options)
    each = max(1, len(cores) // part.core_groups)
    groups = [cores[group * each % len(cores) :][:each] for group in range(part.core_groups)]
    # Both build if they must, which is kept out of the run.
    for build in ([RUN, "load.Load", "--help"], [options.launcher, "--version"]):
        if subprocess.run(["taskset", "-c", listed(options.cores), *build], stdout=subprocess.DEVNULL).returncode:
            raise Failed(f"{build[0]} does not run")
    load_cores = options.cores[len(cores) :][:LOAD_CORES] or cores
    command = ["env", f"BENCHMARK_JAVA_OPTS={LOAD_OPTIONS}", "taskset", "-c", listed(load_cores), RUN, "load.Load"]
    command += part.options.split()
    command += [f"--launcher={options.launcher}", f"--seed={options.seed}", f"--base-port={options.base_port}"]
    command += [f"--node-cores={'/'.join(map(listed, groups))}", f"--bursts={options.bursts}"]
    for name, whole in (("objects", 60_000), ("rate", part.rate), ("officers", part.officers)):
        command.append(f"--{name}={round(whole * options.scale)}")
    lines = []
    with subprocess.Popen([*command, *further], stdout=subprocess.PIPE, text=True) as process:
        try:
            for line in process.stdout or ():
                lines.append(line.strip())
                on_line(lines[-1])
        except BaseException:
            process.terminate()
            raise
    if process.returncode:
        reasons = [line.removeprefix("FAILED: ") for line in lines if line.startswith("FAILED: ")]
        raise Failed("; ".join(reasons) or f"load.Load ended with status {process.returncode}")
    return {name: float(value) for name, value in re.findall(r"(\S+)=([0-9.]+)", lines[-1])}


def breaks_promise(figures: dict[str, float]) -> bool:
    return figures["accepted_worst10s"] > PROMISED_MS


def describe(part: Part, figures: dict[str, float], cores: int) -> str:
    words = [part.figures.format(us=figures["ns"] / 1000, **figures)]
    words.append("lost={lost:.0f} doubled={phantoms:.0f} load_late={sender_lag:.0f}ms".format(**figures))
    withheld = figures["stolen_s"] + figures["foreign_s"]
    words.append(f"withheld={withheld:.1f}s")
    warnings = {
        "BREAKS-PROMISE-3": breaks_promise(figures),
        "REFUSES-OVER-1%": figures["refused"] > MOST_REFUSED_PERCENT,
        "LOAD-WAS-LATE": figures["sender_lag"] > figures["worst10s"],
        "LOAD-LACKED-FILES": figures["unsent"] > 0,
        "HOST-WITHHELD-CPU": withheld > MOST_WITHHELD_SHARE * cores * figures["seconds"],
    }
    return " ".join(words + [warning for warning, is_so in warnings.items() if is_so])


def main() -> int:
    parser = argparse.ArgumentParser(
        "yardstick [PART...]", description=__doc__, allow_abbrev=False, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_options(parser)
    words, names = sys.argv[1:], []
    while words and words[0] in PARTS:
        names.append(words.pop(0))
    options, further = parser.parse_known_args(words)
    if further and not further[0].startswith("-"):
        parser.error(f"there is no part '{further[0]}'")
    # Whatever differs from the usual run is said, so that unlike lines are not compared.
    results = [" ".join([f"seed={options.seed}", *further])]
    results[0] += f" scale={options.scale}" * (options.scale != 1) + f" bursts={options.bursts}" * (options.bursts != 0)
    status = 0
    for name in names or PARTS:
        try:
            cores = len(node_cores(PARTS[name], options))
            figures = load(PARTS[name], options, further, lambda line: print(line, file=sys.stderr, flush=True))
            results.append(f"{name} on {cores} cores: {describe(PARTS[name], figures, cores)}")
            status |= breaks_promise(figures)
        except Failed as failure:
            results.append(f"{name} FAILED: {failure}")
            status = 1
    print(" | ".join(results))
    return status


if __name__ == "__main__":
    sys.exit(main())
