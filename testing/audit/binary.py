"""The binary forms of observations and of the update stream, as the manual gives them."""

import math
import struct
from itertools import groupby
from typing import Any

OBSERVATIONS_TYPE = "application/vnd.harborwatch.observations"
FLOATS = ("err_m", "err_minor_m", "err_axis_deg", "alt_m", "err_alt_m", "speed_mps", "course_deg")
KINDS = (None, "vessel", "aircraft", "drone")
STATUSES = ("tentative", "live", "merged", "ended")
NAV_STATUSES = (None, *"under_way at_anchor not_under_command restricted_manoeuvrability constrained_by_draught".split(),
                *"moored aground fishing sailing towing pushing beacon_test distress_cancelled".split())
EMERGENCIES = (None, *"sart man_overboard epirb squawk_7500 squawk_7600 squawk_7700 distress".split())
UPDATES_V2 = b"\2\1"
BLOCK_ROWS, COLUMNS, NO_VALUES = 64, 14, 127

Json = dict[str, Any]


def version_for(rows: list[Json]) -> int:
    """The lowest that can hold these observations."""
    return 2 if any(map(_condition, rows)) else 1


def encode_observations(rows: list[Json]) -> bytes:
    def column(code: str, values: list[Any]) -> bytes:
        return struct.pack(f"<{len(values)}{code}", *values)

    def optional(code: str, name: str, absent: float) -> bytes:
        return b"\1" + column(code, [row.get(name, absent) for row in rows]) if any(name in row for row in rows) else b"\0"

    out = bytes([version_for(rows)]) + _varint(len(rows))
    sensors: list[str] = []
    for name, run in groupby(row["sensor"] for row in rows):
        out += _varint(len(list(run)))
        out += _varint(sensors.index(name)) if name in sensors else _varint(len(sensors)) + _text(name)
        sensors += [name] * (name not in sensors)
    out += b"".join(column("q", [row[name] for row in rows]) for name in ("seq", "time"))
    out += b"".join(column("i", [round(row[name] * 1e7) for row in rows]) for name in ("lat", "lon"))
    out += b"".join(optional("f", name, math.nan) for name in FLOATS) + optional("q", "scan", -1)
    out += bytes(KINDS.index(row.get("kind")) for row in rows)
    keys = [_identity_key(row.get("identity", "")) for row in rows]
    out += b"\1" + column("q", keys)
    out += b"".join(_varint(k + 1) + _text(row["identity"]) for k, row in enumerate(rows) if "identity" in row and not keys[k])
    return out + b"\0" + (column("H", [_condition(row) for row in rows]) if out[0] == 2 else b"")


def decode_updates(frame: bytes) -> list[Json]:
    """The rows of a frame of version 2, less its length, with those fields of their JSON form that are judged."""
    take = Input(frame, 2)
    shard, epoch = take.varint(), take.varint()
    rows: list[Json] = []
    count = take.varint()
    for first in range(0, count, BLOCK_ROWS):
        columns = [take.column(min(BLOCK_ROWS, count - first)) for _ in range(COLUMNS)]
        for high, low, version, state, time, lat, lon, *_, into in zip(*columns):
            row = {"track": f"{(high * 4096 + low) % 2**64:x}", "version": version, "status": STATUSES[state & 3], "applied": {}}
            if row["status"] == "merged":
                row["into"] = f"{into % 2**64:x}"
            rows.append(row | {"time": time, "lat": lat / 1e7, "lon": lon / 1e7, "shard": shard, "epoch": epoch})
    while take.varint():
        take.text()
    entries, sensors = take.varint(), list[str]()
    names: list[str] = []
    while len(sensors) < entries:
        length, number = take.varint(), take.varint()
        if number == len(names):
            names.append(take.text())
        sensors += [names[number]] * length
    index = seq = 0
    for sensor in sensors:
        index, seq = index + take.svarint(), seq + take.svarint()
        rows[index]["applied"].setdefault(sensor, []).append(seq)
    return rows


class Input:
    def __init__(self, data: bytes, at: int) -> None:
        self._data, self._at = data, at

    def raw(self, length: int) -> bytes:
        self._at += length
        return self._data[self._at - length : self._at]

    def varint(self) -> int:
        value = shift = 0
        while True:
            byte = self._data[self._at]
            self._at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    def svarint(self) -> int:
        value = self.varint()
        return value >> 1 ^ -(value & 1)

    def column(self, rows: int) -> list[int]:
        """A row with no value gives 0."""
        head = self.raw(1)[0]
        if head == NO_VALUES:
            return [0] * rows
        width = head & 127
        mask = int.from_bytes(self.raw(8), "little") if head & 128 else (1 << rows) - 1
        least = self.svarint()
        bits = int.from_bytes(self.raw((mask.bit_count() * width + 7) // 8), "little")
        values = (least + (bits >> k * width) % (1 << width) for k in range(rows))
        return [next(values) if mask >> row & 1 else 0 for row in range(rows)]

    def text(self) -> str:
        return self.raw(self.varint()).decode()


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _varint(value >> 7)


def _text(text: str) -> bytes:
    return _varint(len(text.encode())) + text.encode()


def _identity_key(identity: str) -> int:
    scheme, _, code = identity.partition(":")
    return 2**32 + int(code) if scheme == "mmsi" else 2**33 + int(code, 16) if scheme == "icao" else 0


def _condition(row: Json) -> int:
    heading: int = row.get("heading_deg", -1) + 1
    return EMERGENCIES.index(row.get("emergency")) << 13 | NAV_STATUSES.index(row.get("nav_status")) << 9 | heading
