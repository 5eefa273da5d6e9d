package harborwatch.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares playback with a record of what screens showed. */
final class PlaybackTest {
    private static final long START = 1_799_100_000_000L;

    private static final Bbox OVERFLOWN = Bbox.ofDegrees(22.999, 38.99, 23.001, 39.01);

    private OneNode node = new OneNode(Retention.DEFAULT);
    private int second;

    private record Seen(Status status, Emergency emergency, double lon) {}

    /** It reports so seldom that each report is a point, and then the tracker's rules for silence apply. */
    private final class Ship {
        final long id;
        int shard;
        long version;
        int flags;
        int heard;
        int handedOver;
        int nextReport;
        double lon = 23;
        Status status = Status.LIVE;
        Emergency emergency = Emergency.NONE;

        Ship(long id) {
            this.id = id;
        }

        void report() {
            heard = second;
            status = Status.LIVE;
            publish();
        }

        void become(Status next) {
            status = next;
            publish();
        }

        void publish() {
            TrackRows rows = node.shards.get(shard).updates;
            int row = rows.add(id);
            rows.setHead(row, ++version, status, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN | flags);
            rows.setPosition(row, at(heard), Degrees.toE7(39), Degrees.toE7(lon), 5, Float.NaN);
            rows.setCondition(row, Condition.with(Condition.NONE, emergency));
        }

        void live(Random random) {
            boolean inDistress = emergency != Emergency.NONE;
            if (second >= nextReport) {
                lon = Math.clamp(lon + random.nextInt(-3, 4) * 0.002, 22.99, 23.01);
                if (random.nextInt(6) == 0 && second - handedOver > 60) {
                    shard = 1 - shard;
                    handedOver = second;
                }
                if (random.nextInt(5) == 0) {
                    emergency = inDistress ? Emergency.NONE : Emergency.DISTRESS;
                }
                report();
                nextReport = second + 20 + random.nextInt(random.nextInt(9) == 0 ? 2_200 : 30);
            } else if (random.nextInt(9_000) == 0 || (inDistress && second - heard > 1_800)) {
                become(Status.ENDED);
            } else if (status == Status.LIVE && !inDistress && (second - heard > 600 || random.nextInt(400) == 0)) {
                become(Status.TENTATIVE);
            }
        }
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyMomentIsAsItWasShownWhateverTheSpanTheBoxAndTheStep(long seed) {
        var random = new Random(seed);
        List<Ship> ships = IntStream.range(1, 40).mapToObj(Ship::new).toList();
        var screens = new ArrayList<Map<Long, Seen>>();
        while (second < 4_000) {
            var screen = new HashMap<Long, Seen>();
            for (Ship ship : ships) {
                if (ship.status != Status.ENDED) {
                    ship.live(random);
                }
                screen.put(ship.id, new Seen(ship.status, ship.emergency, ship.lon));
            }
            screens.add(screen);
            tick();
            if (second % 700 == 0) {
                node.shards
                        .getFirst()
                        .restartFrom(node.shards.getFirst().machine.checkpoint());
            }
        }

        for (int round = 0; round < 150; round++) {
            int from = random.nextInt(screens.size());
            int to = Math.min(screens.size() - 1, from + random.nextInt(random.nextBoolean() ? 10 : 400));
            double west = 22.989 + 0.002 * random.nextInt(6);
            double east = west + 0.002 * random.nextInt(1, 9);
            Playback playback = play(Bbox.ofDegrees(west, 38.99, east, 39.01), from, to, random.nextInt(1, 90_000));
            for (Ship ship : ships) {
                var shown = new ArrayList<Period>();
                var inDistress = new ArrayList<Period>();
                for (int moment = from; moment <= to; moment++) {
                    Seen seen = requireNonNull(screens.get(moment).get(ship.id));
                    if (seen.status == Status.LIVE && seen.lon > west && seen.lon < east) {
                        var period = new Period(at(moment), Math.min(at(to), at(moment + 1) - 1));
                        shown.add(period);
                        if (seen.emergency != Emergency.NONE) {
                            inDistress.add(period);
                        }
                    }
                }
                String what = "ship %d from %d to %d".formatted(ship.id, from, to);
                assertThat(playback.shown().get(ship.id))
                        .as(what)
                        .isEqualTo(shown.isEmpty() ? null : Period.union(shown.stream()));
                // It is also in distress on the part of its way that was in the box before its report was.
                for (Period part :
                        playback.ways().getOrDefault(ship.id, Way.NONE).present()) {
                    for (int moment = from; moment <= to; moment++) {
                        Seen seen = requireNonNull(screens.get(moment).get(ship.id));
                        if (seen.status == Status.LIVE && seen.emergency != Emergency.NONE) {
                            inDistress.add(new Period(at(moment), at(moment + 1) - 1).intersection(part));
                        }
                    }
                }
                assertThat(playback.distress().getOrDefault(ship.id, List.of()).stream()
                                .map(spell -> new Period(Math.max(at(from), spell.from()), spell.to())))
                        .as(what)
                        .containsExactlyElementsOf(Period.union(inDistress.stream()));
            }
            for (Chunk track : playback.tracks()) {
                Seen seen = requireNonNull(screens.get(to).get(track.id()));
                assertThat(track.last().time(0)).isLessThanOrEqualTo(at(to));
                assertThat(track.last().status(0)).isEqualTo(seen.status);
                assertThat(Condition.emergency(track.last().condition(0))).isEqualTo(seen.emergency);
            }
        }
    }

