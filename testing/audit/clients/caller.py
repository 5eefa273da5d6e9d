"""Puts one new craft after another in distress, each in its own manner, and cancels some of the alarms."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count, cycle
from multiprocessing.synchronize import Event

from audit.api import Api
from audit.clients.sender import Sender
from audit.log import Log
from audit.release import Release
from audit.scenes import CALL_SENSOR, CASUALTIES
from audit.traffic import SENSOR_PREFIX, Fields, Report

MANNERS = ("once", "late", "rough", "second-receiver", "call", "unplaced-call", "dated-call", "located-call", "late-call")
DATED = {"dated-call": 0, "located-call": 0, "late-call": 20 * 60}
"""These calls say how many seconds ago they were made, so they can be sent again."""
PERIOD_S = 3
LATE_S = 20
CANCEL_AFTER_S = 12
SPACING_M = 3000
ROW = 20
PATIENCE_S = 5
TRIES = 20


class Caller:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log, self._sender = api, log, Sender(api, log, seed=0, newest_binary=2)
        self._run, self._seqs, self._nodes = int(time.time()) % 100_000, count(), count()

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        with ThreadPoolExecutor(50) as pool:
            casualties = []
            for number, manner in enumerate(cycle(MANNERS)):
                if stop.wait(PERIOD_S):
                    break
                casualties.append(pool.submit(self._casualty, stop, number, manner))
            for casualty in casualties:
                casualty.result()

    def _casualty(self, stop: Event, number: int, manner: str) -> None:
        identity = f"mmsi:27{self._run % 1000:03}{number:04}"
        place = CASUALTIES.moved(number % ROW * SPACING_M, number // ROW * SPACING_M)

        def send(receiver: int, age_s: float = 0, **more: str | float) -> None:
            fields: Fields = {"sensor": f"{SENSOR_PREFIX}{self._run}-caller-{receiver}", "seq": next(self._seqs)}
            fields |= {"time": round((time.time() - age_s) * 1000), "lat": place.lat, "lon": place.lon, "err_m": 8}
            fields |= {"identity": identity}
            fields |= more
            self._log.write("reports", [json.dumps(fields).encode()])
            self._sender.deliver([Report(fields, f"casualty/{number}")])

        if manner in ("second-receiver", "call", "dated-call"):
            for _ in range(4):
                send(0)
                time.sleep(1)
        if manner in DATED:
            details: Fields = {"time": round((time.time() - DATED[manner]) * 1000)}
            if manner != "dated-call":
                details |= {"lat": place.lat, "lon": place.lon}
            self._insist(identity, "distress", details)
        elif manner.endswith("call"):
            self._call(identity, "distress", {})
        else:
            age_s = {"late": LATE_S, "second-receiver": 3}.get(manner, 0)
            send(1, age_s, emergency="distress", err_m=900 if manner == "rough" else 8)
        # The others stay silent, and must be listed through every fault that follows.
        if number // len(MANNERS) % 2 and not stop.wait(CANCEL_AFTER_S):
            if manner in DATED:
                self._insist(identity, "cancelled", {"time": round(time.time() * 1000)})
                self._insist(identity, "distress", details)  # A repeat of the old call raises nothing.
            elif manner.endswith("call"):
                self._insist(identity, "cancelled", {"time": round(time.time() * 1000)})
            else:
                send(0, nav_status="distress_cancelled")

    def _insist(self, identity: str, emergency: str, details: Fields) -> None:
        for _ in range(TRIES):
            if self._call(identity, emergency, details):
                return
            time.sleep(1)

    def _call(self, identity: str, emergency: str, details: Fields) -> bool:
        call: Fields = {"sensor": CALL_SENSOR, "identity": identity, "emergency": emergency}
        asked, calls = time.time(), [call | details]
        status, reply = self._api.ask(next(self._nodes), "/v1/calls", PATIENCE_S, json.dumps({"calls": calls}).encode())
        outcome = json.loads(reply)["outcomes"][0] if status == 200 else None
        self._log.write("call", identity=identity, emergency=emergency, asked=asked, outcome=outcome, dated=bool(details))
        return outcome is not None
