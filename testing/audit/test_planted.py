"""Plants each kind of breach in a sound record, and expects the judges to name it."""

import struct
import unittest
from collections.abc import Callable

from audit.binary_view import BinaryView
from audit.clients.reader import is_kept
from audit.clients.trespasser import PASSAGE_S
from audit.geo import Box
from audit.judges.evidence import Evidence
from audit.record import AlertAction, AlertList, AlertStream, Drill, Planted
from audit.record import Call, Correction, Fed, Flood, Json, Label, Listing, Lookup, Marks, Naming, Picture, Playback, Post
from audit.record import ReadBack, Record, Reuse, Row, Search, Stream, Update, add_view
from audit.verdict import PROMISES

SECONDS = 30
HERE = Box(-1, -1, 1, 1)
SHIP = "mmsi:240000001"
SILENT_RADAR = {"on": "sensor", "sensor": "radar", "raised": 40_000}
UNHEARD = SILENT_RADAR | {"sensor": "sonar"}


def update(second: int) -> Update:
    return Update("a", second + 1, "live", 0, 1 if second < 20 else 2, second * 1000, applied=(("radar", second),))


def post(second: int, sent: float | None = None, refused: str | None = None) -> Post:
    at = second if sent is None else sent
    row = Row(("radar", second), second, "scene/0", valid=True)
    return Post(at, at + 0.1, 200, [row], 0 if refused else 1, {1: refused} if refused else {})


def report(second: int) -> Json:
    return {"sensor": "radar", "seq": second, "time": second * 1000, "lat": 0.5, "lon": 0.5, "err_m": 7.3}


def sound_record() -> Record:
    """One ship, reported each second, with a change of worker at 20 s."""
    updates = [(second + 0.2, update(second)) for second in range(SECONDS)]
    return Record(
        posts=[*map(post, range(SECONDS)), post(3, sent=50), post(40, sent=80, refused="late")],
        streams=[Stream(name, -1, list(updates), read_to_end=True) for name in ("stream-steady", "stream-roaming")],
        pictures=[Picture(10.5, 10.6, HERE, [update(10)], complete=True)],
        views=[[update(10), update(12)]],
        workers={(0, 1, 1), (0, 2, 2)},
        expired_ages_s=[95],
        reports={("radar", second): report(second) for second in (*range(SECONDS), 40)},
        lookups=[Lookup("a", 10.5, 10.6, update(11)._replace(applied=()))],
        read_backs=[ReadBack(9.5, HERE, (5000, 40_000), [report(second) | {"track": "a"} for second in range(5, 10)])],
        trails={"a": [{"trail": [[1, 2]]}, {"trail": [[1, 2]]}]},
        barred=[(5, "a token just revoked", 401)],
        marks={("a", second + 1): Marks(SHIP) for second in range(SECONDS)},
        upgraded=-1,
    )


def rewrite(record: Record, second: int, new: Update, streams: int = 2) -> None:
    for stream in record.streams[:streams]:
        stream.updates[second] = (second + 0.2, new)


def show(record: Record, *tracks: Update) -> None:
    record.pictures[0].tracks[:] = tracks


def delay(record: Record) -> None:
    record.streams[0].updates[-1] = (SECONDS + 3, update(SECONDS - 1))


def double(record: Record, seconds: int = 11) -> None:
    row = Row(("ais", 0), 12, "scene/0", valid=True)
    record.posts.append(Post(12, 12.1, 200, [row], 1, {}))
    for stream in record.streams:
        stream.updates += [(12.2, Update("b", 1, "live", 1, 1, applied=(row.id,)))]
        stream.updates += [(12.7 + seconds, Update("b", 2, "merged", 1, 1, into="a"))]
        stream.updates.sort(key=lambda seen: seen[0])


def look_up(record: Record, found: Update | None) -> None:
    record.lookups.append(Lookup("a", 10.7, 10.8, found and found._replace(applied=())))


