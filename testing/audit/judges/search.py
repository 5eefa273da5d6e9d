"""A search gives each track that matches, live or ended, once and in its newest version, with the ended ones last."""

from collections.abc import Iterator

from audit.judges.evidence import Breach, Evidence
from audit.judges.names import PARTS, Register
from audit.judges.reads import STREAM_LAG_S
from audit.record import Search, Update

EXCUSES = ("missing_shards", "missing_history", "searched_from")


def judge(evidence: Evidence) -> Iterator[Breach]:
    register = Register(evidence.record)
    identities = {
        track: {marks.identity for update in history if (marks := evidence.marks(update))} - {None}
        for track, history in evidence.histories.items()
        if any(update.status == "live" for update in history)
    }
    for search in evidence.record.searches:
        name, query, lines = f"{search.query!r} at {search.asked:.3f}", search.query.casefold(), search.reply["tracks"]
        found = {line["track"]: line for line in lines}
        if len(found) < len(lines):
            yield Breach("found twice", name)
        # Hidden tracks come from history too, among the ended ones.
        ended = [line["status"] != "live" for line in lines if line["status"] != "tentative"]
        if ended != sorted(ended):
            yield Breach("ended track found before a live one", name)
        for track, line in found.items():
            texts = (track, *(line.get(field) for field in ("identity", *PARTS)), *identities.get(track, ()))
            if not any(query in text.casefold() for text in texts if text):
                yield Breach("found what does not match", f"{name}: {line}")
            seen = [update.version for update in evidence.histories.get(track, []) if evidence.first_seen[update] < search.asked]
            if line["version"] < max(seen, default=0) and not search.restored:
                yield Breach("stale search", f"{name}: {line} after version {max(seen)}")
        if len(lines) >= search.limit or any(map(search.reply.get, EXCUSES)):
            continue
        for track, had in identities.items():
            matching = {identity for identity in had if identity and _surely_matches(identity, search, register)}
            if track not in found and (matching or track == query):
                due = _candidates(evidence, track, search)
                if due and (track == query or all((marks := evidence.marks(u)) and marks.identity in matching for u in due)):
                    yield Breach("not found", f"{name}: {evidence.histories[track][-1]} with {had}")


def _surely_matches(identity: str, search: Search, register: Register) -> bool:
    choices = [register.allowed(identity, part, search.asked, search.answered) for part in PARTS]
    choices.append({identity})
    return any(all(text and search.query.casefold() in text.casefold() for text in texts) for texts in choices)


def _candidates(evidence: Evidence, track: str, search: Search) -> list[Update]:
    """The live updates by which the search may have known a track. None if it may have been hidden or merged."""
    history = [u for u in evidence.histories[track] if evidence.first_seen[u] < search.answered + STREAM_LAG_S]
    if history and history[-1].status == "ended":
        history.pop()
    floor = max((k for k, update in enumerate(history) if evidence.first_seen[update] < search.asked), default=len(history))
    return history[floor:] if all(update.status == "live" for update in history[floor:]) else []
