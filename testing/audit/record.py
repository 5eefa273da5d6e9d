"""The record, read back from the clients' logs. Times are seconds on the auditing machine's clock."""

import json
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from audit.geo import Box
from audit.scenes import DRONE_PREFIX

CLOCK_SLACK_S = 1

Json = dict[str, Any]
ObservationId = tuple[str, int]


class Row(NamedTuple):
    id: ObservationId
    time: float
    source: str
    valid: bool


class Post(NamedTuple):
    sent: float
    answered: float
    status: int
    rows: list[Row]
    saved: int
    refused: dict[int, str]
    """The reason, by line."""


class Update(NamedTuple):
    track: str
    version: int
    status: str
    shard: int
    epoch: int
    time: int | None = None
    lat: float = 0
    lon: float = 0
    into: str | None = None
    applied: tuple[ObservationId, ...] = ()


class Marks(NamedTuple):
    """What else an update says. It is kept apart, since not every form has it."""

    identity: str | None = None
    emergency: str | None = None
    unconfirmed: bool = False


@dataclass
class Stream:
    """All that one reader got from a fresh start on, across its resumes."""

    reader: str
    started: float
    updates: list[tuple[float, Update]] = field(default_factory=list)
    read_to_end: bool = False
    shards: tuple[int, ...] = ()

    def covers(self, update: Update) -> bool:
        return not self.shards or update.shard in self.shards


class Picture(NamedTuple):
    """A snapshot, or a view's screen after its first frame or its last."""

    asked: float
    answered: float
    box: Box
    tracks: list[Update]
    complete: bool


class Lookup(NamedTuple):
    """A read by id of a track that a snapshot had shown."""

    track: str
    asked: float
    answered: float
    found: Update | None


class ReadBack(NamedTuple):
    """All pages of one query for observations, which must hold those acknowledged before `saved_by`."""

    saved_by: float
    box: Box
    span: tuple[int, int]
    lines: list[Json]
    only: Json = {}
    """The fields that were asked for by value."""

    def covers(self, report: Json) -> bool:
        inside = self.span[0] <= report["time"] <= self.span[1] and self.box.holds(report["lat"], report["lon"])
        return inside and all(report.get(name) == value for name, value in self.only.items())


class Flood(NamedTuple):
    began: float
    ended: float
    shown: list[float | None]
    """The share of its ships that were on the screen, every few seconds."""


class Correction(NamedTuple):
    order: Json
    asked: float
    answered: float
    status: int
    receipt: Json
    after: Json | None
    """The track, as another node gave it just after the answer."""

    @property
    def id(self) -> ObservationId:
        return self.receipt["sensor"], self.receipt["seq"]


class Reuse(NamedTuple):
    """A report, another with its `seq`, and the first again."""

    reports: list[Json]
    answers: list[str]
    stored: list[Json] | None
    """None if they could not be read back."""


class Fed(NamedTuple):
    """The times of the reports that a feed was given, its log of refusals, and what the cluster holds."""

    name: str
    times: list[int]
    refused: list[Json]
    stored: list[Json] | None
    """None if they could not be read back."""


class Call(NamedTuple):
    identity: str
    emergency: str
    asked: float
    answered: float
    outcome: str | None
    dated: bool = False


class Listing(NamedTuple):
    """A list of the emergencies."""

    asked: float
    answered: float
    reply: Json


class AlertList(NamedTuple):
    asked: float
    answered: float
    reply: Json
    closed_too: bool = False
    restored: bool = False
    """It was made on a restored cluster, and `asked` is when the backup began."""


@dataclass
class AlertStream:
    """A list, and all that one reader got from its cursor on."""

    reader: str
    started: float
    listed: list[Json]
    alerts: list[tuple[float, Json]] = field(default_factory=list)
    whole_at: float = 0
    """When a cursor last named no shard as missing."""


class AlertAction(NamedTuple):
    alert: str
    order: Json
    asked: float
    answered: float
    status: int
    after: Json | None

    def closes(self, alert: str) -> bool:
        return self.alert == alert and self.order["action"] == "close"


