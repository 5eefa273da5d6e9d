"""A saved call of distress is listed until it is cancelled, and nothing else raises an alarm."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from audit.judges.evidence import Breach, Evidence
from audit.judges.timeliness import DEADLINE_S
from audit.scenes import DRILL_PREFIX

LIST_LAG_S = DEADLINE_S + 2
LASTS_S = 14 * 60
"""A track's 15 minutes of `emergency` count from the time of its report, which may have been late."""
LISTED_S = 29 * 60
"""An alert does not lapse, but it is inactive once its silent track has ended."""
MOST_LISTED = 1000


@dataclass
class Casualty:
    """When the first signal and the first cancellation were sent, and when each was confirmed."""

    signalled: float = math.inf
    raised: float = math.inf
    cancelling: float = math.inf
    cancelled: float = math.inf
    doubted: bool = False
    """A signal without an answer may have arrived after the cancellation."""

    def note(self, cancels: bool, sent: float, confirmed: float, dated: bool = False) -> None:
        if cancels:
            self.cancelling, self.cancelled = min(self.cancelling, sent), min(self.cancelled, confirmed)
        else:
            self.signalled, self.raised = min(self.signalled, sent), min(self.raised, confirmed)
            self.doubted |= confirmed == math.inf and not dated


def judge(evidence: Evidence) -> Iterator[Breach]:
    casualties = casualties_in(evidence)
    for listing in evidence.record.listings:
        reply = listing.reply
        listed = {entry.get("identity") for entry in reply["emergencies"] + reply["unplaced"]}
        complete = not reply["missing_shards"] and reply["count"] <= MOST_LISTED
        if complete and reply["count"] != len(reply["emergencies"]):
            yield Breach("emergencies miscounted", f"{len(reply['emergencies'])} as {reply['count']} at {listing.asked:.3f}")
        for identity, casualty in casualties.items():
            due = casualty.raised + LIST_LAG_S < listing.asked
            if identity not in listed:
                if complete and due and listing.answered < min(casualty.cancelling, casualty.signalled + LISTED_S):
                    yield Breach("alarm not listed", f"{identity} at {listing.asked:.3f}: {casualty}")
            elif casualty.cancelled + LIST_LAG_S < listing.asked and complete and not casualty.doubted:
                yield Breach("alarm outlived its cancellation", f"{identity} at {listing.asked:.3f}: {casualty}")
    yield from _judge_streams(evidence, casualties)


def casualties_in(evidence: Evidence) -> dict[str, Casualty]:
    casualties: dict[str, Casualty] = defaultdict(Casualty)
    for id, fate in evidence.fates.items():
        report = evidence.record.reports.get(id, {})
        cancels = report.get("nav_status") == "distress_cancelled"
        if "identity" in report and (cancels or "emergency" in report):
            casualties[report["identity"]].note(cancels, fate.first_sent, fate.saved_at)
    for call in evidence.record.calls:
        confirmed = call.answered if call.outcome else math.inf
        casualties[call.identity].note(call.emergency == "cancelled", call.asked, confirmed, call.dated)
    return {identity: casualty for identity, casualty in casualties.items() if not identity.startswith(DRILL_PREFIX)}


def _judge_streams(evidence: Evidence, casualties: dict[str, Casualty]) -> Iterator[Breach]:
    record = evidence.record
    callers = casualties.keys() | {drill.identity for drill in record.drills}
    signalling = {
        fate.row.source
        for id, fate in evidence.fates.items()
        if "emergency" in (report := record.reports.get(id, {})) or report.get("identity") in callers
    }
    for history in evidence.histories.values():
        alarmed: Casualty | None = None
        for update in history:
            marks, at = evidence.marks(update), evidence.first_seen[update]
            if not marks:
                continue
            sources = {evidence.fates[id].row.source for id in update.applied if id in evidence.fates}
            if marks.emergency and sources and not sources & signalling:
                yield Breach("false alarm", f"{update} follows {sources}")
            if alarmed and update.status != "merged" and at < min(alarmed.cancelling, alarmed.signalled + LASTS_S):
                if not marks.emergency or not evidence.on_screen(update):
                    yield Breach("alarm dropped", f"{update} at {at:.3f}: {alarmed}")
            alarmed = casualties.get(marks.identity or "") if marks.emergency and evidence.on_screen(update) else None
