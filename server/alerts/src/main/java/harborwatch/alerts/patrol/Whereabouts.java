package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.ZoneHistory.FormerShape;
import harborwatch.model.Verdict;
import harborwatch.model.alert.Cause;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one track is among the zones near it. A distance is measured again only once the track may have covered it, so most
 * reports cost no geometry.
 */
final class Whereabouts {
    private static final double NEAR_M = 600;
    private static final double CLEAR_HEIGHT_M = 30;
    /** Two aircraft close so far in a few minutes. */
    private static final double PAIRS_REACH_M = 150_000;

    /** On the map of the widest figure, the edge that seems nearest may be a quarter further than the nearest. */
    private static final double SURE_PART = 0.75;

    static final long COST_OF_LISTING = 10;

    private static final Bearing[] NONE = {};

    /** The track and one zone. */
    final class Bearing {
        final Zone zone;
        private int latE7;
        private int lonE7;
        private double depthM = Double.NaN;
        /** How far it can go, at most, and come near no edge. */
        private double roomM;

        /** Whether the way from the last update may have met an edge. */
        private boolean mayHaveCrossed;

        /** None of the zone's rules can do anything until the track has used up its room. */
        boolean isSettled;

        /** The rule at hand judges the way from this time on. */
        long sinceMs;

        private Bearing(Zone zone) {
            this.zone = zone;
        }

        boolean isInside() {
            return depthM >= 0 && zone.shape().beyondM(pose.altM) == 0;
        }

        /** At any altitude. */
        boolean isBeside() {
            return depthM < 0;
        }

        boolean isClearlyOutside() {
            return depthM < -pose.marginM() || Math.abs(zone.shape().beyondM(pose.altM)) > CLEAR_HEIGHT_M;
        }

        /** No rule can begin to hold. */
        boolean isAway() {
            return !mayHaveCrossed && depthM < -pose.marginM();
        }

        /** It is inside, or has been within some hours since its last update. */
        boolean hasTouched(Schedule hours) {
            return isInside()
                    || legIn(hours).filter(leg -> leg.touches(zone.shape())).isPresent();
        }

        boolean wasJudgedWithin(Schedule hours) {
            return hasLast && hours.notBefore(sinceMs).holdsAt(lastMs);
        }

        /** At its last update. */
        boolean wasInside(Schedule hours) {
            return wasJudgedWithin(hours)
                    && zone.shape().beyondM(lastAltM) == 0
                    && zone.shape().depthM(last()) >= 0;
        }

        /** At its last update, or if it has had none. */
        boolean wasClearlyBeside() {
            return !hasLast
                    || zone.shape().depthM(last()) < -pose.marginM()
                    || Math.abs(zone.shape().beyondM(lastAltM)) > CLEAR_HEIGHT_M;
        }

        int crossings(Schedule hours) {
            return legIn(hours)
                    .map(leg -> zone.shape().crossings(leg.from(), leg.to()))
                    .orElse(0);
        }

        /** The part of the way from its last update that may have met the zone. */
        Optional<Leg> legIn(Schedule hours) {
            Pose before = depthM >= 0 || mayHaveCrossed ? lastJudged() : null;
            return before == null ? Optional.empty() : Leg.within(zone.shape(), hours.notBefore(sinceMs), before, pose);
        }

        double metresFromLine() {
            return zone.shape().radiusM() - depthM;
        }

        /** At its last update, or 0 if this is its first. */
        double formerMetresFromLine() {
            return hasLast ? zone.shape().radiusM() - zone.shape().depthM(last()) : 0;
        }

        /** For the update that is being judged. */
        void take(Budget budget) {
            var _ = update(budget);
        }

        /** Returns whether it had to measure. */
        private boolean update(Budget budget) {
            budget.spend(1);
            mayHaveCrossed = false;
            double movedM = pose.mostMetresFrom(latE7, lonE7);
            if (movedM < roomM && (isSettled || movedM < SURE_PART * Math.abs(depthM + pose.marginM()))) {
                return false;
            }
            isSettled = false;
            latE7 = pose.latE7;
            lonE7 = pose.lonE7;
            budget.spend(zone.shape().cost());
            depthM = zone.shape().depthM(pose.position());
            roomM = SURE_PART * Math.abs(depthM);
            if (zone.rules().stream().anyMatch(rule -> rule.on() == Cause.CROSS)) {
                roomM = Math.min(roomM, SURE_PART * metresFromLine() - pose.marginM());
            }
            double stepM = hasLast ? pose.mostMetresFrom(lastLatE7, lastLonE7) : 0;
            mayHaveCrossed = stepM > 0 && stepM >= roomM;
            return true;
        }
    }