class Drill(NamedTuple):
    story: str
    identity: str
    began: float
    at: float
    finished: bool


class Planted(NamedTuple):
    """A passage through or past the zone or watch list with that `id`."""

    name: str
    id: str
    began: float


class Naming(NamedTuple):
    identity: str
    parts: dict[str, str]
    asked: float
    answered: float
    saved: bool


class Label(NamedTuple):
    """What a read called a drone."""

    read: str
    asked: float
    answered: float
    identity: str
    name: str | None
    callsign: str | None


class Search(NamedTuple):
    query: str
    limit: int
    asked: float
    answered: float
    reply: Json
    restored: bool = False
    """It was made on a restored cluster, and `asked` is when the backup began."""


class Playback(NamedTuple):
    box: Box
    span: tuple[int, int]
    asked: float
    reply: Json


@dataclass
class Record:
    posts: list[Post] = field(default_factory=list)
    streams: list[Stream] = field(default_factory=list)
    pictures: list[Picture] = field(default_factory=list)
    views: list[list[Update]] = field(default_factory=list)
    workers: set[tuple[int, int, int]] = field(default_factory=set)
    """Each shard, epoch and node that the cluster named together."""
    expired_ages_s: list[float] = field(default_factory=list)
    outages: list[tuple[float, float]] = field(default_factory=list)
    slowdowns: list[tuple[float, float, list[int]]] = field(default_factory=list)
    """From when to when which nodes were slow."""
    reports: dict[ObservationId, Json] = field(default_factory=dict)
    lookups: list[Lookup] = field(default_factory=list)
    read_backs: list[ReadBack] = field(default_factory=list)
    trails: dict[str, list[Json]] = field(default_factory=dict)
    """The replies to each request, in order."""
    failures: list[str] = field(default_factory=list)
    barred: list[tuple[float, str, int]] = field(default_factory=list)
    """The time, kind and status of each request that had to be turned away."""
    floods: list[Flood] = field(default_factory=list)
    marks: dict[tuple[str, int], Marks] = field(default_factory=dict)
    """By track and version, from the JSON streams."""
    viewed: set[tuple[str, Update, Marks]] = field(default_factory=set)
    """Each update that a view had, with the view's form."""
    calls: list[Call] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    alert_lists: list[AlertList] = field(default_factory=list)
    alert_streams: list[AlertStream] = field(default_factory=list)
    alert_actions: list[AlertAction] = field(default_factory=list)
    silences: set[str] = field(default_factory=set)
    """The alerts of silent sensors that the stored reports bear out."""
    archive_outages: list[tuple[float, float]] = field(default_factory=list)
    drills: list[Drill] = field(default_factory=list)
    passages: list[Planted] = field(default_factory=list)
    sector_facts: dict[str, float] = field(default_factory=dict)
    """When each was saved. None is ever undone."""
    sector_lists: list[tuple[float, set[str]]] = field(default_factory=list)
    """When each was asked for, and the facts that it showed."""
    namings: list[Naming] = field(default_factory=list)
    labels: set[Label] = field(default_factory=set)
    searches: list[Search] = field(default_factory=list)
    playbacks: list[Playback] = field(default_factory=list)
    corrections: list[Correction] = field(default_factory=list)
    reuses: list[Reuse] = field(default_factory=list)
    feeds: list[Fed] = field(default_factory=list)
    moves: list[tuple[float, Json]] = field(default_factory=list)
    """From each time on, the logs whose replicas were moving."""
    upgraded: float = 0
    """When a release before 0.5.0 stopped."""
    resumes: int = 0
    faults: int = 0
    cell_moves: int = 0

    def steady(self) -> list[tuple[float, Update]]:
        return [seen for stream in self.streams if stream.reader == "stream-steady" for seen in stream.updates]

    def in_outage(self, moment: float) -> bool:
        return any(began <= moment <= ended for began, ended in self.outages)


