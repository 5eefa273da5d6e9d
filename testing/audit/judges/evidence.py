"""What the record says of each observation and each track, indexed for the judges."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from audit.api import NO_REPLY
from audit.record import Marks, ObservationId, Post, Record, Row, Update

SAVED = "saved"
UNKNOWN = "unknown"


class Breach(NamedTuple):
    kind: str
    detail: str


@dataclass
class Fate:
    row: Row
    first_sent: float = math.inf
    saved_at: float = math.inf
    doubted: bool = False

    @property
    def saved(self) -> bool:
        return self.saved_at < math.inf


def verdicts(post: Post) -> Iterator[tuple[Row, str]]:
    whole = UNKNOWN if post.status in (NO_REPLY, 503) else SAVED if post.status == 200 else f"status {post.status}"
    for line, row in enumerate(post.rows, 1):
        yield row, post.refused.get(line, whole)


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.fates: dict[ObservationId, Fate] = {}
        for post in record.posts:
            for row, verdict in verdicts(post):
                fate = self.fates.setdefault(row.id, Fate(row))
                fate.first_sent = min(fate.first_sent, post.sent)
                fate.doubted |= verdict == UNKNOWN
                if verdict == SAVED:
                    fate.saved_at = min(fate.saved_at, post.answered)

        self.first_seen: dict[Update, float] = {}
        for stream in record.streams:
            for at, update in stream.updates:
                if at < self.first_seen.get(update, math.inf):
                    self.first_seen[update] = at

        self.applied_at = {id: at for update, at in self.first_seen.items() for id in update.applied}
        """When any stream first listed each observation."""

        self.histories: dict[str, list[Update]] = defaultdict(list)
        """Each track's updates on any stream, by version."""
        for update in sorted(self.first_seen, key=lambda update: update.version):
            self.histories[update.track].append(update)

    def marks(self, update: Update) -> Marks | None:
        """None if only the binary stream had it."""
        return self.record.marks.get((update.track, update.version))

    def on_screen(self, update: Update) -> bool:
        return update.status == "live" or (update.status == "tentative" and (self.marks(update) or Marks()).unconfirmed)
