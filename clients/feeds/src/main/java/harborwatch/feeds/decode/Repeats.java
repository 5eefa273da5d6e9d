package harborwatch.feeds.decode;

import harborwatch.model.Emergency;

/** Says when a state that one craft sends over and over, apart from its positions, needs an observation of its own. */
public final class Repeats {
    private static final long EVERY_MS = 10_000;

    private Emergency passedOn = Emergency.NONE;
    private long passedOnMs;

    /** True for an emergency that is new, or that no observation has carried for a while. The caller passes it on. */
    public boolean isDue(Emergency emergency, long timeMs) {
        boolean due =
                emergency != Emergency.NONE && (emergency != passedOn || Math.abs(timeMs - passedOnMs) >= EVERY_MS);
        if (due) {
            onPassedOn(emergency, timeMs);
        }
        return due;
    }

    public void onPassedOn(Emergency emergency, long timeMs) {
        passedOn = emergency;
        passedOnMs = timeMs;
    }
}
