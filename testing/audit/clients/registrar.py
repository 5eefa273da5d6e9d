"""Keeps renaming the drones of one scene. A callsign is sent only until it is saved, and must stay."""

import json
import time
from itertools import count, cycle
from multiprocessing.synchronize import Event

from audit.api import Api
from audit.log import Log
from audit.release import Release
from audit.scenes import NAMED

PERIOD_S = 1
PATIENCE_S = 3


class Registrar:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log

    def run(self, stop: Event, release: Release) -> None:
        release.await_current(stop)
        signed = set()
        for turn, member in zip(count(), cycle(range(NAMED.fleet.count))):
            if stop.wait(PERIOD_S):
                return
            identity = NAMED.identity(member)
            parts = {"name": f"ΑΡΓΩ \"{member}\" {turn}"} | ({} if identity in signed else {"callsign": f"SVQ{member}Z"})
            asked, body = time.time(), json.dumps({"names": [{"identity": identity} | parts]})
            status, reply = self._api.ask(turn, "/v1/names", PATIENCE_S, body.encode())
            if saved := status == 200 and json.loads(reply)["saved"] == 1:
                signed.add(identity)
            self._log.write("naming", identity=identity, parts=parts, asked=asked, saved=saved)
