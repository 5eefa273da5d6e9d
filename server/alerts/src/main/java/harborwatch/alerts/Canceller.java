package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Signal;
import java.util.LinkedHashSet;

/** Makes alerts inactive when their callers cancel, on whichever shard they are. */
final class Canceller {
    /** An alert may be on its way between shards for this long. */
    private static final long CROSSING_MS = 60_000;

    private final Cases cases;
    private final Cancellations cancellations;
    private final Mail mail;

    Canceller(Cases cases, Cancellations cancellations, Mail mail) {
        this.cases = cases;
        this.cancellations = cancellations;
        this.mail = mail;
    }

    void hear(Heard heard, Fleet fleet, long nowMs) {
        Signal signal = heard.signal();
        Craft sender = fleet.craft(heard.track());
        if (signal.identity() == null && sender != null && sender.sentIdentity() != Identity.NONE) {
            // A plot cannot speak for a transponder.
            return;
        }
        // A ship that a supervisor has merged away speaks for the survivor.
        long track = sender != null && sender.suppressedFor() != 0 ? sender.suppressedFor() : heard.track();
        var cancellation = new Cancellation(
                signal.identityKey(),
                signal.sensor(),
                signal.saidMs(),
                nowMs,
                track,
                sender == null || sender.isOnlyCalled() ? heard.speedMps() : sender.speedMps(),
                heard.statesAge(),
                signal.place());
        if (take(cancellation, fleet, nowMs) && signal.identity() != null) {
            mail.toAll().forEach(letter -> letter.cancellations.add(cancellation));
        }
        if (sender != null && cases.onTrack(sender.track()).isEmpty()) {
            // A casualty for whose alert there was no room.
            fleet.mark(sender.track(), Emergency.NONE, nowMs);
        }
    }

    /** Returns false for one that has come before. */
    boolean take(Cancellation cancellation, Fleet fleet, long nowMs) {
        if (cancellation.identity() != Identity.NONE && !cancellations.remember(cancellation)) {
            return false;
        }
        var concerned = new LinkedHashSet<>(cases.onTrack(cancellation.track()));
        concerned.addAll(cases.answeringTo(cancellation.identity()));
        concerned.forEach(one -> apply(cancellation, one, fleet, nowMs));
        return true;
    }

    /** For a case that has come from another shard. */
    void catchUp(Case arrived, Fleet fleet, long nowMs) {
        for (long identity : new long[] {arrived.calledAs, arrived.sends, arrived.given}) {
            cancellations.of(identity).stream()
                    .filter(one -> !Case.isAhead(one.saidMs(), nowMs))
                    .filter(one -> one.place() == null || nowMs - one.heardMs() < CROSSING_MS)
                    .forEach(one -> apply(one, arrived, fleet, nowMs));
        }
    }

    private void apply(Cancellation cancellation, Case called, Fleet fleet, long nowMs) {
        Craft caller = fleet.craft(called.track);
        // Where its track has just left, the next shard can tell.
        boolean hasLeft = caller == null && called.track != 0;
        boolean isItsOwn = hasLeft
                ? cancellation.place() == null || cancellation.track() == called.track
                : cancellation.isFrom(caller);
        if (!isItsOwn || !called.isOpen() || (called.isGivenUp() && cancellation.place() != null)) {
            return;
        }
        called.putBefore(cancellation.saidMs(), nowMs);
        if (called.cancelledMs == 0 && cancellation.follows(called)) {
            // Further reports of the call that it ends must stay behind it.
            called.cancelledMs = Math.max(cancellation.saidMs(), called.saidMs + 1);
            called.cancelledBy = cancellation.sensor();
            called.alert.isActive = false;
            called.alert.isStale = false;
            called.alert.isLost = false;
            cases.touch(called);
        }
    }
}
