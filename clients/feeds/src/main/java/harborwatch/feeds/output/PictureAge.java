package harborwatch.feeds.output;

/** Tells whether one view keeps up. It needs no shared clock, since the first frame is no older than the request. */
final class PictureAge {
    private static final long MOST_AGE_MS = 10_000;
    private static final long LEAST_GAIN_MS = 1_000;

    enum Verdict {
        PRESENT,
        /** The first frame is the largest, so a view that begins late may yet keep up. */
        CATCHING_UP,
        BEHIND
    }

    private final long askedAtMs;
    /** The cluster's time when no time had elapsed. */
    private long originMs = Long.MIN_VALUE;

    private long newestMs;
    private long leastAgeMs = Long.MAX_VALUE;
    private long gainedAtMs;
    private boolean wasPresent;

    PictureAge(long askedAtElapsedMs) {
        askedAtMs = askedAtElapsedMs;
    }

    Verdict judge(long frameMs, long elapsedMs) {
        originMs = Math.max(originMs, frameMs - (originMs == Long.MIN_VALUE ? askedAtMs : elapsedMs));
        newestMs = Math.max(newestMs, frameMs);
        long ageMs = originMs + elapsedMs - newestMs;
        if (ageMs <= MOST_AGE_MS) {
            wasPresent = true;
            return Verdict.PRESENT;
        }
        if (ageMs <= leastAgeMs - LEAST_GAIN_MS) {
            leastAgeMs = ageMs;
            gainedAtMs = elapsedMs;
        }
        return wasPresent || elapsedMs - gainedAtMs > MOST_AGE_MS ? Verdict.BEHIND : Verdict.CATCHING_UP;
    }
}
