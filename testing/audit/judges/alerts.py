"""Each casualty has one alert, every reader gets its versions in order, and what officers did to it stays."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.api import NO_REPLY
from audit.judges.distress import LISTED_S, Casualty, casualties_in
from audit.judges.evidence import Breach, Evidence
from audit.judges.timeliness import DEADLINE_S
from audit.record import AlertStream, Json, Record

STORM_LATITUDES = (30, 40)
NOTED = {"version", "changed", "notes"}
"""All that a note changes. A closed alert takes nothing else, though it still goes from shard to shard with its track."""
SILENT_S = 45
CATCH_UP_S = 10
"""A stream that names no shard as missing has all that others had so long before."""


class Sightings:
    """Every version that any client was shown, and when it first was."""

    def __init__(self, record: Record) -> None:
        self.versions: dict[str, dict[int, Json]] = defaultdict(dict)
        self.first: dict[tuple[str, int], float] = {}
        self.raised: dict[str, float] = {}
        self.conflicts: list[str] = []
        shown = [(one.answered, alert) for one in record.alert_lists if not one.restored for alert in one.reply["alerts"]]
        shown += [(at, alert) for stream in record.alert_streams for at, alert in stream.alerts]
        shown += [(action.answered, action.after) for action in record.alert_actions if action.after]
        for at, alert in sorted(shown, key=lambda sighting: sighting[0]):
            self.first.setdefault((alert["alert"], alert["version"]), at)
            self.raised.setdefault(alert["alert"], at)
            if (known := self.versions[alert["alert"]].setdefault(alert["version"], alert)) != alert:
                self.conflicts.append(f"{known} and {alert}")

    def history(self, id: str) -> list[Json]:
        return [alert for _, alert in sorted(self.versions[id].items())]

    def newest(self, id: str, before: float) -> int:
        return max((version for version in self.versions.get(id, {}) if self.first[id, version] < before), default=0)


def judge(evidence: Evidence) -> Iterator[Breach]:
    record, seen = evidence.record, Sightings(evidence.record)
    yield from (Breach("two alerts share a version", conflict) for conflict in seen.conflicts)
    for stream in record.alert_streams:
        yield from _judge_stream(stream, seen)
    yield from _judge_lists(record, seen)
    yield from _judge_actions(record, seen)
    casualties = casualties_in(evidence)
    yield from _judge_lives(record, seen, casualties)
    if record.alert_lists:
        yield from _judge_casualties(evidence, seen, casualties)
    of_archive = [alert for id in seen.versions if (alert := seen.history(id)[0]).get("on") == "archive"]
    for outage in record.archive_outages:
        if not any(_raised_in(alert, [outage]) for alert in of_archive):
            yield Breach("no alert for a missing archive", f"from {outage[0]:.3f} to {outage[1]:.3f}")


def _raised_in(alert: Json, spans: list[tuple[float, float]]) -> bool:
    return any(began < alert["raised"] / 1000 < ended for began, ended in spans)


def _judge_stream(stream: AlertStream, seen: Sightings) -> Iterator[Breach]:
    listed = {alert["alert"]: alert["version"] for alert in stream.listed}
    newest, got = dict(listed), set()
    for at, alert in stream.alerts:
        id, version = alert["alert"], alert["version"]
        if version <= newest.get(id, 0):
            yield Breach("alert's version did not rise", f"{stream.reader} at {at:.3f}: {alert} after {newest[id]}")
        newest[id] = max(version, newest.get(id, 0))
        got.add((id, version))
    for (id, version), at in seen.first.items():
        owed = version > listed[id] if id in listed else seen.raised[id] > stream.started
        if owed and (id, version) not in got and (version < newest.get(id, 0) or at + CATCH_UP_S < stream.whole_at):
            yield Breach("alert's version skipped", f"{stream.reader} lacks {id} {version}, which was seen at {at:.3f}")


def _judge_lists(record: Record, seen: Sightings) -> Iterator[Breach]:
    closing: dict[str, float] = defaultdict(lambda: math.inf)
    acting: dict[str, float] = defaultdict(lambda: math.inf)
    for action in record.alert_actions:
        for id in {action.alert, action.after["alert"] if action.after else action.alert}:
            acting[id] = min(acting[id], action.asked)
        if action.closes(action.alert):
            closing[action.alert] = min(closing[action.alert], action.asked)
    for listing in record.alert_lists:
        alerts = {alert["alert"]: alert for alert in listing.reply["alerts"]}
        if len(alerts) < len(listing.reply["alerts"]):
            yield Breach("alert listed twice", f"at {listing.asked:.3f}")
        for id in seen.versions:
            newest = seen.newest(id, listing.asked)
            if id in alerts:
                if alerts[id]["version"] < newest:
                    yield Breach("stale alert read", f"{alerts[id]} at {listing.asked:.3f}, after {newest}")
            elif newest and not listing.reply["missing_shards"]:
                last = seen.history(id)[-1]
                may_be_closed = "into" in last or (acting if _closes_itself(last) else closing)[id] < listing.answered
                if listing.closed_too or not may_be_closed:
                    yield Breach("alert vanished", f"{id} at {listing.asked:.3f}")


def _judge_actions(record: Record, seen: Sightings) -> Iterator[Breach]:
    for action in record.alert_actions:
        kind, note, after = action.order["action"], action.order["note"], action.after
        if not after:
            if action.status not in (NO_REPLY, 503) and not _overtaken(seen.history(action.alert), action.order["version"]):
                yield Breach("action refused for no reason", str(action))
        elif after["alert"] == action.alert and after["version"] < seen.newest(action.alert, action.asked):
            yield Breach("stale alert read", str(action))
        elif note not in _notes(after) or not _shows(after, kind):
            yield Breach("action not shown", str(action))


def _shows(alert: Json, action: str) -> bool:
    shelved = "shelved" in alert or alert["closed"]
    return bool({"acknowledge": "acknowledged" in alert, "close": alert["closed"], "shelve": shelved}.get(action, True))


def _closes_itself(alert: Json) -> bool:
    return "into" in alert or (alert["priority"] != "emergency" and "acknowledged" in alert and not alert["active"])


def _overtaken(history: list[Json], version: int) -> bool:
    """Whether an action on that version may be refused."""
    since = [alert for alert in history if alert["version"] >= version]
    return len({(alert["priority"], alert.get("emergency")) for alert in since}) > 1


def _notes(alert: Json) -> list[str]:
    return [note["text"] for note in alert["notes"]]


def kinds_of(alert: Json) -> list[str | None]:
    """The kind of emergency that it shows, and the notes of lesser ones."""
    return [alert.get("emergency"), *(text for text in _notes(alert) if text.startswith("The emergency is also "))]


def _judge_lives(record: Record, seen: Sightings, casualties: dict[str, Casualty]) -> Iterator[Breach]:
    for id in seen.versions:
        history = seen.history(id)
        for old, new in pairwise(history):
            if old["closed"] and {name for name in old | new if old.get(name) != new.get(name)} - {"shard"} != NOTED:
                yield Breach("closed alert changed", f"{old} to {new}")
            if "acknowledged" in old and new.get("acknowledged") != old["acknowledged"]:
                if kinds_of(new) == kinds_of(old):
                    yield Breach("acknowledgement lost", f"{old} to {new}")
            if "shelved" in old and "shelved" not in new and new["priority"] == old["priority"] and not new["closed"]:
                yield Breach("shelving lost", f"{old} to {new}")
            if set(_notes(old)) - set(_notes(new)):
                yield Breach("note lost", f"{old} to {new}")
        last = history[-1]
        if max(Counter(_notes(last)).values(), default=0) > 1:
            yield Breach("note added twice", str(last))
        if last["closed"] and not _closes_itself(last) and not any(action.closes(id) for action in record.alert_actions):
            yield Breach("alert closed by nobody", str(last))
        if casualty := casualties.get(last.get("identity", "")):
            for alert in history:
                at = seen.first[id, alert["version"]]
                if not alert["active"] and "into" not in alert and at < min(casualty.cancelling, casualty.signalled + LISTED_S):
                    yield Breach("alert inactive with no cancellation", f"{alert} at {at:.3f}")
                    break


def _hearings(evidence: Evidence) -> dict[str, list[tuple[float, float]]]:
    """By sensor, the spans in which it cannot be called silent."""
    spans = defaultdict(list)
    for (sensor, _), fate in evidence.fates.items():
        spans[sensor].append((fate.saved_at + CATCH_UP_S, fate.first_sent + SILENT_S))
    return spans


def _judge_casualties(evidence: Evidence, seen: Sightings, casualties: dict[str, Casualty]) -> Iterator[Breach]:
    record, heard = evidence.record, _hearings(evidence)
    by_identity = defaultdict(list)
    callers = casualties.keys() | {drill.identity for drill in record.drills}
    planted = {passage.id for passage in record.passages}
    for id in seen.versions:
        last = seen.history(id)[-1]
        by_identity[last.get("identity")].append(last)
        expected = last.get("identity") in callers or last.get("zone", last.get("list")) in planted
        if last.get("on") == "sensor":
            spans = heard[last["sensor"]]
            expected = not _raised_in(last, spans) if spans else id in record.silences
        elif last.get("on") == "archive":
            expected = _raised_in(last, record.archive_outages)
        if not expected and not STORM_LATITUDES[0] < last.get("lat", 0) < STORM_LATITUDES[1]:
            yield Breach("false alert", str(last))
    began = min(listing.answered for listing in record.alert_lists)
    for identity, casualty in casualties.items():
        alerts = by_identity[identity]
        if sum("into" not in alert for alert in alerts) > 1:
            yield Breach("two alerts for one call", f"{identity}: {alerts}")
        if casualty.raised >= casualty.cancelling:
            continue
        shown = min((seen.raised[one["alert"]] for one in alerts), default=0)
        if all("into" in alert for alert in alerts):
            yield Breach("call with no alert", f"{identity}: {casualty}")
        elif shown > max(began, casualty.raised) + DEADLINE_S and not record.in_outage(casualty.raised):
            yield Breach("alert late", f"{identity} at {shown:.3f}: {casualty}")
