"""What is stored comes back as it was: each saved observation once, field by field, and each final trail."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.judges.evidence import Breach, Evidence
from audit.record import Json, ObservationId, ReadBack
from audit.scenes import CALL_SENSOR

DEGREES_KEPT = 1e-7
FLOAT32 = 1.2e-7
MOST_MERGES = 100


def judge(evidence: Evidence) -> Iterator[Breach]:
    record = evidence.record
    yield from (Breach("step failed", what) for what in record.failures)
    tracks = {id: update.track for update in evidence.first_seen for id in update.applied}
    # Releases before 0.5.0 kept no observations.
    kept = sorted(
        (record.reports[id]["time"], id)
        for id, fate in evidence.fates.items()
        if fate.saved and fate.first_sent > record.upgraded and id in record.reports
    )
    indexed = defaultdict(list)
    for entry in kept:
        indexed["track", tracks.get(entry[1])].append(entry)
        indexed["identity", record.reports[entry[1]].get("identity")].append(entry)
    for read in record.read_backs:
        given = Counter((line["sensor"], line["seq"]) for line in read.lines)
        yield from (Breach("read back twice", str(id)) for id, times in given.items() if times > 1)
        if read.lines != sorted(read.lines, key=lambda line: (line["time"], line["sensor"], line["seq"])):
            yield Breach("read back out of order", f"span {read.span}")
        due = next((indexed[field] for field in read.only.items()), kept)
        first, last = bisect_left(due, (read.span[0],)), bisect_left(due, (read.span[1] + 1,))
        for _, id in due[first:last]:
            saved_at = evidence.fates[id].saved_at
            if id not in given and saved_at < read.saved_by and read.covers(record.reports[id] | {"track": tracks.get(id)}):
                yield Breach("not read back", f"{id}, saved at {saved_at:.3f}, is not in a read as of {read.saved_by:.3f}")
        for line in read.lines:
            if kind := _fault_in(line, read, evidence, tracks):
                id = line["sensor"], line["seq"]
                yield Breach(kind, f"{line}, sent as {record.reports.get(id)} and applied to {tracks.get(id)}")
    for path, (before, *later) in record.trails.items():
        for after in later:
            # A later merge may fill a trail's gaps.
            same_sources = before.get("merged_from") == after.get("merged_from")
            if before and (not after or (same_sources and before["trail"] != after["trail"])):
                yield Breach("trail changed", f"{path}: {len(before['trail'])} points, then {len(after.get('trail', []))}")


def _fault_in(line: Json, read: ReadBack, evidence: Evidence, tracks: dict[ObservationId, str]) -> str | None:
    id = line["sensor"], line["seq"]
    if line["sensor"].startswith(("correction:", CALL_SENSOR)):
        return None if id in tracks else "read back but not saved"
    if id not in evidence.record.reports:
        return "read back but never sent"
    if id not in tracks and not evidence.fates[id].saved:
        return "read back but not saved"
    if not read.covers(line | {"track": _survivor(line.get("track"), read.only.get("track"), evidence)}):
        return "read back but not asked for"
    if "track" in line and line["track"] != tracks.get(id):
        return "read back with another track"
    if "track" not in line and evidence.applied_at.get(id, math.inf) < read.saved_by:
        return "read back without its track"
    sent = evidence.record.reports[id]
    names = (sent.keys() | line.keys()) - {"track"}
    return None if all(_same(name, sent.get(name), line.get(name)) for name in names) else "read back changed"


def _survivor(track: str | None, wanted: str | None, evidence: Evidence) -> str | None:
    """Follows merges, as far as the track that was asked for."""
    for _ in range(MOST_MERGES):
        if not wanted or track == wanted or track not in evidence.histories:
            break
        track = evidence.histories[track][-1].into
    return track


def _same(name: str, sent: object, given: object) -> bool:
    if isinstance(sent, float) and isinstance(given, (int, float)):
        return abs(sent - given) <= DEGREES_KEPT if name in ("lat", "lon") else math.isclose(sent, given, rel_tol=FLOAT32)
    return sent == given