    /** A return has no mark if a report comes in the same record. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTrackThatIsHiddenOnAnotherShardAndComesBackWithinAMinuteWasShownBeforeAndAfter(boolean isMarked) {
        var ship = new Ship(1);
        for (; second < 50; tick()) {
            boolean isHandedOver = second == 20 || second == 40;
            ship.shard = isHandedOver ? 1 - ship.shard : ship.shard;
            ship.flags = isHandedOver && (isMarked || second == 20) ? TrackRows.FLAG_HANDED_OVER : 0;
            if (isHandedOver) {
                ship.publish();
            } else if (second == 25) {
                ship.become(Status.TENTATIVE);
            } else if (second % 3 == 0 && (second < 25 || second > 35)) {
                ship.report();
            }
        }

        assertThat(play(Bbox.WORLD, 0, 45, 1_000).shown().get(ship.id))
                .containsExactly(new Period(at(0), at(25) - 1), new Period(at(36), at(45)));
    }

    @Test
    void anEmergencyWithinOneBatchOfUpdatesHasItsTrueTimes() {
        var ship = new Ship(1);
        for (int step = 0; step < 10; step++) {
            ship.emergency = step == 4 || step == 5 ? Emergency.DISTRESS : Emergency.NONE;
            second = step;
            ship.report();
            // So close together, commits are recorded as one batch.
            node.commit(at(9) + step);
        }

        assertThat(play(Bbox.WORLD, 0, 9, 1).distress().get(1L))
                .containsExactly(new Distress(Emergency.DISTRESS, at(4), at(6) - 1));
    }

    @Test
    void aShipLeavesTheBoxBetweenTwoOfItsPoints() {
        var ship = new Ship(1);
        while (second < 30) {
            ship.lon = 23 + second * 0.00003;
            ship.report();
            tick();
        }
        // Its points are 8 s apart, and it crosses this edge after 10 s.
        Bbox box = Bbox.ofDegrees(22.9, 38.9, 23.0003, 39.1);

        assertThat(play(box, 9, 20, 1).tracks()).hasSize(1);
        assertThat(play(box, 11, 20, 1).tracks()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {23, 179.999})
    void aShipThatPassesThroughTheBoxBetweenTwoReportsIsFoundWhereverTheyAreStored(double middle) {
        var random = new Random(4);
        List<Ship> ships = IntStream.range(1, 30).mapToObj(Ship::new).toList();
        var ways = new HashMap<Long, TreeMap<Integer, Double>>();
        while (second < 1_500) {
            for (Ship ship : ships) {
                if (second >= ship.nextReport) {
                    double east = 0.002 * random.nextInt(-8, 9);
                    ways.computeIfAbsent(ship.id, _ -> new TreeMap<>()).put(second, east);
                    ship.lon = Math.IEEEremainder(middle + east, 360);
                    ship.report();
                    ship.nextReport = second + 20 + random.nextInt(180);
                    // A track is handed over at a report.
                    if (random.nextInt(3) == 0 && second - ship.handedOver > 60) {
                        ship.shard = 1 - ship.shard;
                        ship.handedOver = second;
                        ship.flags = random.nextBoolean() ? TrackRows.FLAG_HANDED_OVER : 0;
                        ship.publish();
                        ship.flags = 0;
                    }
                }
            }
            tick();
        }

        int crossers = 0;
        for (int round = 0; round < 100; round++) {
            int from = random.nextInt(1_100);
            int to = from + 1 + random.nextInt(120);
            double west = 0.002 * random.nextInt(-4, 4) + 0.0007;
            double east = west + (random.nextBoolean() ? 0.0005 : 0.0021);
            var box = Bbox.ofDegrees(
                    Math.IEEEremainder(middle + west, 360), 38.999, Math.IEEEremainder(middle + east, 360), 39.001);
            Playback playback = play(box, from, to, random.nextInt(1, 90_000));
            List<Long> expected = ships.stream()
                    .map(ship -> ship.id)
                    .filter(id -> touches(requireNonNull(ways.get(id)), from, to, west, east))
                    .toList();
            assertThat(playback.tracks()).extracting(Chunk::id).containsExactlyInAnyOrderElementsOf(expected);
            crossers += playback.tracks().size() - playback.shown().size();
        }
        assertThat(crossers).isGreaterThan(100);
    }

    /** Whether a ship was between two longitudes at some moment, by its last report or on its way to the next. */
    private static boolean touches(NavigableMap<Integer, Double> way, int from, int to, double west, double east) {
        return IntStream.rangeClosed(from * 100, to * 100).anyMatch(hundredths -> {
            Map.Entry<Integer, Double> last = requireNonNull(way.floorEntry(hundredths / 100));
            Map.Entry<Integer, Double> next = requireNonNull(way.higherEntry(hundredths / 100));
            double share = (hundredths / 100.0 - last.getKey()) / (next.getKey() - last.getKey());
            double lon = last.getValue() + share * (next.getValue() - last.getValue());
            return (lon >= west && lon <= east) || (last.getValue() >= west && last.getValue() <= east);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 25, 100})
    void aStallIsToldAndWhatItsLateReportsBeganIsNotShownBesideTheFrozenTrack(int stallS) {
        var frozen = new Ship(1);
        var heir = new Ship(2);
        var elsewhere = new Ship(3);
        elsewhere.shard = 1;
        elsewhere.lon = 24;
        int back = 50 + stallS;
        while (second < 400) {
            if (second <= 50) {
                frozen.report();
            } else if (second == back) {
                frozen.become(Status.ENDED);
                heir.heard = Math.max(52, back - 28);
                heir.publish();
            } else if (second > back) {
                heir.report();
            }
            if (second > 52) {
                elsewhere.report();
            }
            node.shards.get(1).commit(at(second));
            if (second <= 50 || second >= back) {
                node.shards.get(0).commit(at(second));
            }
            second++;
        }
        Runnable check = () -> {
            Playback playback = play(Bbox.WORLD, 0, 399, 1);
            assertThat(playback.frozen()).containsExactly(new Period(at(50) + 1, at(back) - 1));
            assertThat(playback.shown())
                    .containsEntry(1L, List.of(new Period(START, at(back) - 1)))
                    .containsEntry(2L, List.of(new Period(at(back), at(399))))
                    .containsEntry(3L, List.of(new Period(at(53), at(399))));
        };

        check.run();
        assertThat(play(Bbox.ofDegrees(23.9, 38, 24.1, 40), 0, 399, 1).frozen()).isEmpty();
        node.shards.getFirst().restartFrom(node.shards.getFirst().machine.checkpoint());
        check.run();
        node.commit(at(400));
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(at(3_600));
            old.copyTo(node);
        }
        check.run();
    }

