"""Lists and follows the alerts, and acknowledges, annotates, shelves and closes them."""

import json
import math
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from multiprocessing.synchronize import Event
from random import Random
from urllib.parse import quote

from audit.api import BROKEN, NO_REPLY, Api, line_blocks
from audit.clients.reader import PATIENCE_S, SILENCE_S
from audit.log import Log
from audit.record import Json
from audit.release import Release

PERIOD_S = 1
ASK_S = 15
ACT_S = 3
GIVE_UP_S = 60
ROAM_S = 2
ACTS_AT_ONCE = 3
SHELVE_S = 7200


class Watchkeeper:
    """One sits at each node, so they race each other to acknowledge an alert."""

    def __init__(self, api: Api, log: Log, node: int) -> None:
        self._api, self._log, self._node = api, log, node
        self._random, self._notes = Random(node), count()

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        with ThreadPoolExecutor(100) as pool:
            rounds = []
            while not stop.wait(PERIOD_S):
                rounds.append(pool.submit(self._round, stop))
            for one in rounds:
                one.result()

    def last_look(self, as_of: float | None = None) -> None:
        """`as_of` is when the backup began, if this cluster was restored from one."""
        for attempt in range(5):
            time.sleep(attempt)
            if (reply := list_alerts(self._api, self._log, self._node, True, as_of)) and not reply["missing_shards"]:
                return
        self._log.write("failure", what="the last list of alerts got no whole answer")

    def _round(self, stop: Event) -> None:
        reply = list_alerts(self._api, self._log, self._node, closed_too=self._random.random() < 0.3)
        open_alerts = [alert for alert in reply.get("alerts", []) if not alert["closed"]]
        due = [alert for alert in open_alerts if "acknowledged" not in alert or not alert["active"]]
        for alert in self._random.sample(due, min(ACTS_AT_ONCE, len(due))):
            self._act(stop, alert, "close" if "acknowledged" in alert else "acknowledge")
        if open_alerts:
            self._act(stop, self._random.choice(open_alerts), "note")
        if lesser := [alert for alert in open_alerts if alert["priority"] != "emergency" and "shelved" not in alert]:
            self._act(stop, self._random.choice(lesser), "shelve")

    def _act(self, stop: Event, alert: Json, action: str) -> None:
        """Repeats at the next node what has no answer, and now and then what has one."""
        order = {"action": action, "version": alert["version"], "note": f"{self._node}-{next(self._notes)}"}
        if action == "shelve":
            order["for_s"] = SHELVE_S
        give_up = time.time() + GIVE_UP_S
        for node in count(self._node):
            asked = time.time()
            status, reply = self._api.ask(node, f"/v1/alerts/{alert['alert']}", ACT_S, json.dumps(order).encode())
            lines = [reply.strip()] if status == 200 else []
            self._log.write("alert-action", lines, alert=alert["alert"], order=order, asked=asked, status=status)
            answered = status not in (NO_REPLY, 503)
            if (answered and self._random.random() < 0.8) or time.time() > give_up or stop.wait(0.3):
                return


class AlertReader:
    """Reads the list, and then the stream from its cursor."""

    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._cursor, self._cursor_at = "", 0.0

    def run(self, stop: Event, release: Release, home: int | None) -> None:
        """With no `home`, it takes its cursor from node to node."""
        release.await_current(stop)
        for turn in count():
            if stop.wait(0.1):
                break
            node = turn if home is None else home
            if self._cursor:
                self._follow(stop, node, roams=home is None)
            elif (reply := list_alerts(self._api, self._log, node, closed_too=False)) and not reply["missing_shards"]:
                self._cursor, self._cursor_at = reply["cursor"], time.time()
                self._log.write("alerts-start", [json.dumps(alert).encode() for alert in reply["alerts"]])

    def _follow(self, stop: Event, node: int, roams: bool) -> None:
        leave_at = time.time() + (ROAM_S if roams else math.inf)
        path = f"/v1/alerts/stream?after={quote(self._cursor, safe='')}"
        batch: list[bytes] = []
        try:
            with self._api.open(node, path, SILENCE_S if roams else PATIENCE_S) as response:
                if response.status == 410:
                    self._log.write("expired", age_s=time.time() - self._cursor_at, held=roams)
                    self._cursor = ""
                if response.status != 200:
                    return
                for lines in line_blocks(response):
                    for line in lines:
                        self._take(line, batch)
                    if stop.is_set() or time.time() > leave_at:
                        return
        except BROKEN:
            return

    def _take(self, line: bytes, batch: list[bytes]) -> None:
        fields = json.loads(line)
        if "cursor" not in fields:
            batch.append(line)
            return
        self._cursor, self._cursor_at = fields["cursor"], time.time()
        self._log.write("alerts-batch", batch, whole=not fields.get("missing_shards"))
        batch.clear()


def list_alerts(api: Api, log: Log, node: int, closed_too: bool, as_of: float | None = None) -> Json:
    asked = time.time()
    span = f"?from={round((asked - 86_400) * 1000)}&to={round((asked + 3600) * 1000)}" if closed_too else ""
    status, reply = api.ask(node, "/v1/alerts" + span, ASK_S)
    if status != 200:
        return {}
    log.write("alerts", [reply.strip()], asked=as_of or asked, closed_too=closed_too, restored=bool(as_of))
    listing: Json = json.loads(reply)
    return listing
