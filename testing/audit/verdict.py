"""Holds a record against every promise, and prints what it found."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from audit.judges import access, alerts, corrections, distress, drills, duplicates, exactly_once, fencing, lookups, names
from audit.judges import overload, playback, reads, search, sensors, stored, timeliness, versions, views, zones
from audit.judges.evidence import Breach, Evidence, verdicts
from audit.record import Flood, Record
from audit.release import FORK
from audit.scenes import SCENES

EXAMPLES = 8
SETTLE_S = 30
STRETCH_S = 10
JUDGES_AT_ONCE = 5

PROMISES: dict[str, Callable[[Evidence], Iterator[Breach]]] = {
    "1. applied exactly once": exactly_once.judge,
    "1. what is stored comes back": stored.judge,
    "1. through a feed, or with a reused seq": sensors.judge,
    "2. versions rise": versions.judge,
    "2. reads are never older": reads.judge,
    "2. reads by id never go back": lookups.judge,
    "3. timely, or truly refused": timeliness.judge,
    "3. in a flood, and for distress": overload.judge,
    "4. one track an object": duplicates.judge,
    "5. a replaced worker is silent": fencing.judge,
    "distress is raised, and lasts": distress.judge,
    "one alert a call, and it keeps what was done": alerts.judge,
    "alerts change as the manual says": drills.judge,
    "one alert an event in a zone": zones.judge,
    "sectors are read as saved": zones.judge_sectors,
    "names are shown as saved": names.judge,
    "search finds what matches": search.judge,
    "playback is what was shown": playback.judge,
    "views say what the streams said": views.judge,
    "corrections hold": corrections.judge,
    "tokens bar what they should": access.judge,
}
_inherited: list[Evidence] = []
"""How the judges' processes get the evidence without a copy."""


def report(record: Record) -> bool:
    """Returns whether every promise was kept."""
    evidence = Evidence(record)
    with FORK.Pool(JUDGES_AT_ONCE, _inherited.append, (evidence,)) as pool:
        findings = pool.map_async(_judge, PROMISES, chunksize=1)
        _print_counts(evidence)
        return _print_findings(findings.get())


def _judge(promise: str) -> list[Breach]:
    return list(PROMISES[promise](_inherited[0]))


def _print_findings(findings: list[list[Breach]]) -> bool:
    kept = True
    for promise, breaches in zip(PROMISES, findings):
        found = defaultdict(list)
        for breach in breaches:
            found[breach.kind].append(breach.detail)
        print(f"{'BROKEN' if found else 'kept':7}{promise}")
        for kind, details in found.items():
            print(f"         {kind}: {len(details)}", *details[:EXAMPLES], sep="\n           ")
        kept &= not found
    return kept


def _print_counts(evidence: Evidence) -> None:
    record, waits = evidence.record, timeliness.latencies(evidence) or [0.0]
    answers = Counter(verdict for post in record.posts for _, verdict in verdicts(post))
    counts = {
        "observations": f"{len(evidence.fates)}, of which {sum(fate.saved for fate in evidence.fates.values())} saved",
        "answers": f"{dict(answers)} in {len(record.posts)} requests",
        "updates": f"{len(evidence.first_seen)} of {len(evidence.histories)} tracks",
        "read": f"{sum(len(s.updates) for s in record.streams)} on {len(record.streams)} streams",
        "resumes": record.resumes,
        "reads": f"{len(record.pictures)}, with {len(record.views)} views",
        "by id": f"{len(record.lookups)}, of {dict(Counter(look.found and look.found.status for look in record.lookups))}",
        "read back": f"{sum(len(read.lines) for read in record.read_backs)} observations in {len(record.read_backs)} queries",
        "trails": f"{len(record.trails)}, with {sum(len(t[0].get('trail', [])) for t in record.trails.values())} points",
        "faults": f"{record.faults}, with {record.cell_moves} cell moves",
        "workers": len({(update.shard, update.epoch) for update in evidence.first_seen}),
        "latency": f"p50 {waits[len(waits) // 2]:.2f} s, p99 {waits[len(waits) * 99 // 100]:.2f} s, max {waits[-1]:.2f} s",
        "over 3 s": _slow_stretches(evidence),
        "binary": f"{sum(len(s.updates) for s in record.streams if s.reader == 'stream-binary')} updates",
        "viewed": dict(Counter(form for form, _, _ in record.viewed)),
        "distress": f"{len(record.listings)} lists, and calls {dict(Counter(call.outcome for call in record.calls))}",
        "alerts": _alerts(record),
        "drills": dict(Counter(drill.story for drill in record.drills if drill.finished)),
        "passages": dict(Counter(planted.name for planted in zones.whole_passages(evidence))),
        "sectors": f"{len(record.sector_facts)} changes, and {len(record.sector_lists)} lists",
        "names": f"{sum(one.saved for one in record.namings)} saved, read in {dict(Counter(one.read for one in record.labels))}",
        "searches": f"{len(record.searches)}, with {sum(len(one.reply['tracks']) for one in record.searches)} tracks",
        "playbacks": f"{len(record.playbacks)}, with {sum(len(one.reply['tracks']) for one in record.playbacks)} tracks",
        "barred": dict(Counter(status for _, _, status in record.barred)),
        "moves": _moving(record),
        "corrections": dict(Counter(f"{one.order['action']} {one.status}" for one in record.corrections)),
        "reused seq": dict(Counter(reuse.answers[1] for reuse in record.reuses)),
        "fed": {fed.name: f"{len(fed.stored or [])} of {len(fed.times)}, {len(fed.refused)} refused" for fed in record.feeds},
        "floods": "\n              ".join(_flood(flood, evidence) for flood in record.floods),
        "shown": _share_shown(evidence),
    }
    for name, count in counts.items():
        print(f"{name:14}{count}")