    @Test
    void theTimeInWhichATrackWasUnconfirmedIsTold() {
        var ship = new Ship(1);
        while (second < 60) {
            boolean isDoubted = second >= 20 && second < 30;
            ship.flags = isDoubted ? TrackRows.FLAG_UNCONFIRMED : 0;
            ship.heard = second;
            ship.become(isDoubted ? Status.TENTATIVE : Status.LIVE);
            tick();
        }

        assertThat(play(Bbox.WORLD, 0, 59, 1).unconfirmed().get(1L)).containsExactly(new Period(at(20), at(30) - 1));
    }

    @Test
    void aTrackThatChangedShardInTheBoxAndWentFarAwayIsNotShownThere() {
        var leaver = new Ship(1);
        var stayer = new Ship(2);
        stayer.shard = 1;
        while (second < 600) {
            leaver.shard = second < 10 ? 0 : 1;
            leaver.lon = 23 + second * 0.001;
            leaver.report();
            stayer.report();
            tick();
        }

        for (int from = 30; from < 600; from += 30) {
            assertThat(play(Bbox.ofDegrees(22.98, 38.9, 23.02, 39.1), from, from + 5, 1)
                            .tracks())
                    .extracting(Chunk::id)
                    .containsExactly(2L);
        }
    }

    @Test
    void aPageThatWasCutIsThePlainReplyForItsSpan() {
        List<Ship> ships = IntStream.range(0, 2_000).mapToObj(Ship::new).toList();
        ships.getFirst().shard = 1;
        while (second < 420) {
            for (Ship ship : ships) {
                ship.lon += 0.0003;
                ship.report();
            }
            tick();
        }

        Playback page = play(Bbox.WORLD, 0, 419, 1);
        Playback plain = node.history
                .playback(Bbox.WORLD, List.of(), START, page.coveredTo(), 1)
                .join();
        assertThat(page.coveredTo()).isLessThan(at(400)).isEqualTo(plain.coveredTo());
        assertThat(described(page)).isEqualTo(described(plain));
    }

