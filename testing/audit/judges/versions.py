"""Promise 2, on streams and views: versions rise, and a resume neither skips nor repeats."""

from collections.abc import Iterable, Iterator
from itertools import pairwise

from audit.judges.evidence import Breach, Evidence
from audit.record import Update

CURSOR_LIFE_S = 60


def judge(evidence: Evidence) -> Iterator[Breach]:
    record = evidence.record
    following = {old: new for history in evidence.histories.values() for old, new in pairwise(history)}
    for old, new in following.items():
        if old.status in ("merged", "ended"):
            yield Breach("updated after its end", f"{old}, then {new}")
    for update in evidence.first_seen:
        if update.status == "merged" and update.into in (None, update.track):
            yield Breach("merged into nothing", str(update))
    for stream in record.streams:
        for shard in {update.shard for _, update in stream.updates if not stream.covers(update)}:
            yield Breach("shard not asked for", f"{stream.reader} got shard {shard}")
        for old, new in _steps(update for _, update in stream.updates):
            if new.version <= old.version:
                yield Breach("version did not rise", f"{stream.reader}: {old}, then {new}")
                continue
            while (old := following[old]).version < new.version:
                if stream.covers(old):
                    yield Breach("update skipped", f"{stream.reader} lacks {old}")
    for view in record.views:
        for old, new in _steps(view):
            if new.version <= old.version:
                yield Breach("version did not rise in a view", f"{old}, then {new}")
    for age_s in record.expired_ages_s:
        if age_s < CURSOR_LIFE_S:
            yield Breach("cursor expired early", f"after {age_s:.1f} s")


def _steps(updates: Iterable[Update]) -> Iterator[tuple[Update, Update]]:
    last: dict[str, Update] = {}
    for update in updates:
        if update.track in last:
            yield last[update.track], update
        last[update.track] = update
