package harborwatch.raft;

import java.util.Collections;
import java.util.List;

/**
 * Which history a log belongs to. One leader begins each {@link Eras era}, so logs that share one share all before it.
 *
 * @param eras those that it has had entries of, oldest first
 * @param settled the last of them in which an entry is known to have been committed, or -1
 */
public record Lineage(List<Long> eras, long settled) {
    /** That of an empty log, which is kin of any other. */
    public static final Lineage NONE = new Lineage(List.of(), -1);

    boolean has(long era) {
        return Collections.binarySearch(eras, era) >= 0;
    }

    List<Long> erasBeyond(Lineage other) {
        return eras.stream().filter(era -> !other.has(era)).toList();
    }

    /** Whether the other has committed in an era that this log knows nothing of. */
    boolean lacks(Lineage other) {
        return !eras.isEmpty() && other.settled >= 0 && !has(other.settled);
    }

    /** Whether it has been vouched for, or was begun afresh, since it parted from the other. */
    boolean hasUnsafeRecoverySince(Lineage other) {
        long before = 0;
        for (long era : eras) {
            if (!other.has(era) && Eras.hasUnsafeRecoveryBetween(before, era)) {
                return true;
            }
            before = era;
        }
        return false;
    }
}
