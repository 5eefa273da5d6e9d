package harborwatch.stream.transfer;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.Query;
import harborwatch.model.alert.Signal;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Transfer;
import java.util.ArrayList;
import java.util.List;

/**
 * A saved report of distress may wait in the outbox for as long as its track's shard is down. It is heard here meanwhile, as a call
 * is, and the two alerts become one when that shard returns.
 */
public final class StalledCalls {
    private StalledCalls() {}

    /** They follow the record's own queries, so that nobody gets their findings. */
    public static List<Query> after(List<Query> asked, List<Transfer> stalled, long nowMs) {
        var all = new ArrayList<>(asked);
        for (Transfer transfer : stalled) {
            if (Cargo.decode(transfer.cargo()) instanceof Cargo.Tracks tracks) {
                Observations rows = tracks.handoff().forwarded();
                for (int row = 0; row < rows.size(); row++) {
                    char condition = Signal.conditionOf(rows, row);
                    if (Condition.emergency(condition) != Emergency.NONE) {
                        Signal call = Signal.of(rows, row, condition, nowMs);
                        var hear = new Hear(call, call.sensor(), List.of(transfer.toShard()));
                        all.add(new Query(hear, Query.Mode.ANYWAY));
                    }
                }
            }
        }
        return all;
    }
}
