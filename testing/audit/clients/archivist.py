"""Reads saved observations and trails back."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count, pairwise, product
from multiprocessing.synchronize import Event
from random import Random
from urllib.parse import quote, urlencode

from audit.api import Api
from audit.geo import Box
from audit.log import Log
from audit.scenes import SCENES

BESIDE_STORM = (Box(-180, -90, 180, 30), Box(-180, 40, 180, 90))
FUTURE_S = 7200
FINAL_AFTER_S = 40
"""By then the watermark has passed a minute."""
TRAILS_A_SCENE = 10
SILENT_MS = 45_000
SURELY_HEARD_MS = 40_000
"""A stored report that is so old has arrived, however late, and every node knows of it."""


class Archivist:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._trail_paths: dict[str, float] = {}
        """When each was chosen."""

    def run(self, stop: Event) -> None:
        """Asks each node in turn for a short span, mostly one that is still being written."""
        random = Random(0)
        for node in count():
            if stop.wait(0.5):
                return
            start_ms = round((time.time() - random.choice((0.3, 0.6, 2, 20, 70))) * 1000)
            self._observations(node, random.choice(BESIDE_STORM), start_ms, start_ms + 600, tries=1, limit=250)

    def everything(self, began: float, saved_by: float | None = None) -> None:
        """`saved_by` is when the backup began, if this cluster was restored from one."""
        edges = [0, *range(round(began * 1000), round(time.time() * 1000), 30_000), round((time.time() + FUTURE_S) * 1000)]
        with ThreadPoolExecutor(6) as pool:
            reads = [
                pool.submit(self._observations, node // 2, box, start, end - 1, 5, 10_000, saved_by)
                for node, ((start, end), box) in enumerate(product(pairwise(edges), BESIDE_STORM))
            ]
        if not all(read.result() for read in reads):
            self._log.write("failure", what="the observations could not be read back")

    def by_index(self, began: float, saved_by: float | None = None) -> None:
        """Reads all that is kept of one track and one identity of each scene. The storm has ships with the same MMSIs."""
        for node, scene in enumerate(SCENES):
            side = BESIDE_STORM[scene.centre.lat > 35]
            start_ms, end_ms = round(began * 1000), round((saved_by or time.time()) * 1000)
            path = f"/v1/observations?from={end_ms - 40_000}&to={end_ms - 37_000}&{scene.box().query()}"
            lines = [json.loads(line) for line in self._demand(node, path).splitlines()]
            for name in ("track", "identity"):
                only = next(({name: line[name]} for line in lines if name in line), None)
                if only and not self._observations(node, side, start_ms, end_ms, 5, 100, saved_by, only):
                    self._log.write("failure", what=f"the observations of {only} could not be read back")

    def of_identity(self, identity: str, began: float, node: int = 0, tries: int = 5) -> list[bytes] | None:
        """None if they could not be read."""
        query = {"from": round(began * 1000), "to": round(time.time() * 1000) + 1, "identity": identity}
        return self._pages(node, f"/v1/observations?{urlencode(query)}", tries)

    def silences(self, began: float) -> None:
        """Reads whether each sensor that was called silent had been heard, since the storm's reports are not in the record."""
        span = f"from={round(began * 1000)}&to={round(time.time() * 1000)}"
        for node, alert in enumerate(json.loads(self._demand(0, f"/v1/alerts?{span}") or "{}").get("alerts", [])):
            if alert["on"] == "sensor":
                since_ms = alert["raised"] - SILENT_MS
                before = self._has_reports(node, alert["sensor"], 0, since_ms)
                during = self._has_reports(node, alert["sensor"], since_ms + 1, alert["raised"] - SURELY_HEARD_MS)
                if before and not during:
                    self._log.write("silence", alert=alert["alert"])

    def choose_trails(self, began: float) -> None:
        """Picks tracks of each scene, and the minutes that are final by now."""
        span = f"from={round(began * 1000)}&to={int((time.time() - FINAL_AFTER_S) // 60) * 60_000 - 1}"
        for node, scene in enumerate(SCENES):
            features = json.loads(self._demand(node, f"/v1/tracks?{scene.box().query()}") or "{}").get("features", [])
            for feature in features[:TRAILS_A_SCENE]:
                self._trail_paths.setdefault(f"/v1/tracks/{feature['properties']['track']}?{span}", time.time())

    def forget_trails(self, chosen_after: float) -> None:
        self._trail_paths = {path: at for path, at in self._trail_paths.items() if at <= chosen_after}

    def trails(self, api: Api) -> None:
        """Reads the chosen trails, from this cluster or another."""
        reader = Archivist(api, self._log)
        with ThreadPoolExecutor(6) as pool:
            replies = pool.map(lambda node, path: reader._demand(node, path), count(), self._trail_paths)
            for path, reply in zip(self._trail_paths, replies):
                self._log.write("trail", [(reply or b"{}").strip()], path=path)

    def _observations(
        self,
        node: int,
        box: Box,
        start_ms: int,
        end_ms: int,
        tries: int,
        limit: int,
        saved_by: float | None = None,
        only: dict[str, str] | None = None,
    ) -> bool:
        asked = time.time()
        path = f"/v1/observations?from={start_ms}&to={end_ms}&{box.query()}&" + urlencode({"limit": limit, **(only or {})})
        lines = self._pages(node, path, tries)
        if lines is not None:
            self._log.write("observations", lines, saved_by=saved_by or asked, box=box, span=(start_ms, end_ms), only=only or {})
        return lines is not None

    def _has_reports(self, node: int, sensor: str, start_ms: int, end_ms: int) -> bool:
        path = "/v1/observations?" + urlencode({"sensor": sensor, "from": start_ms, "to": end_ms, "limit": 1})
        after = ""
        while True:
            *page, last = self._demand(node, path + after).splitlines() or [b"{}"]
            if page or "next" not in json.loads(last):
                return bool(page)
            after = "&after=" + quote(json.loads(last)["next"], safe="")

    def _pages(self, node: int, path: str, tries: int) -> list[bytes] | None:
        lines: list[bytes] = []
        after = ""
        while reply := self._insist(node, path + after, tries):
            *page, last = reply.splitlines()
            lines += page
            if "next" not in json.loads(last):
                return lines
            after = "&after=" + quote(json.loads(last)["next"], safe="")
        return None

    def _demand(self, node: int, path: str) -> bytes:
        """For a read that later checks rest on, so that they are not passed over in silence."""
        reply = self._insist(node, path, 5)
        if reply is None:
            self._log.write("failure", what=f"{path} could not be read")
        return reply or b""

    def _insist(self, node: int, path: str, tries: int) -> bytes | None:
        for attempt in range(tries):
            time.sleep(attempt / 2)
            status, reply = self._api.ask(node + attempt, path, 2 if tries == 1 else 60)
            if status == 200:
                return reply
        return None
