package harborwatch.tracking.corrections;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.edges.RollCalls;
import harborwatch.tracking.pairs.Dormancy;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Rival;
import harborwatch.tracking.track.Roll;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows a removed boat again after an outage by elimination: it is the one new track that no other ship can account for.
 * Every shard from which a ship can have come must have answered; see {@code RollCalls}.
 */
public final class Muster {
    private static final double ON_COURSE_M = 80;
    private static final double SAME_VELOCITY_MPS = 2;
    private static final double FAST_SHIP_MPS = 15;

    private final Tracks tracks;
    private final Changes changes;
    private final Edges edges;
    private final AwakeClock clock;

    Muster(Tracks tracks, Changes changes, Edges edges) {
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        clock = tracks.clock;
    }

    /** Call it at each review of a dormant track. Returns false once the search is over. */
    boolean seeks(Track dormant, Roll roll) {
        Course boat = Course.of(dormant);
        int[] asked = callRoll(dormant, roll);
        // Another shard's ships were not known when the outage ended.
        dormant.doubts.wasAloneInOutage &= asked.length == 0;
        if (roll.hasNews) {
            roll.hasNews = false;
            dormant.trackerStateIsDue();
            changes.touch(dormant);
        }
        if (Arrays.stream(asked).allMatch(roll.shards::contains)
                && clock.nowMs() - roll.backMs > Dormancy.SOON_AFTER_MS + Dormancy.NEW_MS) {
            return false;
        }
        boolean haveAllAnswered = roll.shards.contains(edges.self())
                && Arrays.stream(asked).allMatch(shard -> roll.isCurrent(shard, clock.awakeMs()));
        Track heir = haveAllAnswered ? heirOf(dormant, boat, roll) : null;
        if (heir != null && heir.isGhost()) {
            edges.sendToMerge(dormant, heir);
        } else if (heir != null) {
            dormant.wasGivenUp = false;
            changes.mergeInto(heir, dormant, true);
        }
        return true;
    }

    /** Returns the other shards that were asked. */
    private int[] callRoll(Track dormant, Roll roll) {
        Course boat = Course.of(dormant);
        long nowMs = clock.nowMs();
        roll.hear(edges.self(), RollCalls.answerFor(tracks, boat), clock.awakeMs());
        long untilMs = Math.min(nowMs, roll.backMs) + Dormancy.SOON_AFTER_MS;
        double rivalM = Math.min(Rival.FURTHEST_M, FAST_SHIP_MPS * (untilMs - boat.timeMs()) * 1e-3);
        return edges.ghosts.callRoll(dormant, Rival.reachM(boat, untilMs) + rivalM);
    }

    /** The new track of a dormant one's boat, if there is no doubt. */
    private @Nullable Track heirOf(Track dormant, Course boat, Roll roll) {
        List<Rival> rivals = roll.rivals();
        var unexplained = new ArrayList<Track>();
        tracks.forEach(track -> {
            if (Rival.isNewAround(track, boat, clock.nowMs()) && mayBeItsBoat(track, dormant, roll.backMs)) {
                unexplained.add(track);
            }
        });
        unexplained.removeIf(track -> rivals.stream().anyMatch(rival -> carriesOn(track, rival, boat)));
        if (unexplained.size() != 1) {
            return null;
        }
        Track heir = unexplained.getFirst();
        // By then, the shard that came back last has had time to find a second.
        boolean isSettled = heir.hits >= Dormancy.HITS_TO_RESUME
                && heir.timeMs - roll.backMs >= (Dormancy.HITS_TO_RESUME - 1) * dormant.usualGapMs;
        return isSettled
                        && rivals.stream()
                                .filter(rival -> rival.course().timeMs() < heir.birthMs && rival.reaches(heir))
                                .allMatch(rival -> isFound(rival, rivals, boat))
                ? heir
                : null;
    }

    private boolean mayBeItsBoat(Track track, Track dormant, long backMs) {
        return track.birthMs < backMs + Dormancy.SOON_AFTER_MS
                && clock.nowMs() - track.timeMs < 2 * track.overdueMs()
                && dormant.bars(track)
                && !track.hasIdentity()
                && track.label == null
                && !track.differsInNatureFrom(dormant)
                && Dormancy.isWithinItsRun(track, dormant);
    }

    /** A track accounts only for the ship whose course is nearest to it. */
    private boolean isFound(Rival rival, List<Rival> rivals, Course boat) {
        Course due = rival.course().at(clock.nowMs());
        return around(due.latE7(), due.lonE7(), offCourseM(rival.course())).stream()
                .filter(track -> carriesOn(track, rival, boat))
                .anyMatch(track -> rivals.stream()
                        .filter(other -> other.course().distanceTo(track)
                                < rival.course().distanceTo(track))
                        .noneMatch(other -> carriesOn(track, other, boat)));
    }

    private boolean carriesOn(Track track, Rival rival, Course boat) {
        Course course = rival.course();
        return track.birthMs > course.timeMs()
                && track.hits > 2
                && course.distanceTo(track) < Math.min(offCourseM(course), boat.distanceTo(track) / 2)
                && Math.hypot(track.eastMps - course.eastMps(), track.northMps - course.northMps())
                        < SAME_VELOCITY_MPS + 2 * track.errMps;
    }

    private double offCourseM(Course course) {
        return ON_COURSE_M + Tuning.OFF_COURSE_SHARE * course.speedMps() * (clock.nowMs() - course.timeMs()) * 1e-3;
    }

    private List<Track> around(int latE7, int lonE7, double radiusM) {
        return tracks.vicinity.at(latE7, lonE7, clock.nowMs(), radiusM);
    }
}
