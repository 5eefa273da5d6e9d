#!/usr/bin/env python3
"""Loads a new cluster of three with the checker, and prints its warm CPU for an observation, and the checker's report.

Further options go to `harbor-watch check`, as in: cpu.py --rate 400000 --seed 7
"""

import argparse
import sys
import time
from pathlib import Path

from local import LAUNCHER, fresh_cluster, running
from stages import print_stages

# The checker's own pauses would count as the cluster's latency.
CHECKER_OPTIONS = "-XX:+UseZGC -Xms6g -Xmx6g"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--launcher", default=LAUNCHER, help="another build's harbor-watch")
    parser.add_argument("--base-port", type=int, default=8400)
    parser.add_argument("--node-cores", help="hold the nodes to these cores, as in 0-7")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for the nodes")
    parser.add_argument("--warm", type=int, default=60, help="seconds of load before the measurement")
    parser.add_argument("--window", type=int, default=30, help="seconds measured")
    parser.add_argument("--stages", action="store_true", help="profile the window, which adds about 8%%")
    parser.add_argument("--stacks", type=Path, help="with --stages, keep the collapsed stacks in this file")
    options, for_checker = parser.parse_known_args()
    pinned = ["taskset", "-c", options.node_cores] if options.node_cores else []
    for_profiler = "-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints" if options.stages else ""

    with fresh_cluster([*pinned, options.launcher], options.base_port, options.set, for_profiler) as cluster:
        report = cluster.folder / "check.log"
        seconds = options.warm + options.window + (20 if options.stages else 0)
        check = [options.launcher, "check", "--data", str(cluster.folder), "--scrutiny", "stream"]
        check += ["--seconds", str(seconds), "--warm-up", str(options.warm), *for_checker]
        with running(check, report, CHECKER_OPTIONS) as checker:
            while cluster.saved() == 0 and checker.poll() is None:
                time.sleep(0.2)
            time.sleep(options.warm - 1)
            saved, cpu, began = cluster.saved(), cluster.cpu_seconds(), time.monotonic()
            if options.stages:
                print_stages(cluster, options.window, options.stacks)
            else:
                time.sleep(options.window)
            saved, cpu, took = cluster.saved() - saved, cluster.cpu_seconds() - cpu, time.monotonic() - began
            status = checker.wait()
        print(report.read_text())
        print(f"{saved / took:.0f} saved a second on {cpu / took:.2f} cores: {1e9 * cpu / max(1, saved):.0f} ns an observation")
        return status


if __name__ == "__main__":
    sys.exit(main())
