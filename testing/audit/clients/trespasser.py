"""Gives one new craft after another a zone or a watch list of its own, and sails it into the rule, or just past."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count, cycle
from multiprocessing.synchronize import Event
from typing import NamedTuple

from audit.api import Api
from audit.clients.sender import Sender
from audit.geo import Place
from audit.log import Log
from audit.record import Json
from audit.release import Release
from audit.scenes import ZONES
from audit.traffic import SENSOR_PREFIX, Fields, Report

PERIOD_S = 1.5
PASSAGE_S = 40
SPACING_M = 4000
PATIENCE_S = 5
TRIES = 60


class Passage(NamedTuple):
    """Distances are metres east of a cell's edge, which runs through the middle of the zone."""

    rule: Json
    due_s: int | None
    """The second by whose report the alert is raised. None if there must be none."""
    half_width_m: int = 100
    """With 0, the zone is a line."""
    north_m: int = 0
    craft: tuple[tuple[int, int], ...] = ((-400, 20),)
    """Where each begins, and its speed to the east."""
    deleted: bool = False
    ends_active: bool = False


PASSAGES = {
    "enter": Passage({"on": "enter"}, 18),
    "exit": Passage({"on": "exit"}, 31),
    "cross": Passage({"on": "cross"}, 26, half_width_m=0),
    "dwell": Passage({"on": "dwell", "after_s": 15}, 26, half_width_m=250),
    "speed": Passage({"on": "dwell", "over_mps": 10}, 18),
    "loiter": Passage({"on": "loiter", "after_s": 20}, 28, craft=((-30, 2),), ends_active=True),
    "meet": Passage({"on": "meet", "after_s": 20}, 30, craft=((-70, 0), (70, 0)), ends_active=True),
    "collision": Passage({"on": "collision", "cpa_m": 200, "tcpa_s": 15}, 12, 1000, craft=((-300, 15), (300, -15))),
    "listed": Passage({"on": "listed"}, 5, ends_active=True),
    "pass by": Passage({"on": "enter"}, None, north_m=400),
    "brief stay": Passage({"on": "dwell", "after_s": 25}, None),
    "lawful speed": Passage({"on": "dwell", "over_mps": 25}, None),
    "other kind": Passage({"on": "enter", "kinds": ["aircraft"]}, None),
    "deleted zone": Passage({"on": "enter"}, None, deleted=True),
}


class Trespasser:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log, self._sender = api, log, Sender(api, log, seed=0, newest_binary=2)
        self._run, self._seqs, self._nodes = int(time.time()) % 100_000, count(), count()

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        with ThreadPoolExecutor(100) as pool:
            passages = []
            for number, name in enumerate(cycle(PASSAGES)):
                if stop.wait(PERIOD_S):
                    break
                passages.append(pool.submit(self._pass, stop, number, name))
            for passage in passages:
                passage.result()

    def _pass(self, stop: Event, number: int, name: str) -> None:
        passage, middle, id = PASSAGES[name], ZONES.moved(0, number * SPACING_M), f"audit-{self._run}-{number}"
        identities = [f"mmsi:3{k}{self._run % 1000:03}{number:04}" for k in range(len(passage.craft))]
        if name == "listed":
            attempts = self._insist("PUT", f"/v1/watchlists/{id}", {"name": id, "entries": [{"identity": identities[0]}]})
        else:
            attempts = self._insist("PUT", f"/v1/zones/{id}", _zone(passage, middle))
        # An attempt that had no answer may yet put the zone back.
        if not attempts or (passage.deleted and (attempts > 1 or not self._insist("DELETE", f"/v1/zones/{id}"))):
            return
        began = time.time()
        self._log.write("passage", name=name, id=id, began=began)
        with ThreadPoolExecutor(PASSAGE_S) as pool:
            deliveries = []
            for second in range(PASSAGE_S):
                if stop.wait(max(0, began + second - time.time())):
                    break
                reports = []
                for k, (start_m, speed_mps) in enumerate(passage.craft):
                    place = middle.moved(start_m + speed_mps * second, passage.north_m + 80 * k)
                    reports.append(Report(self._fix(identities[k], began + second, place, speed_mps), f"{id}/{k}"))
                self._log.write("reports", [json.dumps(report.fields).encode() for report in reports])
                deliveries.append(pool.submit(self._sender.deliver, reports))
            for delivery in deliveries:
                delivery.result()

    def _fix(self, identity: str, at: float, place: Place, east_mps: float) -> Fields:
        fields: Fields = {"sensor": f"{SENSOR_PREFIX}{self._run}-trespasser", "seq": next(self._seqs), "time": round(at * 1000)}
        fields |= {"lat": place.lat, "lon": place.lon, "err_m": 5, "kind": "vessel", "identity": identity}
        return fields | {"speed_mps": abs(east_mps), "course_deg": 90 if east_mps >= 0 else 270}

    def _insist(self, method: str, path: str, body: Json | None = None) -> int:
        """Returns how many attempts it took, or 0. A cluster whose upgrade is not finalized takes no zones."""
        for attempt in range(1, TRIES):
            status, _ = self._api.ask(next(self._nodes), path, PATIENCE_S, json.dumps(body).encode() if body else None, method)
            if status in (200, 409):
                return attempt if status == 200 else 0
            time.sleep(1)
        self._log.write("failure", what=f"{method} {path} got {status}")
        return 0


def _zone(passage: Passage, middle: Place) -> Json:
    def corner(east_m: int, north_m: int) -> list[float]:
        return list(reversed(middle.moved(east_m, north_m)))

    geometry: Json = {"type": "LineString", "coordinates": [corner(0, -300), corner(0, 300)]}
    if half := passage.half_width_m:
        ring = [corner(-half, -300), corner(half, -300), corner(half, 300), corner(-half, 300), corner(-half, -300)]
        geometry = {"type": "Polygon", "coordinates": [ring]}
    return {"type": "Feature", "geometry": geometry, "properties": {"rules": [passage.rule]}}