def slow_node(record: Record, slow: int) -> None:
    """Only the reader at node 1 lags."""
    updates = record.streams[0].updates
    record.streams += [Stream("stream-node-1", -1, [(at + 4, u) for at, u in updates]), Stream("stream-node-3", -1, updates)]
    record.slowdowns.append((5, 8, [slow]))


def wake_old_worker(record: Record) -> None:
    """On a stream that never sees the new epoch, so that no epoch goes down."""
    record.posts.append(post(35))
    record.streams.append(Stream("woken", 34, [(35.2, Update("c", 1, "live", 0, 1, applied=(("radar", 35),)))]))


def flood(record: Record, *posts: Post) -> None:
    record.floods.append(Flood(25, 30, []))
    record.posts += posts


def slow_flood(record: Record) -> None:
    flood(record)
    delay(record)


def distress(record: Record, second: int, *posts: Post) -> None:
    record.reports["radar", second]["emergency"] = "sart"
    record.posts += posts


def end_and_undo(record: Record, back_at: float = 33, undo_status: int = 200) -> None:
    """The ship's track is ended at 30 s, and that is undone at 32 s. It is then shown under a new id."""
    receipts = [{"sensor": "correction:1:a", "seq": seq, "time": 100_000} for seq in (1, 2)]
    record.corrections += [
        Correction({"action": "end", "track": "a"}, 30, 30.1, 200, receipts[0], {"status": "ended"}),
        Correction({"action": "undo", "track": "a"}, 32, 32.1, undo_status, receipts[1], {"status": "ended"}),
    ]
    record.posts.append(post(31, sent=back_at - 0.2))
    for stream in record.streams:
        stream.updates += [
            (30.1, Update("a", 31, "ended", 0, 2, applied=(("correction:1:a", 1),))),
            (back_at, Update("b", 1, "live", 0, 2, applied=(("correction:1:a", 2), ("radar", 31)))),
            (60, Update("b", 2, "live", 0, 2)),
        ]


def correct(record: Record, status: int, time: int = 100_000) -> None:
    receipt = {"sensor": "correction:1:a", "seq": 1, "time": time}
    record.corrections.append(Correction({"action": "end", "track": "a"}, 6, 6.1, status, receipt, {"status": "live"}))


def reuse(record: Record, *answers: str) -> None:
    record.reuses.append(Reuse([report(1), report(1) | {"lat": 0.6}, report(1)], list(answers), [report(1) | {"track": "a"}]))


def feed(record: Record, stored: int, refused_at: int | None = None) -> None:
    refused = [{"at": refused_at, "reason": "late", "observation": report(1)}] if refused_at else []
    record.feeds.append(Fed("feed", [1000], refused, [report(1)] * stored))


def alarm(record: Record, seconds: range = range(10, SECONDS)) -> Record:
    """The ship signals at 10 s, and the streams show that in these seconds."""
    record.reports["radar", 10] |= {"identity": SHIP, "emergency": "distress"}
    record.marks |= {("a", second + 1): Marks(SHIP, "distress") for second in seconds}
    return record


def list_emergencies(record: Record, at: float, listed: bool, **reply: object) -> None:
    entries = [{"track": "a", "identity": SHIP}] * listed
    whole = {"count": len(entries), "emergencies": entries, "unplaced": [], "missing_shards": []}
    record.listings.append(Listing(at, at + 0.1, whole | reply))


def call(record: Record, at: float, listed: bool, **reply: object) -> None:
    """A call at 1 s is cancelled at 20 s."""
    record.calls += [Call(SHIP, "distress", 1, 1.1, "listed"), Call(SHIP, "cancelled", 20, 20.1, "over")]
    list_emergencies(record, at, listed, **reply)


def alert(number: int, **changes: object) -> Json:
    """It is raised, then acknowledged with a note, and then changes once more."""
    fields: Json = {"alert": "x", "version": number, "priority": "emergency", "identity": SHIP, "active": True}
    fields |= {"notes": [], "closed": False}
    if number > 1:
        fields |= {"acknowledged": {"by": "desk", "time": 3000}, "notes": [{"text": "seen"}]}
    return fields | changes


