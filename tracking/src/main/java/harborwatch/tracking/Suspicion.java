package harborwatch.tracking;

import static harborwatch.tracking.Numbers.roughLog;
import static harborwatch.tracking.Numbers.square;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Hides a track that has for some seconds looked like a second track on a neighbour's object, while too little is
 * known to merge the two. It can be that in two ways, and each has a logistic model, fitted to simulated traffic:
 *
 * <ul>
 *   <li><i>adrift</i>: it and its neighbour are known so vaguely that nobody can say which shows which object;
 *   <li><i>spare</i>: it lives on plots that its neighbours could have had, and looks seldom see both it and them.
 * </ul>
 */
final class Suspicion {
    /** Below this, a track need not be weighed every second. */
    static final double SLIGHT = 0.01;

    private static final double GAIN = 0.2;
    /** No one second hides a track. */
    private static final double MOST_ODDS = 0.45;

    private static final double TO_HIDE = 0.2;
    private static final double TO_SHOW = 0.6;
    private static final double TO_SHOW_AGAIN = 0.25;
    /** A track that is shown again within a look or two would only flicker. */
    private static final long SHORTEST_HIDE_MS = 3_000;
    /** The odds of a track for which every sign is zero. */
    private static final double ADRIFT_ODDS = 0.2;

    private static final double SPARE_ODDS = 0.2;

    private static final double SEARCH_M = 110;
    private static final double CROWD_M = 80;
    /** How fast a close pass is forgotten, in metres a review. */
    private static final double PARTING_M = 1.5;

    private static final double FORMATION_M = 500;
    private static final double FORMATION_SHARE = 0.3;
    private static final double FLIGHT_LEVEL_M = 250;
    private static final int WINDOW_MS = 4_500;
    private static final int LEAST_LOOKS = 3;
    private static final long FIX_HOLDS_MS = 12_000;

    private final Tracks tracks;
    private final Sensors sensors;
    private final AwakeClock clock;
    private final Gaussian belief = new Gaussian();
    private final Measurement reach = new Measurement();
    private final Position centre = new Position();
    private final Offset offset = new Offset();
    // Of the track being weighed.
    private double gapM;
    private int crowd;
    private double adrift;
    private double spare;

