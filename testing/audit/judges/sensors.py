"""Promise 1 for a sensor that uses a `seq` twice, and for reports that go through a feed."""

from collections import Counter
from collections.abc import Iterator

from audit.judges.evidence import SAVED, UNKNOWN, Breach, Evidence
from audit.record import Fed, Reuse

LATE_MS = 29_000
GIVEN_UP = ("late", "overload")
"""A feed tries again after an overload, until the report is late."""


def judge(evidence: Evidence) -> Iterator[Breach]:
    for reuse in evidence.record.reuses:
        yield from _judge_reuse(reuse)
    for fed in evidence.record.feeds:
        yield from _judge_feed(fed)


def _judge_reuse(reuse: Reuse) -> Iterator[Breach]:
    if reuse.stored is None:
        yield Breach("store not readable", f"the reports under the reused seq of {reuse.reports[0]}")
    stored = [{name: value for name, value in line.items() if name != "track"} for line in reuse.stored or []]
    for report in reuse.reports[:2]:
        answers = {answer for sent, answer in zip(reuse.reports, reuse.answers) if sent == report}
        allowed = (1,) if SAVED in answers else (0, 1) if UNKNOWN in answers else (0,)
        if reuse.stored is not None and stored.count(report) not in allowed:
            yield Breach("untrue answer to a reused seq", f"{report} got {answers}, and the store has {reuse.stored}")
    if reuse.answers[0] == SAVED and reuse.answers[2] == "invalid":
        yield Breach("repeat refused after a reused seq", str(reuse))


def _judge_feed(fed: Fed) -> Iterator[Breach]:
    if fed.stored is None:
        yield Breach("store not readable", f"the reports of {fed.name}")
        return
    stored = Counter(line["time"] for line in fed.stored)
    refused = {entry["observation"]["time"]: entry for entry in fed.refused if "observation" in entry}
    for time in fed.times:
        if stored[time] > 1:
            yield Breach("fed twice", f"{fed.name}: the report of {time}")
        elif time not in refused and not stored[time]:
            yield Breach("lost by a feed", f"{fed.name}: the report of {time}")
        elif time in refused and refused[time]["reason"] != UNKNOWN:
            if stored[time] or refused[time]["reason"] not in GIVEN_UP or refused[time]["at"] < time + LATE_MS:
                yield Breach("untrue refusal by a feed", f"{fed.name}: {refused[time]}, stored {stored[time]} times")