    private final Pose pose;
    private Bearing[] bearings = NONE;
    private boolean isNearPairs;

    // While all the bearings are settled, how far the track can go from a place and unsettle none.
    private float slackM;
    private int settledLatE7;
    private int settledLonE7;

    // What the bearings were chosen by.
    private @Nullable Rulebook book;
    private int listedLatE7;
    private int listedLonE7;

    // The last update that was judged.
    private boolean hasLast;
    private long lastMs;
    private int lastLatE7;
    private int lastLonE7;
    private float lastAltM;
    /** When that was judged, which is after it was sent. It is 0 if this worker did not see that. */
    private long lastJudgedMs;

    Whereabouts(Pose pose) {
        this.pose = pose;
    }

    /**
     * To each zone that the way from the last update may touch, each that has a hold on the track, and some more by their ids. They are
     * yet to be taken.
     */
    @SuppressWarnings("ReferenceEquality") // A book that has not changed is the same object.
    Bearing[] listBearings(Rulebook current, List<Hold> holds, Set<String> more, Budget budget) {
        slackM = 0;
        if (book != current
                || !more.isEmpty()
                || pose.mostMetresFrom(listedLatE7, listedLonE7) > NEAR_M - pose.marginM()) {
            list(current, holds, more);
            budget.spend(COST_OF_LISTING * bearings.length);
        }
        return bearings;
    }

    /** The same, taken at the newest update. That {@code isAhead} if earlier ones, or it, have yet to be judged. */
    Bearing[] takeBearings(Rulebook current, List<Hold> holds, boolean isAhead, Budget budget) {
        if (!isSettledUnder(current)) {
            for (Bearing bearing : listBearings(current, holds, Set.of(), budget)) {
                if (bearing.update(budget) && isAhead) {
                    // It says nothing of the way there.
                    bearing.roomM = 0;
                }
            }
        }
        return bearings;
    }

    /** The ids of the zones that have been redrawn since the last update, and lay near the way from there. */
    Set<String> findRedrawn(Rulebook current, Budget budget) {
        if (!hasLast || current.redrawnMs() <= lastMs) {
            return Set.of();
        }
        budget.spend(COST_OF_LISTING);
        S2Point position = pose.position();
        return current.redrawnNear(position, reachM(position), lastMs);
    }

    /** The shapes that a zone has had since the last update, but for its present one. */
    List<FormerShape> formerShapesOf(Zone zone, long nowMs) {
        return hasLast && zone.history().redrawnMs() > lastMs ? zone.history().shapesAfter(lastMs, nowMs) : List.of();
    }

    Bearing takeBearingTo(FormerShape former, Rule rule, Budget budget) {
        var bearing = new Bearing(new Zone(rule.owner(), former.shape(), List.of(rule)));
        bearing.take(budget);
        return bearing;
    }

    /** Until when the way from the last update kept clear of a zone's former shapes, or 0. The new shape must not judge that part. */
    long wasClearUntil(List<FormerShape> shapes, Budget budget) {
        long clearMs = 0;
        for (int at = 0; at < shapes.size(); at++) {
            FormerShape former = shapes.get(at);
            Pose before = wasReportedSince(former.untilMs()) ? null : lastJudged();
            if (before != null) {
                budget.spend(former.shape().cost());
                if (Leg.within(former.shape(), Schedule.until(former.untilMs()).notBefore(clearMs), before, pose)
                        .filter(leg -> leg.touches(former.shape()))
                        .isPresent()) {
                    break;
                }
                clearMs = former.untilMs();
            }
        }
        return clearMs;
    }

    /** Reads from each of its cache lines: see {@link Contacts#fetch}. */
    long fetch() {
        return lastMs + (book == null ? 0 : 1);
    }

