package harborwatch.alerts.patrol;

import com.google.common.collect.Comparators;
import com.google.common.geometry.S2Point;
import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.Kind;
import harborwatch.model.alert.Cause;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Two tracks as of the later one's update, if both hold their course and speed.
 *
 * @param closingMps how fast the range falls
 * @param cpaM the closest point of approach, which comes in {@code tcpaS}
 * @param turning the same if they go on turning, and that is another approach
 */
record Encounter(
        Pose one,
        Pose other,
        long timeMs,
        double rangeM,
        double closingMps,
        double cpaM,
        double tcpaS,
        @Nullable Encounter turning) {
    static final double DEFAULT_TCPA_S = 90;
    /** Also the most that hulls can make the default for a collision. */
    static final double DEFAULT_WITHIN_M = 250;

    private static final double DEFAULT_CPA_M = 30;
    private static final double CLOSING_FOR_S = 10;
    private static final double SEA_ROOM_S = 10;
    /** About the 4,000 ft within which one aircraft is not "well clear" of another. */
    private static final double MOST_AIR_ROOM_M = 1_200;
    /** The ship types of tugs, pilots and port tenders. */
    private static final Set<Integer> TENDERS = Set.of(31, 32, 50, 52, 53);

    private static final double ALONGSIDE_MPS = 3;
    private static final double MEETING_FOR_S = 1_800;
    private static final double MEETING_MPS = 1;
    private static final long SWING_MS = 3_000;
    private static final int CHORDS = 8;

    static Encounter of(Target one, Target other) {
        long timeMs = Math.max(one.pose().timeMs, other.pose().timeMs);
        S2Point apart = S2Point.sub(other.placeAt(timeMs), one.placeAt(timeMs));
        S2Point relative = S2Point.sub(other.velocity(), one.velocity());
        // Far apart, each moves in a plane of its own, and only what is level between them counts.
        S2Point up = S2Point.add(one.place(), other.place());
        double squareM = level(apart, apart, up);
        double approach = -level(apart, relative, up);
        double tcpaS = approach <= 0 ? 0 : approach / level(relative, relative, up);
        double rangeM = Math.sqrt(Math.max(0, squareM));
        return new Encounter(
                one.pose(),
                other.pose(),
                timeMs,
                rangeM,
                approach / Math.max(1, rangeM),
                Math.sqrt(Math.max(0, squareM - approach * tcpaS)),
                tcpaS,
                ofTurning(one, other, timeMs, rangeM));
    }

    /** Follows the turns chord by chord to the first closest point, and gives the straight approach that ends alike. */
    private static @Nullable Encounter ofTurning(Target one, Target other, long timeMs, double rangeM) {
        long chordMs = (Math.max(one.turnsUntilMs(), other.turnsUntilMs()) - timeMs) / CHORDS;
        double cpaM = rangeM;
        double tcpaS = 0;
        S2Point from = new S2Point(0, 0, 0);
        for (int end = 0; chordMs > 0 && end <= CHORDS + 1; end++) {
            long endMs = timeMs + end * chordMs;
            S2Point to = S2Point.sub(other.placeAfterTurningAt(endMs), one.placeAfterTurningAt(endMs));
            S2Point chord = S2Point.sub(to, from);
            // The last comes after the turns, and has no end.
            double share = Math.min(-from.dotProd(chord) / chord.norm2(), end > CHORDS ? Double.MAX_VALUE : 1);
            double nearestM = S2Point.add(from, S2Point.mul(chord, share)).norm();
            if (share > 0 && nearestM < cpaM) {
                cpaM = nearestM;
                tcpaS = (end - 1 + share) * chordMs / 1e3;
            } else if (tcpaS > 0) {
                break;
            }
            from = to;
        }
        return tcpaS == 0
                ? null
                : new Encounter(
                        one.pose(),
                        other.pose(),
                        timeMs,
                        rangeM,
                        (rangeM - cpaM * cpaM / rangeM) / tcpaS,
                        cpaM,
                        tcpaS,
                        null);
    }

    /** To the {@link Budget}, beyond what two straight ways cost. */
    int cost() {
        return one.turn == null && other.turn == null ? 0 : CHORDS;
    }

    /** A turn may go on or end at any moment, so the graver of the two counts. */
    Truth judge(Rule rule, Rulebook book, boolean isRaised) {
        Truth straight = judgeStraight(rule, book, isRaised);
        return turning == null || rule.on() == Cause.MEET
                ? straight
                : Comparators.min(straight, turning.judge(rule, book, isRaised));
    }

    /** An alert that is raised is not ended by what a swing of velocity can explain. */
    private Truth judgeStraight(Rule rule, Rulebook book, boolean isRaised) {
        double swingMps = isRaised ? one.swingMps + other.swingMps : 0;
        Truth truth = rule.on() == Cause.COLLISION ? collides(rule, book, swingMps) : meets(rule, isRaised);
        if (truth == Truth.NO || rule.on() == Cause.MEET) {
            return truth != Truth.NO && areLevelWithin(0, 0) ? truth : Truth.NO;
        }
        // They are close for a while on either side of their closest point.
        double nearM = isLeftToUs(rule) ? defaultCpaM(book) : rule.limit(Limit.CPA_M, 0);
        double closeS = tcpaS
                * Math.sqrt(Math.max(0, nearM * nearM - cpaM * cpaM) / Math.max(1, rangeM * rangeM - cpaM * cpaM));
        double untilS = Math.min(tcpaS + closeS, Math.max(tcpaS, rule.limit(Limit.TCPA_S, DEFAULT_TCPA_S)));
        if (areLevelWithin(Math.max(0, tcpaS - closeS), untilS)) {
            return truth;
        }
        // A rate of climb is rough, and unknown for some updates after a handoff.
        return isRaised ? Truth.DOUBTFUL : Truth.NO;
    }

    /** A distance that a supervisor has set is taken at its word. The defaults come from journal/zones.md. */
    private static boolean isLeftToUs(Rule rule) {
        return !rule.limits().containsKey(Limit.CPA_M);
    }

    long afterMs(Rule rule) {
        boolean mayBeASwing = one.swingMps + other.swingMps > Conduct.RESTING_MPS
                && (one.swingMps + other.swingMps) * tcpaS > rule.limit(Limit.CPA_M, DEFAULT_CPA_M) - cpaM;
        return Math.max(
                mayBeASwing ? SWING_MS : 0,
                rule.afterMs(rule.on() == Cause.MEET ? MEETING_FOR_S : isLeftToUs(rule) ? CLOSING_FOR_S : 0));
    }

    private Truth collides(Rule rule, Rulebook book, double swingMps) {
        double soonS = rule.limit(Limit.TCPA_S, DEFAULT_TCPA_S);
        // A track's velocity is off by about its position's error in 10 s.
        double noiseMps = Math.max((one.errM + other.errM) / 10, one.swingMps + other.swingMps);
        if (closingMps <= Math.min(0, Conduct.RESTING_MPS - noiseMps / 2)
                || tcpaS * closingMps > (1.5 * soonS + 10) * Math.max(0, closingMps + swingMps)) {
            return Truth.NO;
        }
        double nearM = isLeftToUs(rule) ? defaultCpaM(book) : rule.limit(Limit.CPA_M, 0);
        if (cpaM > nearM + Math.max(50, nearM / 4) + (noiseMps / 2 + swingMps) * tcpaS) {
            return Truth.NO;
        }
        // Two that keep company within the limit would seem to close whenever noise says so.
        double leastMps = Conduct.RESTING_MPS + noiseMps * (rangeM < 2 * nearM ? 1 : 0.5);
        if (isLeftToUs(rule) && isUsualInAHarbour(book)) {
            return Truth.DOUBTFUL;
        }
        // Two that have just passed each other can seem not to have.
        boolean isAbreast = Math.sqrt(rangeM * rangeM - cpaM * cpaM) < one.errM + other.errM;
        return cpaM <= nearM && tcpaS <= soonS && closingMps > leastMps && !isAbreast ? Truth.YES : Truth.DOUBTFUL;
    }

    /** Tugs and pilots come alongside. */
    private boolean isUsualInAHarbour(Rulebook book) {
        return closingMps < alongsideMps(one, book) + alongsideMps(other, book);
    }

    private static double alongsideMps(Pose pose, Rulebook book) {
        return TENDERS.contains(book.hullOf(pose.identity).shipType()) ? ALONGSIDE_MPS : 0;
    }

    /** How near an aircraft may come to what else flies. It is 0 for any other craft. */
    static double airRoomM(Pose pose) {
        return isAloft(pose) && pose.couldBe(Kind.AIRCRAFT)
                ? Math.min(MOST_AIR_ROOM_M, DEFAULT_CPA_M + pose.speedMps() * SEA_ROOM_S)
                : 0;
    }

    /** At a known height. Two of unknown heights may be flight levels apart. */
    private static boolean isAloft(Pose pose) {
        return pose.kind != Kind.VESSEL && !Float.isNaN(pose.altM) && !pose.couldBe(Kind.VESSEL);
    }

    /** Of two aircraft the slower counts, since that may be waiting beside a runway. */
    private double defaultCpaM(Rulebook book) {
        if (!isAloft(one) || !isAloft(other)) {
            return hullsM(book);
        }
        double lesserM = Math.min(airRoomM(one), airRoomM(other));
        return Math.max(hullsM(book), lesserM > 0 ? lesserM : Math.max(airRoomM(one), airRoomM(other)));
    }

    /** An antenna can be at either end of its hull, and two ships that are both under way need sea room. */
    private double hullsM(Rulebook book) {
        double lengthM = Math.max(
                book.hullOf(one.identity).lengthM(), book.hullOf(other.identity).lengthM());
        return Math.min(
                DEFAULT_WITHIN_M,
                DEFAULT_CPA_M + lengthM / 2 + Math.min(one.speedMps(), other.speedMps()) * SEA_ROOM_S);
    }

    /** A few rough plots can give a ship at rest any speed, so only one that lasts ends an alert. */
    private Truth meets(Rule rule, boolean isRaised) {
        double beyondM = rangeM - rule.limit(Limit.WITHIN_M, DEFAULT_WITHIN_M);
        double excessMps = Math.max(one.speedMps(), other.speedMps()) - rule.limit(Limit.UNDER_MPS, MEETING_MPS);
        if (beyondM > one.marginM() + other.marginM() || (excessMps > 1 && !isRaised)) {
            return Truth.NO;
        }
        return excessMps >= 0 ? Truth.DOUBTFUL : beyondM > 0 ? Truth.AT_THE_EDGE : Truth.YES;
    }

    /** At any moment between two that lie ahead. Aircraft are kept 300 m apart in height, and a drone clears a ship by far less. */
    private boolean areLevelWithin(double fromS, double untilS) {
        double oneM = heightM(one, fromS);
        double otherM = heightM(other, fromS);
        if (Double.isNaN(oneM) || Double.isNaN(otherM)) {
            return heightM(one, 0) != 0 && heightM(other, 0) != 0;
        }
        double lastGapM = heightM(one, untilS) - heightM(other, untilS);
        return (oneM - otherM) * lastGapM <= 0
                || Math.min(Math.abs(oneM - otherM), Math.abs(lastGapM))
                        <= Math.clamp(30 + Math.min(oneM, otherM) / 5, 30, 150);
    }

    /** NaN for what flies at an unknown height. */
    private static double heightM(Pose pose, double aheadS) {
        if (Float.isNaN(pose.altM) || pose.kind == Kind.VESSEL) {
            return pose.couldBe(Kind.VESSEL) ? 0 : Double.NaN;
        }
        return Float.isNaN(pose.climbMps)
                ? pose.altM
                : Math.max(Math.min(0, pose.altM), pose.altM + pose.climbMps * aheadS);
    }

    private static double level(S2Point one, S2Point other, S2Point up) {
        return one.dotProd(other) - one.dotProd(up) * other.dotProd(up) / up.norm2();
    }
}