    Suspicion(Tracks tracks, Sensors sensors, AwakeClock clock) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.clock = clock;
    }

    /** Call it once a second for a live track. */
    boolean hides(Track track) {
        track.suspicion += (float) (GAIN * (Math.min(odds(track), MOST_ODDS) - track.suspicion));
        if (track.suspicion <= TO_HIDE) {
            return false;
        }
        track.hiddenAwakeMs = clock.awakeMs();
        return true;
    }

    boolean admits(Track track) {
        if (clock.awakeMs() < track.hiddenAwakeMs + SHORTEST_HIDE_MS) {
            return false;
        }
        track.suspicion = 0;
        return odds(track) < (track.wasEverLive ? TO_SHOW_AGAIN : TO_SHOW);
    }

    private double odds(Track track) {
        if (isPinnedByItsFix(track)) {
            return 0;
        }
        double vagueM = vagueM(track);
        Track rival = nearestRival(track, track.isFlying() ? FORMATION_M : SEARCH_M + 2 * vagueM);
        track.nearestM = (float) Math.min(gapM, track.nearestM + PARTING_M);
        if (rival == null) {
            return 0;
        }
        Looks.Overlap looks = tracks.looks.overlap(track, rival, sensors, WINDOW_MS, LEAST_LOOKS);
        if (track.isFlying()) {
            // Aircraft fly this close only in formation, and looks then see both.
            return looks.both() <= FORMATION_SHARE * looks.either() ? 1 : 0;
        }
        adrift = 0;
        spare = 0;
        weigh(-logShare(gapM, 50, 15, 300), 1.4, 2.7);
        weigh(-logShare(track.nearestM, 50, 15, 300), 1.3, 1.5);
        weigh(-logShare(crowd, 1, 0, 20), 0, 2.8);
        weigh(logShare(vagueM, 25, 0, 150), 1.2, 0);
        weigh(logShare(vagueM(rival), 25, 0, 100), 1.7, 0.5);
        weigh(logShare(track.errM, 10, 0, 25), 1, 2);
        weigh(logShare(quietS(track), 3, 0, 30), 2.1, 1.5);
        weigh(-logShare(quietS(rival), 3, 0, 30), 1, 1.9);
        weigh(logShare(track.usualGapMs * 1e-3, 2.5, 1, 4), 1.1, 2.7);
        weigh(0.75 - (looks.both() + 1) / (looks.either() + 1.3), 0, 7.3);
        weigh(0.8 - track.certainty, 6.4, 8.9);
        weigh(3 - track.evidence, 0, 0.87);
        weigh(15 - track.score, 0.17, 0);
        weigh(tracks.filters.agility(track) - 0.5, 2.7, 3.1);
        weigh(-logShare(Math.sqrt(partingSquared(track, rival)), 4, 4, 20), 0, 1.5);
        weigh(-track.anchorage, 1.3, 2.1);
        return ADRIFT_ODDS * Math.exp(adrift) + SPARE_ODDS * Math.exp(spare);
    }

    private void weigh(double sign, double adriftWeight, double spareWeight) {
        adrift += adriftWeight * sign;
        spare += spareWeight * sign;
    }

    /** Beyond the range that the weights were fitted on, a value counts as the end of that range. */
    private static double logShare(double value, double usual, double least, double most) {
        return roughLog((1 + Numbers.clamp(value, least, most)) / (1 + usual));
    }

    /** Also sets the gap to it, and counts the crowd. */
    private @Nullable Track nearestRival(Track track, double withinM) {
        long nowMs = clock.nowMs();
        double variance = square(withinM);
        IntArrayList slots =
                tracks.index.near(track.positionAt(nowMs, centre), nowMs, reach.spread(variance, 0, variance), 1);
        Track nearest = null;
        gapM = withinM;
        crowd = 0;
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other != null && other != track && other.isLive() && mayShareAnObject(track, other)) {
                double seconds = (nowMs - other.timeMs) * 1e-3;
                offset.between(centre.latE7, centre.lonE7, other.latE7, other.lonE7);
                offset.east += other.eastMps * seconds;
                offset.north += other.northMps * seconds;
                double distanceM = offset.length();
                crowd += distanceM < CROWD_M ? 1 : 0;
                if (distanceM < gapM) {
                    gapM = distanceM;
                    nearest = other;
                }
            }
        }
        return nearest;
    }

    private static boolean mayShareAnObject(Track track, Track other) {
        if (!track.isFlying()) {
            return !other.isFlying() && !track.differsInNatureFrom(other);
        }
        return partingSquared(track, other) < track.speedSquared() / 4
                && !(Math.abs(track.altM - other.altM) > FLIGHT_LEVEL_M);
    }

    private static double partingSquared(Track track, Track other) {
        return square(track.eastMps - other.eastMps) + square(track.northMps - other.northMps);
    }

    private double vagueM(Track track) {
        return Math.min(tracks.filters.predict(track, clock.nowMs(), belief).spreadM(), 150);
    }

    private double quietS(Track track) {
        return (clock.nowMs() - track.timeMs) * 1e-3;
    }

    /** A tug and its tow, or ships moored side by side, give one plot, but each says where it is. */
    private boolean isPinnedByItsFix(Track track) {
        if (track.hasIdentity() && !tracks.looks.hasAny(track)) {
            return true;
        }
        return Identities.isFresh(track, clock.nowMs())
                && tracks.identities.namesake(track) == null
                && !track.lastFixWasFarOff
                && (clock.nowMs() - track.identityTimeMs < FIX_HOLDS_MS || tracks.filters.stillness(track) > 0.9);
    }
}
