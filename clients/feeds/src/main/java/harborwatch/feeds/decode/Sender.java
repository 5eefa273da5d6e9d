package harborwatch.feeds.decode;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import java.util.ArrayList;
import java.util.List;

/** One of those who send to a live input. Each may be held up by itself, and so has bursts of its own. */
public final class Sender {
    private final List<Runnable> atEndOfBurst = new ArrayList<>();
    private long burstSinceMs = NO_TIME;
    private boolean isDraining;

    /** What it sends from now on comes after a silence, and may have been held up since that began. */
    public void beginBurst(long silentSinceMs) {
        burstSinceMs = silentSinceMs;
    }

    public boolean isInBurst() {
        return burstSinceMs != NO_TIME;
    }

    /** A backlog may go on beyond its burst. */
    public void setDraining(boolean draining) {
        isDraining = draining;
    }

    public boolean mayBeBehind() {
        return isInBurst() || isDraining;
    }

    /** In a burst, the earliest time at which the bytes now being read can have been sent. */
    public long earliestMs() {
        return burstSinceMs;
    }

    /** For a decoder that holds a burst's messages until it has seen them all. */
    public void atEndOfBurst(Runnable release) {
        atEndOfBurst.add(release);
    }

    public void endBurst() {
        atEndOfBurst.forEach(Runnable::run);
        atEndOfBurst.clear();
        burstSinceMs = NO_TIME;
    }
}
