"""Ends, merges and names tracks of one scene, reads the result at another node, and undoes it."""

import json
import time
from itertools import count
from multiprocessing.synchronize import Event
from random import Random

from audit.api import NO_REPLY, Api
from audit.geo import box_around
from audit.log import Log
from audit.record import Json
from audit.release import Release
from audit.scenes import CASUALTIES, CORRECTED

SETTLE_S = 20
LASTS_S = (0, 4, 15)
PATIENCE_S = 5


class Supervisor:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log, self._random = api, log, Random(0)
        self._nodes = count()

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        stop.wait(SETTLE_S)
        while not stop.wait(2):
            status, reply = self._ask(f"/v1/tracks?{box_around(CORRECTED.centre, 0.1).query()}")
            tracks = [feature["properties"]["track"] for feature in json.loads(reply)["features"]] if status == 200 else []
            if len(tracks) < 2:
                continue
            self._try_to_end_a_casualty()
            track, into = self._random.sample(sorted(tracks), 2)
            undo: Json = {"action": "undo", "track": track}
            name: Json = {"action": "identify", "track": track, "identity": f"mmsi:260{self._random.randrange(10**6):06}"}
            order, undo = self._random.choice((
                ({"action": "end", "track": track}, undo),
                ({"action": "merge", "track": track, "into": into}, undo),
                (name, name | {"identity": None}),
            ))
            if self._correct(order) in (200, 503, NO_REPLY) and not stop.wait(self._random.choice(LASTS_S)):
                while self._correct(undo) in (503, NO_REPLY) and not stop.wait(1):
                    pass

    def _try_to_end_a_casualty(self) -> None:
        """The caller never cancels its first."""
        status, reply = self._ask(f"/v1/tracks?{box_around(CASUALTIES, 0.005).query()}")
        for feature in json.loads(reply)["features"] if status == 200 else []:
            if "emergency" in feature["properties"]:
                self._correct({"action": "end", "track": feature["properties"]["track"]})

    def _correct(self, order: Json) -> int:
        asked = time.time()
        status, reply = self._ask("/v1/corrections", json.dumps(order).encode())
        answered, receipt = time.time(), json.loads(reply or "{}")
        read, reply = self._ask(f"/v1/tracks/{order['track']}")
        after = json.loads(reply) | {"trail": None} if read == 200 else None
        self._log.write("correction", order=order, asked=asked, answered=answered, status=status, receipt=receipt, after=after)
        return status

    def _ask(self, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        return self._api.ask(next(self._nodes), path, PATIENCE_S, body)