    int bearingCount() {
        return bearings.length;
    }

    /** Whether no zone need look at the track where it now is. */
    @SuppressWarnings("ReferenceEquality")
    boolean isSettledUnder(Rulebook current) {
        return book == current && pose.mostMetresFrom(settledLatE7, settledLonE7) < slackM;
    }

    /** Call it once the zones have judged the track. */
    void settle() {
        double leastM = NEAR_M - Pose.WIDEST_MARGIN_M - pose.mostMetresFrom(listedLatE7, listedLonE7);
        for (Bearing bearing : bearings) {
            leastM = Math.min(
                    leastM, bearing.isSettled ? bearing.roomM - pose.mostMetresFrom(bearing.latE7, bearing.lonE7) : 0);
        }
        slackM = (float) leastM;
        settledLatE7 = pose.latE7;
        settledLonE7 = pose.lonE7;
    }

    void unsettle() {
        slackM = 0;
        for (Bearing bearing : bearings) {
            bearing.isSettled = false;
        }
    }

    /** As of the last bearings. */
    boolean isNearPairs() {
        return isNearPairs;
    }

    /** The next way begins here. A track is also published again with no new report, which tells nothing of when that was sent. */
    void noteJudged(long nowMs) {
        long firstJudgedMs = hasLast && lastMs == pose.timeMs ? lastJudgedMs : nowMs;
        beginAt(pose);
        lastJudgedMs = firstJudgedMs;
    }

    /**
     * Whether both ends of the way may have been sent since a zone changed, which then judges all of it, however late they were. If it is
     * not known when the first came, a second that is older than the change is taken for a sign of that.
     */
    boolean wasReportedSince(long changedMs) {
        return lastMs + Verdict.LATE_AFTER_MS >= changedMs
                && (lastJudgedMs == 0 ? pose.timeMs < changedMs : lastJudgedMs >= changedMs);
    }

    /** The next way begins at some update, or has no beginning. */
    void beginAt(@Nullable Pose judged) {
        hasLast = judged != null;
        if (judged != null) {
            lastMs = judged.timeMs;
            lastLatE7 = judged.latE7;
            lastLonE7 = judged.lonE7;
            lastAltM = judged.altM;
            lastJudgedMs = 0;
        }
    }

    /** Its time and place alone. */
    @Nullable
    Pose lastJudged() {
        var judged = new Pose(pose.track);
        judged.timeMs = lastMs;
        judged.latE7 = lastLatE7;
        judged.lonE7 = lastLonE7;
        judged.altM = lastAltM;
        return hasLast ? judged : null;
    }

    void forgetBearings() {
        bearings = NONE;
        listAgain();
    }

    /** Call it when the track is given holds of another's. */
    void listAgain() {
        book = null;
    }

    private S2Point last() {
        return Globe.atE7(lastLatE7, lastLonE7);
    }

    private double reachM(S2Point position) {
        return Math.max(NEAR_M, hasLast ? Globe.metres(last(), position) : 0);
    }

    private void list(Rulebook current, List<Hold> holds, Set<String> more) {
        book = current;
        listedLatE7 = pose.latE7;
        listedLonE7 = pose.lonE7;
        S2Point position = pose.position();
        isNearPairs = current.hasPairsJudgedNear(position, PAIRS_REACH_M);
        SortedMap<String, Zone> zones = current.near(position, reachM(position));
        for (String id : more) {
            Optional.ofNullable(current.zone(id)).ifPresent(zone -> zones.put(id, zone));
        }
        for (Hold hold : holds) {
            Optional.ofNullable(current.rule(hold.rule))
                    .map(current::zoneOf)
                    .ifPresent(zone -> zones.put(zone.id(), zone));
        }
        bearings = zones.isEmpty()
                ? NONE
                : zones.values().stream().map(this::bearingTo).toArray(Bearing[]::new);
    }

    @SuppressWarnings("ReferenceEquality") // So is a zone.
    private Bearing bearingTo(Zone zone) {
        for (Bearing known : bearings) {
            if (known.zone == zone) {
                return known;
            }
        }
        return new Bearing(zone);
    }
}
