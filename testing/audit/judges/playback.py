"""Playback shows each track when and where the streams did, and in distress when they did.

An update was published after its report's time, and before a stream had it. So the streams give the periods in which
something surely held, and the wider ones in which it may have.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import groupby, pairwise, product

from audit.geo import Box, Place
from audit.judges.evidence import Breach, Evidence
from audit.record import Json, Playback, Update

SLACK_MS = 3000
MARGIN_M = 150
"""A trail has fewer points than a track has updates, so the two cross a box's edge a little apart."""
ASTRAY_M = 400

Period = tuple[float, float]


def judge(evidence: Evidence) -> Iterator[Breach]:
    @cache
    def corners(box: Box, update: Update) -> list[bool]:
        place = Place(update.lat, update.lon)
        return [box.holds(*place.moved(*step)) for step in product((-MARGIN_M, MARGIN_M), repeat=2)]

    @cache
    def visitors(box: Box) -> list[str]:
        near = (history for history in evidence.histories.values() if box.south - 1 < history[0].lat < box.north + 1)
        return [history[0].track for history in near if any(box.holds(update.lat, update.lon) for update in history)]

    def alarmed(update: Update) -> bool:
        return bool((marks := evidence.marks(update)) and marks.emergency)

    for playback in evidence.record.playbacks:
        box, reply = playback.box, playback.reply
        name = f"{box.query()} from {playback.span[0]} to {playback.span[1]}, asked at {playback.asked:.3f}"
        # The audit's history is minutes old, so none of it can have expired.
        span = playback.span[0], reply["next"] - 1 if "next" in reply else playback.span[1]
        listed = {line["track"]: line for line in reply["tracks"]}
        if len(listed) < len(reply["tracks"]):
            yield Breach("played back twice", name)

        def inside(update: Update) -> bool:
            return update.status == "live" and all(corners(box, update))

        for track in {*visitors(box), *listed}:
            history, line = evidence.histories.get(track, []), listed.get(track, {})
            shown, distress = _periods(line, "shown"), _periods(line, "emergencies")
            faults = {
                "playback lacks a track": _uncovered(_surely(evidence, playback, history, inside), shown, span),
                "playback lacks an emergency": _uncovered(
                    _surely(evidence, playback, history, lambda u: inside(u) and alarmed(u)), distress, span
                ),
                "playback shows what was not there": _uncovered(
                    shown, _possibly(evidence, history, lambda u: evidence.on_screen(u) and any(corners(box, u))), span
                ),
                "playback invents an emergency": _uncovered(distress, _possibly(evidence, history, alarmed), span),
            }
            yield from (Breach(kind, f"{track} at {at:.0f}, in {name}") for kind, at in faults.items() if at is not None)
            yield from (Breach(kind, f"{track} at {at}, in {name}") for kind, at in _bad_points(line, history, reply["step_ms"]))


def _periods(line: Json, field: str) -> list[Period]:
    return [(period["from"], period["to"]) for period in line.get(field, [])]


def _surely(evidence: Evidence, playback: Playback, history: list[Update], holds: Callable[[Update], bool]) -> Iterator[Period]:
    known = [update for update in history if evidence.first_seen[update] < playback.asked]
    for held, group in groupby(known, holds):
        if held:
            run = list(group)
            # What no later update changed, such as a silent casualty, holds to the end.
            end = math.inf if run[-1] is history[-1] else run[-1].time or 0
            yield evidence.first_seen[run[0]] * 1000, end


def _possibly(evidence: Evidence, history: list[Update], holds: Callable[[Update], bool]) -> Iterator[Period]:
    ends = [evidence.first_seen[update] * 1000 for update in history[1:]] + [math.inf]
    return ((update.time or 0, end) for update, end in zip(history, ends) if holds(update))


def _uncovered(periods: Iterable[Period], cover: Iterable[Period], span: Period) -> float | None:
    """The first moment of the periods, within the span, that is not within the slack of the cover."""
    clipped = [(max(start, span[0]), min(end, span[1])) for start, end in periods]
    ordered = sorted(cover) if clipped else []
    for moment, last in clipped:
        if last - moment < SLACK_MS:
            continue
        for start, end in ordered:
            if start - SLACK_MS <= moment:
                moment = max(moment, end + SLACK_MS)
        if moment < last:
            return moment
    return None


def _bad_points(line: Json, history: list[Update], step_ms: int) -> Iterator[tuple[str, int]]:
    points = line.get("points", [])
    for old, new in pairwise(points):
        if new[0] // step_ms <= old[0] // step_ms:
            yield "playback's points out of step", new[0]
    fixes = sorted((update.time, update.lat, update.lon) for update in history if update.time and update.status == "live")
    for time, lat, lon, speed_mps, *_ in points:
        near = fixes[bisect_left(fixes, (time - SLACK_MS,)) : bisect_left(fixes, (time + SLACK_MS,))]
        misses = (Place(*place).metres_to(Place(lat, lon)) - abs(at - time) / 1000 * (speed_mps or 0) for at, *place in near)
        if min(misses, default=0) > ASTRAY_M:
            yield "playback misplaces a track", time
