package harborwatch.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.patrol.Beat;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.CellMap;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Levels;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.Succession;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertRows;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Query;
import harborwatch.model.alert.Query.Mode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three shards' alerts over tracks that a test sets by hand. Every version that is published is checked against the one before. */
final class Coast {
    private static final int SHARDS = 3;
    private static final long STEP_MS = 100;
    private static final CellMap SMALL_CELLS = new CellMap(14, SHARDS);

    long nowMs = 1_800_000_000_000L;
    /** The newest version of every alert that was ever published. */
    final Map<Long, Alert> alerts = new TreeMap<>();

    final List<Alert> crowdedOut = new ArrayList<>();
    boolean mayDrop = true;
    /** If set, every step is a new worker's. */
    boolean forgets;

    /** As between shards that run 0.12.0, for the questions that it passes over. */
    boolean losesNeighbourSummaries;

    long versionSkip;
    int level = Levels.FOURTH;

    /** The others have yet to be added. */
    int knownShards = SHARDS;

    /** The most that any record has had of rows. */
    long mostBytes;

    /** Each shard's. */
    final Edition[] rules = {Edition.BLANK, Edition.BLANK, Edition.BLANK};

    /** If not, records are too full for more than the alerts themselves. */
    boolean sendsCases = true;

    private final List<Shard> shards =
            IntStream.range(0, SHARDS).mapToObj(Shard::new).toList();
    private final Map<Long, Ship> ships = new TreeMap<>();
    private final Map<Long, Long> heirs = new TreeMap<>();
    private long lastId;
    private long sequence;

    /** A track. */
    final class Ship {
        long id = ++lastId;
        int shard;
        /** Empty if it has none. */
        final String identity;
        /** If set, it sends no identity, and has this one from a supervisor. */
        @Nullable
        String given;

        /** The same, but it goes on sending its own. */
        @Nullable
        String label;

        Place place;
        float northMps;
        boolean isUnconfirmed;
        boolean isOnlyCalled;
        long suppressedFor;
        Emergency emergency = Emergency.NONE;
        private long timeMs = nowMs;

        private Ship(int shard, String identity, Place place) {
            this.shard = shard;
            this.identity = identity;
            this.place = place;
        }

        /** Gives the batch whose last row the report is. */
        Observations reports(String sensor, Emergency signalled) {
            TrackedObservations applied = shards.get(shard).applied;
            int row = applied.rows().add(sensor, ++sequence, nowMs, place.latE7(), place.lonE7());
            if (!identity.isEmpty()) {
                applied.rows().setIdentity(row, identity);
            }
            applied.rows().condition[row] = Condition.with(Condition.NONE, signalled);
            applied.tracks().add(id);
            emergency = emergency == Emergency.NONE ? signalled : emergency;
            timeMs = nowMs;
            write(Status.LIVE);
            return applied.rows();
        }

        void sailsTo(double northM) {
            place = north(northM);
            reports("ais", Emergency.NONE);
        }

        void cancels(String sensor) {
            Observations rows = reports(sensor, Emergency.NONE);
            rows.condition[rows.size() - 1] = Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED);
        }

        void ends() {
            write(Status.ENDED);
            ships.remove(id);
        }

        void mergesInto(Ship survivor) {
            TrackRows changes = shards.get(shard).changes;
            changes.setMergedInto(write(Status.MERGED), survivor.id);
            ships.remove(id);
            survivor.write(Status.LIVE);
        }

        /** As a supervisor has it. Gives the hidden track that goes on taking its reports. */
        Ship isSuppressedFor(Ship survivor) {
            mergesInto(survivor);
            Ship hidden = ship(shard, identity, 0);
            hidden.place = place;
            hidden.suppressedFor = survivor.id;
            heirs.put(id, hidden.id);
            return hidden;
        }

        void takesANewId() {
            long oldId = id;
            ends();
            id = ++lastId;
            ships.put(id, this);
            write(Status.LIVE);
            shards.get(shard).successions.add(new Succession(oldId, id));
        }

        /** Only between steps. */
        void crossesTo(int other) {
            crossesTo(other, true);
        }

