"""A faulty sensor, which uses each `seq` for two different reports, and then reads back what it sent."""

import json
import time
from itertools import count
from multiprocessing.synchronize import Event
from random import Random

from audit.api import Api
from audit.clients.archivist import Archivist
from audit.log import Log
from audit.record import Json
from audit.release import Release
from audit.traffic import SENSOR_PREFIX

PATIENCE_S = 3
GAPS_S = (0, 0, 1, 6)
CHANGES = (("time", 1), ("time", -3000), ("time", -20_000), ("lat", 0.0001), ("lat", 1), ("err_m", 1))


class Reuser:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log, self._nodes = api, log, count()

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        random, sensor = Random(0), f"{SENSOR_PREFIX}{int(time.time()) % 100_000}-reuser"
        unread = []
        for seq in count():
            if stop.wait(1):
                break
            first: Json = {"sensor": sensor, "seq": seq, "time": round(time.time() * 1000), "lat": 33.5, "lon": -60, "err_m": 8}
            first["identity"] = f"uas:{sensor}-{seq}"
            name, change = random.choice(CHANGES)
            reports = [first, first | {name: round(first[name] + change, 7)}, first]
            answers = []
            for report, gap_s in zip(reports, (random.choice(GAPS_S), 0, 0)):
                answers.append(self._send(report))
                time.sleep(gap_s)
            if not self._read_back(reports, answers, last_chance=False):
                unread.append((reports, answers))
        for reports, answers in unread:
            self._read_back(reports, answers, last_chance=True)

    def _read_back(self, reports: list[Json], answers: list[str], last_chance: bool) -> bool:
        first, archivist = reports[0], Archivist(self._api, self._log)
        stored = archivist.of_identity(first["identity"], first["time"] / 1000 - 30, next(self._nodes), 5 if last_chance else 1)
        if stored is not None or last_chance:
            self._log.write("reuse", stored, reports=reports, answers=answers, read=stored is not None)
        return stored is not None

    def _send(self, report: Json) -> str:
        status, reply = self._api.ask(next(self._nodes), "/v1/observations", PATIENCE_S, json.dumps(report).encode())
        if status != 200:
            return "overload" if status == 429 else "unknown"
        return next((refusal["reason"] for refusal in json.loads(reply)["refused"]), "saved")