def _alerts(record: Record) -> str:
    seen = alerts.Sightings(record)
    merged = sum("into" in seen.history(id)[-1] for id in seen.versions)
    actions = dict(Counter(f"{one.order['action']} {one.status}" for one in record.alert_actions))
    read = f"{len(record.alert_lists)} lists, {sum(len(one.alerts) for one in record.alert_streams)} versions on streams"
    return f"{len(seen.versions)} ({merged} merged) in {len(seen.first)} versions, {read}, and {actions}"


def _moving(record: Record) -> str:
    changes = list(pairwise(record.moves))
    seconds = sum(ended - began for (began, moves), (ended, _) in changes if moves)
    return f"{sum(len(old.keys() - new.keys()) for (_, old), (_, new) in changes)} of replicas, under way for {seconds:.0f} s"


def _flood(flood: Flood, evidence: Evidence) -> str:
    record, waits = evidence.record, overload.waits_in(flood, evidence) or [0.0]
    posts = overload.posts_in(flood, record)
    answers = Counter(verdict for post in posts for row, verdict in verdicts(post) if row.source.startswith("flood/"))
    refusals = (post.sent for post in record.posts if any(verdict in overload.REFUSALS for _, verdict in verdicts(post)))
    over_s = max((sent - flood.ended for sent in refusals if 0 < sent - flood.ended < SETTLE_S), default=0)
    shown = " ".join("none" if share is None else f"{share:.1%}" for share in flood.shown)
    return f"{dict(answers)}, p99 {waits[len(waits) * 99 // 100]:.2f} s, refusals for {over_s:.1f} s after, shown {shown}"


def _slow_stretches(evidence: Evidence) -> str:
    """How many were slow and the worst wait, by when they were sent, to hold against the faults' times."""
    slow = defaultdict(list)
    for sent, wait in timeliness.timings(evidence):
        if wait > timeliness.DEADLINE_S:
            slow[sent // STRETCH_S * STRETCH_S, evidence.record.in_outage(sent)].append(wait)
    return "\n              ".join(
        f"{time.strftime('%T', time.localtime(at))} {len(waits)}, up to {max(waits):.1f} s{', in an outage' * left_out}"
        for (at, left_out), waits in sorted(slow.items())
    )


def _share_shown(evidence: Evidence) -> str:
    """An empty picture has no duplicates, so say how much of each scene had a live track."""
    sends = [post.sent for post in evidence.record.posts] or [0]
    began, ended = min(sends) + SETTLE_S, max(sends)
    shown: Counter[str] = Counter()
    samples = 0
    for at, tracks in duplicates.showings(evidence):
        if began < at < ended:
            samples += 1
            shown.update(source.partition("/")[0] for source, ids in tracks.items() if ids)
    return ", ".join(f"{scene.name} {shown[scene.name] / scene.fleet.count / max(samples, 1):.0%}" for scene in SCENES)
