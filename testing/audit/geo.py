"""Positions on a sphere."""

from math import asin, atan2, cos, degrees, hypot, radians, sin, sqrt
from typing import NamedTuple

EARTH_M = 6_371_000.0


class Place(NamedTuple):
    lat: float
    lon: float

    def moved(self, east_m: float, north_m: float) -> "Place":
        arc, bearing, lat = hypot(east_m, north_m) / EARTH_M, atan2(east_m, north_m), radians(self.lat)
        x = cos(lat) * cos(arc) - sin(lat) * sin(arc) * cos(bearing)
        y = sin(arc) * sin(bearing)
        z = sin(lat) * cos(arc) + cos(lat) * sin(arc) * cos(bearing)
        return Place(degrees(atan2(z, hypot(x, y))), (self.lon + degrees(atan2(y, x)) + 180) % 360 - 180)

    def course_to(self, other: "Place") -> float:
        a, b, across = radians(self.lat), radians(other.lat), radians(other.lon - self.lon)
        return degrees(atan2(sin(across) * cos(b), cos(a) * sin(b) - sin(a) * cos(b) * cos(across))) % 360

    def metres_to(self, other: "Place") -> float:
        a, b, across = radians(self.lat), radians(other.lat), radians(other.lon - self.lon)
        return 2 * EARTH_M * asin(sqrt(sin((b - a) / 2) ** 2 + cos(a) * cos(b) * sin(across / 2) ** 2))


class Box(NamedTuple):
    west: float
    south: float
    east: float
    north: float

    def holds(self, lat: float, lon: float) -> bool:
        across = self.west > self.east
        inside = (lon >= self.west or lon <= self.east) if across else self.west <= lon <= self.east
        return inside and self.south <= lat <= self.north

    def query(self) -> str:
        return "bbox=" + ",".join(map(str, self))


def box_around(centre: Place, half_deg: float) -> Box:
    south, north = round(centre.lat - half_deg, 4), round(centre.lat + half_deg, 4)
    if north >= 90:
        return Box(-180, south, 180, 90)
    wide = half_deg / cos(radians(centre.lat))
    west, east = (round((centre.lon + side + 180) % 360 - 180, 4) for side in (-wide, wide))
    return Box(west, south, east, north)


def s2_token(place: Place, level: int) -> str:
    """The S2 cell that holds a place, as `harbor-watch move-cell` takes it."""
    lat, lon = radians(place.lat), radians(place.lon)
    x, y, z = point = cos(lat) * cos(lon), cos(lat) * sin(lon), sin(lat)
    axis = max(range(3), key=lambda k: abs(point[k]))
    face = axis + (3 if point[axis] < 0 else 0)
    u, v = [(y, z), (-x, z), (-x, -y), (z, y), (z, -x), (-y, -x)][face]
    i, j = (_grid_step(side / point[axis], level) for side in (u, v))
    cell, turn = face, face & 1
    for bit in reversed(range(level)):
        step = [(0, 1, 3, 2), (0, 3, 1, 2), (2, 3, 1, 0), (2, 1, 3, 0)][turn][(i >> bit & 1) * 2 + (j >> bit & 1)]
        cell, turn = cell << 2 | step, turn ^ (1, 0, 0, 3)[step]
    return f"{(cell << 1 | 1) << 2 * (30 - level):016x}".rstrip("0")


def _grid_step(u: float, level: int) -> int:
    s = sqrt(1 + 3 * u) / 2 if u >= 0 else 1 - sqrt(1 - 3 * u) / 2
    return min(int(s * (1 << level)), (1 << level) - 1)
