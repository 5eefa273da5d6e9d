package harborwatch.picture.view;

import com.google.common.base.Suppliers;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tracks that a shard has sent to others, as one commit or snapshot tells of them. */
final class Transit {
    static final int UNKNOWN_SHARD = -1;

    private final int fromShard;
    private final long logTime;
    /** Decoded on demand, as they matter only around the loading of a snapshot, or while a shard is unconfirmed. */
    private final Supplier<List<InTransit>> transfers;

    private @Nullable Long2IntOpenHashMap receivers;

    private Transit(int fromShard, long logTime, Supplier<List<InTransit>> transfers) {
        this.fromShard = fromShard;
        this.logTime = logTime;
        this.transfers = Suppliers.memoize(transfers::get);
    }

    static Transit of(Commit commit) {
        return new Transit(commit.shard(), commit.logTime(), () -> transfersOf(commit));
    }

    static Transit of(ShardSnapshot snapshot) {
        List<InTransit> transfers = snapshot.inTransit();
        return new Transit(snapshot.shard(), snapshot.logTime(), () -> transfers);
    }

    int fromShard() {
        return fromShard;
    }

    long logTime() {
        return logTime;
    }

    List<InTransit> transfers() {
        return transfers.get();
    }

    int receiverOf(long track) {
        if (receivers == null) {
            receivers = new Long2IntOpenHashMap();
            for (InTransit transfer : transfers()) {
                for (int row = 0; row < transfer.tracks().size(); row++) {
                    receivers.put(transfer.tracks().id(row), transfer.toShard());
                }
            }
        }
        return receivers.getOrDefault(track, UNKNOWN_SHARD);
    }

    /** The same, without holding on to a whole commit. */
    Transit decoded() {
        List<InTransit> decoded = transfers.get();
        return new Transit(fromShard, logTime, () -> decoded);
    }

    private static List<InTransit> transfersOf(Commit commit) {
        var transfers = new ArrayList<InTransit>();
        for (Transfer transfer : commit.ledgerWithoutIds().transfers()) {
            if (Cargo.decode(transfer.cargo()) instanceof Cargo.Tracks cargo) {
                transfers.add(new InTransit(
                        transfer.toShard(), transfer.number(), cargo.handoff().tracks()));
            }
        }
        return transfers;
    }
}
