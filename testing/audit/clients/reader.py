"""Readers of the update stream, each with its own habit of changing node."""

import json
import math
import re
import time
import zlib
from itertools import count
from multiprocessing.synchronize import Event
from urllib.parse import quote

from audit.api import BROKEN, Api, line_blocks
from audit.log import Log

SILENCE_S = 1.2
PATIENCE_S = 150
NAP_S = 55

# The background load lies between 30 and 40 degrees north. Of it, only one track in so many is kept.
BACKGROUND = b'"lat":3'
ONE_IN = 256
TRACK = re.compile(rb'"track":"([^"]*)')


def is_kept(line: bytes) -> bool:
    """Chooses by a hash of the whole id, since the ids of one shard share most of their digits."""
    track = TRACK.search(line) if BACKGROUND in line else None
    return track is None or zlib.crc32(track[1]) % ONE_IN == 0


class Reader:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._cursor: str | None = None
        self._cursor_at = 0.0
        self._shards: list[int] = []

    def steady(self, stop: Event) -> None:
        """Changes node only when it must."""
        self._move_on(stop, math.inf)

    def roaming(self, stop: Event) -> None:
        """Takes its cursor to the next node every two seconds."""
        self._move_on(stop, 2)

    def narrow(self, stop: Event) -> None:
        """Roams too, but reads only every other shard. Each node has brought two."""
        self._shards = list(range(0, 2 * len(self._api.urls), 2))
        self.roaming(stop)

    def pinned(self, stop: Event, node: int) -> None:
        """Stays with one node, and so hears what a frozen one says on waking."""
        while not stop.wait(0.2):
            self._read(stop, node, PATIENCE_S, math.inf, held=False)
        self._log.write("finish")

    def napping(self, stop: Event) -> None:
        """Resumes from a cursor that is nearly a minute old, then starts afresh."""
        for node in count():
            self._cursor = None
            self._read(stop, node, SILENCE_S, 2, held=False)
            if (self._cursor and stop.wait(self._cursor_at + NAP_S - time.time())) or stop.wait(0.2):
                return
            asleep_since = self._cursor_at
            for other in range(node + 1, node + 1 + len(self._api.urls)):
                if self._cursor and self._cursor_at == asleep_since:
                    self._read(stop, other, SILENCE_S, 3, held=True)

    def _move_on(self, stop: Event, stay_s: float) -> None:
        for node in count():
            if stop.wait(0.02):
                break
            self._read(stop, node, SILENCE_S, stay_s, held=True)
        self._log.write("finish")

    def _read(self, stop: Event, node: int, timeout_s: float, stay_s: float, held: bool) -> None:
        """`held` says that the cursor was fresh when it came, so that its age is known."""
        leave_at = time.time() + stay_s
        path = "/v1/updates?lineage=true" + (f"&after={quote(self._cursor, safe='')}" if self._cursor else "")
        if self._shards:
            path += "&shards=" + ",".join(map(str, self._shards))
        if self._api.compress_updates:
            path += "&compress=true"
        try:
            with self._api.open(node, path, timeout_s, gzip=self._api.compress_updates) as response:
                if response.status == 410:
                    self._log.write("expired", age_s=time.time() - self._cursor_at, held=held)
                    self._cursor = None
                if response.status != 200:
                    return
                if self._cursor:
                    self._log.write("resume")
                batch: list[bytes] = []
                for lines in line_blocks(response):
                    self._take(list(filter(is_kept, lines)), batch)
                    if stop.is_set() or time.time() > leave_at:
                        return
        except BROKEN:
            return

    def _take(self, lines: list[bytes], batch: list[bytes]) -> None:
        for line in lines:
            if b'"cursor"' not in line:
                batch.append(line)
                continue
            if self._cursor is None:
                self._log.write("start", shards=self._shards)
            self._cursor, self._cursor_at = json.loads(line)["cursor"], time.time()
            if batch:
                self._log.write("batch", batch)
                batch.clear()
