package harborwatch.tracking.sensor;

import harborwatch.tracking.state.AwakeClock;

/** Whether sensors other than transponders watch these waters, by our own tracks and our neighbours' ghosts. */
public final class RadarCover {
    private static final long MEMORY_MS = 75_000;
    private static final int REMEMBERED_TRANSPONDERS = 100;
    private static final double NEARLY_ALL = 0.7;

    private final AwakeClock clock;
    private long plottedMs = Long.MIN_VALUE;
    private double seenShare;
    private int transponders = 2;

    public RadarCover(AwakeClock clock) {
        this.clock = clock;
    }

    public void notePlot() {
        plottedMs = clock.awakeMs();
    }

    public void noteTransponder(boolean alsoSeen) {
        transponders = Math.min(transponders + 1, REMEMBERED_TRANSPONDERS);
        seenShare += ((alsoSeen ? 1 : 0) - seenShare) / transponders;
    }

    public boolean exists() {
        return clock.awakeMs() < plottedMs + MEMORY_MS;
    }

    public boolean seesNearlyAll() {
        return exists() && seenShare > NEARLY_ALL;
    }
}
