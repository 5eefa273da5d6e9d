package harborwatch.tracking.anchorage;

import harborwatch.tracking.anchorage.Berth.State;
import harborwatch.tracking.geometry.Numbers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** After each round, decides which berths to hold, drop and propose, and says where they can be relied on. */
final class Berthing {
    static final double TO_HOLD = 6;

    private static final double TO_DROP = 2;
    private static final double HOPELESS = -6;
    private static final int ROUNDS_TO_SETTLE = 3;
    private static final double PLAIN_EVIDENCE = 40;
    private static final double DISTURBS_M = 60;

    /** Ships at anchor seldom lie closer than this, so it takes more evidence. */
    private static final double CLEARANCE_M = 38;

    private static final double EVIDENCE_PER_M = 0.8;

    private static final double GAP_M = 30;
    private static final double GAP_SPREAD_M = 20;
    private static final double PROBING_SHARE = 0.5;
    private static final double PROPOSALS_APART = 0.7;

    private static final int LEAST_SCANS = 20;
    private static final double SOUND_EVIDENCE = 8;
    private static final double AROUND_M = 80;
    private static final int LEAST_AROUND = 4;
    private static final double PASSING_SHARE = 0.15;
    private static final double PASSING_AROUND = 0.05;

    private static final double SETTLED_SHARE = 0.015;

    /** The last round changed hardly any berth. */
    boolean isSettled;

    private final BerthGrid berths;
    /** Only scatters the probes. Its seed is fixed, so the tracker stays deterministic. */
    private final SplittableRandom scatter = new SplittableRandom(1);

    Berthing(BerthGrid berths) {
        this.berths = berths;
    }

    void decide() {
        berths.all.forEach(Berth::endRound);
        berths.relist();
        List<Berth> changing = new ArrayList<>();
        for (Berth berth : berths.all) {
            berth.disturbed = false;
            berth.crampedBy = EVIDENCE_PER_M * (CLEARANCE_M - clearanceM(berth));
            berth.judgeStay();
            if (berth.state == State.HELD ? berth.evidence < TO_DROP : berth.evidence > TO_HOLD) {
                changing.add(berth);
            } else if (berth.state == State.PROPOSED && isGivenUp(berth)) {
                berth.state = State.DROPPED;
            }
        }
        // Of two that explain the same plots, both scan needless. So only the clearest case in a place is acted on.
        changing.sort(Comparator.comparingDouble(berth -> -Math.abs(berth.evidence - TO_HOLD)));
        for (Berth berth : changing) {
            if (!berth.disturbed) {
                change(berth);
            }
        }
        isSettled = changing.size() < SETTLED_SHARE * berths.all.size();
        probeGaps();
    }

    /** Returns the new berth, or null if there is one already. */
    @Nullable
    Berth propose(double x, double y, double clearM) {
        for (Berth other : berths.within(x, y, clearM)) {
            if (other.state != State.PROPOSED || other.distanceTo(x, y) < PROPOSALS_APART * clearM) {
                return null;
            }
        }
        var berth = new Berth(x, y);
        berths.add(berth);
        return berth;
    }

    boolean isTelling(Berth berth) {
        return berth.wasOccupiedThroughout() && isWatched(berth) && isWellKnown(berth.x, berth.y);
    }

    /** Where ships pass by or queue, or a neighbour's tracks begin, the tracks know better. */
    boolean isWellKnown(double x, double y) {
        int sound = 0;
        double passingPlots = 0;
        int scans = 0;
        for (Berth berth : berths.within(x, y, AROUND_M)) {
            if (berth.state == State.HELD) {
                sound += berth.isOccupied() && berth.evidence > SOUND_EVIDENCE && isWatched(berth) ? 1 : 0;
                passingPlots += berth.passingPlots;
                scans += berth.scans;
            }
        }
        return sound >= LEAST_AROUND && passingPlots < PASSING_AROUND * scans;
    }

    private static boolean isWatched(Berth berth) {
        return berth.scans >= LEAST_SCANS && berth.passingPlots < PASSING_SHARE * berth.scans;
    }

    private static boolean isGivenUp(Berth berth) {
        return berth.evidence < (berth.rounds > ROUNDS_TO_SETTLE ? 0 : HOPELESS) || berth.rounds > 2 * ROUNDS_TO_SETTLE;
    }

    private double clearanceM(Berth berth) {
        double least = CLEARANCE_M;
        for (Berth other : berths.within(berth.x, berth.y, CLEARANCE_M)) {
            if (other != berth && other.state == State.HELD) {
                least = Math.min(least, other.distanceTo(berth.x, berth.y));
            }
        }
        return least;
    }

    private void change(Berth berth) {
        berth.state = berth.state == State.HELD ? State.DROPPED : State.HELD;
        double radiusM = berth.evidence > PLAIN_EVIDENCE ? DISTURBS_M / 2 : DISTURBS_M;
        berths.within(berth.x, berth.y, radiusM).forEach(other -> other.disturbed = true);
    }

    /** A ship that nobody has found yet lies in a gap, and its plots go to its neighbours. */
    private void probeGaps() {
        for (int i = berths.all.size() - 1; i >= 0; i--) {
            Berth berth = berths.all.get(i);
            if (berth.state == State.HELD && scatter.nextDouble() < PROBING_SHARE) {
                double bearingDeg = scatter.nextDouble(360);
                double distanceM = GAP_M + scatter.nextDouble(GAP_SPREAD_M);
                propose(
                        berth.x + distanceM * Numbers.sineOfDegrees(bearingDeg),
                        berth.y + distanceM * Numbers.cosineOfDegrees(bearingDeg),
                        GAP_M);
            }
        }
    }
}
