"""Takes one new craft after another through a longer story of distress, whose alerts the manual foretells."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count, cycle
from multiprocessing.synchronize import Event

from audit.api import Api
from audit.clients.sender import Sender
from audit.log import Log
from audit.record import Json
from audit.release import Release
from audit.scenes import CALL_SENSOR, DRILL_PREFIX, DRILLS
from audit.traffic import SENSOR_PREFIX, Fields, Report

PERIOD_S = 4
STEP_S = 7
"""Over the 5 s within which a cancellation also ends a later call."""
SPACING_M = 5000
FLIGHT_MPS, FLIGHT_S = 240, 90
PATIENCE_S = 5


class Interrupted(Exception):
    """The recording ended amid a drill."""


class Craft:
    def __init__(self, api: Api, log: Log, sender: Sender, run: int, number: int) -> None:
        self._api, self._log, self._sender = api, log, sender
        self.identity = f"{DRILL_PREFIX}{run % 1000:03}{number:04}"
        self._sensor, self._source = f"{SENSOR_PREFIX}{run}-drill-{number}", f"drill/{number}"
        self._place, self._seqs, self._nodes = DRILLS.moved(0, number * SPACING_M), count(), count(number)
        self._is_tracked = number // len(STORIES) % 2 == 0

    def report(self, east_m: float = 0, **more: str | float) -> None:
        place = self._place.moved(east_m, 0)
        fields: Fields = {"sensor": self._sensor, "seq": next(self._seqs), "time": round(time.time() * 1000)}
        fields |= {"lat": place.lat, "lon": place.lon, "err_m": 8, "identity": self.identity}
        fields |= more
        self._log.write("reports", [json.dumps(fields).encode()])
        self._sender.deliver([Report(fields, self._source)])

    def wait(self) -> None:
        for _ in range(STEP_S):
            if self._is_tracked:
                self.report()
            time.sleep(1)

    def call(self, stop: Event, emergency: str, made: float | None = None, **more: str) -> float:
        """Returns when it was made, by which it can be repeated."""
        self.wait()
        made = made or time.time()
        call = {"sensor": CALL_SENSOR, "identity": self.identity, "emergency": emergency, "time": round(made * 1000)} | more
        reply = self._insist(stop, "/v1/calls", {"calls": [call]})
        self._log.write("drill-call", call=call, outcome=reply["outcomes"][0])
        return made

    def act(self, stop: Event, action: str) -> None:
        while not (own := [one for one in self._insist(stop, "/v1/alerts")["alerts"] if one.get("identity") == self.identity]):
            time.sleep(1)
        order, asked = {"action": action, "version": own[0]["version"], "note": "drill"}, time.time()
        # An action that gets no answer may still count.
        self._log.write("alert-action", alert=own[0]["alert"], order=order, asked=asked, status=503)
        self._insist(stop, f"/v1/alerts/{own[0]['alert']}", order)

    def _insist(self, stop: Event, path: str, body: Json | None = None) -> Json:
        while not stop.is_set():
            status, reply = self._api.ask(next(self._nodes), path, PATIENCE_S, json.dumps(body).encode() if body else None)
            if status == 200:
                answer: Json = json.loads(reply)
                return answer
            time.sleep(0.5)
        raise Interrupted


def call_after_cancelling(craft: Craft, stop: Event) -> None:
    made = craft.call(stop, "distress")
    craft.call(stop, "cancelled")
    craft.call(stop, "distress", made)
    craft.call(stop, "distress")


def cancel_first(craft: Craft, stop: Event) -> None:
    craft.call(stop, "distress", craft.call(stop, "cancelled") - STEP_S)


def repeat_after_a_close(craft: Craft, stop: Event) -> None:
    made = craft.call(stop, "distress")
    craft.wait()
    craft.act(stop, "close")
    craft.call(stop, "distress", made)


def call_after_a_close(craft: Craft, stop: Event) -> None:
    repeat_after_a_close(craft, stop)
    craft.call(stop, "distress")


def change_kind(craft: Craft, stop: Event) -> None:
    craft.call(stop, "squawk_7600")
    craft.act(stop, "acknowledge")
    craft.call(stop, "distress")


def lesser_kind(craft: Craft, stop: Event) -> None:
    craft.call(stop, "distress")
    craft.act(stop, "acknowledge")
    craft.call(stop, "squawk_7600")


def mention_first(craft: Craft, stop: Event) -> None:
    craft.call(stop, "mentioned", text="WAS THAT A MAYDAY")
    craft.act(stop, "acknowledge")
    craft.call(stop, "distress")


def fly(craft: Craft, stop: Event) -> None:
    """It crosses at least one edge of a cell."""
    began = time.time()
    while (flown_s := time.time() - began) < FLIGHT_S and not stop.is_set():
        craft.report(flown_s * FLIGHT_MPS, kind="aircraft", speed_mps=FLIGHT_MPS, course_deg=90, alt_m=3000, emergency="distress")
        time.sleep(1)
    if flown_s < STEP_S:
        raise Interrupted


STORIES: dict[str, Callable[[Craft, Event], None]] = {
    story.__name__: story
    for story in (
        *(call_after_cancelling, cancel_first, repeat_after_a_close, call_after_a_close),
        *(change_kind, lesser_kind, mention_first, fly),
    )
}


class Driller:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log, self._sender = api, log, Sender(api, log, seed=0, newest_binary=2)
        self._run = int(time.time()) % 100_000

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        with ThreadPoolExecutor(50) as pool:
            drills = []
            for number, story in enumerate(cycle(STORIES)):
                if stop.wait(PERIOD_S):
                    break
                drills.append(pool.submit(self._drill, stop, number, story))
            for drill in drills:
                drill.result()

    def _drill(self, stop: Event, number: int, story: str) -> None:
        craft, began, finished = Craft(self._api, self._log, self._sender, self._run, number), time.time(), True
        try:
            STORIES[story](craft, stop)
        except Interrupted:
            finished = False
        self._log.write("drill", story=story, identity=craft.identity, began=began, finished=finished)
