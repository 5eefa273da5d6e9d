package harborwatch.tracking.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Rival;
import harborwatch.tracking.track.Track;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/** The ships whose tracks have lately ended here. Any of them may be found again under a new id. */
public final class Losses {
    private static final int MOST_KEPT = 200_000;

    /** Each further loss has them all written again. */
    private static final int MOST_WRITTEN = 500;

    private record Loss(Rival ship, long birthMs, long endMs) {}

    private final ArrayDeque<Loss> losses = new ArrayDeque<>();
    private long knownSinceMs;
    private boolean wereWritten;
    private boolean haveChanged;

    public void note(Track track, long nowMs) {
        if (Rival.mayBe(track)) {
            losses.add(new Loss(Rival.of(track), track.birthMs, nowMs));
            haveChanged = true;
            while (losses.size() > MOST_KEPT || nowMs - losses.element().endMs > Tracking.CORRECTION_MS) {
                forgetUntil(losses.remove().endMs);
            }
        }
    }

    /** Those since a moment, for the tracker that takes over. Empty if they are too many. */
    public byte[] write(long sinceMs) {
        long fromMs = Math.max(sinceMs, knownSinceMs);
        List<Loss> recent = losses.reversed().stream()
                .takeWhile(loss -> loss.endMs >= fromMs)
                .limit(MOST_WRITTEN + 1)
                .toList();
        if (recent.size() > MOST_WRITTEN) {
            return writeNone();
        }
        var out = new ByteWriter().putVarint(fromMs);
        recent.reversed()
                .forEach(loss -> loss.ship.write(out.putVarint(loss.birthMs).putVarint(loss.endMs)));
        wereWritten = true;
        haveChanged = false;
        return out.toBytes();
    }

    /** Tells the tracker that takes over that they are not known. */
    public byte[] writeNone() {
        wereWritten = false;
        return new byte[0];
    }

    /** True if what was last written lacks a ship. That ship's new track could then be hidden as an ended boat's. */
    public boolean mustBeWritten() {
        return wereWritten && haveChanged;
    }

    public void read(byte[] written, long stoppedMs) {
        var in = new ByteReader(written);
        wereWritten = written.length > 0;
        forgetUntil(wereWritten ? in.getVarint() : stoppedMs);
        while (in.remaining() > 0) {
            long birthMs = in.getVarint();
            long endMs = in.getVarint();
            losses.add(new Loss(Rival.read(in), birthMs, endMs));
        }
    }

    private void forgetUntil(long timeMs) {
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