def alerted(record: Record, *streamed: Json, listed: list[Json] | None = None, status: int = 200, delay_s: float = 0) -> None:
    """A call at 1 s is acknowledged at 3 s, and listed at 10 s."""
    record.calls.append(Call(SHIP, "distress", 1, 1.1, "listed"))
    lines = [(delay_s + 2 + k, line) for k, line in enumerate(streamed or (alert(1), alert(2), alert(3)))]
    record.alert_streams.append(AlertStream("roaming", 0, [], lines, whole_at=30))
    record.alert_lists.append(AlertList(0, 0.1, {"alerts": [], "missing_shards": []}))
    record.alert_lists.append(AlertList(10, 10.1, {"alerts": [lines[-1][1]] if listed is None else listed, "missing_shards": []}))
    order = {"action": "acknowledge", "version": 1, "note": "seen"}
    record.alert_actions.append(AlertAction("x", order, delay_s + 2.5, delay_s + 3, status, alert(2) if status == 200 else None))


def trespass(record: Record, name: str, alerts: int, at: float = 17, active: bool = False) -> None:
    """A whole passage from second 0 on."""
    record.passages.append(Planted(name, "z", 0))
    for second in range(PASSAGE_S):
        row = Row(("ais", second), second, "z/0", valid=True)
        record.posts.append(Post(second, second + 0.1, 200, [row], 1, {}))
        for stream in record.streams:
            stream.updates.append((second + 0.2, Update("t", second + 1, "live", 1, 1, second * 1000, 9, applied=(row.id,))))
    lines = [(at, alert(1, alert=str(id), on="enter", zone="z", priority="alarm", active=active)) for id in range(alerts)]
    record.alert_streams.append(AlertStream("roaming", 0, [], lines, whole_at=60))


def list_sectors(record: Record, asked: float) -> None:
    record.sector_facts["north is drawn"] = 5
    record.sector_lists.append((asked, set()))


def ignore_an_action(record: Record) -> None:
    alerted(record)
    record.alert_actions.append(AlertAction("x", {"action": "note", "version": 3, "note": "more"}, 11, 11.1, 200, alert(3)))


def drill(record: Record, story: str, last_kind: str = "distress", finished: bool = True, twice: bool = False) -> None:
    versions = [alert(1, emergency="distress"), alert(2, emergency="distress"), alert(3, emergency=last_kind)]
    versions += [alert(1, alert="y", emergency="distress")] if twice else []
    record.alert_streams.append(AlertStream("roaming", 0, [], [(2.0 + k, one) for k, one in enumerate(versions)], whole_at=30))
    record.drills.append(Drill(story, SHIP, 1, 200, finished))


def signal_a_lesser_kind(record: Record, sounds: bool) -> None:
    last = alert(3, emergency="distress", notes=[{"text": "seen"}, {"text": "The emergency is also squawk_7600."}])
    if sounds:
        del last["acknowledged"]
    alerted(record, alert(1, emergency="distress"), alert(2, emergency="distress"), last)
    record.alert_actions.clear()
    record.drills.append(Drill("lesser_kind", SHIP, 1, 200, True))


def lose_a_call(record: Record) -> None:
    alerted(record)
    record.calls.append(Call("mmsi:240000002", "distress", 1, 1.1, "listed"))


def rename(record: Record, name: str | None, callsign: str | None = "SVQ", at: float = 20, saved: bool = True) -> None:
    """The ship is named at 1 s and renamed at 10 s, and then a read shows this."""
    record.namings.append(Naming(SHIP, {"name": "ARGO", "callsign": "SVQ"}, 1, 1.1, saved=True))
    record.namings.append(Naming(SHIP, {"name": "THETIS"}, 10, 10.1, saved))
    record.labels.add(Label("snapshot", at, at + 0.1, SHIP, name, callsign))


def name_early(record: Record, read: str, name: str) -> None:
    rename(record, "THETIS")
    record.labels.add(Label(read, 0.1, 0.2, SHIP, name, None))


