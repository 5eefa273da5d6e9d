package harborwatch.history;

import com.google.common.util.concurrent.MoreExecutors;
import harborwatch.history.archive.ArchiveSettings;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.ObjectStore;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/** Two nodes that get the same commits from a small coast. One keeps them all, and the other a few minutes and an archive. */
final class Twins implements AutoCloseable, Archiver.Sources {
    /** Ninety minutes before a midnight. */
    static final long START = 20_000 * 86_400_000L - 90 * 60_000;

    static final int SHIPS = 12;

    private static final int STEP_MS = 5_000;

    final FlakyStore store = new FlakyStore();
    final OneNode whole = new OneNode(Retention.DEFAULT, Optional.empty(), MoreExecutors.newDirectExecutorService());
    final OneNode archived;
    final Archiver archiver;
    final ArchiveSettings settings;
    final List<Alert> closed = new ArrayList<>();
    Optional<List<Extent>> holds = Optional.of(List.of());
    long now = START;
    long lastTrack;
    long roomOnDisk = Long.MAX_VALUE;

    private final Random random;
    private final List<Ship> ships;
    private long seq;

    Twins(long seed, Duration observations, Duration trails, long diskBytes) {
        this(seed, observations, trails, diskBytes, Optional.empty());
    }

    Twins(long seed, Duration observations, Duration trails, long diskBytes, Optional<ObjectStore> otherStore) {
        random = new Random(seed);
        ships = IntStream.range(0, SHIPS).mapToObj(Ship::new).toList();
        settings = new ArchiveSettings("memory", otherStore.orElse(store), observations, trails);
        archiver = new Archiver(settings, "coast", () -> "first", () -> Math.min(diskBytes, roomOnDisk), () -> 0);
        archived = new OneNode(
                new Retention(Duration.ofMinutes(10), Math.min(diskBytes, 1 << 30)),
                Optional.of(archiver),
                MoreExecutors.newDirectExecutorService());
    }

    static long minute(double minutes) {
        return START + (long) (minutes * 60_000);
    }

    static String identityOf(int ship) {
        return "mmsi:" + (240_000_000 + ship);
    }

    /** As after a restore, which leaves no track live. */
    void renumber() {
        ships.forEach(ship -> ship.track = ++lastTrack);
    }

    void run(int minutes) {
        for (int step = 0; step < minutes * 60_000 / STEP_MS; step++) {
            now += STEP_MS;
            ships.forEach(Ship::live);
            whole.commit(now);
            archived.commit(now);
            while (!archived.history.tendArchive(this, now)) {}
        }
    }

    @Override
    public Optional<List<Extent>> holds() {
        return holds;
    }

    @Override
    public Optional<Archiver.ClosedAlerts> closedAlerts() {
        return Optional.of(new Archiver.ClosedAlerts(closed, true));
    }

    @Override
    public void close() {
        whole.close();
        archived.close();
    }

    /** It wanders, changes shards, falls silent and calls for help. Now and then its track ends or is merged into a new one. */
    private final class Ship {
        private final String identity;
        private final int latE7;
        private long track = ++lastTrack;
        private long version;
        private int shard;
        private int lonE7 = Degrees.toE7(23);
        private long nextReport;
        private long handedOver;
        private Emergency emergency = Emergency.NONE;

        Ship(int number) {
            identity = identityOf(number);
            latE7 = Degrees.toE7(39 + number % 3 * 0.2);
        }

        void live() {
            if (now < nextReport && now > nextReport - 1_800_000) {
                return;
            }
            lonE7 += random.nextInt(-3, 4) * 5_000;
            if (random.nextInt(20) == 0 && now - handedOver > 120_000) {
                shard = 1 - shard;
                handedOver = now;
            }
            if (random.nextInt(30) == 0) {
                emergency = emergency == Emergency.NONE ? Emergency.DISTRESS : Emergency.NONE;
            }
            if (random.nextInt(100) == 0 && version > 0) {
                publish(random.nextBoolean() ? Status.MERGED : Status.ENDED);
                track = ++lastTrack;
                version = 0;
            }
            publish(Status.LIVE);
            int longestSilenceMs = emergency == Emergency.NONE ? 500_000 : 1_500_000;
            nextReport = now + random.nextInt(random.nextInt(60) == 0 ? longestSilenceMs : 25_000);
        }

        private void publish(Status status) {
            version++;
            seq++;
            long measured = now - random.nextInt(25_000);
            for (OneNode node : List.of(whole, archived)) {
                OneNode.Shard its = node.shards.get(shard);
                int row = its.updates.add(track);
                its.updates.setHead(row, version, status, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
                its.updates.setPosition(row, now, latE7, lonE7, 5, Float.NaN);
                its.updates.setIdentity(row, Identity.keyOf(identity), null);
                its.updates.setCondition(row, Condition.with(Condition.NONE, emergency));
                if (status == Status.MERGED) {
                    its.updates.setMergedInto(row, lastTrack + 1);
                }
                its.lineage.add(row, "ais", seq);
                Observations rows = its.observations.rows();
                rows.setIdentity(rows.add("ais", seq, measured, latE7, lonE7), identity);
                its.observations.tracks().add(track);
            }
        }
    }
}
