"""A view, in JSON or binary, says of each version what the streams said. `reads` judges which versions it has."""

from collections.abc import Iterator

from audit.judges.evidence import Breach, Evidence

DEGREES_KEPT = 9e-7


def judge(evidence: Evidence) -> Iterator[Breach]:
    published = {(update.track, update.version): update for update in evidence.first_seen}
    for form, shown, shown_marks in evidence.record.viewed:
        update = published.get((shown.track, shown.version))
        if not update:
            history = evidence.histories.get(shown.track)
            if not history or shown.version < history[-1].version:
                yield Breach("view shows what was never published", f"{form}: {shown}")
            continue
        moved = max(abs(update.lat - shown.lat), abs((update.lon - shown.lon + 180) % 360 - 180)) > DEGREES_KEPT
        if moved or (update.time, update.status, update.shard) != (shown.time, shown.status, shown.shard):
            yield Breach("view differs", f"{form}: {shown}, published as {update}")
        if marks := evidence.marks(update):
            if marks.identity != shown_marks.identity:
                yield Breach("view has another identity", f"{form}: {shown_marks.identity} for {marks.identity} on {update}")
            if bool(marks.emergency) != bool(shown_marks.emergency):
                yield Breach("view misstates distress", f"{form}: {shown_marks.emergency} for {marks.emergency} on {update}")
