package harborwatch.simulator.small;

import static harborwatch.simulator.small.Invariant.LOCAL;
import static harborwatch.simulator.small.Invariant.POSITIONS;
import static harborwatch.simulator.small.Invariant.SHOWN;
import static harborwatch.simulator.small.Invariant.SIZE;

import java.util.Locale;

/** Something that real traffic or sensors do. Each has a chance of befalling whatever it can, and overloads one invariant. */
public enum Effect {
    TURNS(0.6, SHOWN),
    SPEED_CHANGES(0.4, SHOWN),
    /** The craft appears or vanishes in the middle of the run. */
    COMES_AND_GOES(0.25, SHOWN),
    /** Another boat keeps alongside, 8 to 50 m off. */
    COMPANY(0.08, SIZE),
    /** The transponder's antenna is towards the bow or the stern, and the echo amidships. */
    ANTENNA_OFFSET(0.8, SIZE),
    /** The ship does not say how long it is. */
    NO_DIMENSIONS(0.3, SIZE),

    /** A ship's reports are kept once a minute, as in archives. */
    THINNED(0.1, SHOWN),
    /** The receiver on board smooths its fixes, so a ship at rest repeats its position exactly. */
    SMOOTH_FIXES(0.3, POSITIONS),
    NO_VELOCITY(0.1, POSITIONS),
    NO_COURSE(0.06, POSITIONS),
    NO_HEADING(0.4, SIZE),
    FROZEN_VELOCITY(0.04, POSITIONS),
    /** Knots given as metres a second, a reversed course, or a speed of zero. */
    WRONG_VELOCITY(0.06, POSITIONS),
    /** A ship under way says that it is moored. */
    WRONG_STATUS(0.1, POSITIONS),
    SHARED_IDENTITY(0.08, POSITIONS),
    /** The MMSI is zero, or a decoder has dropped it for being so. */
    ZERO_IDENTITY(0.04, POSITIONS),
    /** A flight is also reported by another sensor, under another identity. */
    SECOND_IDENTITY(0.08, POSITIONS),
    WILD_FIXES(0.05, POSITIONS),
    /** A relay repeats the ships' messages 45 to 120 s late, stamped with its own time. */
    LATE_RELAY(0.04, POSITIONS),
    /** A supervisor merges the live tracks of two different craft. */
    WRONG_MERGE(0.06, POSITIONS),
    LOST_FIXES(0.5, SHOWN),
    WHOLE_SECONDS(0.4, SHOWN),
    /** Positions have four or five decimals. */
    ROUNDING(0.3, SHOWN),

    MISSES(0.7, SHOWN),
    CLUTTER(0.4, SHOWN),
    NO_SCAN_NUMBERS(0.3, SHOWN),
    /** Only sensors whose errors are under 40 m leave them out. */
    NO_ERRORS(0.2, SHOWN),
    /** The error is given as a circle. */
    ROUND_ERRORS(0.2, SHOWN),
    HEIGHTS(0.4, SHOWN),
    /** All the plots of a scan have one time, as a camera's do. */
    FRAMES(0.2, SHOWN),
    BIAS(0.4, LOCAL),
    WRONG_CLOCK(0.1, LOCAL),
    /** The radar sees nothing behind some obstacle. */
    SHADOW(0.25, LOCAL),
    /** The radar's range ends among the traffic. */
    SHORT_RANGE(0.15, LOCAL),
    NEW_PERIOD(0.06, LOCAL),
    ON_A_BOAT(0.1, LOCAL),
    /** The radar is off for a while, and comes back under its name some kilometres away. */
    MOVED_NEARBY(0.06, LOCAL),
    /** The radar has been watching another coast, 200 to 3,000 km away, until it starts here. */
    MOVED_FROM_AFAR(0.06, LOCAL),
    /** Another coast has its own traffic and radar. */
    FAR_COAST(0.1, LOCAL),
    /** A long hull gives two plots in some scans. */
    SPLIT_PLOTS(0.3, SIZE),
    /** Echoes in one resolution cell give one plot. */
    MERGED_PLOTS(0.7, SIZE),

    /** All of a sensor's reports come 2 to 20 s late. */
    SLOW_LINK(0.06, SHOWN),
    /** Some of them come up to 28 s late. */
    STRAGGLERS(0.15, SHOWN),
    /** The sensor is silent for up to 28 s, and then sends what it held. */
    BACKLOG(0.1, SHOWN),

    /** For a spell, the transponder's position jumps 300 m to 50 km. */
    SPOOFED_FIXES(POSITIONS),
    /** For a spell, its position is led slowly away. */
    DRIFTING_FIXES(POSITIONS),
    /** For a spell, it repeats one position. */
    FROZEN_FIXES(POSITIONS),
    /** It goes on repeating an old speed and course. This is {@link #FROZEN_VELOCITY} for most craft. */
    STUCK_VELOCITY(POSITIONS),
    /** A ship changes its MMSI between two reports. */
    NEW_IDENTITY(POSITIONS),
    /** A gateway gives one identity to all the craft of a kind. */
    PLACEHOLDER_IDENTITY(POSITIONS),
    /** A hub merges in a receiver that is 2 to 20 s behind, and dates its messages as they come. */
    LAGGING_RECEIVER(POSITIONS),
    /** Quays give echoes now and then, 100 to 500 m from a ship at rest. */
    SHORE_ECHOES(POSITIONS),
    /** An echo is there for 15 to 60 s, and then fades for 20 to 90 s. */
    FADING_ECHOES(SHOWN);

    private static final double CHANCE_ON_REQUEST = 0.7;

    private final double chance;
    private final Invariant invariant;
    private final boolean isOnRequest;

    Effect(double chance, Invariant invariant) {
        this.chance = chance;
        this.invariant = invariant;
        isOnRequest = false;
    }

    /** For one that a recipe must ask for, so that the worlds of a seed stay as they are without it. */
    Effect(Invariant invariant) {
        chance = CHANCE_ON_REQUEST;
        this.invariant = invariant;
        isOnRequest = true;
    }

    boolean isOnRequest() {
        return isOnRequest;
    }

    double chance() {
        return chance;
    }

    public Invariant invariant() {
        return invariant;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
