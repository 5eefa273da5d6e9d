"""Promise 2, on reads: a snapshot or a new view is never older than what any stream had shown."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate

from audit.judges.evidence import Breach, Evidence
from audit.record import Picture, Update

STREAM_LAG_S = 20
"""A read may be this far ahead of every stream."""


def judge(evidence: Evidence) -> Iterator[Breach]:
    # For each update of a track, the first moment at which it or a later one had been seen.
    reached = {
        track: list(accumulate((evidence.first_seen[update] for update in reversed(history)), min))[::-1]
        for track, history in evidence.histories.items()
        if any(update.status == "live" for update in history)
    }
    for picture in evidence.record.pictures:
        shown = {update.track: update for update in picture.tracks}
        if len(shown) < len(picture.tracks):
            yield Breach("track listed twice in a read", _name(picture))
        for update in picture.tracks:
            if not _belongs(update, picture):
                yield Breach("read shows what it should not", f"{_name(picture)}: {update}")
        for track, moments in reached.items():
            floor = bisect_left(moments, picture.asked) - 1
            if floor < 0:
                continue
            history = evidence.histories[track]
            if track in shown:
                if shown[track].version < history[floor].version:
                    yield Breach("stale read", f"{_name(picture)}: {shown[track]} after {history[floor]}")
            elif picture.complete and _belongs(history[floor], picture):
                ceiling = bisect_left(moments, picture.answered + STREAM_LAG_S)
                if all(_belongs(update, picture) for update in history[floor:ceiling]):
                    yield Breach("read lacks a live track", f"{_name(picture)}: {history[floor]}")


def _belongs(update: Update, picture: Picture) -> bool:
    return update.status == "live" and picture.box.holds(update.lat, update.lon)


def _name(picture: Picture) -> str:
    return f"{picture.box.query()} asked at {picture.asked:.3f}"
