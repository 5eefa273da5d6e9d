"""A plain JSON client whose sensors suddenly report far more often. It retries once, and never slows down.

Its ships lie at anchor just north of 30 degrees, where the readers keep only a sample. A few more, and the beacons, lie
just south of it, in the same cells and the same requests, and are recorded like any other traffic.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from http.client import HTTPConnection
from itertools import count
from queue import Empty, LifoQueue
from random import Random

from audit.api import BROKEN, NO_REPLY, Api
from audit.geo import Box, Place
from audit.log import Log
from audit.record import ObservationId
from audit.release import FORK
from audit.traffic import SENSOR_PREFIX, Fields, Report

CORNER = Place(30.003, -40)
FIELD = Box(-40.1, 30, -39.5, 30.4)
SECTORS, SHIPS, COLUMNS, SPACING_M = 6, 1000, 12, 400
"""Each sector has a radar, a receiver and so many ships."""
WATCHED = 2
FIRST_SEQ, SEQS_A_SCAN = 1000, 10_000
"""A seq is written as the scan and four more digits."""
USUAL_HZ = 2.5
BEFORE_S, SURGE_S, AFTER_S = 12, 30, 10
BEACON_S = 0.2
PLOTS_A_FIX = 9
NOISES, SIGMA_M = 23, 10
TIMEOUT_S = 3
THREADS = 1000


def is_unrecorded(id: ObservationId) -> bool:
    """Whether this is the id of a report of one of the ships that are not watched."""
    return "-flood-" in id[0] and FIRST_SEQ <= id[1] % SEQS_A_SCAN < FIRST_SEQ + SHIPS


def flood(api: Api, log: Log, rate: int) -> None:
    """Uses a token of its own, and so is a sender of its own."""
    request = {"name": "flood", "role": "sensor", "sensors": [f"{SENSOR_PREFIX}*"]}
    replies = (api.ask(node, "/v1/tokens", 10, json.dumps(request).encode()) for node in range(len(api.urls)))
    own = replace(api, token=next(json.loads(reply)["token"] for status, reply in replies if status == 201))
    start = time.time() + 2
    sectors = [FORK.Process(target=Sector(own, log, k, start).run, args=(rate / SECTORS / SHIPS,)) for k in range(SECTORS)]
    for sector in sectors:
        sector.start()
    time.sleep(start + BEFORE_S - time.time())
    shown: list[float | None] = []
    while time.time() < start + BEFORE_S + SURGE_S:
        status, reply = api.ask(len(shown), f"/v1/tracks?unconfirmed=true&{FIELD.query()}", 5)
        shown.append(reply.count(b'"track"') / SECTORS / SHIPS if status == 200 else None)
        time.sleep(5)
    log.write("flood", began=start + BEFORE_S, ended=start + BEFORE_S + SURGE_S, shown=shown)
    for sector in sectors:
        sector.join()
        if sector.exitcode:
            log.write("failure", what="the flood's sender")


class Sector:
    def __init__(self, api: Api, log: Log, number: int, start: float) -> None:
        self._api, self._log, self._number, self._start = api, log, number, start
        self._name = f"{SENSOR_PREFIX}{int(start) % 100_000}-flood-{number}"
        self._random = Random(number)
        self._idle: list[LifoQueue[HTTPConnection]] = [LifoQueue() for _ in api.urls]

    def run(self, surge_hz: float) -> None:
        templates = {named: [self._template(named) for _ in range(NOISES)] for named in (False, True)}
        due = beacon_due = self._start
        deliveries = []
        with ThreadPoolExecutor(THREADS) as pool:
            for scan in count(1):
                time.sleep(max(0, due - time.time()))
                named = scan % (PLOTS_A_FIX + 1) == 0
                watched = [self._report(-1 - k * COLUMNS // WATCHED, named, scan, due) for k in range(WATCHED)]
                if due >= beacon_due:
                    watched.append(self._beacon(scan, due))
                    beacon_due = due + BEACON_S
                deliveries.append(pool.submit(self._deliver, templates[named][scan % NOISES], watched, scan, due))
                elapsed = due - self._start
                if elapsed > BEFORE_S + SURGE_S + AFTER_S:
                    break
                due += 1 / (surge_hz if BEFORE_S <= elapsed < BEFORE_S + SURGE_S else USUAL_HZ)
        if (late_s := max(delivery.result() for delivery in deliveries)) > 1:
            self._log.write("failure", what=f"the flood's sender ran {late_s:.1f} s late, so the run is void")

    def _place(self, ship: int) -> Place:
        """Ships below 0 lie in the row south of the corner."""
        row, column = divmod(ship, COLUMNS)
        east_m, north_m = (self._number * COLUMNS + column) * SPACING_M, (row if ship >= 0 else -2) * SPACING_M
        return CORNER.moved(east_m + self._random.gauss(0, SIGMA_M), north_m + self._random.gauss(0, SIGMA_M))

    def _report(self, ship: int, named: bool, scan: int, at: float) -> Report:
        place = self._place(ship)
        fields: Fields = {"sensor": self._name + "-ais" * named, "seq": scan * SEQS_A_SCAN + FIRST_SEQ + ship}
        fields |= {"time": round(at * 1000), "lat": round(place.lat, 6), "lon": round(place.lon, 6), "err_m": SIGMA_M}
        fields["identity" if named else "scan"] = f"mmsi:{250_001_000 + self._number * 10_000 + ship}" if named else scan
        return Report(fields, f"flood/{self._number}{ship}")

    def _beacon(self, scan: int, at: float) -> Report:
        place = self._place(-4).moved(0, -SPACING_M)
        fields: Fields = {"sensor": self._name + "-ais", "seq": scan * SEQS_A_SCAN, "time": round(at * 1000)}
        fields |= {"lat": place.lat, "lon": place.lon, "identity": f"mmsi:{970_900_000 + self._number}", "emergency": "sart"}
        return Report(fields, f"flood/{self._number}-beacon")

    def _template(self, named: bool) -> list[bytes]:
        """The two halves of a body, with # for the scan and @ for the time, since Python could not print a flood."""
        lines = []
        for ship in range(SHIPS):
            fields = self._report(ship, named, 0, 0).fields
            fields |= {"seq": f"#{fields['seq']}", "time": "@"}
            if not named:
                fields["scan"] = "#"
            line = json.dumps(fields, separators=(",", ":"))
            for mark in (f"#{FIRST_SEQ + ship}", "@", "#"):
                line = line.replace(f'"{mark}"', mark)
            lines.append(line + "\n")
        return ["".join(half).encode() for half in (lines[: SHIPS // 2], lines[SHIPS // 2:])]

    def _deliver(self, template: list[bytes], watched: list[Report], scan: int, due: float) -> float:
        """Returns how late it began."""
        late_s = time.time() - due
        lines = [json.dumps(report.fields).encode() for report in watched]
        self._log.write("reports", lines)
        body = b"".join(line + b"\n" for line in lines).join(template)
        body = body.replace(b"#", b"%d" % scan).replace(b"@", b"%d" % round(due * 1000))
        rows = [[r.fields["sensor"], r.fields["seq"], r.fields["time"], r.source, True] for r in watched]
        for node in (scan, scan + 1):
            sent = time.time()
            status, reply = self._post(node % len(self._idle), body)
            self._log.write("post", [_narrowed(reply, len(rows))] if status == 200 else [], sent=sent, status=status, rows=rows)
            if status not in (NO_REPLY, 503):
                break
        return late_s

    def _post(self, node: int, body: bytes) -> tuple[int, bytes]:
        try:
            connection = self._idle[node].get_nowait()
        except Empty:
            connection = self._api.connect(node, TIMEOUT_S)
        try:
            connection.request("POST", "/v1/observations", body, {"Authorization": f"Bearer {self._api.token}"})
            response = connection.getresponse()
            return response.status, response.read()
        except BROKEN:
            connection.close()
            return NO_REPLY, b""
        finally:
            self._idle[node].put(connection)


def _narrowed(reply: bytes, watched: int) -> bytes:
    """The reply as if only the watched lines had been sent. It adds up only if the whole reply does."""
    whole = json.loads(reply)
    refused = [r | {"line": r["line"] - SHIPS // 2} for r in whole["refused"] if 0 < r["line"] - SHIPS // 2 <= watched]
    others_saved = SHIPS - (len(whole["refused"]) - len(refused))
    return json.dumps({"saved": whole["saved"] - others_saved, "refused": refused}).encode()
