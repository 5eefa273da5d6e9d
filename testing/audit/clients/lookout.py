"""Lists the emergencies, searches, plays back, and opens binary views."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from random import Random
from urllib.parse import urlencode

from audit.api import BROKEN, Api, frames
from audit.binary_view import BinaryView
from audit.geo import Box, box_around
from audit.log import Log
from audit.release import Release
from audit.scenes import CASUALTIES, CORRECTED, NAMED, SCENES, watched_at

PATIENCE_S = 15
PERIOD_S = 1
TRIES = 5
VIEW_S = 3
SEARCH_LIMIT = 1000
SPAN_S = 30
BOXES = (*(scene.box() for scene in SCENES), box_around(CASUALTIES, 0.2))
BUSY_BOXES = (NAMED.box(), CORRECTED.box(), BOXES[-1])
"""Where names, corrections and alarms come and go."""
QUERIES = (
    *(scene.identity(member) for scene in (NAMED, CORRECTED) for member in range(0, scene.fleet.count, 2)),
    *(scene.identity(0)[6:-1] for scene in (NAMED, CORRECTED)),
    *("mmsi:27", "αργω", 'ΡΓΩ "3"', "svq4z"),
)


class Lookout:
    def __init__(self, api: Api, log: Log, node: int, as_of: float | None = None) -> None:
        """`as_of` is when the backup began, if this cluster was restored from one."""
        self._api, self._log, self._node, self._as_of = api, log, node, as_of
        self._random = Random(node)
        self._ids: list[str] = []

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        random, began = self._random, time.time()
        with ThreadPoolExecutor(100) as pool:
            # None waits for another, so that a frozen node finds requests of every age when it wakes.
            reads = []
            while not stop.wait(PERIOD_S):
                boxes = tuple(scene.box() for scene in watched_at(self._node))
                box, end = random.choice(random.choice((boxes, BUSY_BOXES))), time.time() - random.choice((0, 5, 45, 100))
                reads.append(pool.submit(self._list_emergencies))
                reads.append(pool.submit(self._search, random.choice((*QUERIES, *self._ids[-4:]))))
                if random.random() < 1 / 2:
                    reads.append(pool.submit(self._view, box))
                elif end - SPAN_S > began:
                    reads.append(pool.submit(self._play_back, box, end - SPAN_S, end))
            for read in reads:
                read.result()

    def last_look(self, began: float) -> None:
        """Every read must work on a whole cluster, or one that never did would pass for want of answers."""
        end = self._as_of or time.time()
        for box in BOXES:
            self._demand(self._play_back, box, max(began, end - 10 * SPAN_S), end)
        for query in QUERIES:
            self._demand(self._search, query)
        if not self._as_of:
            self._demand(self._list_emergencies)
            self._demand(self._view, NAMED.box())

    def _demand(self, read: Callable[..., bool], *arguments: object) -> None:
        """A node may answer 429 while it serves the other lookouts."""
        for attempt in range(TRIES):
            time.sleep(attempt)
            if read(*arguments):
                return
        self._log.write("failure", what=f"the last {read.__name__}{arguments} got no answer")

    def _list_emergencies(self) -> bool:
        return bool(self._read("emergencies", "/v1/emergencies"))

    def _search(self, query: str) -> bool:
        path = "/v1/search?" + urlencode({"q": query, "limit": SEARCH_LIMIT})
        reply = self._read("search", path, query=query, limit=SEARCH_LIMIT, restored=bool(self._as_of))
        self._ids += [track["track"] for track in json.loads(reply or "{}").get("tracks", [])[-1:]]
        return bool(reply)

    def _play_back(self, box: Box, start: float, end: float) -> bool:
        span = round(start * 1000), round(end * 1000)
        return bool(self._read("playback", f"/v1/history?{box.query()}&from={span[0]}&to={span[1]}", box=box, span=span))

    def _read(self, event: str, path: str, **fields: object) -> bytes:
        asked = self._as_of or time.time()
        status, reply = self._api.ask(self._node, path, PATIENCE_S)
        if status != 200:
            return b""
        self._log.write(event, [reply.strip()], asked=asked, **fields)
        return reply

    def _view(self, box: Box) -> bool:
        asked, view = time.time(), BinaryView()
        lines: list[bytes] = []
        try:
            with self._api.open(self._node, f"/v1/view?{box.query()}&format=binary", PATIENCE_S) as response:
                leave_at = time.time() + VIEW_S
                for frame in frames(response):
                    lines += [json.dumps(line).encode() for line in view.lines(frame)]
                    if time.time() > leave_at:
                        break
        except BROKEN:
            pass
        if lines:
            self._log.write("view", lines, asked=asked, box=box, binary=True)
        return bool(lines)
