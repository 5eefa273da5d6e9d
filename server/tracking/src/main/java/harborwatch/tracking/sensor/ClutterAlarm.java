package harborwatch.tracking.sensor;

import harborwatch.tracking.estimation.Estimate;

/**
 * Recognises heavy clutter, such as rain, in one {@link Patch}. A patch's usual estimate counts tracks that came to
 * nothing, but in rain any track finds plots, so few do. Here the sign is that scan after scan, most plots go to no live
 * track. A new crowd of ships looks like that only for the three or four scans that it takes to confirm them.
 */
public final class ClutterAlarm {
    private static final int LEAST_PLOTS = 10;
    private static final int SCANS_TO_BELIEVE = 5;
    /** Where ships were being tracked, a crowd does not appear at once, so after a surge two scans are enough. */
    private static final double LEAST_USUAL = 2;

    private static final double SURGE = 4;
    private static final double GAIN = 0.4;
    private static final long REVOKING_MS = 3_000;

    enum Level {
        NONE,
        SUSPECTED,
        BELIEVED
    }

    private long scanStartMs;
    private int plots;
    private int unexplained;
    private int scansInARow;
    /** The plots of live tracks in a scan, before the onset. */
    private double usualOfLive;

    private boolean hasSurged;
    private long onsetMs;
    private long believedMs;

    /** @param nearby what the sensor's other patches have lately shown */
    void count(long timeMs, double scanMs, boolean isOfLiveTrack, Level nearby) {
        if (timeMs - scanStartMs > scanMs) {
            closeScan(timeMs);
        }
        plots++;
        unexplained += isOfLiveTrack ? 0 : 1;
        hasSurged |=
                (usualOfLive >= LEAST_USUAL || nearby != Level.NONE) && unexplained > LEAST_PLOTS + SURGE * usualOfLive;
        if (hasSurged && nearby == Level.BELIEVED && !isBelieved()) {
            onsetMs = scansInARow == 0 ? scanStartMs : onsetMs;
            scansInARow = SCANS_TO_BELIEVE;
            believedMs = timeMs;
        }
    }

    /** True if it is worth mapping where the unexplained plots fall. */
    boolean isAlert() {
        return scansInARow > 0 || unexplained > LEAST_PLOTS / 2;
    }

    /** Enough to protect the tracks that were there before. */
    boolean isSuspected() {
        return hasSurged || isBelieved();
    }

    /** Enough to weigh every plot against the clutter. */
    public boolean isBelieved() {
        return scansInARow >= SCANS_TO_BELIEVE;
    }

    /** True for a track that the clutter may have confirmed, until a moment after the clutter was believed. */
    public boolean doubts(Estimate track, long nowMs) {
        return track.birthMs >= (scansInARow > 0 ? onsetMs : scanStartMs)
                && !track.hasIdentity()
                && (!isBelieved() || nowMs < revokesUntilMs());
    }

    long revokesUntilMs() {
        return believedMs + REVOKING_MS;
    }

    private void closeScan(long timeMs) {
        if (unexplained >= LEAST_PLOTS && 2 * unexplained > plots) {
            onsetMs = scansInARow == 0 ? scanStartMs : onsetMs;
            scansInARow = hasSurged && scansInARow > 0 ? Math.max(scansInARow + 1, SCANS_TO_BELIEVE) : scansInARow + 1;
            believedMs = scansInARow == SCANS_TO_BELIEVE ? timeMs : believedMs;
        } else {
            scansInARow = 0;
            hasSurged = false;
            usualOfLive += GAIN * (plots - unexplained - usualOfLive);
        }
        scanStartMs = timeMs;
        plots = 0;
        unexplained = 0;
    }
}
