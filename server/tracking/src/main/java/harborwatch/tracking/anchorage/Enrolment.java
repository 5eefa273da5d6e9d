package harborwatch.tracking.anchorage;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Mooring;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import org.jspecify.annotations.Nullable;

/** What the {@link Census} knows of one track in a crowded area. Times in {@code AwakeMs} are when each was last so. */
final class Enrolment extends Mooring {
    private static final long HOLDS_MS = 15_000;
    private static final long SPARE_MS = 3_000;
    private static final double SHARP_REACH_M = 50;

    /** A fix that lies this far from its track is not wild. The track has settled on a neighbour. */
    private static final double NEXT_BERTH_M = 70;

    final Track track;
    final CrowdedArea area;

    /** Its transponder's last fix at rest, and the berth there, which it may share with another that has one. */
    final Position fix = new Position();

    long stillFixMs = Long.MIN_VALUE;
    /** The time of its last fix, if that said that it was moving. */
    long movingFixMs = Long.MIN_VALUE;

    @Nullable
    Berth reportedBerth;

    /** A round may drop a berth that the next finds again, so a fix outlasts its berth until then. */
    long claimEndsAwakeMs = Long.MAX_VALUE;

    /** In any round since that fix. */
    boolean wasRafted;

    /** Another ship's fixes name that berth too, and nothing bears this one's word out. */
    boolean isDisputed;

    /** The berth that it was last put on. */
    @Nullable
    Berth berth;

    boolean wasAssigned;
    boolean cameFromOpenWater;
    long underWayAwakeMs = Long.MIN_VALUE;
    long filmedAwakeMs = Long.MIN_VALUE;

    private long judgedAwakeMs;
    private long spareAwakeMs;

    private Enrolment(Track track, CrowdedArea area) {
        this.track = track;
        this.area = area;
    }

    static Enrolment enrol(Track track, CrowdedArea area) {
        var mooring = new Enrolment(track, area);
        track.mooring = mooring;
        area.moorings.add(mooring);
        Course last = track.transponder.fix;
        if (last != null && track.isOnScreen() && !track.transponder.wasMissed) {
            mooring.hear(last, true, track.transponder.reachM);
        }
        return mooring;
    }

    void moor(Berth berth, AwakeClock clock) {
        this.berth = berth;
        holds = true;
        cameFromOpenWater = false;
        absence = berth.absence();
        judgedAwakeMs = clock.awakeMs();
    }

    @Override
    public boolean sharesABerthWith(@Nullable Mooring other) {
        return reportedBerth != null && other instanceof Enrolment that && that.reportedBerth == reportedBerth;
    }

    @Override
    public void hear(Report report) {
        hear(Course.of(report, track), report.hasVelocity(), report.reachM());
    }

    private void hear(Course last, boolean hasVelocity, double reachM) {
        hasLeftItsBerth = wasRafted = false;
        claimEndsAwakeMs = Long.MAX_VALUE;
        boolean atRest = hasVelocity && last.speedMps() < Tuning.AT_REST_MPS;
        movingFixMs = hasVelocity && !atRest ? last.timeMs() : Long.MIN_VALUE;
        if (!atRest || reachM > SHARP_REACH_M) {
            stillFixMs = Long.MIN_VALUE;
        } else if (!track.lastFixWasFarOff || last.distanceTo(track) < NEXT_BERTH_M) {
            stillFixMs = last.timeMs();
            fix.set(last.latE7(), last.lonE7());
        }
    }

    /** True if two fixes of each have put both ships here, by turns. */
    boolean liesAlongside(Enrolment other) {
        Transponder own = track.transponder;
        Transponder others = other.track.transponder;
        return other != this && own.movesAsSaid && others.movesAsSaid && own.isHeardInTurnWith(others);
    }

    void markSpare(long awakeMs) {
        holds = false;
        isSpare = true;
        spareAwakeMs = awakeMs;
    }

    /** Lets verdicts lapse that no round has renewed. */
    void age(long awakeMs) {
        holds &= awakeMs - judgedAwakeMs < HOLDS_MS;
        isSpare &= awakeMs - spareAwakeMs < SPARE_MS;
    }
}
