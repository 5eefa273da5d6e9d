package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Foresight;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Pace;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.List;

/**
 * Doubts a track that has for some seconds looked like a second track on a neighbour's object, while too little is
 * known to merge the two. A little suspicion only has it published as unconfirmed. With more, it must be proven anew.
 */
public final class Suspicion {
    static final double TO_DOUBT = 0.07;

    private static final double GAIN = 0.3;
    /** No one second hides a track. */
    private static final double MOST_ODDS = 0.45;

    private static final double TO_HIDE = 0.2;
    private static final double TO_CLEAR = TO_DOUBT / 2;
    private static final double TO_SHOW = 0.6;
    private static final double TO_SHOW_AGAIN = 0.1;
    /** A track that is shown again within a scan or two would only flicker. */
    private static final long SHORTEST_HIDE_MS = 3_000;

    private static final double SEARCH_M = 110;
    private static final double VAGUEST_M = 150;
    /** How fast a close pass is forgotten, in metres a review. */
    private static final double PARTING_M = 1.5;

    private static final double FORMATION_M = 500;
    private static final double FORMATION_SHARE = 0.3;
    private static final int WINDOW_MS = 4_500;
    private static final long FIX_HOLDS_MS = 12_000;

    // The log odds of a track's recent plots being its own.
    private static final double SURE_EVIDENCE = 4.5;
    private static final double CONTESTED_EVIDENCE = 2.5;

    private static final long NEWCOMER_MS = 60_000;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Gaussian belief = new Gaussian();
    private final Neighbourhood neighbourhood;
    private final DoubleFeatures features;
    private final DoubleOdds doubleOdds;

    Suspicion(Tracks tracks, DoubleOdds doubleOdds) {
        this.tracks = tracks;
        clock = tracks.clock;
        neighbourhood = new Neighbourhood(clock);
        this.doubleOdds = doubleOdds;
        features = new DoubleFeatures(tracks);
    }

    /** Weighs a live track. */
    boolean hides(Track track, List<Track> around) {
        track.doubts.odds = (float) Math.min(odds(track, around), MOST_ODDS);
        // It falls as if a second without a search had had these odds too. It rises only on what was seen.
        boolean skipped = clock.awakeMs() - track.searchedAwakeMs > 3 * Tuning.REVIEW_MS / 2;
        double gain = skipped && track.doubts.odds < track.doubts.suspicion ? GAIN * (2 - GAIN) : GAIN;
        track.doubts.suspicion += (float) (gain * (track.doubts.odds - track.doubts.suspicion));
        noteDoubt(track);
        if (track.doubts.suspicion <= TO_HIDE) {
            return false;
        }
        track.doubts.hiddenAwakeMs = clock.awakeMs();
        return true;
    }

    boolean admits(Track track) {
        if (clock.awakeMs() < track.doubts.hiddenAwakeMs + SHORTEST_HIDE_MS) {
            return false;
        }
        double odds = odds(track, tracks.vicinity.of(track, clock.nowMs(), reachM(track)));
        track.doubts.odds = (float) Math.min(odds, MOST_ODDS);
        track.doubts.suspicion = (float) (GAIN * odds);
        noteDoubt(track);
        // It may start unconfirmed, but not on the brink of being hidden again.
        track.doubts.suspicion = (float) Math.min(track.doubts.suspicion, TO_DOUBT);
        return odds < (track.wasEverLive ? TO_SHOW_AGAIN : TO_SHOW);
    }

    /** True while a live track is not surely a distinct object. */
    boolean doubts(Track track) {
        return clock.awakeMs() < track.doubts.doubtedAwakeMs + SHORTEST_HIDE_MS
                || Foresight.doubts(track)
                || ((clock.wasLatelyOverloaded() || (track.isFlying() && !track.hasIdentity()))
                        && livesOnLeftovers(track))
                || (clock.wasLatelyOverloaded() && mayBeSpare(track))
                || (track.isUnconfirmed && track.doubts.suspicion > TO_CLEAR);
    }

    /**
     * No scan counts as a miss while scans are refused, nor against a flight that its sensor has seen only once. So a track
     * with no object can live on a plot now and then. A craft that few sensors see has few plots too, but those are surely
     * its own. See journal/doubles-in-floods.md.
     */
    private boolean livesOnLeftovers(Track track) {
        return (track.evidence < SURE_EVIDENCE || track.leap != null)
                && !Identities.isFresh(track, clock.nowMs())
                && Pace.isStarved(track, clock.awakeMs());
    }

    /** Once refusals have hidden a sensor's period, any two tracks in a crowd seem to be seen together. */
    private boolean mayBeSpare(Track track) {
        Sensor sensor = tracks.sensors.withKey(track.lastSensorKey);
        return track.evidence < CONTESTED_EVIDENCE
                && track.birthMs > clock.overloadedSinceMs() - Tuning.OUTAGE_MS
                && track.spanMs() < NEWCOMER_MS
                && sensor != null
                && !sensor.rhythm.stillFits();
    }

    private void noteDoubt(Track track) {
        if (track.doubts.suspicion > TO_DOUBT && !track.isUnconfirmed) {
            track.doubts.doubtedAwakeMs = clock.awakeMs();
        }
    }

    /** How far around a track its neighbours are needed. */
    double reachM(Track track) {
        return Math.max(rivalsReachM(track, vagueM(track)), Neighbourhood.RADIUS_M);
    }

    private static double rivalsReachM(Track track, double vagueM) {
        return track.isFlying() ? FORMATION_M : SEARCH_M + 2 * vagueM;
    }

    private double vagueM(Track track) {
        return Math.min(tracks.filters.predict(track, clock.nowMs(), belief).spreadM(), VAGUEST_M);
    }

    private double odds(Track track, List<Track> around) {
        if (isPinnedByItsFix(track)) {
            return 0;
        }
        double vagueM = vagueM(track);
        Track rival = neighbourhood.survey(track, around, rivalsReachM(track, vagueM));
        track.doubts.nearestM = (float) Math.min(neighbourhood.gapM, track.doubts.nearestM + PARTING_M);
        if (rival == null) {
            return 0;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, rival, WINDOW_MS, Tuning.LEAST_SCANS);
        if (track.isFlying()) {
            // Aircraft fly this close only in formation, and scans then see both.
            return overlap.both() <= FORMATION_SHARE * overlap.either() ? 1 : 0;
        }
        return doubleOdds.of(track.id, features.of(track, vagueM, rival, neighbourhood, overlap));
    }

    /** A tug and its tow, or ships moored side by side, give one plot, but each says where it is. */
    private boolean isPinnedByItsFix(Track track) {
        boolean rafted = track.mooring != null && track.mooring.isRafted;
        if (rafted || (track.hasIdentity() && !tracks.detections.hasAny(track))) {
            return true;
        }
        return Identities.isFresh(track, clock.nowMs())
                && tracks.holders.namesake(track) == null
                && track.transponder.hasFitted
                && (track.transponder.intervalS > 0 || track.speedSquared() < 1)
                && (clock.nowMs() - track.transponder.heardMs < FIX_HOLDS_MS
                        || (tracks.filters.stillness(track) > 0.9 && !track.isMoored()));
    }
}
