"""Audits a cluster from outside. Exits with 1 if a promise is broken."""

import gc
import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from audit import archive, links, record, verdict
from audit.api import Api
from audit.clients.flood import flood
from audit.faults import FAULTS, SUITES, Faults
from audit.local_cluster import LocalCluster
from audit.log import Log
from audit.recording import recording
from audit.release import COMMAND, Release


def parse() -> Namespace:
    parser = ArgumentParser(prog="python3 -m audit", description=__doc__)
    modes = parser.add_subparsers(required=True)
    local = modes.add_parser("local", help="start a cluster here, and hurt it")
    local.set_defaults(run=audit_local)
    local.add_argument("--nodes", type=int, default=3)
    local.add_argument("--base-port", type=int, default=8400)
    local.add_argument("--faults", nargs="+", choices=[*SUITES, *FAULTS], default=["crashes"])
    local.add_argument("--upgrade-from", metavar="PROGRAM", help="begin with this older harbor-watch")
    local.add_argument("--node-cores", metavar="LIST", help="hold the nodes to these cores, as in 0-3")
    local.add_argument("--sites", nargs="+", default=[], help="given to the nodes in turn; each fault then hits a whole site")
    local.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every node's file")
    local.add_argument("--archive", action="store_true", help="keep an archive, and read it back at the end")
    remote = modes.add_parser("remote", help="watch a running cluster, which you hurt yourself")
    remote.set_defaults(run=audit_remote)
    remote.add_argument("--url", required=True, help="every node, with commas between")
    remote.add_argument("--token-file", type=Path, required=True)
    remote.add_argument("--ca")
    remote.add_argument("--plain", action="store_true", help="do not ask for compressed update streams")
    remote.add_argument("--seconds", type=int, default=300)
    remote.add_argument("--flood-at", type=int, metavar="SECONDS", help="begin a flood after so long")
    for mode in (local, remote):
        mode.add_argument("--seed", type=int, default=int(time.time()) % 1_000_000)
        mode.add_argument("--storm", type=int, default=3000, help="objects in the background storm; 0 for none")
        mode.add_argument("--flood-rate", type=int, default=450_000, help="reports a second in a flood")
        mode.add_argument("--move-replicas", action="store_true", help="drain each node in turn, while there are four or more")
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
    if options.upgrade_from and "upgrade" not in options.faults:
        options.faults.insert(0, "upgrade")
    if "lose-archive" in options.faults:
        options.archive = True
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
    release = Release(options.upgrade_from)
    cluster = LocalCluster(options.folder, options.nodes, options.base_port, release.program, options.node_cores)
    access = ["--data", str(cluster.data)]
    cluster.sites = options.sites
    cluster.settings = options.set + ([f"archive={archive.url(cluster)}"] if options.archive else [])
    try:
        cluster.start()
        faults = Faults(cluster, Log(options.folder, "faults"), options.seed, release, options.flood_rate)
        clients = recording(cluster.api(), options.folder, options.seed, release, access, options.move_replicas)
        with clients, storm(options, *access):
            faults.run(options.faults)
        if options.archive:
            faults.read_archive()
        faults.restore()
    finally:
        cluster.stop()


def audit_remote(options: Namespace) -> None:
    api = Api(tuple(options.url.split(",")), options.token_file.read_text().strip(), options.ca, not options.plain)
    access = ["--url", options.url, "--token-file", str(options.token_file), *(["--ca", options.ca] if options.ca else [])]
    with recording(api, options.folder, options.seed, Release(), access, options.move_replicas), storm(options, *access):
        end = time.time() + options.seconds
        if options.flood_at is not None:
            time.sleep(options.flood_at)
            flood(api, Log(options.folder, "flood"), options.flood_rate)
        time.sleep(max(0, end - time.time()))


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
