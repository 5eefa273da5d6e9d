"""A correction that is answered with 200 is in the picture, is kept, and lasts until it is undone."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import dropwhile, pairwise

from audit.api import NO_REPLY
from audit.judges.duplicates import showings
from audit.judges.evidence import Breach, Evidence
from audit.record import Correction, Marks

RESULTS = {"end": "ended", "merge": "merged"}
RETURN_S = 15
STREAM_LAG_S = 5


def judge(evidence: Evidence) -> Iterator[Breach]:
    corrections = evidence.record.corrections
    for one in corrections:
        action, history = one.order["action"], evidence.histories.get(one.order["track"], [])
        named = [evidence.histories.get(one.order[key], []) for key in ("track", "into") if key in one.order]
        before = [update for update in history if evidence.first_seen[update] < one.asked]
        if action in RESULTS and before and (evidence.marks(before[-1]) or Marks()).emergency:
            if one.status == 200:
                yield Breach("casualty removed", str(one))
        elif one.status == 200:
            if one.after and not _shows(one):
                yield Breach("correction not shown", str(one))
            if one.id not in evidence.applied_at:
                yield Breach("correction lost", str(one))
            for read in evidence.record.read_backs:
                asked = not read.only and read.span[0] <= one.receipt["time"] <= read.span[1] and one.answered < read.saved_by
                if asked and history and read.box.holds(history[-1].lat, history[-1].lon):
                    if one.id not in ((line["sensor"], line["seq"]) for line in read.lines):
                        yield Breach("correction not read back", str(one))
        elif 400 <= one.status < 500 and action != "undo":
            near = [[u for u in updates if abs(evidence.first_seen[u] - one.asked) < STREAM_LAG_S] for updates in named]
            if all(updates and all(update.status == "live" for update in updates) for updates in near):
                yield Breach("correction refused for no reason", str(one))
    ends = [(one, undo) for one, undo in pairwise(corrections) if one.order["action"] in RESULTS and one.status == 200]
    yield from _judge_ends(evidence, ends)
    yield from _judge_identities(evidence)
    applied = {id for id in evidence.applied_at if id[0].startswith("correction:")}
    unconfirmed = applied - {one.id for one in corrections if one.status == 200}
    # One that is found to be in conflict once it is saved is listed too.
    if len(unconfirmed) > sum(one.status in (NO_REPLY, 409, 503) for one in corrections):
        yield Breach("correction invented", f"more of {sorted(unconfirmed)} than had no answer")


def _judge_identities(evidence: Evidence) -> Iterator[Breach]:
    """From the update that lists it until the next order for that track, which may also be one without an answer."""
    orders = [one for one in evidence.record.corrections if one.order["action"] == "identify"]
    for one in orders:
        track, identity = one.order["track"], one.order["identity"]
        others = [other for other in orders if other.order["track"] == track and other is not one]
        if one.status != 200 or not identity or any(other.asked < one.asked and other.status != 200 for other in others):
            continue
        until = min((other.asked for other in others if other.asked > one.asked), default=math.inf)
        for update in dropwhile(lambda update: one.id not in update.applied, evidence.histories.get(track, [])):
            marks = evidence.marks(update)
            if update.status == "live" and evidence.first_seen[update] < until and marks and marks.identity != identity:
                yield Breach("corrected identity not kept", f"{update} has {marks.identity} after {one}")


def _shows(one: Correction) -> bool:
    order, after = one.order, one.after or {}
    if order["action"] == "identify":
        return bool(after.get("identity") == order["identity"])
    return order["action"] == "undo" or (after["status"], after.get("into")) == (RESULTS[order["action"]], order.get("into"))


def _judge_ends(evidence: Evidence, ends: list[tuple[Correction, Correction]]) -> Iterator[Breach]:
    """Ships that lie apart come back from a merge by themselves, so that may be early, and its undo refused."""
    spans = []
    for end, undo in ends:
        if undo.order != {"action": "undo", "track": end.order["track"]}:
            continue
        if 400 <= undo.status < 500 and end.order["action"] == "end":
            yield Breach("undo refused", str(undo))
        applied = (id for update in evidence.histories.get(end.order["track"], []) for id in update.applied)
        sources = Counter(evidence.fates[id].row.source for id in applied if id in evidence.fates)
        spans += [(source, end, undo) for source, _ in sources.most_common(1)]
    returned: dict[float, float] = {}
    last = 0.0
    for last, tracks in showings(evidence):
        for source, end, undo in spans:
            if last > end.answered and tracks[source] - {end.order["track"]}:
                returned.setdefault(end.asked, last)
    for source, end, undo in spans:
        back, due = returned.get(end.asked, math.inf), undo.answered + RETURN_S
        if back < undo.asked and end.order["action"] == "end":
            yield Breach("ended object came back", f"{source} at {back:.3f}, after {end}")
        if undo.status == 200 and back > due < last and not evidence.record.in_outage(due):
            yield Breach("undo showed nothing", f"{source} for {RETURN_S} s after {undo}")
