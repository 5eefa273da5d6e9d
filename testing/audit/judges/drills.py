"""Each drill leaves the alerts that the manual foretells."""

from collections.abc import Iterator
from itertools import pairwise

from audit.judges.alerts import Sightings, kinds_of
from audit.judges.evidence import Breach, Evidence

FORETOLD = {
    "call_after_cancelling": [False, True],
    "cancel_first": [False],
    "repeat_after_a_close": [False],
    "call_after_a_close": [False, True],
    "change_kind": [True],
    "lesser_kind": [True],
    "mention_first": [True],
    "fly": [True],
}
"""Whether each of the craft's alerts, from the oldest on, is an open and active emergency of distress in the end."""
LONGEST_S = 180


def judge(evidence: Evidence) -> Iterator[Breach]:
    seen = Sightings(evidence.record)
    histories = [seen.history(id) for id in seen.versions]
    for drill in evidence.record.drills:
        own = [history for history in histories if history[-1].get("identity") == drill.identity]
        for old, new in (pair for history in own for pair in pairwise(history)):
            if kinds_of(old) != kinds_of(new) and new.get("acknowledged", {}) == old.get("acknowledged"):
                yield Breach("acknowledgement outlived its kind of emergency", f"{old} to {new}")
        ends = [history[-1] for history in own if "into" not in history[-1]]
        alarms = [one["active"] and not one["closed"] and one.get("emergency") == "distress" for one in ends]
        if drill.finished and alarms != FORETOLD[drill.story]:
            yield Breach("drill left other alerts", f"{drill}: {ends}")
        if not drill.finished and drill.at > drill.began + LONGEST_S:
            yield Breach("drill never finished", f"{drill}: {ends}")
