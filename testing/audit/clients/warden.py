"""Issues and revokes tokens, and tries at every node what each must not be allowed."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import count
from multiprocessing.synchronize import Event
from random import Random

from audit.api import Api
from audit.log import Log

READ = "/v1/tracks?bbox=1,1,1.1,1.1", None
SEND = "/v1/observations", b"{}"
PATIENCE_S = 6


class Warden:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._revoked: list[tuple[str, tuple[str, bytes | None]]] = []

    def run(self, stop: Event) -> None:
        random = Random(0)
        with ThreadPoolExecutor(100) as self._pool:
            for node in count():
                if stop.wait(2):
                    return
                self._issue_and_revoke(node, *random.choice((("officer", READ, SEND), ("sensor", SEND, READ))))
                if self._revoked:
                    self._try("a token revoked earlier", *random.choice(self._revoked))

    def _issue_and_revoke(
        self, node: int, role: str, allowed: tuple[str, bytes | None], barred: tuple[str, bytes | None]
    ) -> None:
        request = {"name": "audit", "role": role} | ({"sensors": ["audit-warden"]} if role == "sensor" else {})
        status, reply = self._api.ask(node, "/v1/tokens", PATIENCE_S, json.dumps(request).encode())
        if status != 201:
            return
        issued = json.loads(reply)
        self._try("the wrong role", issued["token"], barred)
        for other in range(len(self._api.urls)):
            replace(self._api, token=issued["token"]).ask(other, allowed[0], 0.3, allowed[1])
        status, reply = self._api.ask(node + 1, f"/v1/tokens/{issued['id']}", PATIENCE_S, method="DELETE")
        if status == 200 and not json.loads(reply).get("may_still_work"):
            self._revoked.append((issued["token"], allowed))
            self._try("a token just revoked", issued["token"], allowed)

    def _try(self, what: str, token: str, request: tuple[str, bytes | None]) -> None:
        """Does not wait, so that a frozen node finds such requests when it wakes."""

        def ask(node: int) -> None:
            status, _ = replace(self._api, token=token).ask(node, request[0], 30, request[1])
            self._log.write("barred", what=f"{what} at node {node + 1}: {request[0]}", status=status)

        for node in range(len(self._api.urls)):
            self._pool.submit(ask, node)