        void crossesTo(int other, boolean hasRoomForAlerts) {
            Tables from = shards.get(shard).tables;
            for (TableRow row : from.onTrack(id)) {
                if (hasRoomForAlerts || row.key().id() == id) {
                    from.release(row.key());
                    shards.get(other).inbox.add(row);
                }
            }
            if (!hasRoomForAlerts) {
                from.sendAfter(id, shard, other);
            }
            shards.get(shard).released.add(id);
            shard = other;
            write(Status.LIVE);
            TrackRows changes = shards.get(other).changes;
            shards.get(other).arriving.add(changes, changes.size() - 1);
        }

        private int write(Status status) {
            TrackRows changes = shards.get(shard).changes;
            int row = changes.add(id);
            changes.setHead(
                    row,
                    1,
                    isUnconfirmed && status == Status.LIVE ? Status.TENTATIVE : status,
                    Kind.VESSEL,
                    isUnconfirmed ? TrackRows.FLAG_UNCONFIRMED : 0);
            changes.setPosition(row, timeMs, place.latE7(), place.lonE7(), place.errM(), Float.NaN);
            changes.setIdentity(row, key(), identity.isEmpty() ? null : identity);
            changes.setVelocity(row, 0, northMps);
            changes.setCondition(row, Condition.with(Condition.NONE, emergency));
            return row;
        }

        private long key() {
            return identity.isEmpty() ? Identity.NONE : Identity.keyOf(identity);
        }

