"""Plants each kind of breach in a sound record, and expects the judges to name it."""

import unittest
from collections.abc import Callable

from audit.clients.reader import is_kept
from audit.geo import Box
from audit.judges.evidence import Evidence
from audit.record import Correction, Fed, Flood, Json, Lookup, Picture, Post, ReadBack, Record, Reuse, Row, Stream, Update
from audit.verdict import PROMISES

SECONDS = 30
HERE = Box(-1, -1, 1, 1)


def update(second: int) -> Update:
    return Update("a", second + 1, "live", 0, 1 if second < 20 else 2, applied=(("radar", second),))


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
        distress(record, 29)
        record.alarms.add(("a", 30))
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
            self.assertEqual(expected, breaches(record) - {"invented"})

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

    def test_each_planted_breach_is_named(self) -> None:
        for kind, plant in PLANTS.items():
            with self.subTest(kind):
                record = sound_record()
                plant(record)
                self.assertIn(kind, breaches(record))


class SampleTest(unittest.TestCase):
    def test_a_small_share_of_the_storm_is_kept_whatever_its_ids_begin_with(self) -> None:
        for first in 0x7F0000000000, 0x77317F000000, 0x123456000000:
            lines = [b'{"track":"%x","lat":35.1}' % (first + (number << 12)) for number in range(20_000)]
            self.assertAlmostEqual(sum(map(is_kept, lines)) / len(lines), 1 / 256, delta=0.002)
        self.assertTrue(is_kept(b'{"track":"1","lat":-5.1}') and is_kept(b'{"cursor":"a"}'))
