"""Promise 3 in a flood, whose own seconds are held to it. And distress is never refused for overload, nor hidden."""

from collections.abc import Iterator

from audit.api import NO_REPLY
from audit.judges.evidence import Breach, Evidence, verdicts
from audit.judges.timeliness import DEADLINE_S, timings
from audit.record import Flood, Marks, Post, Record

REFUSALS = ("overload", "status 429")


def posts_in(flood: Flood, record: Record) -> list[Post]:
    return [post for post in record.posts if flood.began <= post.sent <= flood.ended]


def waits_in(flood: Flood, evidence: Evidence) -> list[float]:
    return sorted(wait for sent, wait in timings(evidence) if flood.began <= sent <= flood.ended)


def judge(evidence: Evidence) -> Iterator[Breach]:
    record = evidence.record
    for flood in record.floods:
        waits, posts = waits_in(flood, evidence), posts_in(flood, record)
        if (slow := sum(wait > DEADLINE_S for wait in waits)) > len(waits) / 100 or not waits:
            yield Breach("slow in a flood", f"{slow} of {len(waits)} took over {DEADLINE_S} s")
        silent = sum(post.status in (NO_REPLY, 503) or post.answered > post.sent + DEADLINE_S for post in posts)
        if silent > len(posts) / 100:
            yield Breach("unanswered in a flood", f"{silent} of {len(posts)} requests had no verdict in {DEADLINE_S} s")
    distress = {id for id, report in record.reports.items() if "emergency" in report}
    for post in record.posts:
        for row, verdict in verdicts(post):
            if verdict in REFUSALS and row.id in distress:
                yield Breach("distress refused", f"{row.id} at {post.sent:.3f}: {verdict}")
    for at, update in record.steady():
        if distress.intersection(update.applied) and not (evidence.marks(update) or Marks()).emergency:
            yield Breach("distress not shown", f"{update} at {at:.3f}")
