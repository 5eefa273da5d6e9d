package harborwatch.raft;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings the disk up to date, one write at a time. What comes in meanwhile goes into the next write together.
 *
 * <p>An entry counts as durable only if it was not truncated while it was being written.
 */
final class Writer {
    /** A write that takes this long has stalled. */
    static final long STALL_MS = 600;

    private final List<Integer> onlySelf;
    private final RaftLog log;
    private final Effects effects;
    private Write.State saved;
    private Write.State wanted;
    private @Nullable Write underWay;
    private long underWayUpTo;
    private long begunMs;
    private double usualMs;

    Writer(int self, Saved disk, RaftLog log, Effects effects) {
        onlySelf = List.of(self);
        this.log = log;
        this.effects = effects;
        saved = new Write.State(disk.term(), disk.incomplete(), false, disk.wasIntact());
        wanted = saved;
        saveIncomplete(disk.incomplete());
    }

    void saveTerm(long term, boolean wasIntact) {
        wanted = new Write.State(term, wanted.incomplete(), wanted.abandon(), wasIntact);
    }

    void saveIncomplete(String why) {
        wanted = new Write.State(wanted.term(), why, wanted.abandon(), wanted.wasIntact() && why.isEmpty());
    }

    void abandonDamagedFiles() {
        wanted = new Write.State(wanted.term(), wanted.incomplete(), true, wanted.wasIntact());
    }

    String incomplete() {
        return wanted.incomplete();
    }

    boolean wasIntact() {
        return wanted.wasIntact();
    }

    boolean isAbandoning() {
        return wanted.abandon();
    }

    long savedTerm() {
        return saved.term();
    }

    boolean isStateSaved() {
        return saved.equals(wanted);
    }

    void onTruncated(long fromIndex) {
        underWayUpTo = Math.min(underWayUpTo, fromIndex - 1);
    }

    void beginIfDue(long nowMs) {
        if (underWay == null && (log.durableIndex() < log.end().index() || !isStateSaved())) {
            underWayUpTo = log.end().index();
            begunMs = nowMs;
            underWay = new Write(
                    isStateSaved() ? null : wanted,
                    log.slice(log.durableIndex() + 1, underWayUpTo, Long.MAX_VALUE),
                    log.voters().all().equals(onlySelf));
            effects.write(underWay);
        }
    }

    void onWritten(long nowMs) {
        Write.State state =
                Objects.requireNonNull(underWay, "no write is under way").state();
        underWay = null;
        log.onDurable(underWayUpTo);
        if (state == null) {
            usualMs += (nowMs - begunMs - usualMs) / 8;
        } else {
            saved = new Write.State(state.term(), state.incomplete(), false, state.wasIntact());
            wanted = new Write.State(
                    wanted.term(), wanted.incomplete(), wanted.abandon() && !state.abandon(), wanted.wasIntact());
        }
    }

    /** The time for which the process stood still is not the disk's. */
    void onPaused(long pausedMs) {
        begunMs += pausedMs;
    }

    boolean isStalled(long nowMs) {
        return underWay != null && nowMs - begunMs >= STALL_MS;
    }

    boolean isSlow(long nowMs) {
        return underWay != null && Math.max((double) (nowMs - begunMs), usualMs) >= STALL_MS / 3.0;
    }
}
