"""An officer at one node, who takes snapshots, opens views, reads tracks by id and asks for the cluster's state."""

import json
import time
from multiprocessing.synchronize import Event
from random import Random
from threading import Thread

from audit.api import BROKEN, Api, line_blocks
from audit.clients.reader import PATIENCE_S
from audit.geo import Box
from audit.log import Log
from audit.scenes import watched_at

VIEW_S = 4


class Officer:
    def __init__(self, api: Api, log: Log, node: int) -> None:
        self._api, self._log, self._node = api, log, node
        self._random = Random(node)
        self._shown: dict[Box, set[str]] = {}
        self._gone: list[str] = []

    def run(self, stop: Event) -> None:
        views = Thread(target=self._keep_viewing, args=(stop,))
        views.start()
        while not stop.wait(0.3):
            # A thread for each, so that a frozen node finds requests of every age waiting when it wakes.
            Thread(target=self._snapshot, args=(self._random.choice(watched_at(self._node)).box(),)).start()
            status, reply = self._api.ask(self._node, "/v1/cluster", 1)
            if status == 200:
                self._log.write("cluster", [json.dumps(json.loads(reply)["shards"]).encode()])
        views.join()

    def _snapshot(self, box: Box) -> None:
        asked = time.time()
        status, reply = self._api.ask(self._node, f"/v1/tracks?{box.query()}", 15)
        if status == 200:
            tracks = [feature["properties"] for feature in json.loads(reply)["features"]]
            self._log.write("snapshot", [json.dumps(track).encode() for track in tracks], asked=asked, box=box)
            shown = {track["track"] for track in tracks}
            self._gone += self._shown.get(box, set()) - shown
            self._shown[box] = shown
            elsewhere = self._random.choice(list(self._shown.values()))
            for ids in (sorted(shown), sorted(shown), sorted(elsewhere), self._gone[-20:], self._gone):
                if ids:
                    Thread(target=self._look_up, args=(self._random.choice(ids),)).start()

    def _look_up(self, track: str) -> None:
        asked = time.time()
        status, reply = self._api.ask(self._node, f"/v1/tracks/{track}", 15)
        if status in (200, 404):
            found = [json.dumps(json.loads(reply) | {"trail": None}).encode()] if status == 200 else []
            self._log.write("lookup", found, asked=asked, track=track)

    def _keep_viewing(self, stop: Event) -> None:
        while not stop.wait(0.2):
            box, asked = self._random.choice(watched_at(self._node)).box(), time.time()
            lines: list[bytes] = []
            try:
                with self._api.open(self._node, f"/v1/view?{box.query()}", PATIENCE_S) as response:
                    if response.status == 200:
                        for blocks, block in enumerate(line_blocks(response)):
                            lines += block
                            if blocks > 4 * VIEW_S:
                                break
            except BROKEN:
                pass
            if lines:
                self._log.write("view", lines, asked=asked, box=box)