def forget_name(record: Record, renamings: int) -> None:
    rename(record, "THETIS")
    record.namings += [Naming(SHIP, {"name": f"N{turn}"}, 30 + turn, 30.1 + turn, saved=True) for turn in range(renamings)]
    record.labels.add(Label("playback", 20, 20.1, SHIP, None, "SVQ"))


def search(record: Record, query: str, *changes: Json, at: float = 20.5, **reply: object) -> None:
    line = {"track": "a", "version": 21, "status": "live", "identity": SHIP, "name": "THETIS"}
    rename(record, "THETIS")
    record.searches.append(Search(query, 20, at, at + 0.1, {"tracks": [line | change for change in changes], **reply}))


def search_for_the_ended(record: Record, *changes: Json) -> None:
    rewrite(record, 29, update(29)._replace(status="ended"))
    search(record, "0000", *changes, at=40)


def play_back(record: Record, *changes: Json, box: Box = HERE) -> None:
    line = {"track": "a", "shown": [{"from": 0, "to": 25_000}], "points": [[at, 0, 0, 0, 0, None] for at in (0, 20_000)]}
    record.playbacks.append(Playback(box, (0, 25_000), 40, {"step_ms": 1000, "tracks": [line | change for change in changes]}))


def play_back_an_alarm(record: Record, start_ms: int) -> None:
    play_back(alarm(record), {"emergencies": [{"from": start_ms, "to": 25_000}]})


def binary_frame(second: int, full: bool, track: int = 0xA, north: int = 0, flags: int = 0, identity: str = SHIP) -> bytes:
    head = struct.pack("<BBqq", 1, 1 if full else 2, second * 1000, second * 1000) + b"\0\0"
    binding = struct.pack("<BQ4B", 2, track, 0, 0, 1, len(identity)) + identity.encode() + b"\0\0" if full else b"\1"
    return head + b"\1\0\0" + binding + struct.pack("<BBHH4B", second + 1, 0, north, 0, 0, 0, 0, flags) + b"\0"


def view(record: Record, *frames: bytes) -> None:
    decoder = BinaryView()
    lines = [line for frame in frames for line in decoder.lines(frame)]
    add_view(record, {"asked": 10.5, "at": 16, "box": HERE, "binary": True, "lines": lines})


def empty_frame(second: int, sections: bytes = b"") -> bytes:
    return struct.pack("<BBqq", 1, 2, second * 1000, second * 1000) + b"\0\0" + sections


def identify(record: Record, kept_until: int) -> None:
    order = {"action": "identify", "track": "a", "identity": "mmsi:260000001"}
    record.corrections.append(Correction(order, 20, 20.3, 200, {"sensor": "correction:1:a", "seq": 1, "time": 100_000}, order))
    rewrite(record, 20, update(20)._replace(applied=(("correction:1:a", 1), ("radar", 20))))
    record.marks |= {("a", second + 1): Marks(order["identity"]) for second in range(20, kept_until)}


def merge_and_undo(record: Record, back_at: float) -> None:
    end_and_undo(record, back_at)
    order = {"action": "merge", "track": "a", "into": "c"}
    record.corrections[0] = record.corrections[0]._replace(order=order, after={"status": "merged", "into": "c"})