        private Craft craft() {
            return new Craft(
                    id,
                    given != null || identity.isEmpty() ? given : Objects.requireNonNullElse(label, identity),
                    given == null ? key() : Identity.NONE,
                    emergency,
                    place,
                    0,
                    timeMs,
                    timeMs,
                    suppressedFor == 0,
                    isOnlyCalled,
                    suppressedFor);
        }
    }

    static Place north(double metres) {
        return new Place(391_000_000 + (int) (metres * 90), 232_000_000, 10);
    }

    Ship ship(int shard, String identity, double northM) {
        var ship = new Ship(shard, identity, north(northM));
        ships.put(ship.id, ship);
        return ship;
    }

    AlertOutcome tell(int shard, AlertCommand command) {
        return tellAll(shard, List.of(command)).getFirst();
    }

    List<AlertOutcome> tellAll(int shard, List<? extends AlertCommand> commands) {
        commands.forEach(command -> shards.get(shard).queries.add(new Query(command, Mode.ANYWAY)));
        step();
        return shards.get(shard).findings.stream()
                .map(finding -> Objects.requireNonNull(finding.outcome()))
                .toList();
    }

    void step() {
        shards.forEach(Shard::step);
        nowMs += STEP_MS;
    }

    /** Only the last seconds have all their steps. */
    void pass(long durationMs) {
        long endMs = nowMs + durationMs;
        while (nowMs < endMs) {
            nowMs += Math.clamp(endMs - nowMs - 3_000, 0, 30_000);
            step();
        }
    }

    /** A new cluster, with no tracks, that has been given a backup of this one. */
    Coast restoredAfter(long outageMs, boolean hasCases) {
        var cases = new TreeMap<Long, byte[]>();
        var endings = new ArrayList<AlertCommand>();
        for (int shard = 0; hasCases && shard < SHARDS; shard++) {
            tell(shard, new AlertCommand.Recall(false, Long.MIN_VALUE))
                    .recalled()
                    .forEach(row -> cases.put(row.id(), row.payload()));
            tell(shard, new AlertCommand.Recall(true, Long.MIN_VALUE))
                    .recalled()
                    .forEach(row -> endings.add(new AlertCommand.Remember(row.payload())));
        }
        var spare = new Coast();
        spare.nowMs = nowMs + outageMs;
        spare.lastId = lastId;
        spare.tellAll(
                0,
                alerts.values().stream()
                        .map(alert -> new AlertCommand.Restore(alert, cases.getOrDefault(alert.id(), new byte[0])))
                        .map(restore -> AlertCommand.Restore.decode(restore.encode()))
                        .toList());
        IntStream.range(0, SHARDS).forEach(shard -> spare.tellAll(shard, endings));
        return spare;
    }

    List<Alert> active() {
        return alerts.values().stream().filter(Alert::isActive).toList();
    }

    Alert only() {
        assertThat(alerts).hasSize(1);
        return alerts.values().iterator().next();
    }

    List<Long> tracksWithRows(int shard, int table) {
        return shards.get(shard).tables.rows(table).stream()
                .map(TableRow::track)
                .distinct()
                .toList();
    }

    int storedAlerts() {
        return shards.stream()
                .mapToInt(shard -> shard.tables.rows(AlertRows.TABLE).size())
                .sum();
    }

    private final class Shard implements Fleet {
        private final int number;
        private final TrackRows changes = new TrackRows();
        private final TrackedObservations applied = new TrackedObservations();
        private final List<Succession> successions = new ArrayList<>();
        private final List<Query> queries = new ArrayList<>();
        private final List<TableRow> inbox = new ArrayList<>();
        private final Tables tables = new Tables(List.of());
        private final TrackRows arriving = new TrackRows();
        private final LongList released = new LongArrayList();
        private final TrackTable committed = new TrackTable();
        private final Map<Integer, byte[]> neighbourSummaries = new TreeMap<>();
        private long steppedMs;
        private @Nullable Watch watch;
        private List<Finding> findings = List.of();

        Shard(int number) {
            this.number = number;
        }

        void step() {
            if (watch == null || forgets) {
                var beat = new Beat(() -> rules[number], () -> SMALL_CELLS, () -> committed, () -> level);
                watch = new Watch(
                        number,
                        tables,
                        steppedMs,
                        () -> knownShards,
                        () -> ++lastId,
                        alert -> mayDrop && crowdedOut.add(alert),
                        beat);
                watch.resume(new TrackRows());
            }
            steppedMs = nowMs;
            inbox.forEach(tables::adopt);
            inbox.clear();
            released.forEach((long track) -> committed.remove(track));
            watch.patrol().noteReleased(released.toLongArray());
            watch.patrol().noteArriving(arriving);
            if (!losesNeighbourSummaries) {
                neighbourSummaries.forEach(watch.patrol()::receive);
            }
            neighbourSummaries.clear();
            tables.follow(changes, successions);
            findings =
                    watch.step(new Turn(++sequence, nowMs, changes, applied, successions, queries, versionSkip), this);
            List<TableRow> leaving = tables.rows().stream()
                    .filter(row -> row.shard() >= 0 && row.shard() != number)
                    .filter(row -> sendsCases || row.key().table() != Table.CASES)
                    .toList();
            for (TableRow row : leaving) {
                tables.release(row.key());
                shards.get(row.shard()).inbox.add(row);
            }
            List<TableRow> puts = tables.takeChanges().puts();
            mostBytes = Math.max(
                    mostBytes,
                    puts.stream().mapToLong(row -> row.payload().length).sum());
            AlertRows.in(puts).forEach(this::check);
            watch.patrol()
                    .post((neighbourSummary, receiver) ->
                            shards.get(receiver).neighbourSummaries.put(number, neighbourSummary));
            committed.apply(changes);
            released.clear();
            arriving.clear();
            changes.clear();
            applied.clear();
            successions.clear();
            queries.clear();
        }

        private void check(Alert alert) {
            Alert before = alerts.put(alert.id(), alert);
            if (alert.origin().sequence() != sequence) {
                assertThat(alert).isEqualTo(before);
            } else if (before != null) {
                assertThat(alert.version()).isIn(before.version() + 1, before.version() + 1 + versionSkip);
                assertThat(alert.previous()).isEqualTo(before.origin());
                assertThat(before.closed()).isIn(null, alert.closed());
            }
        }

        @Override
        public @Nullable Craft craft(long track) {
            Ship ship = ships.get(track);
            return ship == null || ship.shard != number ? null : ship.craft();
        }

        @Override
        public long heirOf(long track) {
            return heirs.getOrDefault(track, track);
        }

        @Override
        public OptionalInt neighbourWith(long track) {
            return Stream.ofNullable(ships.get(track))
                    .mapToInt(ship -> ship.shard)
                    .findAny();
        }

        @Override
        public List<Craft> answeringTo(long identity) {
            return ships.values().stream()
                    .filter(ship -> ship.shard == number
                            && (ship.craft().shownIdentity() == identity
                                    || ship.craft().sentIdentity() == identity))
                    .map(Ship::craft)
                    .toList();
        }

        @Override
        public void mark(long track, Emergency emergency, long heardMs) {
            Objects.requireNonNull(ships.get(track)).emergency = emergency;
        }
    }
}
