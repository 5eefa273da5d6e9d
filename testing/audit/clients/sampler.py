"""Reads the binary update stream in short spells, since Python cannot decode all of a storm's."""

import json
import time
from itertools import count
from multiprocessing.synchronize import Event

from audit.api import BROKEN, Api, frames
from audit.binary import UPDATES_V2, decode_updates
from audit.log import Log

SPELL_S = 0.3
REST_S = 3


class Sampler:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log

    def run(self, stop: Event) -> None:
        for node in count():
            if stop.wait(REST_S):
                return
            if spell := self._spell(node):
                self._log.write("start")
            for frame in spell:
                if rows := [row for row in decode_updates(frame) if not 30 <= row["lat"] < 40]:
                    self._log.write("batch", [json.dumps(row).encode() for row in rows])

    def _spell(self, node: int) -> list[bytes]:
        updates: list[bytes] = []
        try:
            with self._api.open(node, "/v1/updates?lineage=true&format=binary&version=2", 2) as response:
                leave_at = time.time() + SPELL_S
                for frame in frames(response):
                    if frame.startswith(UPDATES_V2):
                        updates.append(frame)
                    if time.time() > leave_at:
                        break
        except BROKEN:
            pass
        return updates