    @Test
    void noTimeIsGivenOrClaimedThatOneShardHasDropped() {
        node.close();
        node = new OneNode(new Retention(Duration.ofHours(1), Long.MAX_VALUE));
        List<Ship> ships = List.of(new Ship(1), new Ship(2));
        ships.getLast().shard = 1;
        while (second < 74 * 60) {
            ships.forEach(Ship::report);
            tick();
        }
        node.shards.getLast().commit(at(75 * 60 - 1));
        node.shards.getLast().commit(at(75 * 60 + 1));

        assertThat(play(Bbox.WORLD, 0, 600, 1).tracks()).isEmpty();
        Playback across = play(Bbox.WORLD, 0, 1_200, 1);
        assertThat(across.oldest()).isEqualTo(at(900)).isEqualTo(across.coveredFrom());
        assertThat(across.shown().values()).hasSize(2).containsOnly(List.of(new Period(at(900), at(1_200))));
    }

    @Test
    void theTracksOfABackupAreShownUntilItsTimeAndNoLonger() {
        var ship = new Ship(1);
        ship.report();
        Stream.of(1, 2, 3).forEach(_ -> tick());
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(at(20));
            for (BackupItem item : old.backups.list().join().items()) {
                node.backups
                        .restore(item.id(), old.backups.read(item, 0).join(), 0, 0)
                        .join();
            }
            node.backups.restoreGaps(Gaps.NONE, at(3)).join();
        }

        assertThat(play(Bbox.WORLD, 1, 2, 1).tracks().getFirst().last().status(0))
                .isEqualTo(Status.LIVE);
        assertThat(play(Bbox.WORLD, 0, 20, 1).shown().get(1L)).containsExactly(new Period(START, at(3)));
        assertThat(play(Bbox.WORLD, 4, 20, 1).tracks()).isEmpty();
    }

    @Test
    void afterASecondRestoreTheFirstBackupsTracksStayEndedAndBothOutagesAreListed() {
        new Ship(1).report();
        IntStream.rangeClosed(0, 50).forEach(_ -> tick());
        for (int restoredAt : new int[] {120, 260}) {
            try (OneNode old = node) {
                node = new OneNode(Retention.DEFAULT);
                node.commit(at(restoredAt));
                old.copyTo(node);
            }
            node.commit(at(restoredAt + 50));
            node.shards.forEach(shard -> shard.restartFrom(shard.machine.checkpoint()));
        }

        Playback all = play(Bbox.WORLD, 0, 310, 1);
        assertThat(all.shown().get(1L)).containsExactly(new Period(START, at(50)));
        assertThat(all.oldest()).isEqualTo(START);
        assertThat(all.gaps())
                .containsExactly(
                        Period.before(START),
                        new Period(at(15) + 1, at(120) - 1),
                        new Period(at(170 - 35) + 1, at(260) - 1));
    }