def load(folder: Path) -> Record:
    record = Record()
    known: dict[Update, Update] = {}
    for name, event in _events(folder):
        match event["event"]:
            case "post":
                record.posts.append(_post(event))
            case "start":
                record.streams.append(Stream(name, event["at"], shards=tuple(event.get("shards", ()))))
            case "batch":
                updates = map(_update, event["lines"])
                record.streams[-1].updates += [(event["at"], known.setdefault(u, u)) for u in updates]
                if name != "stream-binary":
                    record.marks |= {(line["track"], line["version"]): _marks(line) for line in event["lines"]}
            case "finish" if record.streams and record.streams[-1].reader == name:
                record.streams[-1].read_to_end = True
            case "resume":
                record.resumes += 1
            case "expired" if event["held"]:
                record.expired_ages_s.append(event["age_s"])
            case "snapshot":
                record.pictures.append(_picture(event, event["lines"], complete=True))
                _add_labels(record, event, event["lines"])
            case "view":
                add_view(record, event)
                _add_labels(record, event, event["lines"])
            case "call":
                answer = event["at"], event["outcome"], event.get("dated", False)
                record.calls.append(Call(event["identity"], event["emergency"], event["asked"], *answer))
            case "emergencies":
                record.listings.append(Listing(event["asked"], event["at"], event["lines"][0]))
            case "alerts":
                kind = event["closed_too"], event["restored"]
                record.alert_lists.append(AlertList(event["asked"], event["at"], event["lines"][0], *kind))
            case "alerts-start":
                record.alert_streams.append(AlertStream(name, event["at"], event["lines"]))
            case "alerts-batch":
                record.alert_streams[-1].alerts += [(event["at"], line) for line in event["lines"]]
                if event["whole"]:
                    record.alert_streams[-1].whole_at = event["at"]
            case "alert-action":
                result = event["at"], event["status"], next(iter(event["lines"]), None)
                record.alert_actions.append(AlertAction(event["alert"], event["order"], event["asked"], *result))
            case "silence":
                record.silences.add(event["alert"])
            case "archive-missing":
                record.archive_outages.append((event["began"], event["at"]))
            case "drill":
                record.drills.append(Drill(*map(event.__getitem__, Drill._fields)))
            case "passage":
                record.passages.append(Planted(*map(event.__getitem__, Planted._fields)))
            case "sector":
                record.sector_facts[event["fact"]] = event["at"]
            case "sectors":
                record.sector_lists.append((event["asked"], set(event["facts"])))
            case "naming":
                record.namings.append(Naming(event["identity"], event["parts"], event["asked"], event["at"], event["saved"]))
            case "search":
                reply = event["lines"][0]
                request = event["query"], event["limit"], event["asked"], event["at"]
                record.searches.append(Search(*request, reply, event["restored"]))
                _add_labels(record, event, reply["tracks"])
            case "playback":
                record.playbacks.append(Playback(Box(*event["box"]), event["span"], event["asked"], event["lines"][0]))
                # Playback gives the names that held at its end.
                end = event["span"][1] / 1000
                then = {"asked": min(event["asked"], end), "at": min(event["at"], end + CLOCK_SLACK_S)}
                _add_labels(record, event | then, event["lines"][0]["tracks"])
            case "cluster":
                record.workers |= {(s["id"], s["epoch"], s["worker"]) for s in event["lines"][0] if s.get("worker")}
            case "outage":
                record.outages.append((event["began"], event["ended"]))
            case "slowdown":
                record.slowdowns.append((event["began"], event["ended"], event["nodes"]))
            case "reports":
                record.reports |= {(line["sensor"], line["seq"]): line for line in event["lines"]}
            case "lookup":
                found = next(map(_update, event["lines"]), None)
                record.lookups.append(Lookup(event["track"], event["asked"], event["at"], found))
                _add_labels(record, event, event["lines"])
            case "observations":
                asked = event["saved_by"], Box(*event["box"]), event["span"]
                record.read_backs.append(ReadBack(*asked, event["lines"], event.get("only", {})))
            case "barred":
                record.barred.append((event["at"], event["what"], event["status"]))
            case "trail":
                record.trails.setdefault(event["path"], []).append(event["lines"][0])
            case "failure":
                record.failures.append(event["what"])
            case "flood":
                record.floods.append(Flood(*map(event.__getitem__, Flood._fields)))
            case "correction":
                record.corrections.append(Correction(*map(event.__getitem__, Correction._fields)))
            case "reuse":
                record.reuses.append(Reuse(event["reports"], event["answers"], event["lines"] if event["read"] else None))
            case "fed":
                stored = event["lines"] if event["read"] else None
                record.feeds.append(Fed(event["name"], event["times"], event["refused"], stored))
            case "replicas":
                record.moves.append((event["at"], event["moves"]))
            case "upgraded":
                record.upgraded = event["at"]
            case "fault":
                record.faults += 1
            case "moves":
                record.cell_moves += event["done"]
    return record


