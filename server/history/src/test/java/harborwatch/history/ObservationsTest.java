package harborwatch.history;

import static harborwatch.model.TrackedObservations.NO_TRACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.SegmentEncoder;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ObservationsTest {
    private static final long START = 1_799_100_000_000L;
    private static final long HOUR = 3_600_000;

    private final Random random = new Random(16);
    private final TrackedObservations saved = new TrackedObservations();
    private OneNode node = new OneNode(Retention.DEFAULT);
    private long now = START;
    private int scansEvery;

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void everyFieldComesBackOnceThroughTakeoversAndRestartsInPagesOfAnySize() {
        scansEvery = 40;
        OneNode.Shard shard = node.shards.getFirst();
        traffic(400);
        shard.encoder = new SegmentEncoder();
        traffic(5);
        assertThat(read(query(0, now + HOUR, 50_000)))
                .as("while a segment is being stored")
                .isEqualTo(lines(_ -> true));
        byte[] checkpoint = shard.machine.checkpoint();
        traffic(400);
        shard.restartFrom(checkpoint);
        shard.replay();
        traffic(30);

        for (int limit : new int[] {50_000, 997}) {
            assertThat(read(query(0, now + HOUR, limit))).isEqualTo(lines(_ -> true));
        }
    }

    @Test
    void aLaterPageHasWhatWasSavedAfterAnEarlierOneWasRead() {
        traffic(400);
        node.shards.forEach(shard -> shard.encoder = new SegmentEncoder());
        traffic(1);
        ObservationQuery all = query(now - 25_000, now + HOUR, 20);
        Cursor second = node.history.observations(all).join().through();
        var rest = new ObservationQuery(second, all.through(), LongSet.of(), 0, "", Bbox.WORLD, 20);
        int before = node.history.observations(rest).join().found().size();

        traffic(2);
        node.shards.forEach(shard -> shard.encoder = new SegmentEncoder());
        traffic(2);

        Observations rows = saved.rows();
        assertThat(before).isEqualTo(20);
        assertThat(read(rest))
                .isEqualTo(lines(
                        row -> second.compareTo(new Cursor(rows.time[row], rows.sensor[row], rows.seq[row])) < 0));
    }

    @Test
    void anIdentityIsFoundAsEarlierReleasesSpeltIt() {
        for (String spelling : List.of("icao:4ca7b3", "icao:4CA7B3", "ICAO:4CA7B3", "icao:4Ca7b3", "icao:4ca7b4")) {
            int row = invent(7);
            saved.rows().identity[row] = Identity.keyOf(spelling);
            saved.rows().identityText[row] = Identity.needsText(Identity.keyOf(spelling)) ? spelling : null;
            node.shards.get(0).observations.add(saved, row);
        }
        traffic(3);
        ObservationQuery all = query(0, now + 60_000, 50);

        Map.of("icao:4ca7b3", 3, "icao:4Ca7b3", 4)
                .forEach((asked, count) -> assertThat(read(new ObservationQuery(
                                all.after(),
                                all.through(),
                                LongSet.of(),
                                ObservationQuery.keysOf(asked),
                                "",
                                Bbox.WORLD,
                                50,
                                false)))
                        .isEqualTo(lines(row -> row < count)));
    }

    @Test
    void eachFilterNarrowsIt() {
        scansEvery = 40;
        traffic(700);
        Observations rows = saved.rows();
        long from = START + 100_000;
        long to = rows.time[saved.size() / 2];
        ObservationQuery all = query(from, to, 500);
        IntPredicate inSpan = row -> rows.time[row] >= from && rows.time[row] <= to;
        Bbox box = Bbox.ofDegrees(170, -40, -100, 60);
        long drone = Identity.keyOf("uas:Δ-3");

        assertThat(read(all)).isEqualTo(lines(inSpan));
        assertThat(read(all.with(LongSet.of(7), 20))).isEqualTo(lines(inSpan.and(row -> saved.track(row) == 7)));
        assertThat(read(new ObservationQuery(all.after(), all.through(), LongSet.of(), drone, "", Bbox.WORLD, 50)))
                .isEqualTo(lines(inSpan.and(row -> rows.identity[row] == drone)));
        assertThat(read(new ObservationQuery(all.after(), all.through(), LongSet.of(), 0, "sensor 2", box, 50)))
                .isEqualTo(lines(inSpan.and(
                        row -> rows.sensor[row].equals("sensor 2") && box.contains(rows.latE7[row], rows.lonE7[row]))));
    }

    @Test
    void aForwardedObservationIsThereAtOnceAndGetsItsTrackWhenItArrives() {
        observe(0, NO_TRACK);
        node.commit(now);
        assertThat(read(query(0, now, 1))).isEqualTo(lines(_ -> true));

        saved.tracks().set(0, 9L);
        node.shards.get(1).observations.add(saved, 0);
        node.commit(now);
        assertThat(read(query(0, now, 1))).isEqualTo(lines(_ -> true));
    }

    @Test
    void aTrackHasTheObservationsOfThoseMergedIntoIt() {
        for (int track = 1; track <= 4; track++) {
            observe(track % 2, track);
        }
        update(0, 2, Status.MERGED, 3);
        node.commit(now);
        now += 200_000;
        update(1, 3, Status.MERGED, 1);
        node.commit(now);

        assertThat(read(query(START - 30_000, START, 10).with(LongSet.of(1), 10)))
                .isEqualTo(lines(row -> saved.track(row) != 4));
    }

    @Test
    void whenTheBudgetBindsObservationsGoBeforeTrailsAndTheReplySaysFromWhen() {
        node.close();
        node = new OneNode(new Retention(Duration.ofDays(7), 300_000));
        while (now < START + HOUR) {
            update(0, 5, Status.LIVE, 0);
            traffic(1);
        }
        long oldest = node.history.observations(query(0, now, 1)).join().oldest();

        assertThat(oldest).isBetween(START + HOUR / 2, now - 60_000);
        assertThat(read(query(0, now, 50_000))).isEqualTo(lines(row -> saved.rows().time[row] >= oldest));
        assertThat(node.history.bytes()).isLessThan(330_000);
        assertThat(trailOf(5).points().getFirst().time()).isEqualTo(START);
    }

    @Test
    void observationsExpireByAgeAlsoWhenNoMoreCome() {
        node.close();
        node = new OneNode(new Retention(Duration.ofHours(1), 1L << 30));
        traffic(10);
        while (now < START + 2 * HOUR) {
            now += 2_000;
            node.commit(now);
        }

        assertThat(read(query(0, now, 10))).isEmpty();
        assertThat(node.history.bytes()).isZero();
    }

    @Test
    void aBackupHoldsWhatThereWasWhenItWasListedAndCanBeLoadedTwiceAndReplayed() {
        scansEvery = 40;
        for (int second = 0; second < 700; second++) {
            update(second < 400 ? 0 : 1, 5, Status.LIVE, 0);
            traffic(1);
        }
        List<String> listed = lines(_ -> true);
        List<Point> trail = trailOf(5).points();
        Backups.Listing listing = node.backups.list().join();
        traffic(400);

        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(now - 400_000);
            byte[] checkpoint = node.shards.getFirst().machine.checkpoint();
            var sizes = new ArrayList<Long>();
            for (int round = 0; round < 2; round++) {
                for (BackupItem item : listing.items()) {
                    node.backups
                            .restore(item.id(), old.backups.read(item, 0).join(), 0, 0)
                            .join();
                }
                sizes.add(node.history.bytes());
            }
            node.shards.getFirst().restartFrom(checkpoint);
            node.shards.getFirst().replay();

            assertThat(sizes).containsOnly(node.history.bytes());
            assertThat(read(query(0, now, 50_000))).isEqualTo(listed);
            assertThat(trailOf(5).points()).hasSizeGreaterThan(30).isEqualTo(trail);
            assertThat(trailOf(5).last().status(0)).isEqualTo(Status.ENDED);
        }
    }

    @Test
    void aBackupWaitsForObservationsInTransitAndRestoresNoneWithoutItsTrack() {
        traffic(5);
        observe(0, NO_TRACK);
        node.commit(now);
        int acknowledged = saved.size();
        node.delivery = () -> {
            int inTransit = saved.size() - 1;
            saved.tracks().set(inTransit, 9L);
            node.shards.get(1).observations.add(saved, inTransit);
            observe(0, NO_TRACK);
            node.commit(now);
        };
        Backups.Listing listing = node.backups.list().join();

        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(now);
            for (BackupItem item : listing.items()) {
                node.backups
                        .restore(item.id(), old.backups.read(item, 0).join(), 0, 0)
                        .join();
            }
            assertThat(read(query(0, now, 50_000)))
                    .hasSizeGreaterThanOrEqualTo(acknowledged)
                    .isEqualTo(lines(row -> saved.track(row) != NO_TRACK));
        }
    }

    @Test
    void afterAnUpgradeNoTimeIsClaimedWhoseObservationsWereNotKept() {
        var old = new ByteWriter().putByte(1).putBlob(new byte[Long.BYTES]);
        node.shards
                .getFirst()
                .restartFrom(
                        old.putVarint(0).putLong(now).putVarint(0).putVarint(0).toBytes());
        now += 8_000;
        traffic(20);
        node.shards.getFirst().restartFrom(node.shards.getFirst().machine.checkpoint());

        assertThat(node.history.observations(query(0, now, 1)).join().oldest()).isEqualTo(START + 5_001);
        assertThat(node.backups.list().join().gaps().observations()).containsExactly(Period.before(START + 5_001));
        assertThat(read(query(0, now, 50_000))).isEqualTo(lines(_ -> true));
    }

    @Test
    void aDamagedPartOfABackupNeverReachesTheLog() {
        update(0, 5, Status.LIVE, 0);
        traffic(5);
        for (BackupItem item : node.backups.list().join().items()) {
            byte[] part = node.backups.read(item, 0).join();
            assertThatThrownBy(() -> node.backups.restore(item.id(), Arrays.copyOf(part, part.length / 2), 0, 0))
                    .isInstanceOf(FormatException.class);
        }
        assertThat(node.shards.getFirst().log).hasSize(5);
    }

    private Chunk trailOf(long id) {
        return node.history
                .trail(id, OptionalLong.of(START), OptionalLong.empty())
                .join()
                .orElseThrow()
                .track();
    }

    private void traffic(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int i = 0; i < 5; i++) {
                observe(random.nextInt(2), 1 + random.nextInt(90));
            }
            if (scansEvery > 0 && (now - START) / 1_000 % scansEvery == 0) {
                scan(random.nextInt(2));
            }
            node.commit(now);
            now += 1_000;
        }
    }

    /** Enough plots of one sensor for blocks. Each float is absent, in tenths, in hundredths or anything, for all of them. */
    private void scan(int shard) {

        String sensor = "sensor " + random.nextInt(4);
        int[] styles = random.ints(7, 0, 4).toArray();
        for (int left = random.nextInt(100, 700); left > 0; left--) {
            int row = invent(1 + random.nextInt(90));
            Observations rows = saved.rows();
            rows.sensor[row] = sensor;
            rows.identity[row] = Identity.NONE;
            rows.identityText[row] = null;
            rows.condition[row] = 0;
            rows.outline[row] = 0;
            rows.signalAgeMs[row] = Observations.NO_SIGNAL_AGE;
            List<float[]> floats = floatsOf(rows);
            for (int field = 0; field < styles.length; field++) {
                float[] choice = {
                    Float.NaN, random.nextInt(-99, 99) / 10f, random.nextInt(999) / 100f, floats.get(field)[row]
                };
                floats.get(field)[row] = choice[styles[field]];
            }
            node.shards.get(shard).observations.add(saved, row);
        }
    }

    private static List<float[]> floatsOf(Observations rows) {
        return List.of(
                rows.errM, rows.errMinorM, rows.errAxisDeg, rows.altM, rows.errAltM, rows.speedMps, rows.courseDeg);
    }

    /** Any values that are allowed, in any mix, up to 30 s late and often at the same time. */
    private int invent(long track) {
        Observations rows = saved.rows();
        int row = rows.add(
                "sensor " + random.nextInt(4),
                random.nextBoolean() ? saved.size() : (1L << 53) - saved.size(),
                now - 1_000L * random.nextInt(30),
                random.nextInt(-900_000_000, 900_000_001),
                random.nextInt(-1_800_000_000, 1_800_000_001));
        for (float[] column : floatsOf(rows)) {
            float[] choice = {
                Float.NaN,
                0,
                -0f,
                5,
                1e6f,
                1e-30f,
                random.nextInt(-3600, 3600) / 10f,
                random.nextInt(999) / 100f,
                random.nextFloat()
            };
            column[row] = choice[random.nextInt(choice.length)];
        }
        rows.scan[row] = random.nextBoolean() ? random.nextLong(-1, 2) : 1L << 53;
        rows.kind[row] = (byte) random.nextInt(Kind.values().length);
        rows.condition[row] = (char) (random.nextInt(3) * 0x2211);
        rows.outline[row] = row % 3 == 0 ? 0 : (int) (rows.seq[row] * 0x1234567) >>> 2;
        rows.signalAgeMs[row] = row % 5 < 3 ? Observations.NO_SIGNAL_AGE : row % 4 * 1_200_000;
        if (random.nextBoolean()) {
            rows.setIdentity(row, random.nextBoolean() ? "uas:Δ-" + random.nextInt(5) : "mmsi:24000012" + track % 10);
        }
        saved.tracks().add(track);
        return row;
    }

    private void observe(int shard, long track) {
        node.shards.get(shard).observations.add(saved, invent(track));
    }

    private void update(int shard, long id, Status status, long survivor) {
        TrackRows updates = node.shards.get(shard).updates;
        int row = updates.add(id);
        updates.setHead(row, 1 + (now - START) / 1_000, status, Kind.VESSEL, 0);
        updates.setPosition(row, now, 390_000_000, 230_000_000, 5, Float.NaN);
        updates.setMergedInto(row, survivor);
    }

    private static ObservationQuery query(long from, long to, int limit) {
        return new ObservationQuery(
                Cursor.before(from), Cursor.before(to + 1), LongSet.of(), Identity.NONE, "", Bbox.WORLD, limit);
    }

    private List<String> read(ObservationQuery query) {
        var lines = new ArrayList<String>();
        for (Cursor after = query.after(); after.compareTo(query.through()) < 0; ) {
            var rest = new ObservationQuery(
                    after,
                    query.through(),
                    query.tracks(),
                    query.identities(),
                    query.sensor(),
                    query.box(),
                    query.limit(),
                    false);
            ObservationPage page = node.history.observations(rest).join();
            assertThat(page.found().size()).isLessThanOrEqualTo(query.limit());
            lines.addAll(linesOf(page.found()));
            after = Cursor.parse(page.through().text());
        }
        return lines;
    }

    /** What was saved, in the order of a reply. */
    private List<String> lines(IntPredicate wanted) {
        Observations rows = saved.rows();
        var chosen = new TrackedObservations();
        IntStream.range(0, saved.size())
                .filter(wanted)
                .boxed()
                .sorted(Comparator.comparing(row -> new Cursor(rows.time[row], rows.sensor[row], rows.seq[row])))
                .forEach(row -> chosen.add(saved, row));
        assertThat(chosen.size()).isPositive();
        return linesOf(chosen);
    }

    private static List<String> linesOf(TrackedObservations batch) {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(batch, out);
        return out.toString(StandardCharsets.UTF_8).lines().toList();
    }
}
