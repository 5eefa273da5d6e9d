"""Turns the scenes into observations, in the order in which they are due to be sent."""

import heapq
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count
from random import Random

from audit.scenes import SCENES, Scene, Sensor

SENSOR_PREFIX = "audit-"
MISS_SHARE = 0.05
MISTIMED_SHARE = 0.002

Fields = dict[str, str | int | float]


@dataclass(frozen=True)
class Report:
    fields: Fields
    source: str
    """The true object, as scene/number."""


class Traffic:
    def __init__(self, start: float, seed: int) -> None:
        self._start = start
        self._random = Random(seed)
        self._order = count()
        self._pending: list[tuple[float, int, Report]] = []
        self._sweeps = [self._sweep(scene, k, sensor) for scene in SCENES for k, sensor in enumerate(scene.sensors)]
        self._made_until = [0.0] * len(self._sweeps)

    def due(self, now: float) -> list[Report]:
        for k, sweep in enumerate(self._sweeps):
            while self._start + self._made_until[k] <= now:
                self._made_until[k] = next(sweep)
        reports = []
        while self._pending and self._start + self._pending[0][0] <= now:
            reports.append(heapq.heappop(self._pending)[2])
        return reports

    def _sweep(self, scene: Scene, number: int, sensor: Sensor) -> Iterator[float]:
        """Queues one scan at each step, and yields when the next is due."""
        random = self._random
        name = f"{SENSOR_PREFIX}{int(self._start) % 100_000}-{scene.name}-{number}"
        seqs = count(random.choice((0, 1 << 32, (1 << 53) - 10_000_000)), random.choice((1, 1, 7)))
        phase = random.uniform(0, sensor.period_s)
        turning = random.random() < 0.5
        for scan in count():
            for member in range(0, scene.fleet.count, sensor.hears_every):
                if sensor.sigma_m and random.random() < MISS_SHARE:
                    continue
                seconds = phase + sensor.period_s * (scan + (member / scene.fleet.count if turning else 0))
                fields: Fields = {"sensor": name, "seq": next(seqs), **self._measure(scene, sensor, member, seconds, scan)}
                delay = random.uniform(*sensor.late_s) if random.random() < sensor.late_share else 0
                if random.random() < MISTIMED_SHARE:
                    fields |= self._spoiled(seconds)
                report = Report(fields, f"{scene.name}/{member}")
                heapq.heappush(self._pending, (seconds + delay, next(self._order), report))
            yield phase + sensor.period_s * (scan + 1)

    def _spoiled(self, seconds: float) -> Fields:
        """A change that the cluster has to refuse."""
        shift_s = self._random.choice((-36, 3600, 0))
        return {"time": round((self._start + seconds + shift_s) * 1000)} if shift_s else {"lat": 91}

    def _measure(self, scene: Scene, sensor: Sensor, member: int, seconds: float, scan: int) -> Fields:
        truth, fleet = scene.place(member, seconds), scene.fleet
        seen = truth.moved(self._random.gauss(0, sensor.sigma_m), self._random.gauss(0, sensor.sigma_m))
        serial = SCENES.index(scene) * 1000 + member
        course = truth.course_to(scene.place(member, seconds + 0.1))
        optional: dict[str, Fields] = {
            "scan": {"scan": scan},
            "err": {"err_m": sensor.sigma_m or 5},
            "kind": {"kind": fleet.kind},
            "identity": {"identity": scene.identity(member)},
            "motion": {"speed_mps": fleet.speed_mps, "course_deg": round(course, 1)},
            "alt": {"alt_m": fleet.alt_m},
            "ellipse": {"err_minor_m": sensor.sigma_m - 0.0625 * (scan % 7), "err_axis_deg": course - 180, "err_alt_m": 2.37},
            "beacon": {"identity": f"mmsi:{970_000_000 + serial}", "emergency": "sart"},
            "state": {
                "heading_deg": int(course) % 360,
                "nav_status": ("under_way", "fishing", "towing")[member % 3],
                **({"emergency": "distress"} if member == 0 else {}),
            },
        }
        fields: Fields = {"time": round((self._start + seconds) * 1000), "lat": seen.lat, "lon": seen.lon}
        for name in sensor.fields.split():
            fields |= optional[name]
        return fields
