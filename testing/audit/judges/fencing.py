"""Promise 5: a worker that was replaced never publishes again."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from audit.judges.evidence import Breach, Evidence


def judge(evidence: Evidence) -> Iterator[Breach]:
    for stream in evidence.record.streams:
        epochs: dict[int, int] = {}
        for _, update in stream.updates:
            if update.epoch < epochs.get(update.shard, 0):
                yield Breach("epoch went down", f"{stream.reader}: {update} after epoch {epochs[update.shard]}")
            epochs[update.shard] = max(update.epoch, epochs.get(update.shard, 0))
    for history in evidence.histories.values():
        for one, other in pairwise(history):
            if one.version == other.version:
                yield Breach("two updates with one version", f"{one} and {other}")
    for (shard, epoch), nodes in Counter(worker[:2] for worker in evidence.record.workers).items():
        if nodes > 1:
            yield Breach("two workers in one epoch", f"shard {shard}, epoch {epoch}")
    yield from _work_after_replacement(evidence)


def _work_after_replacement(evidence: Evidence) -> Iterator[Breach]:
    began: dict[tuple[int, int], float] = {}
    for update, at in evidence.first_seen.items():
        began[update.shard, update.epoch] = min(at, began.get((update.shard, update.epoch), math.inf))
    replaced = {
        (shard, epoch): min((at for (s, e), at in began.items() if s == shard and e > epoch), default=math.inf)
        for shard, epoch in began
    }
    for update in evidence.first_seen:
        sent = (evidence.fates[id].first_sent for id in update.applied if id in evidence.fates)
        if max(sent, default=0) > replaced[update.shard, update.epoch]:
            yield Breach("replaced worker published", f"{update} applies a report sent after its successor was seen")