PLANTS: dict[str, Callable[[Record], object]] = {
    "lost": lambda r: r.posts.append(post(35)),
    "applied twice": lambda r: rewrite(r, 5, update(5)._replace(applied=(("radar", 4), ("radar", 5)))),
    "refused but applied": lambda r: rewrite(r, 5, update(5)._replace(applied=(("radar", 5), ("radar", 40)))),
    "invented": lambda r: r.posts.pop(7),
    "missing from a stream": lambda r: r.streams[1].updates.pop(),
    "version did not rise": lambda r: r.streams[1].updates.insert(6, (5.3, update(5))),
    "update skipped": lambda r: r.streams[1].updates.pop(5),
    "shard not asked for": lambda r: r.streams.append(Stream("narrow", 4, [(5.2, update(5))], shards=(1,))),
    "updated after its end": lambda r: rewrite(r, 5, update(5)._replace(status="ended")),
    "merged into nothing": lambda r: rewrite(r, 29, update(29)._replace(status="merged")),
    "version did not rise in a view": lambda r: r.views[0].append(update(11)),
    "cursor expired early": lambda r: r.expired_ages_s.append(55),
    "stale read": lambda r: show(r, update(9)),
    "read lacks a live track": show,
    "track listed twice in a read": lambda r: show(r, update(10), update(10)),
    "read shows what it should not": lambda r: show(r, update(10)._replace(lat=2)),
    "slow": delay,
    "lines unaccounted for": lambda r: r.posts.append(post(3)._replace(saved=0)),
    "repeat refused": lambda r: r.posts.append(post(3, sent=55, refused="late")),
    "saved what it should refuse": lambda r: r.posts.append(post(41, sent=80)),
    "untrue refusal": lambda r: r.posts.append(post(41, sent=60, refused="late")),
    "shown twice": double,
    "epoch went down": lambda r: rewrite(r, 21, update(21)._replace(epoch=1)),
    "two updates with one version": lambda r: rewrite(r, 5, update(5)._replace(lat=0.1), streams=1),
    "two workers in one epoch": lambda r: r.workers.add((0, 2, 3)),
    "replaced worker published": wake_old_worker,
    "read by id went back": lambda r: look_up(r, update(10)),
    "read by id differs": lambda r: look_up(r, update(11)._replace(lat=0.1)),
    "shown track not found": lambda r: look_up(r, None),
    "not read back": lambda r: r.read_backs[0].lines.pop(),
    "read back twice": lambda r: r.read_backs[0].lines.append(report(9)),
    "read back out of order": lambda r: r.read_backs[0].lines.reverse(),
    "read back but never sent": lambda r: r.read_backs[0].lines.append(report(39)),
    "read back but not saved": lambda r: r.read_backs[0].lines.append(report(40)),
    "read back but not asked for": lambda r: r.read_backs[0].lines.insert(0, report(4)),
    "read back with another track": lambda r: r.read_backs[0].lines[0].update(track="b"),
    "read back changed": lambda r: r.read_backs[0].lines[0].update(err_m=7.31),
    "read back without its track": lambda r: r.read_backs[0].lines[0].pop("track"),
    "served what it should bar": lambda r: r.barred.append((5, "a token just revoked", 200)),
    "trail changed": lambda r: r.trails["a"].append({"trail": []}),
    "slow in a flood": slow_flood,
    "unanswered in a flood": lambda r: flood(r, post(26)._replace(status=0)),
    "distress refused": lambda r: distress(r, 40, post(40)._replace(status=429)),
    "distress not shown": lambda r: distress(r, 5),
    "correction not shown": lambda r: correct(r, 200),
    "correction lost": lambda r: correct(r, 200),
    "correction not read back": lambda r: correct(r, 200, time=6000),
    "correction refused for no reason": lambda r: correct(r, 404),
    "ended object came back": lambda r: end_and_undo(r, back_at=31.5),
    "undo showed nothing": lambda r: end_and_undo(r, back_at=50),
    "undo refused": lambda r: end_and_undo(r, undo_status=404),
    "untrue answer to a reused seq": lambda r: reuse(r, "saved", "saved", "saved"),
    "repeat refused after a reused seq": lambda r: reuse(r, "saved", "invalid", "invalid"),
    "lost by a feed": lambda r: feed(r, 0),
    "fed twice": lambda r: feed(r, 2),
    "untrue refusal by a feed": lambda r: feed(r, 0, refused_at=9000),
    "step failed": lambda r: r.failures.append("restore"),
    "store not readable": lambda r: r.reuses.append(Reuse([report(1)] * 3, ["saved"] * 3, None)),
    "store not readable, of a feed": lambda r: r.feeds.append(Fed("feed", [], [], None)),
    "alarm not listed": lambda r: list_emergencies(alarm(r), 16, listed=False),
    "alarm not listed, of a call": lambda r: call(r, 10, listed=False),
    "alarm outlived its cancellation": lambda r: call(r, 26, listed=True),
    "emergencies miscounted": lambda r: call(r, 10, listed=True, count=2),
    "alarm dropped": lambda r: alarm(r, range(10, 25)),
    "alarm dropped, with its track": lambda r: rewrite(alarm(r), 29, update(29)._replace(status="ended")),
    "false alarm": lambda r: r.marks.update({("a", 5): Marks(SHIP, "sart")}),
    "alarm not listed, after a quarter of an hour": lambda r: list_emergencies(alarm(r), 1200, listed=False),
    "two alerts share a version": lambda r: alerted(r, listed=[alert(3, track="b")]),
    "alert's version did not rise": lambda r: alerted(r, alert(1), alert(2), alert(2)),
    "alert's version skipped": lambda r: alerted(r, alert(1), alert(3)),
    "alert's version skipped, the last": lambda r: alerted(r, listed=[alert(4)]),
    "alert listed twice": lambda r: alerted(r, listed=[alert(3), alert(3)]),
    "stale alert read": lambda r: alerted(r, listed=[alert(2)]),
    "alert vanished": lambda r: alerted(r, listed=[]),
    "action refused for no reason": lambda r: alerted(r, status=404),
    "action not shown": ignore_an_action,
    "closed alert changed": lambda r: alerted(r, alert(1), alert(2), alert(3, closed=True), alert(4)),
    "acknowledgement lost": lambda r: alerted(r, alert(1), alert(2), alert(3, acknowledged={"by": "other", "time": 4000})),
    "note lost": lambda r: alerted(r, alert(1), alert(2), alert(3, notes=[])),
    "note added twice": lambda r: alerted(r, alert(1), alert(2), alert(3, notes=[{"text": "seen"}] * 2)),
    "alert closed by nobody": lambda r: alerted(r, alert(1), alert(2), alert(3, closed=True)),
    "alert inactive with no cancellation": lambda r: alerted(r, alert(1), alert(2), alert(3, active=False)),
    "false alert": lambda r: alerted(r, listed=[alert(3), alert(1, alert="y", identity="mmsi:240000002")]),
    "false alert, of a sensor": lambda r: alerted(r, listed=[alert(3), alert(1, alert="y", **SILENT_RADAR)]),
    "false alert, of a sensor never heard": lambda r: alerted(r, listed=[alert(3), alert(1, alert="y", **UNHEARD)]),
    "false alert, of the archive": lambda r: alerted(r, listed=[alert(3), alert(1, alert="y", on="archive", raised=1)]),
    "no alert for a missing archive": lambda r: r.archive_outages.append((1, 20)),
    "two alerts for one call": lambda r: alerted(r, listed=[alert(3), alert(1, alert="y")]),
    "call with no alert": lose_a_call,
    "alert late": lambda r: alerted(r, delay_s=3),
    "shelving lost": lambda r: alerted(r, alert(1), alert(2), alert(3, shelved={"by": "north"}), alert(4)),
    "near miss with an alert": lambda r: trespass(r, "pass by", 1),
    "two alerts for one event": lambda r: trespass(r, "enter", 2),
    "event with no alert": lambda r: trespass(r, "enter", 0),
    "event's alert late": lambda r: trespass(r, "enter", 1, at=22),
    "event's alert is wrong": lambda r: trespass(r, "enter", 1, active=True),
    "stale list of sectors": lambda r: list_sectors(r, 6),
    "drill left other alerts": lambda r: drill(r, "call_after_a_close"),
    "drill left other alerts, an active one": lambda r: drill(r, "cancel_first"),
    "drill left other alerts, too many": lambda r: drill(r, "change_kind", twice=True),
    "drill never finished": lambda r: drill(r, "fly", finished=False),
    "acknowledgement outlived its kind of emergency": lambda r: drill(r, "change_kind", last_kind="epirb"),
    "acknowledgement outlived its kind of emergency, with a lesser one": lambda r: signal_a_lesser_kind(r, False),
    "old name shown": lambda r: rename(r, "ARGO"),
    "name lost": lambda r: rename(r, "THETIS", callsign=None),
    "name invented": lambda r: rename(r, "THETIS", at=5),
    "name invented, a first one too early": lambda r: name_early(r, "snapshot", "ARGO"),
    "name invented, a second one too early in playback": lambda r: name_early(r, "playback", "THETIS"),
    "name lost, in playback after many renamings": lambda r: forget_name(r, 50),
    "not found": lambda r: search(r, "2400"),
    "not found, by name": lambda r: search(r, "heti"),
    "not found, by id": lambda r: search(r, "a"),
    "not found, once ended": search_for_the_ended,
    "found twice": lambda r: search(r, SHIP, {}, {}),
    "found what does not match": lambda r: search(r, "argo", {}),
    "stale search": lambda r: search(r, SHIP, {"version": 20}),
    "ended track found before a live one": lambda r: search(r, SHIP, {"track": "b", "status": "ended"}, {}),
    "playback lacks a track": play_back,
    "playback lacks a track, for a while": lambda r: play_back(r, {"shown": [{"from": 0, "to": 20_000}]}),
    "playback shows what was not there": lambda r: play_back(r, {}, box=Box(2, 2, 3, 3)),
    "playback shows what was not there, ever": lambda r: play_back(r, {}, {"track": "b"}),
    "playback lacks an emergency": lambda r: play_back_an_alarm(r, 15_000),
    "playback invents an emergency": lambda r: play_back_an_alarm(r, 5000),
    "played back twice": lambda r: play_back(r, {}, {}),
    "playback's points out of step": lambda r: play_back(r, {"points": [[5100, 0, 0, 0], [5900, 0, 0, 0]]}),
    "playback misplaces a track": lambda r: play_back(r, {"points": [[5000, 0.01, 0, 0]]}),
    "view differs": lambda r: view(r, binary_frame(10, True, north=2)),
    "view has another identity": lambda r: view(r, binary_frame(10, True, identity="")),
    "view misstates distress": lambda r: view(alarm(r), binary_frame(10, True)),
    "view misstates distress, by inventing it": lambda r: view(r, binary_frame(10, True, flags=8)),
    "view shows what was never published": lambda r: view(r, binary_frame(10, True, track=0xB)),
    "version did not rise in a view, binary": lambda r: view(r, binary_frame(10, True), binary_frame(10, False)),
    "stale read, in a view's last frame": lambda r: view(r, binary_frame(10, True), empty_frame(15)),
    "read lacks a live track, that a view called gone": lambda r: view(
        r, binary_frame(10, True), empty_frame(11, struct.pack("<BQB", 3, 0xA, 0))
    ),
    "casualty removed": lambda r: end_and_undo(alarm(r)),
    "corrected identity not kept": lambda r: identify(r, kept_until=25),
    "correction invented": lambda r: rewrite(r, 5, update(5)._replace(applied=(("correction:1:a", 1), ("radar", 5)))),
    "undo showed nothing, after a merge": lambda r: merge_and_undo(r, back_at=50),
}
"""By the breach's name. What follows a comma tells plants of one breach apart."""

