"""Turns the frames of a binary view into the lines that its JSON form would have."""

import struct
from collections.abc import Iterator

from audit.binary import Input, Json

WAITING, WHOLE = 0, 1
LIVE_TILE, GONE = 1, 3
MERGED = 2
HAS_ALTITUDE, IN_DISTRESS = 4, 8
TILE_E7, STEP_E7 = 524_288, 8
CORNERS_BYTES = 32


class BinaryView:
    """Of live tracks only. The form has no epoch, and does not say which emergency it is."""

    def __init__(self) -> None:
        self._slots: dict[tuple[int, int, int], tuple[int, Json]] = {}

    def lines(self, frame: bytes) -> Iterator[Json]:
        take = Input(frame, 0)
        _, state, log_time, now = struct.unpack("<BBqq", take.raw(18))
        stale = [(take.varint(), take.raw(8))[0] for _ in range(take.varint())]
        for _ in range(take.varint()):
            take.varint()
            take.raw(CORNERS_BYTES)
        while tag := take.raw(1):
            if tag[0] == LIVE_TILE:
                yield from self._tile(take, now)
            elif tag[0] == GONE:
                line = {"track": _track(take), "gone": True}
                yield line | ({"into": _track(take)} if take.raw(1)[0] == MERGED else {})
            else:
                raise ValueError(f"a binary view has section {tag[0]}, which was not asked for")
        if state != WAITING:
            yield {"frame": log_time, "stale_shards": stale, "whole": state == WHOLE}

    def _tile(self, take: Input, now: int) -> Iterator[Json]:
        y, x = take.svarint(), take.svarint()
        while head := take.varint():
            slot, full = divmod(head - 1, 2)
            if full:
                track, high, shard, _ = _track(take), take.varint(), take.varint(), take.raw(1)
                texts = {name: text for name in ("identity", "name", "callsign") if (text := take.text())}
                self._slots[y, x, slot] = high, {"track": track, "status": "live", "shard": shard, "epoch": 0} | texts
            high, known = self._slots[y, x, slot]
            version, time = high * 256 + take.raw(1)[0], now - take.svarint()
            north, east = struct.unpack("<HH", take.raw(4))
            take.svarint()
            take.svarint()
            _, flags = take.raw(2)
            if flags & HAS_ALTITUDE:
                take.svarint()
            place = {"lat": (y * TILE_E7 + north * STEP_E7) / 1e7, "lon": (x * TILE_E7 + east * STEP_E7) / 1e7}
            yield known | place | {"version": version, "time": time} | ({"emergency": "any"} if flags & IN_DISTRESS else {})


def _track(take: Input) -> str:
    return f"{int.from_bytes(take.raw(8), 'little'):x}"
