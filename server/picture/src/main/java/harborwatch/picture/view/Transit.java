package harborwatch.picture.view;

import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tracks that a shard has sent to others, as one commit or snapshot tells of them.
 *
 * @param transfers decoded on demand, as they matter only around the loading of a snapshot
 */
record Transit(int fromShard, long logTime, Supplier<List<InTransit>> transfers) {
    static Transit of(Commit commit) {
        return new Transit(commit.shard(), commit.logTime(), () -> transfersOf(commit));
    }

    static Transit of(ShardSnapshot snapshot) {
        List<InTransit> transfers = snapshot.inTransit();
        return new Transit(snapshot.shard(), snapshot.logTime(), () -> transfers);
    }

    /** The same, without holding on to a whole commit. */
    Transit decoded() {
        List<InTransit> decoded = transfers.get();
        return new Transit(fromShard, logTime, () -> decoded);
    }

    private static List<InTransit> transfersOf(Commit commit) {
        var transfers = new ArrayList<InTransit>();
        for (Transfer transfer : commit.ledger().transfers()) {
            if (Cargo.decode(transfer.cargo()) instanceof Cargo.Tracks cargo) {
                transfers.add(new InTransit(
                        transfer.toShard(), transfer.number(), cargo.parcel().tracks()));
            }
        }
        return transfers;
    }
}
