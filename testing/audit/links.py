"""Faults on loopback links, made with nftables in a network namespace of the audit's own."""

import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

PEER_PORTS = 300
GROUP = 61_000
"""A victim runs under this group id plus its number, so that a rule can tell its packets."""
TRICKLE = "limit rate over 1 mbytes/second drop"
ISOLATED = "AUDIT_ISOLATED"


def isolate() -> None:
    """Starts this program again in a new namespace, so that no rule touches the machine's own network."""
    if ISOLATED not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], os.environ | {ISOLATED: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextmanager
def impaired(first_port: int, nodes: range, victims: list[int], action: str) -> Iterator[None]:
    """Applies `action` to the victims' packets, both ways. Node K listens on `first_port` + K."""
    rules = [
        f"meta skgid {_set(GROUP, victims)} tcp dport {_set(first_port, nodes)} ct mark set 1",
        f"tcp dport {_set(first_port, victims)} ct mark set 1",
        f"ct mark 1 {action}",
    ]
    table = f"table inet audit{first_port}"
    chain = "chain out { type filter hook output priority 0; " + "; ".join(rules) + "; }"
    subprocess.run(["nft", f"add {table} {{ {chain}; }}"], check=True)
    yield
    subprocess.run(["nft", f"delete {table}"], check=True)


def _set(base: int, nodes: Iterable[int]) -> str:
    return "{" + ",".join(str(base + node) for node in nodes) + "}"
