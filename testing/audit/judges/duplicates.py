"""Promise 4: no object is shown as two live tracks for over 10 s.

A live track shows the object that gave most of its last reports.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator

from audit.judges.evidence import Breach, Evidence

LIMIT_S = 10
LAST_REPORTS = 9
STEP_S = 0.25
SILENCE_S = 1


def showings(evidence: Evidence) -> Iterator[tuple[float, dict[str, set[str]]]]:
    """The live tracks of each object, a few times a second, as the steady reader knew them."""
    sources: dict[str, deque[str]] = defaultdict(lambda: deque(maxlen=LAST_REPORTS))
    owners: dict[str, str] = {}
    tracks: dict[str, set[str]] = defaultdict(set)
    last_at = last_yield = 0.0
    for at, update in evidence.record.steady():
        if at > last_at and last_at >= last_yield + STEP_S:
            last_yield = last_at
            yield last_at, tracks
        last_at = at
        recent = sources[update.track]
        recent.extend(evidence.fates[id].row.source for id in update.applied if id in evidence.fates)
        if update.track in owners:
            tracks[owners.pop(update.track)].remove(update.track)
        if update.status == "live" and recent:
            owners[update.track] = Counter(recent).most_common(1)[0][0]
            tracks[owners[update.track]].add(update.track)
    yield last_at, tracks


def judge(evidence: Evidence) -> Iterator[Breach]:
    doubled_s: dict[str, float] = {}
    before = 0.0
    for at, tracks in showings(evidence):
        frozen = at - before > SILENCE_S and evidence.record.in_outage(at)
        step_s = 0 if frozen else at - before
        before = at
        earlier = doubled_s
        doubled_s = {source: earlier.get(source, -step_s) + step_s for source, ids in tracks.items() if len(ids) > 1}
        for source, seconds in doubled_s.items():
            if seconds > LIMIT_S >= earlier.get(source, 0):
                yield Breach("shown twice", f"{source} as {sorted(tracks[source])} for {LIMIT_S} s up to {at:.3f}")
