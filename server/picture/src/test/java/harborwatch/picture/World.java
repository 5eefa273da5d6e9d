package harborwatch.picture;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Levels;
import harborwatch.model.Lineage;
import harborwatch.model.Revisions;
import harborwatch.model.Status;
import harborwatch.model.TableChanges;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.stream.commit.Arrival;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Shards that commit made-up tracks: they are born, wander, change shards and end, with stray records in between. */
final class World {
    /** The tracks stay within this many units of 1e-7 degrees of the centre: some tens of tiles. */
    static final int REACH = 2_000_000;

    static final int LAT = 390_000_000;

    record Handoff(int from, int to, long number, TrackRows track, ShardCounters causes) {}

    static final class Shard {
        final List<LogReader.Entry> log = new ArrayList<>();
        final List<Commit> commits = new ArrayList<>();
        final List<ShardSnapshot> snapshots = new ArrayList<>();
        final TrackTable tracks = new TrackTable();
        final List<Handoff> inbox = new ArrayList<>();
        ShardCounters dependencies = ShardCounters.ZERO;
        /** By sender, the last transfer taken, and by receiver, the last one made. */
        ShardCounters received = ShardCounters.ZERO;

        ShardCounters sent = ShardCounters.ZERO;
        boolean hasQuorum = true;

        long epoch = 1;
        /** Its own cell map, where that differs from the founding one. */
        @Nullable
        CellMap ownership;
        /** Of the record in hand. */
        final List<Transfer> transfers = new ArrayList<>();

        final List<Arrival> arrivals = new ArrayList<>();

        private long skippedIndexes;

        void elect() {
            epoch++;
            skippedIndexes++;
        }
    }

    final List<Shard> shards = new ArrayList<>();
    /** The newest published row of every track there has been. */
    final TrackTable newest = new TrackTable();

    final Map<Long, Integer> owners = new HashMap<>();
    /** By track and version, the epoch that committed it. */
    final Map<List<Long>, Long> epochs = new HashMap<>();

    int centreLon = 230_000_000;
    int tracksPerShard = 12;
    /** How far a track may move at once. */
    int stepE7 = 90_000;

    boolean movesOnArrival;
    boolean handsOver = true;
    boolean delivers = true;
    boolean isStill;
    /** Tracks keep their status, and move slowly. */
    boolean isCalm;
    /** Tracks climb along their velocity, which drifts, and seldom jump, turn or change their flags. */
    boolean keepsCourses;

    private final Random random;
    private long nextId = 1;
    private long nextSeq;

    World(long seed) {
        random = new Random(seed);
    }

    /** How many observations there have been. Each is a number from 0, in the lineage of one update. */
    long observations() {
        return nextSeq;
    }

    static boolean isInDistress(long track) {
        return track % 7 == 0;
    }

    void commit(int number, long logTime) {
        Shard shard = shards.get(number);
        long sequence = shard.commits.size() + 1L;
        var changes = new TrackRows();
        var released = new LongArrayList();
        shard.transfers.clear();
        shard.arrivals.clear();
        List<Handoff> arrived = delivers ? shard.inbox : new ArrayList<>();
        arrived.forEach(handoff -> shard.dependencies = shard.dependencies.raise(handoff.causes()));
        if (!isStill) {
            wander(number, changes, released, logTime);
        }
        for (Handoff handoff : arrived) {
            shard.received = shard.received.raise(handoff.from(), handoff.number());
            shard.arrivals.add(new Arrival(handoff.from(), handoff.track().id(0)));
            int row = changes.add(handoff.track(), 0);
            if (movesOnArrival) {
                move(changes, row, logTime);
            }
            publish(number, changes, row, changes.status(row));
        }
        arrived.clear();
        var lineage = new Lineage();
        for (int row = 0; row < changes.size(); row++) {
            lineage.add(row, "radar-" + number, nextSeq++);
        }
        if (random.nextInt(10) == 0) {
            append(shard, draft(shard, sequence + 1, logTime, changes, released, lineage));
        }
        LogReader.Entry entry = append(shard, draft(shard, sequence, logTime, changes, released, lineage));
        Commit commit = Objects.requireNonNull(
                Commit.accept(number, new LogPosition(0, sequence - 1), entry.index(), entry.term(), entry.bytes()));
        shard.commits.add(commit);
        shard.snapshots.add(snapshot(commit));
    }

