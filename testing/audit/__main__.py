"""Audits a cluster from outside. Exits with 1 if a promise is broken."""

import gc
import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from audit import links, record, verdict
from audit.api import Api
from audit.faults import FAULTS, SUITES, Faults
from audit.local_cluster import COMMAND, LocalCluster
from audit.log import Log
from audit.recording import recording


def parse() -> Namespace:
    parser = ArgumentParser(prog="python3 -m audit", description=__doc__)
    modes = parser.add_subparsers(required=True)
    local = modes.add_parser("local", help="start a cluster here, and hurt it")
    local.set_defaults(run=audit_local)
    local.add_argument("--nodes", type=int, default=3)
    local.add_argument("--base-port", type=int, default=8400)
    local.add_argument("--faults", nargs="+", choices=[*SUITES, *FAULTS], default=["crashes"])
    local.add_argument("--upgrade-from", metavar="PROGRAM", help="begin with this older harbor-watch, and upgrade first")
    remote = modes.add_parser("remote", help="watch a running cluster, which you hurt yourself")
    remote.set_defaults(run=audit_remote)
    remote.add_argument("--url", required=True, help="every node, with commas between")
    remote.add_argument("--token-file", type=Path, required=True)
    remote.add_argument("--ca")
    remote.add_argument("--plain", action="store_true", help="do not ask for compressed update streams")
    remote.add_argument("--seconds", type=int, default=300)
    for mode in (local, remote):
        mode.add_argument("--seed", type=int, default=int(time.time()) % 1_000_000)
        mode.add_argument("--storm", type=int, default=3000, help="objects in the background storm; 0 for none")
    again = modes.add_parser("judge", help="judge a record again")
    again.set_defaults(run=None)
    for mode in (local, remote, again):
        mode.add_argument("folder", type=Path, help="where the record is kept")
    for mode in (remote, again):
        mode.add_argument(
            "--outage", nargs=2, type=float, action="append", metavar=("FROM", "TO"), help="no majority; Unix times"
        )
        mode.add_argument("--slow", nargs=3, type=float, action="append", metavar=("FROM", "TO", "NODE"), help="a slow node")
    parser.set_defaults(outage=None, slow=None, faults=[], upgrade_from=None)
    options = parser.parse_args()
    options.faults = [name for given in options.faults for name in SUITES.get(given, [given])]
    return options


@contextmanager
def storm(options: Namespace, *access: str) -> Iterator[None]:
    if not options.storm:
        yield
        return
    load = ["--scenario", "tessaly-storm", "--at", "35,18", "--objects", str(options.storm), "--seed", str(options.seed)]
    program = options.upgrade_from or COMMAND
    with (options.folder / "storm.log").open("wb") as output:
        simulator = subprocess.Popen([program, "simulate", *load, *access], stdout=output, stderr=output)
    try:
        yield
        if simulator.poll() is not None:
            raise RuntimeError(f"the background storm stopped early; see {output.name}")
    finally:
        simulator.terminate()
        simulator.wait()


def audit_local(options: Namespace) -> None:
    cluster = LocalCluster(options.folder, options.nodes, options.base_port, options.upgrade_from or COMMAND)
    try:
        cluster.start()
        faults = Faults(cluster, Log(options.folder, "faults"), options.seed)
        clients = recording(cluster.api(), options.folder, options.seed, newest_binary=1 if options.upgrade_from else 2)
        with clients, storm(options, "--data", str(cluster.data)):
            faults.run(["upgrade"] * bool(options.upgrade_from) + options.faults)
        faults.restore()
    finally:
        cluster.stop()


def audit_remote(options: Namespace) -> None:
    api = Api(tuple(options.url.split(",")), options.token_file.read_text().strip(), options.ca, not options.plain)
    access = ["--url", options.url, "--token-file", str(options.token_file), *(["--ca", options.ca] if options.ca else [])]
    with recording(api, options.folder, options.seed), storm(options, *access):
        time.sleep(options.seconds)


def main() -> int:
    options = parse()
    if any(name.endswith(("partition", "-link")) for name in options.faults):
        links.isolate()
    if options.run:
        if options.folder.exists():
            sys.exit(f"{options.folder} exists already; name a new folder")
        options.folder.mkdir(parents=True)
        print(f"seed {options.seed}", flush=True)
        options.run(options)
    gc.disable()  # The record is millions of objects without cycles, which are slow to scan.
    kept = record.load(options.folder)
    kept.outages += [(began, ended) for began, ended in options.outage or []]
    kept.slowdowns += [(began, ended, [int(node)]) for began, ended, node in options.slow or []]
    return 0 if verdict.report(kept) else 1


sys.exit(main())