SOUND: dict[str, Callable[[Record], object]] = {
    "an alarm in a flood": lambda r: flood(alarm(r)),
    "a listed call": lambda r: call(r, 10, listed=True),
    "a cancelled call": lambda r: call(r, 26, listed=False),
    "a list that says that it lacks a shard": lambda r: call(r, 10, listed=False, missing_shards=[0]),
    "a new name": lambda r: rename(r, "THETIS"),
    "an old name, if the new one got no answer": lambda r: rename(r, "ARGO", saved=False),
    "a new name that got no answer": lambda r: rename(r, "THETIS", saved=False),
    "a first name in a playback of the time before": lambda r: name_early(r, "playback", "ARGO"),
    "a search": lambda r: search(r, "heti", {}),
    "a search for an old name": lambda r: search(r, "argo"),
    "a search that says that it lacks a shard": lambda r: search(r, SHIP, missing_shards=[0]),
    "a search for an ended track": lambda r: search_for_the_ended(r, {"version": 30, "status": "ended"}),
    "a hidden track after an ended one": lambda r: search(
        r, SHIP, {}, {"track": "b", "status": "ended"}, {"track": "c", "status": "tentative"}
    ),
    "an acknowledged alert": alerted,
    "an event with its alert": lambda r: trespass(r, "enter", 1),
    "a near miss": lambda r: trespass(r, "pass by", 0),
    "a list of sectors from before a change": lambda r: list_sectors(r, 4),
    "a lesser kind of emergency that sounds": lambda r: signal_a_lesser_kind(r, True),
    "a drill": lambda r: drill(r, "fly"),
    "a playback": lambda r: play_back(r, {}),
    "a playback of empty water": lambda r: play_back(r, box=Box(2, 2, 3, 3)),
    "a playback of an alarm": lambda r: play_back_an_alarm(r, 10_000),
    "a binary view": lambda r: view(r, binary_frame(10, True), binary_frame(14, False), empty_frame(15)),
    "a binary view of an alarm": lambda r: view(alarm(r), binary_frame(10, True, flags=8)),
    "a corrected identity": lambda r: identify(r, kept_until=SECONDS),
    "a ship that comes back from a merge by itself": lambda r: merge_and_undo(r, back_at=31.5),
}


