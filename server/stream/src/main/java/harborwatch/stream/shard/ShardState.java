package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.CommittedTracks;
import harborwatch.stream.commit.Doubt;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard's committed state, the same on every replica. Only commits change it; the worker just reads it. */
final class ShardState {
    /** Version 1 lacks the finished tracks, and version 2 the new ids. That one serves while there are none. */
    private static final int VERSION = 3;

    private static final int WITHOUT_NEW_IDS = 2;

    private final CommittedTracks tracks = new CommittedTracks();

    private final CommittedIds savedIds = new CommittedIds();

    final Outbox outbox = new Outbox();
    final NewIds newIds = new NewIds();
    LogPosition position = LogPosition.START;
    long epoch;
    long logTime;
    long tracksBorn;
    ShardCounters dependencies = ShardCounters.ZERO;
    ShardCounters received = ShardCounters.ZERO;
    CellMap ownership;
    /** A sequence at which the map was as it is now. */
    long ownershipRevision;

    /** The log time of the last record that followed an outage. No checkpoint has it, since it matters only for seconds. */
    long resumedAtMs;

    byte[] sensorModels = {};
    Relays relays = Relays.NONE;

    @Nullable
    Doubt doubt;

    ShardState(CellMap foundingCells) {
        ownership = foundingCells;
    }

    void apply(Commit commit) {
        tracks.add(commit);
        Ledger ledger = commit.ledger();
        applyLedger(ledger);
        newIds.apply(commit, doubt != null);
        ownershipRevision = ledger.ownership() == null
                ? ownershipRevision
                : commit.position().sequence();
        savedIds.add(ledger.savedIds(), logTime, commit.logTime());
        resumedAtMs = commit.position().sequence() > commit.previous() + 1 ? commit.logTime() : resumedAtMs;
        position = commit.position();
        epoch = commit.epoch();
        logTime = commit.logTime();
        dependencies = commit.dependencies();
    }

    /** The newest row of each track. The table itself, not a copy. */
    TrackRows tracks() {
        return tracks.rows();
    }

    @Nullable
    Supplier<Summary> summaryIfDue() {
        return tracks.summaryIfDue();
    }

    /** The set itself, which is up to date only until the next commit. */
    IdSet savedIds() {
        return savedIds.all();
    }

    /** The latest tracks to have ended or merged here. */
    LongList recentlyFinished() {
        return tracks.recentlyFinished();
    }

    /** On a busy shard, as of up to seven seconds ago. */
    int liveTracks() {
        return tracks.liveCount();
    }

    ShardSnapshot snapshot(int shard) {
        var inTransit = new ArrayList<InTransit>();
        for (Transfer transfer : outbox.transfers()) {
            if (Cargo.decode(transfer.cargo()) instanceof Cargo.Tracks cargo) {
                inTransit.add(new InTransit(
                        transfer.toShard(), transfer.number(), cargo.parcel().tracks()));
            }
        }
        return new ShardSnapshot(
                shard, position, epoch, logTime, dependencies, tracks().copy(), inTransit, received, ownership);
    }

    /** Writes the whole state as it is now, on any thread, as the one record that would build it from nothing. */
    Consumer<ByteWriter> capture() {
        ByteWriter head = new ByteWriter()
                .putByte(newIds.isEmpty() ? WITHOUT_NEW_IDS : VERSION)
                .putLong(position.index());
        dependencies.write(head.putVarint(position.sequence()).putVarint(epoch).putLong(logTime));
        if (!newIds.isEmpty()) {
            newIds.write(head);
        }
        Consumer<ByteWriter> rows = tracks.capture();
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
                relays);
        return out -> {
            rows.accept(out.putBytes(head.view()));
            ids.accept(saved -> ledger.with(saved).write(out));
        };
    }

    static ShardState restore(CellMap foundingCells, byte[] checkpoint) {
        var in = new ByteReader(checkpoint);
        int version = in.getVersion("a shard's checkpoint", VERSION);
        var state = new ShardState(foundingCells);
        state.position = new LogPosition(in.getLong(), in.getVarint());
        state.ownershipRevision = state.position.sequence();
        state.epoch = in.getVarint();
        state.logTime = in.getLong();
        state.dependencies = ShardCounters.read(in);
        if (version > WITHOUT_NEW_IDS) {
            state.newIds.read(in);
        }
        state.tracks.restore(in, version > 1);
        Ledger ledger = Ledger.read(in);
        state.applyLedger(ledger);
        state.savedIds().addAll(ledger.savedIds());
        return state;
    }

    private void applyLedger(Ledger ledger) {
        tracksBorn = ledger.tracksBorn();
        outbox.trim(ledger.delivered());
        ledger.transfers().forEach(outbox::add);
        received = ledger.received();
        doubt = ledger.doubt();
        relays = relays.raise(ledger.relays());
        ownership = Objects.requireNonNullElse(ledger.ownership(), ownership);
        sensorModels = ledger.sensorModels().length > 0 ? ledger.sensorModels() : sensorModels;
    }
}
