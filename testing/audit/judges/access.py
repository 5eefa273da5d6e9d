"""A revoked token, or one with the wrong role, is never served."""

from collections.abc import Iterator

from audit.judges.evidence import Breach, Evidence


def judge(evidence: Evidence) -> Iterator[Breach]:
    for at, what, status in evidence.record.barred:
        if status == 200:
            yield Breach("served what it should bar", f"{what}, at {at:.3f}")
