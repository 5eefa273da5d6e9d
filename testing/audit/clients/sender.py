"""Sends the traffic to all nodes in turn, with resends and deliberate repeats."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from random import Random

from audit.api import NO_REPLY, Api
from audit.binary import encode_observations, version_for
from audit.log import Log
from audit.traffic import Report, Traffic

MOST_LINES = 10_000
TICK_S = 0.1
TIMEOUT_S = 1.2
SHUN_S = 3
GIVE_UP_S = 60
REPEAT_AFTER_S = (0, 0, 0.05, 2, 20, 45)
REPEAT_SHARE = 0.15
BINARY_SHARE = 0.5


class Sender:
    def __init__(self, api: Api, log: Log, seed: int, newest_binary: int) -> None:
        self._api, self._log, self._seed, self._newest_binary = api, log, seed, newest_binary
        self._random = Random(seed)
        self._shunned_until = [0.0] * len(api.urls)

    def run(self, stop: Event) -> None:
        traffic = Traffic(time.time(), self._seed)
        repeats: list[tuple[float, list[Report]]] = []
        with ThreadPoolExecutor(max_workers=400) as pool:
            deliveries = []
            while not stop.wait(TICK_S):
                now = time.time()
                reports = traffic.due(now)
                self._log.write("reports", [json.dumps(report.fields).encode() for report in reports])
                if self._random.random() < 0.3:
                    self._random.shuffle(reports)
                if self._random.random() < REPEAT_SHARE:
                    repeats.append((now + self._random.choice(REPEAT_AFTER_S), reports[:: self._random.randint(1, 3)]))
                bodies = [reports] + [body for due, body in repeats if due <= now]
                repeats = [repeat for repeat in repeats if repeat[0] > now]
                pieces = [body[at : at + MOST_LINES] for body in bodies for at in range(0, len(body), MOST_LINES)]
                deliveries += [pool.submit(self.deliver, piece) for piece in pieces]
            for delivery in deliveries:
                delivery.result()

    def deliver(self, reports: list[Report]) -> None:
        fields = [report.fields for report in reports]
        binary = self._random.random() < BINARY_SHARE and version_for(fields) <= self._newest_binary
        body = encode_observations(fields) if binary else "\n".join(map(json.dumps, fields)).encode()
        rows = [[r.fields["sensor"], r.fields["seq"], r.fields["time"], r.source, r.fields["lat"] != 91] for r in reports]
        first, pause_s = time.time(), 0.05
        while time.time() < first + GIVE_UP_S:
            node, sent = self._pick_node(), time.time()
            status, reply = self._api.ask(node, "/v1/observations", TIMEOUT_S + (sent - first) / 5, body)
            self._log.write("post", [reply.strip()] if status == 200 else [], sent=sent, status=status, rows=rows)
            if status not in (NO_REPLY, 503):
                return
            self._shunned_until[node] = time.time() + SHUN_S
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, 2)

    def _pick_node(self) -> int:
        nodes = range(len(self._api.urls))
        return self._random.choice([node for node in nodes if self._shunned_until[node] < time.time()] or nodes)