def _events(folder: Path) -> Iterator[tuple[str, Json]]:
    for path in sorted(folder.glob("*.jsonl")):
        with path.open("rb") as file:
            for line in file:
                yield path.stem, json.loads(line)


def _post(event: Json) -> Post:
    rows = [Row((sys.intern(name), seq), ms / 1000, source, valid) for name, seq, ms, source, valid in event["rows"]]
    reply: Json = event["lines"][0] if event["lines"] else {"saved": 0, "refused": []}
    refused = {refusal["line"]: refusal["reason"] for refusal in reply["refused"]}
    return Post(event["sent"], event["at"], event["status"], rows, reply["saved"], refused)


def _update(line: Json) -> Update:
    applied = tuple(sorted((sys.intern(name), seq) for name, seqs in line.get("applied", {}).items() for seq in seqs))
    needed = (line[name] for name in ("track", "version", "status", "shard", "epoch"))
    track, version, status, shard, epoch = needed
    place = (line["lat"], line["lon"]) if status == "live" else (line.get("lat", 0), line.get("lon", 0))
    return Update(track, version, status, shard, epoch, line.get("time"), *place, line.get("into"), applied)


def _marks(line: Json) -> Marks:
    return Marks(line.get("identity"), line.get("emergency"), line.get("unconfirmed", False))


def _add_labels(record: Record, event: Json, lines: list[Json]) -> None:
    read = "binary view" if event.get("binary") else event["event"]
    for line in lines:
        if line.get("identity", "").startswith(DRONE_PREFIX):
            record.labels.add(Label(read, event["asked"], event["at"], line["identity"], line.get("name"), line.get("callsign")))


def _picture(event: Json, lines: list[Json], complete: bool) -> Picture:
    return Picture(event["asked"], event["at"], Box(*event["box"]), [_update(line) for line in lines], complete)


def add_view(record: Record, event: Json) -> None:
    lines, form = event["lines"], "binary" if event.get("binary") else "JSON"
    record.views.append([_update(line) for line in lines if "version" in line])
    record.viewed |= {(form, _update(line), _marks(line)) for line in lines if "version" in line}
    ends = [k for k, line in enumerate(lines) if "frame" in line]
    screen: dict[str, Json] = {}
    for start, end in pairwise([-1, *ends]):
        frame, changes = lines[end], lines[start + 1 : end]
        screen = ({} if frame.get("whole") else screen) | {line["track"]: line for line in changes}
        complete = not frame.get("stale_shards")
        if end == ends[0]:
            record.pictures.append(_picture(event, changes, complete))
        elif end == ends[-1]:
            # It must have all that was published by the time that it states.
            as_of = max(event["asked"], min(frame["frame"] / 1000, event["at"]) - CLOCK_SLACK_S)
            shown = [line for line in screen.values() if "version" in line]
            record.pictures.append(_picture(event | {"asked": as_of}, shown, complete))
