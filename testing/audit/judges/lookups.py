"""Promise 2, on reads by id: one never goes back, and agrees with the streams."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from audit.judges.evidence import Breach, Evidence
from audit.record import Lookup


def judge(evidence: Evidence) -> Iterator[Breach]:
    by_track: dict[str, list[Lookup]] = defaultdict(list)
    for lookup in evidence.record.lookups:
        if lookup.asked > evidence.record.upgraded:
            by_track[lookup.track].append(lookup)
    for track, lookups in by_track.items():
        published = {update.version: update._replace(applied=()) for update in evidence.histories.get(track, [])}
        sightings = [(evidence.first_seen[update], update.version) for update in evidence.histories.get(track, [])]
        sightings = sorted(sightings + [(lookup.answered, lookup.found.version) for lookup in lookups if lookup.found])
        highest: list[int] = list(accumulate((version for _, version in sightings), max, initial=0))
        for _, asked, _, found in lookups:
            seen = highest[bisect_left(sightings, (asked, 0))]
            if not found:
                yield Breach("shown track not found", f"{track} at {asked:.3f}")
            elif found.version < seen:
                yield Breach("read by id went back", f"at {asked:.3f}: {found} after version {seen}")
            elif found != published.get(found.version, found):
                yield Breach("read by id differs", f"at {asked:.3f}: {found}, published as {published[found.version]}")
