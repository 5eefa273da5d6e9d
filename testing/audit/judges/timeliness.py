"""Promise 3: 99% are in the picture within 3 s, and every refusal is explicit and true."""

import math
from collections.abc import Iterator

from audit.judges.evidence import SAVED, UNKNOWN, Breach, Evidence, Fate, verdicts
from audit.record import CLOCK_SLACK_S, ObservationId, Post, Row

DEADLINE_S = 3
LATE_S = 30
FUTURE_S = 5
REPEAT_S = 60


def latencies(evidence: Evidence) -> list[float]:
    """Sorted, outages aside."""
    return sorted(wait for sent, wait in timings(evidence) if not evidence.record.in_outage(sent))


def timings(evidence: Evidence) -> list[tuple[float, float]]:
    """When each saved observation was first sent, and how long it then took until the steady reader had it.

    A client must leave a slow node, which the steady reader does not. So while one is slow, the time is that of
    the last of the readers at the other nodes.
    """
    record = evidence.record
    seen = {id: at for at, update in record.steady() for id in update.applied}
    for began, ended, nodes in record.slowdowns:
        due = {id for id, fate in evidence.fates.items() if began <= fate.first_sent <= ended}
        at_nodes: dict[str, dict[ObservationId, float]] = {}
        for stream in record.streams:
            if stream.reader.startswith("stream-node-") and int(stream.reader.split("-")[-1]) not in nodes:
                times = at_nodes.setdefault(stream.reader, {})
                times |= {id: at for at, update in stream.updates for id in update.applied if id in due}
        seen |= {id: max((times.get(id, math.inf) for times in at_nodes.values()), default=math.inf) for id in due}
    return [(fate.first_sent, seen.get(id, math.inf) - fate.first_sent) for id, fate in evidence.fates.items() if fate.saved]


def judge(evidence: Evidence) -> Iterator[Breach]:
    waits = latencies(evidence)
    slow = sum(wait > DEADLINE_S for wait in waits)
    if not waits or slow > len(waits) / 100:
        yield Breach("slow", f"{slow} of {len(waits)} took over {DEADLINE_S} s")
    for post in evidence.record.posts:
        lines = range(1, len(post.rows) + 1)
        if post.status == 200 and (post.saved + len(post.refused) != len(lines) or post.refused.keys() - lines):
            yield Breach("lines unaccounted for", f"{post.saved} saved, {len(post.refused)} refused, of {len(lines)}")
        for row, verdict in verdicts(post):
            if kind := _fault_in(verdict, row, post, evidence.fates[row.id]):
                yield Breach(kind, f"{row.id} at {post.sent:.3f}, {post.sent - row.time:.1f} s old: {verdict}")


def _fault_in(verdict: str, row: Row, post: Post, fate: Fate) -> str | None:
    if verdict in (UNKNOWN, "status 429"):
        return None
    if fate.saved_at < post.sent and post.answered < row.time + REPEAT_S - CLOCK_SLACK_S and verdict != SAVED:
        return "repeat refused"
    if verdict == SAVED:
        timely = fate.first_sent - LATE_S - CLOCK_SLACK_S < row.time < post.answered + FUTURE_S + CLOCK_SLACK_S
        return None if timely and row.valid else "saved what it should refuse"
    true_reasons = {
        "overload": True,
        "invalid": not row.valid,
        "late": post.answered - row.time > LATE_S - CLOCK_SLACK_S,
        "future": row.time - post.sent > FUTURE_S - CLOCK_SLACK_S,
    }
    return None if true_reasons.get(verdict) else "untrue refusal"
