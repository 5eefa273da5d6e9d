package harborwatch.tracking.identity;

import harborwatch.tracking.state.Course;
import org.jspecify.annotations.Nullable;

/** What one transponder has said, kept apart from the track that it rides on. Times are event times. */
public final class Transponder {
    /** The times of its first fix and of its newest. */
    public long firstMs;

    public long heardMs;
    /** The longest recent time between its fixes, or zero if it has been heard once. */
    public float intervalS;
    /** Where its last fix put it. */
    public @Nullable Course fix;
    /** How far from its object that fix may have been. */
    public float reachM;
    /** True if that fix lay on its track. */
    public boolean hasFitted = true;
    /** The sensors that have heard it, by {@code Sensor.bit}; none if it was read from a row. */
    public long receivers;

    /** Fingerprints of the last two positions, by which a second reception of one transmission is known. */
    public int lastPrint;

    public int printBefore;
    /** The last fix's time was in whole seconds. */
    public boolean wasTimeCut;

    /** The last of its fixes that a relay has repeated, at the time of the repeat. */
    public @Nullable Course relayedFix;

    public int relayKey;
    /** Set while its fixes lie off its track. */
    public @Nullable Dissent dissent;
}
