package harborwatch.tracking.state;

import harborwatch.tracking.Tracking;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Rival;
import harborwatch.tracking.track.Track;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/** The ships whose tracks have lately ended here. Any of them may be found again under a new id. */
public final class Losses {
    private static final int MOST_KEPT = 200_000;

    private record Loss(Rival ship, long birthMs, long endMs) {}

    private final ArrayDeque<Loss> losses = new ArrayDeque<>();
    private long knownSinceMs;

    public void note(Track track, long nowMs) {
        if (Rival.mayBe(track)) {
            losses.add(new Loss(Rival.of(track), track.birthMs, nowMs));
            while (losses.size() > MOST_KEPT || nowMs - losses.element().endMs > Tracking.CORRECTION_MS) {
                forgetUntil(losses.remove().endMs);
            }
        }
    }

    public void forgetUntil(long timeMs) {
        knownSinceMs = timeMs;
    }

    /** No track that has ended since then is missing. */
    public long knownSinceMs() {
        return knownSinceMs;
    }

    /** Those that were known when a boat was last seen, and can have met it since. */
    public Stream<Rival> meeting(Course boat, long nowMs) {
        return losses.stream()
                .filter(loss -> loss.birthMs <= boat.timeMs() && loss.endMs > boat.timeMs())
                .map(Loss::ship)
                .filter(ship -> ship.mayMeet(boat, nowMs));
    }
}
