package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How screens showed a track from one time on, until its next phase.
 *
 * @param look its status, whether it is unconfirmed, and its emergency
 * @param version of some update in the phase, which puts phases in order
 */
record Phase(int look, long since, long version) {
    private static final int STATUS_MASK = 3;
    private static final int UNCONFIRMED = 4;
    private static final int EMERGENCY_SHIFT = 3;

    static int lookOf(TrackRows rows, int row) {
        return lookOf(rows.status(row), rows.flags(row), rows.condition(row));
    }

    static int lookOf(Status status, int flags, char condition) {
        return status.ordinal()
                | ((flags & TrackRows.FLAG_UNCONFIRMED) == 0 ? 0 : UNCONFIRMED)
                | Condition.emergency(condition).ordinal() << EMERGENCY_SHIFT;
    }

    /** The end of a track that was in a backup of that time. No update says so. */
    static Phase endAfterBackup(long asOf) {
        return new Phase(lookOf(Status.ENDED, 0, Condition.NONE), asOf + 1, Long.MAX_VALUE);
    }

    boolean isEndAfterBackup() {
        return version == Long.MAX_VALUE;
    }

    Status status() {
        return Status.of(look & STATUS_MASK);
    }

    boolean isUnconfirmed() {
        return (look & UNCONFIRMED) != 0;
    }

    int flags() {
        return isUnconfirmed() ? TrackRows.FLAG_UNCONFIRMED : 0;
    }

    Emergency emergency() {
        return Emergency.values()[look >> EMERGENCY_SHIFT];
    }

    boolean isOnScreen() {
        return TrackRows.isOnScreen(status(), flags());
    }

    Phase since(long time) {
        return new Phase(look, time, version);
    }

    /** One track's, in order of version and of time, each unlike the one before. */
    static List<Phase> inOrder(List<Phase> phases) {
        var joined = new ArrayList<Phase>();
        for (Phase next :
                phases.stream().sorted(Comparator.comparingLong(Phase::version)).toList()) {
            if (!joined.isEmpty() && joined.getLast().look == next.look) {
                backdate(joined, next);
            } else if (joined.isEmpty()) {
                joined.add(next);
            } else if (!joined.getLast().status().isFinal()) {
                joined.add(next.since(Math.max(next.since, joined.getLast().since)));
            }
        }
        return joined;
    }

    /**
     * Takes a phase that looks like the last. A shard that had the track before and after another within a minute notes one
     * phase for both times, with the time of the first and a version of the second. So its time may be an earlier phase's.
     */
    private static void backdate(List<Phase> joined, Phase alike) {
        int at = joined.size() - 1;
        for (int earlier = at - 1; earlier >= 0 && joined.get(earlier).since > alike.since; earlier--) {
            at = earlier;
        }
        Phase same = joined.get(at);
        if (same.look == alike.look) {
            joined.set(at, same.since(Math.min(same.since, alike.since)));
        } else if (alike.isOnScreen() && (at == 0 || !joined.get(at - 1).isOnScreen())) {
            joined.add(at, alike);
        }
    }

    static void write(ByteWriter out, List<Phase> phases) {
        out.putVarint(phases.size());
        phases.forEach(
                phase -> out.putByte(phase.look).putSignedVarint(phase.since).putVarint(phase.version));
    }

    static List<Phase> read(ByteReader in) {
        return in.getList(_ -> new Phase(in.getByte(), in.getSignedVarint(), in.getVarint()));
    }
}
