"""Every read shows the name and callsign that were last saved for an identity."""

import math
from collections import defaultdict
from collections.abc import Iterator

from audit.judges.evidence import Breach, Evidence
from audit.judges.timeliness import DEADLINE_S
from audit.record import Naming, Record

PARTS = ("name", "callsign")


class Register:
    def __init__(self, record: Record) -> None:
        self._namings: dict[tuple[str | None, str], list[Naming]] = defaultdict(list)
        for naming in record.namings:
            for part in naming.parts:
                self._namings[naming.identity, part].append(naming)

    def allowed(self, identity: str | None, part: str, asked: float, answered: float) -> set[str | None]:
        """What a read may show. A naming that got no answer may take effect at any later time."""
        sent = [naming for naming in self._namings.get((identity, part), []) if naming.asked < answered]
        due = max((naming.asked for naming in sent if naming.saved and naming.answered + DEADLINE_S < asked), default=-math.inf)
        values: set[str | None] = {naming.parts[part] for naming in sent if naming.asked >= due or not naming.saved}
        return values | {None} if due == -math.inf else values

    def first(self, identity: str | None, part: str) -> set[str]:
        """Playback also gives this for the time before it was heard."""
        namings = self._namings.get((identity, part), [])
        saved = min((naming.asked for naming in namings if naming.saved), default=math.inf)
        return {naming.parts[part] for naming in namings if naming.asked <= saved}


def judge(evidence: Evidence) -> Iterator[Breach]:
    register = Register(evidence.record)
    for label in evidence.record.labels:
        for part, shown in zip(PARTS, (label.name, label.callsign)):
            allowed = register.allowed(label.identity, part, label.asked, label.answered)
            if label.read == "playback" and None in allowed:
                allowed |= register.first(label.identity, part)
            if shown not in allowed:
                earlier = register.allowed(label.identity, part, -math.inf, label.answered)
                kind = "name lost" if shown is None else "old name shown" if shown in earlier else "name invented"
                yield Breach(kind, f"{part} of {label}")
