"""Promise 1: a saved observation is applied to exactly one track, and a refused one to none."""

from collections import Counter
from collections.abc import Iterator

from audit.clients.flood import is_unrecorded
from audit.judges.evidence import SAVED, UNKNOWN, Breach, Evidence


def judge(evidence: Evidence) -> Iterator[Breach]:
    listings = Counter(id for update in evidence.first_seen for id in update.applied)
    reuses = (reuse for reuse in evidence.record.reuses if {*reuse.answers[:2]} <= {SAVED, UNKNOWN})
    shared = {(reuse.reports[0]["sensor"], reuse.reports[0]["seq"]) for reuse in reuses}
    for id, times in listings.items():
        if times > (2 if id in shared else 1):
            yield Breach("applied twice", f"{id} is listed {times} times")
    for id, fate in evidence.fates.items():
        if fate.saved and id not in listings:
            yield Breach("lost", f"{id}, saved at {fate.saved_at:.3f}, is on no stream")
        if not fate.saved and not fate.doubted and id in listings:
            yield Breach("refused but applied", str(id))

    sensors = {sensor for sensor, _ in evidence.fates}
    for id in listings:
        if id[0] in sensors and id not in evidence.fates and not is_unrecorded(id):
            yield Breach("invented", f"{id} was never sent")

    for stream in evidence.record.streams:
        if stream.read_to_end:
            listed = {id for _, update in stream.updates for id in update.applied}
            due = {id for update in evidence.first_seen if stream.covers(update) for id in update.applied}
            for id in due - listed:
                if id in evidence.fates and evidence.fates[id].first_sent > stream.started:
                    yield Breach("missing from a stream", f"{stream.reader} never listed {id}")