def breaches(record: Record) -> set[str]:
    evidence = Evidence(record)
    return {breach.kind for judge in PROMISES.values() for breach in judge(evidence)}


class PlantedBreachTest(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual(set(), breaches(sound_record()))

    def test_sound_floods_corrections_reused_seqs_and_feeds_pass(self) -> None:
        record = sound_record()
        flood(record)
        end_and_undo(record)
        reuse(record, "saved", "invalid", "saved")
        feed(record, 1)
        feed(record, 0, refused_at=32_000)
        self.assertEqual(set(), breaches(record))

    def test_an_id_is_listed_twice_only_if_two_reports_were_saved_under_it(self) -> None:
        for answer, expected in (("saved", set()), ("invalid", {"applied twice"})):
            record = sound_record()
            record.reuses.append(Reuse([report(99), report(99) | {"lat": 0.6}, report(99)], ["saved", answer, "saved"], None))
            for second in (5, 6):
                rewrite(record, second, update(second)._replace(applied=(("radar", second), ("radar", 99))))
            self.assertEqual(expected, breaches(record) - {"invented", "store not readable"})

    def test_a_short_duplicate_passes(self) -> None:
        record = sound_record()
        double(record, seconds=9)
        self.assertEqual(set(), breaches(record))

    def test_only_the_reader_at_a_slow_node_may_lag(self) -> None:
        for slow, expected in ((1, set()), (2, {"slow"})):
            record = sound_record()
            slow_node(record, slow)
            self.assertEqual(expected, breaches(record))

    def test_a_read_by_track_holds_that_track_and_no_other(self) -> None:
        for track, lines, expected in (("a", 5, set()), ("a", 4, {"not read back"}), ("b", 5, {"read back but not asked for"})):
            record = sound_record()
            read = record.read_backs[0]
            record.read_backs[0] = read._replace(lines=read.lines[:lines], only={"track": track})
            self.assertEqual(expected, breaches(record))

    def test_the_sound_twins_of_the_plants_pass(self) -> None:
        for what, add in SOUND.items():
            with self.subTest(what):
                record = sound_record()
                add(record)
                self.assertEqual(set(), breaches(record))

    def test_each_planted_breach_is_named(self) -> None:
        for kind, plant in PLANTS.items():
            with self.subTest(kind):
                record = sound_record()
                plant(record)
                self.assertIn(kind.partition(",")[0], breaches(record))


class SampleTest(unittest.TestCase):
    def test_a_small_share_of_the_storm_is_kept_whatever_its_ids_begin_with(self) -> None:
        for first in 0x7F0000000000, 0x77317F000000, 0x123456000000:
            lines = [b'{"track":"%x","lat":35.1}' % (first + (number << 12)) for number in range(20_000)]
            self.assertAlmostEqual(sum(map(is_kept, lines)) / len(lines), 1 / 256, delta=0.002)
        self.assertTrue(is_kept(b'{"track":"1","lat":-5.1}') and is_kept(b'{"cursor":"a"}'))
