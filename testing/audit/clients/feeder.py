"""Writes one drone's reports to a live `harbor-watch feed`, and at the end reads back what became of them."""

import json
import subprocess
import time
from contextlib import suppress
from itertools import count
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.api import Api
from audit.clients.archivist import Archivist
from audit.log import Log
from audit.release import COMMAND, Release
from audit.traffic import SENSOR_PREFIX

PERIOD_S = 0.2
LIFE_S = 50
SPOOLING_S = 2
"""What a feed was given so long before it is killed must be in its spool."""
DRAIN_S = 70


class Feeder:
    def __init__(self, api: Api, folder: Path, access: list[str], name: str) -> None:
        self._api, self._log, self._spool, self._access = api, Log(folder, name), folder / name, access
        self._sensor = f"{SENSOR_PREFIX}{int(time.time()) % 100_000}-{name}"

    def run(self, stop: Event, release: Release, restarts: bool) -> None:
        """One that `restarts` is killed now and then, and also in an upgrade, when the new release takes over its spool."""
        began, seqs, times = time.time(), count(), []
        while not stop.is_set():
            current, started = release.current.is_set(), time.time()
            command = [COMMAND if current else release.program, "feed", "--format", "observations", "--spool", str(self._spool)]
            with self._spool.with_suffix(".log").open("ab") as output:
                feed = subprocess.Popen([*command, *self._access, "-"], bufsize=0, stdin=subprocess.PIPE, stderr=output)
            assert feed.stdin
            while not stop.wait(PERIOD_S):
                times.append(round(time.time() * 1000))
                place = {"lat": 33.5, "lon": -70 + restarts, "identity": f"uas:{self._sensor}"}
                feed.stdin.write(json.dumps({"sensor": self._sensor, "seq": next(seqs), "time": times[-1]} | place).encode())
                feed.stdin.write(b"\n")
                if restarts and (time.time() > started + LIFE_S if current else release.current.is_set()):
                    break
            if stop.is_set():
                feed.stdin.close()
            with suppress(subprocess.TimeoutExpired):
                feed.wait(DRAIN_S if stop.is_set() else SPOOLING_S)
            feed.kill()
            feed.wait()
        refusals = self._spool / "refused.jsonl"
        refused = [json.loads(line) for line in refusals.read_text().splitlines()] if refusals.exists() else []
        stored = Archivist(self._api, self._log).of_identity(f"uas:{self._sensor}", began)
        self._log.write("fed", stored, name=self._spool.name, times=times, refused=refused, read=stored is not None)