    @Test
    void aShipThatEndedInAMinuteThatARestoreLacksIsNotShownAfterItButASilentOneIs() {
        var ended = new Ship(1);
        var silent = new Ship(2);
        while (second < 600) {
            if (second < 30) {
                ended.report();
            } else if (second == 100) {
                ended.become(Status.ENDED);
            }
            if (second % 500 == 0) {
                silent.report();
            }
            tick();
        }
        restoreAllBut(at(60));
        node.backups
                .restoreGaps(Gaps.inTrails(new Period(at(60), at(120) - 1)), at(600))
                .join();

        assertThat(play(Bbox.WORLD, 130, 150, 1).shown()).isEqualTo(Map.of(2L, List.of(new Period(at(130), at(150)))));
        assertThat(play(Bbox.WORLD, 0, 150, 1).shown().get(1L)).containsExactly(new Period(START, at(60) - 1));
    }

    @Test
    void aCasualtyThatIsSilentFromBeforeAGapUntilTheBackupIsShownAfterIt() {
        assertThat(playedAfterAGap(Emergency.DISTRESS).shown()).containsOnlyKeys(1L);
    }

    @Test
    void theTimeInWhichAnyOtherShipIsInDoubtIsNotClaimed() {
        Playback playback = playedAfterAGap(Emergency.NONE);

        assertThat(playback.gaps()).containsExactly(Period.before(START), new Period(at(60), at(700) - 1));
        assertThat(playback.oldest()).isEqualTo(at(700));
    }

    @Test
    void norIsTheSilenceOfACasualtyThatWasHeardOnlyInTheGapButAllAfterItIs() {
        var other = new Ship(2);
        var casualty = new Ship(1);
        casualty.emergency = Emergency.DISTRESS;
        while (second < 2_400) {
            other.report();
            if (second == 119) {
                casualty.report();
            } else if (second == 119 + 1_800) {
                casualty.become(Status.ENDED);
            }
            tick();
        }
        Map<Long, List<Period>> before = play(Bbox.WORLD, 0, 2_399, 1).shown();
        restoreAllBut(at(60));
        node.backups
                .restoreGaps(Gaps.inTrails(new Period(at(60), at(120) - 1)), at(2_400))
                .join();

        Playback after = play(Bbox.WORLD, 0, 2_399, 1);
        assertThat(before.get(1L)).singleElement().matches(after.gaps().getLast()::encloses);
        assertThat(after.oldest()).isEqualTo(at(120 + 32 * 60));
    }

    private Playback playedAfterAGap(Emergency emergency) {
        var silent = new Ship(1);
        silent.emergency = emergency;
        silent.report();
        while (second < 300) {
            tick();
        }
        restoreAllBut(at(60));
        node.backups
                .restoreGaps(Gaps.inTrails(new Period(at(60), at(120) - 1)), at(300))
                .join();
        return play(Bbox.WORLD, 130, 150, 1);
    }

    /** Releases before 0.7.0 did not note it. */
    @Test
    void withoutTheTimeOfABackupItsTracksEndWithItsNewestUpdate() {
        restoreWithNoTime();

        assertThat(play(Bbox.WORLD, 0, 400, 1).shown().values())
                .hasSize(2)
                .containsOnly(List.of(new Period(START, at(200))));
        assertThat(play(Bbox.WORLD, 201, 400, 1).tracks()).isEmpty();
    }

    private void restoreWithNoTime() {
        var silent = new Ship(1);
        var busy = new Ship(2);
        silent.report();
        while (second <= 200) {
            busy.report();
            tick();
        }
        restoreAllBut(0);
    }

    @Test
    void andSoTheyDoAfterASecondRestore() {
        restoreWithNoTime();
        node.commit(at(750));
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(at(800));
            old.copyTo(node);
        }

