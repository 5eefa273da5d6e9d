"""The audit's own traffic: a few objects and sensors at each of many places.

Every scene straddles a cell edge: the equator and each multiple of 45 degrees of longitude is one at all levels.
None lies between 30 and 40 degrees north, which is left to the background load.
"""

import time
from dataclasses import dataclass, replace
from math import cos, sin

from audit.geo import Box, Place, box_around

DRONE_PREFIX = "uas:AUDIT"
CALL_SENSOR = "audit-calls"
CASUALTIES = Place(-55, -45)
"""Where the caller's first craft is in distress."""
DRILL_PREFIX = "mmsi:28"
ZONES = Place(-34, 90)
"""Zones lie north of here, on a meridian that is an edge of cells."""
DRILLS = Place(-50, -135)


@dataclass(frozen=True)
class Sensor:
    period_s: float
    sigma_m: float
    fields: str
    """The optional fields that it fills in, of: scan err kind identity motion alt ellipse state beacon."""
    late_share: float = 0.0
    late_s: tuple[float, float] = (1, 25)
    hears_every: int = 1


@dataclass(frozen=True)
class Fleet:
    """Objects in a square formation, which as a whole drives round a circle."""

    kind: str
    count: int
    spacing_m: float
    speed_mps: float
    radius_m: float
    alt_m: float = 0

    def offset(self, member: int, seconds: float) -> tuple[float, float]:
        side = round(self.count**0.5)
        angle = self.speed_mps * seconds / self.radius_m
        east = (member % side - side // 2) * self.spacing_m + self.radius_m * sin(angle) - self.speed_mps * 20
        return east, (member // side - side // 2) * self.spacing_m + self.radius_m * (cos(angle) - 1)


@dataclass(frozen=True)
class Scene:
    name: str
    centre: Place
    fleet: Fleet
    sensors: tuple[Sensor, ...]

    def place(self, member: int, seconds: float) -> Place:
        return self.centre.moved(*self.fleet.offset(member, seconds))

    def identity(self, member: int) -> str:
        serial = SCENES.index(self) * 1000 + member
        identities = {"vessel": f"mmsi:{240_000_000 + serial}", "aircraft": f"icao:{0xE00000 + serial:06x}"}
        return identities.get(self.fleet.kind, f"{DRONE_PREFIX}{serial}")

    def box(self) -> Box:
        """Small enough for objects to leave it."""
        return box_around(self.centre, 0.2 if self.fleet.kind == "aircraft" else 0.015)


RADAR = Sensor(2.5, 20, "scan err")
OTHER_RADAR = Sensor(3, 30, "scan err")
AIR_RADAR = Sensor(4, 60, "scan err")
AIS = Sensor(5, 6, "err kind identity motion")
ADSB = Sensor(1, 10, "err kind identity motion alt")
BARE = Sensor(1, 10, "")

SHIPS = Fleet("vessel", 16, 500, 9, 3000)
PLANES = Fleet("aircraft", 9, 6000, 230, 15_000, 9000)
DRONES = Fleet("drone", 9, 200, 18, 400, 120)

CORRECTED = Scene("corrected", Place(-30, -135), SHIPS, (RADAR, OTHER_RADAR, replace(AIS, hears_every=2)))
"""The scene in which a supervisor ends, merges and names tracks."""
NAMED = Scene("drones", Place(25, -90), DRONES, (Sensor(0.2, 3, "err kind identity alt"), Sensor(1, 8, "scan err")))
"""The scene whose identities are given names. The storm has none of them."""

SCENES = (
    Scene("fused", Place(0, 0), SHIPS, (RADAR, OTHER_RADAR, AIS, AIS)),
    Scene("bare", Place(10, 45), SHIPS, (BARE, BARE, replace(BARE, period_s=2))),
    Scene("no-scan", Place(-10, 45), SHIPS, (Sensor(2, 25, "err"), Sensor(1, 10, "err"))),
    Scene("no-err", Place(20, 0), SHIPS, (Sensor(2, 15, "scan"), Sensor(3, 40, "scan"))),
    Scene("exact", Place(-20, 0), SHIPS, (Sensor(1, 0, ""), Sensor(1, 0, "err"))),
    Scene("slow-ais", Place(50, 0), SHIPS, (replace(AIS, period_s=20), replace(AIS, period_s=30))),
    Scene("slow-radar", Place(55, 90), SHIPS, (Sensor(10, 25, "scan err"), Sensor(12, 25, "err"))),
    Scene("bare-identity", Place(-50, 90), SHIPS, (Sensor(3, 8, "identity"), Sensor(2, 15, ""))),
    Scene("on-edge", Place(0, 90), Fleet("vessel", 16, 300, 0, 1), (RADAR, OTHER_RADAR, replace(AIS, hears_every=2))),
    Scene("fast-boats", Place(0, 135), Fleet("vessel", 9, 400, 25, 500), (RADAR, Sensor(1, 10, "err kind"))),
    Scene("planes", Place(0, -45), PLANES, (AIR_RADAR, AIR_RADAR, ADSB)),
    Scene("radar-planes", Place(15, -45), PLANES, (AIR_RADAR, Sensor(2, 40, "scan err"))),
    Scene("bare-planes", Place(-15, -45), PLANES, (Sensor(1, 25, ""), Sensor(2, 25, "err"))),
    NAMED,
    Scene("nameless-drones", Place(-25, -90), DRONES, (Sensor(0.5, 4, "err kind"), Sensor(1, 8, ""))),
    Scene("antimeridian", Place(-17, 180), SHIPS, (RADAR, OTHER_RADAR, replace(AIS, hears_every=2))),
    Scene("antimeridian-planes", Place(60, 180), PLANES, (AIR_RADAR, ADSB)),
    Scene("arctic", Place(84, 0), SHIPS, (RADAR, BARE, AIS)),
    Scene("pole", Place(90, 0), SHIPS, (RADAR, OTHER_RADAR, replace(AIS, hears_every=2))),
    Scene("cube-corner", Place(-35.26439, 45), SHIPS, (RADAR, OTHER_RADAR)),
    Scene("shuffled", Place(0, -135), SHIPS, tuple(replace(s, late_share=0.3) for s in (RADAR, BARE, AIS))),
    Scene("delayed", Place(12, -135), SHIPS, (RADAR, replace(OTHER_RADAR, late_share=1, late_s=(15, 15)))),
    Scene("delayed-planes", Place(-12, -135), PLANES, (AIR_RADAR, replace(ADSB, late_share=0.5))),
    Scene("every-field", Place(-40, 135), SHIPS, (Sensor(2, 10, "scan err ellipse alt"), Sensor(3, 6, "identity motion state"))),
    Scene("rafts", Place(-45, 135), Fleet("vessel", 9, 500, 1, 3000), (RADAR, Sensor(5, 6, "err kind motion beacon"))),
    CORRECTED,
    Scene(
        "harbor",
        Place(0, -90),
        Fleet("vessel", 625, 70, 2, 1000),
        (Sensor(2.5, 8, "scan err"), Sensor(3, 10, "scan err", 0.05), replace(AIS, period_s=10, hears_every=2)),
    ),
)

TURN_S = 20
TURNS = 3


def watched_at(node: int) -> tuple[Scene, ...]:
    """A scene's readers go from node to node, and stay away so long that a node drops the area and must load it anew."""
    return SCENES[(node + int(time.time() // TURN_S)) % TURNS :: TURNS]
