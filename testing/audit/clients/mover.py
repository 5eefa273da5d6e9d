"""Keeps replicas moving, by draining each node in turn and letting it back, so that a fault falls inside a move."""

import json
import time
from multiprocessing.synchronize import Event

from audit.api import Api
from audit.log import Log
from audit.record import Json

POLL_S = 0.1
PATIENCE_S = 1
SETTLED_S = 1
GIVE_UP_S = 10
FEWEST_NODES = 3


class Mover:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._node = self._drained = 0

    def run(self, stop: Event) -> None:
        busy_at, known = time.time(), None
        while not stop.wait(POLL_S):
            if not (reply := self._ask("/v1/cluster")):
                continue
            cluster = json.loads(reply)
            logs = {str(shard["id"]): shard for shard in cluster["shards"]} | {"controller": cluster["controller"]}
            moves = {name: [log["replicas"], log["moving_to"]] for name, log in logs.items() if log.get("moving_to")}
            if moves != known:
                self._log.write("replicas", moves=(known := moves))
            holders = {node for log in logs.values() for node in log["replicas"]}
            obeyed = holders == {node["id"] for node in cluster["nodes"] if node["standing"] == "active"}
            if moves:
                busy_at = time.time()
            elif time.time() > busy_at + (SETTLED_S if obeyed else GIVE_UP_S):
                self._next_step(cluster["nodes"])
                busy_at = time.time()

    def _next_step(self, nodes: list[Json]) -> None:
        active = sorted(node["id"] for node in nodes if node["standing"] == "active")
        if draining := [node["id"] for node in nodes if node["standing"] == "draining"]:
            self._order(f"/v1/nodes/{draining[0]}/activate")
        elif len(active) > FEWEST_NODES:
            self._drained = next((node for node in active if node > self._drained), active[0])
            self._order(f"/v1/nodes/{self._drained}/drain")

    def _order(self, path: str) -> None:
        self._log.write("order", path=path, taken=bool(self._ask(path, "POST")))

    def _ask(self, path: str, method: str = "") -> bytes:
        status, reply = self._api.ask(self._node, path, PATIENCE_S, method=method)
        self._node += status != 200
        return reply if status == 200 else b""
