package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.Sections;
import harborwatch.model.TableChanges;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.CommittedIds;
import harborwatch.stream.commit.CommittedTracks;
import harborwatch.stream.commit.Doubt;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.OldRecords;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.StateFormat;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard's committed state, the same on every replica. Only commits change it; the worker just reads it. */
public final class ShardState {
    private final CommittedTracks tracks = new CommittedTracks();

    private final CommittedIds savedIds = new CommittedIds();

    private final SortedMap<TableRow.Key, TableRow> tables = new TreeMap<>();

    public final Outbox outbox = new Outbox();
    public final NewIds newIds = new NewIds();
    public LogPosition position = LogPosition.START;
    public int level = Levels.FIRST;
    public long epoch;
    public long logTime;
    /** See {@link Ledger#trackedUntilMs}. */
    public long trackedUntilMs;

    public long tracksBorn;
    public ShardCounters dependencies = ShardCounters.ZERO;
    public ShardCounters received = ShardCounters.ZERO;
    public CellMap ownership;
    public boolean isOwnershipChecked;
    /** A sequence at which the map was as it is now. */
    public long ownershipRevision;

    /** The log time of the last record that followed an outage. No checkpoint has it, since it matters only for seconds. */
    public long resumedAtMs;

    public byte[] sensorModels = {};
    public Relays relays = Relays.NONE;

    @Nullable
    public Doubt doubt;

    public ShardState(CellMap foundingCells) {
        ownership = foundingCells;
    }

    public void apply(Commit commit) {
        // What may be in an unknown format is read before anything changes.
        TableChanges changes = commit.tables();
        Ledger ledger = savedIds.take(commit, logTime);
        tracks.add(commit);
        changes.applyTo(tables);
        applyLedger(ledger);
        newIds.apply(commit, doubt != null);
        ownershipRevision = ledger.ownership() == null
                ? ownershipRevision
                : commit.position().sequence();
        resumedAtMs = commit.position().sequence() > commit.previous() + 1 ? commit.logTime() : resumedAtMs;
        position = commit.position();
        epoch = commit.epoch();
        logTime = commit.logTime();
        dependencies = commit.dependencies();
    }

    /** The newest row of each track. The table itself, not a copy. */
    public TrackRows tracks() {
        return tracks.rows();
    }

    public TrackTable trackTable() {
        return tracks.table();
    }

    /** The rows of all tables, in the order of their keys. A view. */
    public Collection<TableRow> tables() {
        return tables.values();
    }

    @Nullable
    public Supplier<Summary> summaryIfDue() {
        return tracks.summaryIfDue();
    }

    /** The set itself, which is up to date only until the next commit. */
    public IdSet savedIds() {
        return savedIds.all();
    }

    /** The latest tracks to have ended or merged here. */
    public LongList recentlyFinished() {
        return tracks.recentlyFinished();
    }

    /** On a busy shard, as of up to 15 seconds ago. */
    public int liveTracks() {
        return tracks.liveCount();
    }

    public ShardSnapshot snapshot(int shard) {
        return new ShardSnapshot(
                shard,
                position,
                epoch,
                logTime,
                dependencies,
                tracks().withoutTrackerStates(),
                inTransit(),
                received,
                ownership,
                List.copyOf(tables()));
    }

    public List<InTransit> inTransit() {
        var inTransit = new ArrayList<InTransit>();
        for (Transfer transfer : outbox.transfers()) {
            Cargo cargo = Cargo.decode(transfer.cargo());
            if (cargo instanceof Cargo.Tracks || !cargo.rows().isEmpty()) {
                TrackRows leaving =
                        cargo instanceof Cargo.Tracks sent ? sent.handoff().tracks() : new TrackRows(0);
                inTransit.add(new InTransit(
                        transfer.toShard(), transfer.number(), leaving.withoutTrackerStates(), cargo.rows()));
            }
        }
        return inTransit;
    }

    /** Writes the whole state as it is now, on any thread, as the one record that would build it from nothing. */
    public Consumer<ByteWriter> capture() {
        ByteWriter head = new ByteWriter().putByte(StateFormat.VERSION);
        head.putSection(StateFormat.HEAD, body -> {
            body.putLong(position.index()).putVarint(position.sequence());
            dependencies.write(body.putVarint(epoch).putLong(logTime));
        });
        if (!newIds.isEmpty()) {
            head.putSection(StateFormat.NEW_IDS, newIds::write);
        }
        List<TableRow> tableRows = List.copyOf(tables());
        Consumer<ByteWriter> rows = tracks.capture(level);
        Consumer<Consumer<IdSet>> ids = savedIds().snapshot();
        var ledger = new Ledger(
                tracksBorn,
                new IdSet(),
                outbox.transfers(),
                received,
                outbox.delivered(),
                ownership,
                sensorModels,
                doubt,
                relays,
                false,
                level,
                List.of(),
                trackedUntilMs,
                isOwnershipChecked);
        return out -> {
            rows.accept(out.putBytes(head.view()));
            ids.accept(saved -> out.putSection(StateFormat.LEDGER, ledger.with(saved)::write));
            out.putSection(StateFormat.TABLES, body -> TableRow.write(body, tableRows));
        };
    }

    public static ShardState restore(CellMap foundingCells, byte[] checkpoint) {
        var whole =
                new ByteReader(OldRecords.isOldCheckpoint(checkpoint) ? OldRecords.checkpoint(checkpoint) : checkpoint);
        whole.expectVersion("a shard's checkpoint", StateFormat.VERSION);
        Sections sections = Sections.read("a shard's checkpoint", whole, StateFormat.UNAPPLIED);
        ByteReader in = sections.reader(StateFormat.HEAD);
        var state = new ShardState(foundingCells);
        state.position = new LogPosition(in.getLong(), in.getVarint());
        state.ownershipRevision = state.position.sequence();
        state.epoch = in.getVarint();
        state.logTime = in.getLong();
        state.dependencies = ShardCounters.read(in);
        if (sections.has(StateFormat.NEW_IDS)) {
            state.newIds.read(sections.reader(StateFormat.NEW_IDS));
        }
        state.tracks.restore(sections);
        TableRow.read(sections.reader(StateFormat.TABLES)).forEach(row -> state.tables.put(row.key(), row));
        Ledger ledger = Ledger.read(sections.reader(StateFormat.LEDGER));
        state.applyLedger(ledger);
        state.savedIds().addAll(ledger.savedIds());
        return state;
    }

    private void applyLedger(Ledger ledger) {
        level = ledger.level();
        trackedUntilMs = ledger.trackedUntilMs();
        tracksBorn = ledger.tracksBorn();
        outbox.trim(ledger.delivered());
        ledger.transfers().forEach(outbox::add);
        received = ledger.received();
        doubt = ledger.doubt();
        isOwnershipChecked = ledger.isOwnershipChecked();
        relays = relays.raise(ledger.relays());
        ownership = Objects.requireNonNullElse(ledger.ownership(), ownership);
        sensorModels = ledger.sensorModels().length > 0 ? ledger.sensorModels() : sensorModels;
    }
}
