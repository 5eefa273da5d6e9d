"""Draws one sector after another and takes it, while it lists the sectors at every node."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event

from audit.api import Api
from audit.log import Log
from audit.release import Release

PERIOD_S = 1.5
WRITE_S = 3
READ_S = 30
MOST_SECTORS = 400
STEPS = (("drawn", "", {"corners": [[0, 0], [1, 0], [1, 1]]}), ("held", "/holder", {"action": "take"}))


class Planner:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        with ThreadPoolExecutor(100) as pool:
            reads = []
            for turn in range(MOST_SECTORS * len(STEPS)):
                if stop.wait(PERIOD_S):
                    break
                name, (state, ending, order) = f"audit-{turn // len(STEPS)}", STEPS[turn % len(STEPS)]
                if self._api.ask(turn, f"/v1/sectors/{name}{ending}", WRITE_S, json.dumps(order).encode())[0] == 200:
                    self._log.write("sector", fact=f"{name} is {state}")
                reads += [pool.submit(self._list, node) for node in range(len(self._api.urls))]
            for read in reads:
                read.result()

    def _list(self, node: int) -> None:
        asked = time.time()
        status, reply = self._api.ask(node, "/v1/sectors", READ_S)
        if status == 200:
            sectors = json.loads(reply)["sectors"]
            held = [f"{sector['name']} is held" for sector in sectors if sector.get("held")]
            self._log.write("sectors", asked=asked, facts=[f"{sector['name']} is drawn" for sector in sectors] + held)
