package harborwatch.checker.score;

import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Follows each true object through the picture: how soon it got a live track, and how often that track changed. */
final class Careers {
    private static final int SAMPLES_TO_SWITCH = 3;
    /** An object that has waited this long for a track counts, with its wait so far, even if it never gets one. */
    private static final long GIVEN_UP_MS = 10_000;

    private final Career[] careers;
    private final long coldUntilMs;
    private final LongArrayList coldWaitsMs = new LongArrayList();
    private final LongArrayList warmWaitsMs = new LongArrayList();

    private static final class Career {
        final int object;
        final long firstReportMs;
        boolean waiting = true;
        int samplesOfRival;

        @Nullable
        SeenTrack track;

        @Nullable
        SeenTrack rival;

        Career(int object, long firstReportMs) {
            this.object = object;
            this.firstReportMs = firstReportMs;
        }
    }

    Careers(int objects, long coldUntilMs) {
        this.coldUntilMs = coldUntilMs;
        careers = new Career[objects];
        Arrays.fill(careers, new Career(Truth.NOBODY, 0));
    }

    void reported(int object, long sendMs) {
        int slot = object % careers.length;
        if (careers[slot].object < object) {
            careers[slot] = new Career(object, sendMs);
        }
    }

    boolean wasReported(int object) {
        return careers[object % careers.length].object == object;
    }

    /** Notes a reported object's track at a sample, and returns whether that completes a switch of id. */
    boolean follow(int slot, @Nullable SeenTrack track, long nowMs) {
        Career career = careers[slot];
        if (career.waiting && (track != null || nowMs - career.firstReportMs > GIVEN_UP_MS)) {
            long liveMs = track != null && track.liveSinceMs >= career.firstReportMs ? track.liveSinceMs : nowMs;
            (career.firstReportMs < coldUntilMs ? coldWaitsMs : warmWaitsMs).add(liveMs - career.firstReportMs);
            career.waiting = false;
        }
        if (track == null || track.equals(career.track)) {
            career.rival = null;
            return false;
        }
        career.samplesOfRival = track.equals(career.rival) ? career.samplesOfRival + 1 : 1;
        career.rival = track;
        if (career.samplesOfRival < SAMPLES_TO_SWITCH) {
            return false;
        }
        boolean hadTrack = career.track != null;
        career.track = track;
        return hadTrack;
    }

    double medianColdWaitS() {
        return medianS(coldWaitsMs);
    }

    double medianWarmWaitS() {
        return medianS(warmWaitsMs);
    }

    private static double medianS(LongArrayList waitsMs) {
        long[] sorted = waitsMs.longStream().sorted().toArray();
        return sorted.length == 0 ? Double.NaN : sorted[sorted.length / 2] / 1000.0;
    }
}
