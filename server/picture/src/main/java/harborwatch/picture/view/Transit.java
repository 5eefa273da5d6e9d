package harborwatch.picture.view;

import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Letter;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tracks that a shard has sent to others, as one commit or snapshot tells of them.
 *
 * @param letters decoded on demand, as they matter only around the loading of a snapshot
 */
record Transit(int fromShard, long logTime, Supplier<List<InTransit>> letters) {
    static Transit of(Commit commit) {
        return new Transit(commit.shard(), commit.logTime(), () -> lettersOf(commit));
    }

    static Transit of(ShardSnapshot snapshot) {
        List<InTransit> letters = snapshot.inTransit();
        return new Transit(snapshot.shard(), snapshot.logTime(), () -> letters);
    }

    /** The same, without holding on to a whole commit. */
    Transit decoded() {
        List<InTransit> decoded = letters.get();
        return new Transit(fromShard, logTime, () -> decoded);
    }

    private static List<InTransit> lettersOf(Commit commit) {
        var letters = new ArrayList<InTransit>();
        for (Letter letter : commit.ledger().letters()) {
            if (Cargo.decode(letter.cargo()) instanceof Cargo.Tracks cargo) {
                letters.add(new InTransit(
                        letter.toShard(), letter.number(), cargo.parcel().tracks()));
            }
        }
        return letters;
    }
}