        assertThat(play(Bbox.WORLD, 0, 800, 1).shown().values())
                .hasSize(2)
                .containsOnly(List.of(new Period(START, at(200))));
    }

    @Test
    void aRestoredTrackStillSaysThatItsIdentityWasCorrected() {
        new Ship(1).report();
        int flags = TrackRows.FLAG_WAS_SHOWN | TrackRows.FLAG_IDENTITY_CORRECTED;
        node.shards.getFirst().updates.setHead(0, 1, Status.LIVE, Kind.VESSEL, flags | TrackRows.FLAG_COASTING);
        tick();
        restoreAllBut(0);

        Trail trail = node.history
                .trail(1, OptionalLong.empty(), OptionalLong.empty())
                .join()
                .orElseThrow();
        assertThat(trail.track().last().flags(0)).isEqualTo(flags);
    }

    @Test
    void aPlaybackByIdentityHasAllItsTracksOrSaysThatItDoesNot() {
        String identity = "mmsi:123456789";
        for (int first = 1; first <= 2_000; first += 20) {
            List<Ship> ships =
                    IntStream.range(first, first + 20).mapToObj(Ship::new).toList();
            for (Status status : List.of(Status.LIVE, Status.ENDED)) {
                for (Ship ship : ships) {
                    ship.lon = ship.id / 20.0;
                    ship.heard = second;
                    ship.become(status);
                    TrackRows rows = node.shards.getFirst().updates;
                    rows.setIdentity(rows.size() - 1, Identity.keyOf(identity), null);
                }
                tick();
            }
        }
        while (second < 900) {
            tick();
        }

        Playback played = node.history
                .playback(Bbox.WORLD, List.of(identity), at(0), at(300), 1)
                .join();

        assertThat(played.coveredTo() < at(300) || played.tracks().size() == 2_000)
                .as("%d tracks", played.tracks().size())
                .isTrue();
    }

    /** Plots that the tracker has merged are stored, since their reports count for the survivor. */
    @Test
    void aPlotThatWasMergedUnseenIsNotPlayedBack() {
        var ship = new Ship(1);
        ship.report();
        new Ship(2).report();
        TrackRows rows = node.shards.getFirst().updates;
        rows.setHead(1, 1, Status.MERGED, Kind.VESSEL, 0);
        node.shards.getFirst().revisions.add(1, at(0), Degrees.toE7(39), Degrees.toE7(23), 0, 0, Float.NaN);
        tick();
        tick();

        assertThat(play(Bbox.WORLD, 0, 1, 1).tracks()).extracting(Chunk::id).containsExactly(1L);
    }

    @Test
    void norIsATrackBeforeItWasFirstShown() {
        while (second < 20) {
            tick();
        }
        new Ship(1).report();
        node.shards.getFirst().revisions.add(0, at(5), Degrees.toE7(39), Degrees.toE7(23), 0, 0, Float.NaN);
        tick();

        assertThat(play(Bbox.WORLD, 0, 10, 1).tracks()).isEmpty();
        assertThat(play(Bbox.WORLD, 0, 20, 1).tracks().getFirst().points()).hasSize(2);
    }

    private void restoreAllBut(long minute) {
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(at(700));
            for (BackupItem item : old.backups.list().join().items()) {
                if (item.start() != minute) {
                    node.backups
                            .restore(item.id(), old.backups.read(item, 0).join(), 0, 0)
                            .join();
                }
            }
        }
    }

    private static Map<Long, List<Object>> described(Playback playback) {
        var tracks = new HashMap<Long, List<Object>>();
        playback.tracks()
                .forEach(track -> tracks.put(
                        track.id(),
                        List.of(
                                track.last().time(0),
                                track.points().getLast(),
                                track.points().size())));
        return tracks;
    }

    private Playback play(Bbox box, int from, int to, long stepMs) {
        return node.history.playback(box, List.of(), at(from), at(to), stepMs).join();
    }

    private void tick() {
        node.commit(at(second++));
    }

    private static long at(int second) {
        return START + second * 1_000L;
    }

    @ParameterizedTest
    @ValueSource(ints = {76, 96})
    void aRestoredShipCrossesABoxesEdgeAsTheStallEnds(int end) {
        crossAnEdgeInAStall(end);
        Gaps gaps = node.backups.list().join().gaps();
        restoreAllBut(-1);
        node.backups.restoreGaps(gaps, at(200)).join();
        assertThat(play(Bbox.ofDegrees(23.005, 38, 23.1, 40), 0, 150, 1).shown())
                .containsEntry(1L, List.of(new Period(at(end), at(150))));
    }

    @Test
    void anAircraftIsFoundInTheMiddleOfALongSilence() {
        flyAcrossInSilence();
        assertThat(play(OVERFLOWN, 0, 200, 1).tracks()).hasSize(1);
    }

    @Test
    void soItIsInMinutesThatAreIndexedByTheirPointsAlone() {
        flyAcrossInSilence();
        long minute = Minute.of(START);
        node.shards
                .getFirst()
                .store
                .put(
                        Keys.of(Keys.eraOfMinute(minute), Keys.Table.BOUNDS, minute, 0),
                        ByteWriter.bytesOf(Bbox.ofDegrees(22.9, 39, 22.9, 39)::write));
        assertThat(play(OVERFLOWN, 0, 200, 1).tracks()).hasSize(1);
    }

    private void flyAcrossInSilence() {
        var aircraft = new Ship(1);
        while (second < 300) {
            if (second == 55 || second == 125) {
                aircraft.lon = second == 55 ? 22.9 : 23.1;
                aircraft.report();
                node.shards.getFirst().updates.setVelocity(0, 247, 0);
            }
            tick();
        }
    }

    private void crossAnEdgeInAStall(int end) {
        var ship = new Ship(1);
        for (; second < 200; second++) {
            if (second == end) {
                ship.lon = 23.01;
                ship.heard = end - 14;
                ship.publish();
            } else if (second <= end - 26 || second > end) {
                ship.report();
            } else {
                continue;
            }
            node.commit(at(second));
        }
    }

    @Test
    void aShipThatCrossesABoxesEdgeInAStallDoesSoOnTheScreensAsThatEnds() {
        crossAnEdgeInAStall(76);
        assertThat(play(Bbox.ofDegrees(23.005, 38, 23.1, 40), 0, 150, 1).shown())
                .containsEntry(1L, List.of(new Period(at(76), at(150))));
        assertThat(play(Bbox.ofDegrees(22.9, 38, 23.005, 40), 0, 150, 1).shown())
                .containsEntry(1L, List.of(new Period(START, at(76) - 1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShipThatGoesRoundABoxHasNoLegThroughIt(boolean goesRound) {
        var ship = new Ship(1);
        double[][] course = {{39, 22.995}, {39.005, 23}, {39, 23.005}, {39, 23.002}};
        while (second < 100) {
            if (second % (goesRound ? 30 : 90) == 0) {
                double[] place = course[second / 30];
                ship.report();
                node.shards
                        .getFirst()
                        .updates
                        .setPosition(0, at(second), Degrees.toE7(place[0]), Degrees.toE7(place[1]), 5, Float.NaN);
            }
            tick();
        }
        Bbox box = Bbox.ofDegrees(22.999, 38.999, 23.003, 39.001);
        Bbox cable = Bbox.ofDegrees(22.999, 38.999, 23.001, 39.001);
        List<List<Point>> ways = play(box, 0, 99, 1).runs().getOrDefault(1L, List.of());
        assertThat(ways).isNotEmpty();
        assertThat(ways.stream()
                        .flatMap(way -> IntStream.range(1, way.size())
                                .boxed()
                                .flatMap(end -> Crossing.of(way.get(end - 1), way.get(end), cable).stream())))
                .hasSize(goesRound ? 0 : 1);
    }

    @Test
    void aShipThatEntersInAStallCountsByItsLegUntilItIsShown() {
        crossAnEdgeInAStall(76);
        assertThat(List.of(60, 70, 80))
                .allMatch(to -> play(Bbox.ofDegrees(23.005, 38, 23.1, 40), 0, to, 1)
                                .tracks()
                                .size()
                        == 1);
    }
}
