package harborwatch.client;

import harborwatch.client.Packet.Part;
import harborwatch.model.ObservationFormat;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * When a request can save nothing more, wherever it has been held up. See journal/deadlines.md.
 *
 * @param time by the cluster's clock
 * @param ownTime the same by the sender's
 */
record Deadline(long time, long ownTime) {
    /** In overload, a row is saved so soon or never. That leaves a second for publishing it. */
    static final long TIMELY_MS = 2_000;

    /** A cluster that is short of CPU answers seldom, so a moment without refusals shows nothing. */
    private static final long CALM_AFTER_MS = 5_000;

    private static final long CLOCK_ERROR_MS = 1_000;
    private static final Deadline NONE = new Deadline(ObservationFormat.NO_DEADLINE, 0);

    static Deadline of(List<Part> parts, long overloadAt, long now, OptionalLong clusterTime) {
        if (clusterTime.isEmpty()) {
            return NONE;
        }
        boolean isOverloaded = isShort(overloadAt, now);
        return parts.stream()
                .map(part -> of(part, isOverloaded, now, clusterTime.getAsLong()))
                .max(Comparator.comparingLong(Deadline::time))
                .orElseThrow();
    }

    static boolean isShort(long overloadAt, long now) {
        return Math.abs(now - overloadAt) < CALM_AFTER_MS;
    }

    /** A calm cluster may take as long as its answer is awaited, so that a takeover costs no report. */
    private static Deadline of(Part part, boolean isOverloaded, long now, long clusterTime) {
        Packet packet = part.packet();
        if (packet.wasMistimed) {
            return NONE;
        }
        if (part.isInquiry()) {
            return new Deadline(packet.doubtEndsAt(), now);
        }
        long leftMs = (isOverloaded || part.refusedAttempts() > 0) && !part.isBacklog()
                ? Math.clamp(packet.sentAt + TIMELY_MS - now, 0, TIMELY_MS)
                : Watchdog.LONGEST_WAIT_MS;
        return new Deadline(clusterTime + leftMs, now + leftMs);
    }

    boolean isFarOff(long now) {
        return now < ownTime - CLOCK_ERROR_MS;
    }
}