    private void wander(int number, TrackRows changes, LongArrayList released, long logTime) {
        Shard shard = shards.get(number);
        TrackRows owned = shard.tracks.rows().copy();
        for (int old = 0; old < owned.size(); old++) {
            if (random.nextInt(4) != 0) {
                continue;
            }
            int row = changes.add(owned, old);
            move(changes, row, logTime);
            Status status = isCalm ? changes.status(row) : nextStatus(changes.status(row));
            changes.setMergedInto(row, status == Status.MERGED ? 1 : 0);
            publish(number, changes, row, status);
            int receiver = random.nextInt(shards.size());
            if (handsOver && !status.isFinal() && receiver != number && random.nextInt(8) == 0) {
                var track = new TrackRows(1);
                track.add(changes, row);
                ShardCounters causes = shard.dependencies.raise(number, shard.commits.size() + 1L);
                long transfer = shard.sent.get(receiver) + 1;
                shard.sent = shard.sent.raise(receiver, transfer);
                shards.get(receiver).inbox.add(new Handoff(number, receiver, transfer, track, causes));
                var cargo = new Cargo.Tracks(new harborwatch.tracking.Handoff(track, new byte[0]), causes);
                shard.transfers.add(new Transfer(receiver, transfer, cargo.encode()));
                shard.tracks.remove(changes.id(row));
                released.add(changes.id(row));
            }
        }
        for (int count = owned.size(); count < tracksPerShard; count++) {
            int row = changes.add(nextId++);
            changes.setHead(row, random.nextInt(300), Status.TENTATIVE, Kind.VESSEL, 0);
            changes.setIdentity(row, Identity.mmsi(240_000_000 + (int) changes.id(row)), null);
            if (isInDistress(changes.id(row))) {
                changes.setCondition(row, Condition.with(Condition.NONE, Emergency.DISTRESS));
            }
            place(changes, row, logTime, random.nextInt(-REACH, REACH), random.nextInt(-REACH, REACH));
            publish(number, changes, row, random.nextBoolean() ? Status.LIVE : Status.TENTATIVE);
        }
    }

    private Status nextStatus(Status status) {
        return switch (random.nextInt(100)) {
            case 0 -> Status.ENDED;
            case 1 -> Status.MERGED;
            case 2, 3 -> Status.TENTATIVE;
            case 4, 5, 6, 7, 8, 9 -> Status.LIVE;
            default -> status;
        };
    }

    private void move(TrackRows rows, int row, long logTime) {
        if (keepsCourses) {
            fly(rows, row, logTime);
            return;
        }
        long step = isCalm ? 100 : stepE7;
        long east = Math.floorMod((long) rows.lonE7(row) - centreLon + 1_800_000_000L, 3_600_000_000L) - 1_800_000_000;
        place(
                rows,
                row,
                logTime,
                Math.clamp(rows.latE7(row) - LAT + random.nextLong(-step, step), -REACH, REACH),
                Math.clamp(east + random.nextLong(-step, step), -REACH, REACH));
    }

    private void fly(TrackRows rows, int row, long logTime) {
        long ms = logTime - rows.time(row);
        int latE7 = rows.latE7(row) + northE7(rows.northMps(row), ms) + (random.nextInt(300) == 0 ? 9_000 : 0);
        int lonE7 = rows.lonE7(row) + eastE7(rows.eastMps(row), ms);
        float altM = Float.isNaN(rows.altM(row)) ? 0 : rows.altM(row) + ms / 100f;
        rows.setPosition(row, logTime, latE7, lonE7, 5, altM);
        if (random.nextInt(200) == 0) {
            rows.setVelocity(row, random.nextFloat(-100, 100), random.nextFloat(-100, 100));
        } else {
            rows.setVelocity(row, rows.eastMps(row) + random.nextFloat(-0.2f, 0.2f), rows.northMps(row));
        }
    }

    static int northE7(double mps, long ms) {
        return (int) Math.round(mps * ms * 1e4 / Degrees.METRES_PER_DEGREE);
    }

    static int eastE7(double mps, long ms) {
        return northE7(mps / Math.cos(Math.toRadians(LAT / 1e7)), ms);
    }

    private void place(TrackRows rows, int row, long logTime, int north, int east) {
        long lon = Math.floorMod((long) centreLon + east + 1_800_000_000L, 3_600_000_000L) - 1_800_000_000;
        float altitude = random.nextBoolean() ? Float.NaN : random.nextInt(9_000);
        rows.setPosition(row, logTime - random.nextInt(900), LAT + north, (int) lon, random.nextInt(1, 90), altitude);
        rows.setVelocity(row, random.nextFloat(-9, 9), random.nextFloat(-9, 9));
    }

    private void publish(int number, TrackRows changes, int row, Status status) {
        int flags = keepsCourses && random.nextInt(300) != 0 ? changes.flags(row) : random.nextInt(4);
        flags |= status == Status.TENTATIVE && changes.id(row) % 2 == 0 ? TrackRows.FLAG_UNCONFIRMED : 0;
        changes.setHead(row, changes.version(row) + 1, status, changes.kind(row), flags);
        newest.put(changes, row);
        owners.put(changes.id(row), number);
        epochs.put(List.of(changes.id(row), changes.version(row)), shards.get(number).epoch);
        if (status.isFinal()) {
            shards.get(number).tracks.remove(changes.id(row));
        } else {
            shards.get(number).tracks.put(changes, row);
        }
    }

    private ShardSnapshot snapshot(Commit commit) {
        List<ShardSnapshot.InTransit> inTransit = shards.stream()
                .flatMap(receiver -> receiver.inbox.stream())
                .filter(handoff -> handoff.from() == commit.shard())
                .map(handoff -> new ShardSnapshot.InTransit(handoff.to(), handoff.number(), handoff.track()))
                .toList();
        return new ShardSnapshot(
                commit.shard(),
                commit.position(),
                commit.epoch(),
                commit.logTime(),
                commit.dependencies(),
                shards.get(commit.shard()).tracks.rows().copy(),
                inTransit,
                shards.get(commit.shard()).received,
                Objects.requireNonNullElse(shards.get(commit.shard()).ownership, new CellMap(9, shards.size())));
    }

    private static Commit.Draft draft(
            Shard shard, long sequence, long logTime, TrackRows changes, LongArrayList released, Lineage lineage) {
        var ledger = new Ledger(
                0,
                new IdSet(),
                shard.transfers,
                shard.received,
                ShardCounters.ZERO,
                shard.ownership,
                new byte[0],
                null,
                Relays.NONE,
                false,
                Levels.FIRST,
                shard.arrivals,
                0,
                false);
        return new Commit.Draft(
                shard.epoch,
                sequence - 1,
                sequence,
                logTime,
                shard.dependencies,
                changes,
                released.toLongArray(),
                lineage,
                ByteBuffer.allocate(0),
                new Revisions(),
                ByteBuffer.allocate(0),
                ledger,
                TableChanges.NONE);
    }

    private static LogReader.Entry append(Shard shard, Commit.Draft draft) {
        shard.log.add(new LogReader.Entry(
                2L * shard.log.size() + shard.skippedIndexes,
                draft.epoch(),
                draft.toEntry(new ByteWriter(), draft.logTime())));
        return shard.log.getLast();
    }
}
