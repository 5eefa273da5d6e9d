package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Correction.Target;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.existence.Rivals.Rival;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Knows an ended boat again after an outage by elimination: it is the one new track that no other ship can account for. */
final class Muster {
    private static final double ON_COURSE_M = 80;
    private static final double SAME_VELOCITY_MPS = 2;
    private static final int HITS_TO_TELL_SPEED = 4;

    private final Tracks tracks;

    Muster(Tracks tracks) {
        this.tracks = tracks;
    }

    /** The new track of a dormant one's boat, if it is ours and there is no doubt. */
    @Nullable
    Track heirOf(Track dormant, List<Rival> rivals) {
        double runM = dormant.speedMps() * (tracks.clock.nowMs() - dormant.timeMs) * 1e-3;
        List<Track> unexplained = around(dormant.latE7, dormant.lonE7, runM + ON_COURSE_M).stream()
                .filter(track ->
                        track.hits > 2 && Dormancy.mayCarryOn(track, dormant) && Dormancy.mayHaveTurned(track, dormant))
                .filter(track -> rivals.stream().noneMatch(rival -> carriesOn(track, rival, dormant)))
                .toList();
        Track heir = unexplained.size() == 1 ? unexplained.getFirst() : null;
        return heir != null
                        && !heir.isGhost()
                        && heir.hits >= HITS_TO_TELL_SPEED
                        && rivals.stream()
                                .allMatch(rival -> !rival.reaches(heir.timeMs, heir, 0) || isFound(rival, dormant))
                ? heir
                : null;
    }

    private boolean isFound(Rival rival, Track dormant) {
        Course due = rival.course().at(tracks.clock.nowMs());
        Track track = tracks.withId(tracks.heirs
                .follow(new Target(rival.id(), Track.NONE), Track.NONE)
                .id());
        return (track != null && track.timeMs > rival.course().timeMs())
                || around(due.latE7(), due.lonE7(), offCourseM(rival.course())).stream()
                        .anyMatch(other -> carriesOn(other, rival, dormant));
    }

    private boolean carriesOn(Track track, Rival rival, Track dormant) {
        Course course = rival.course();
        return (track.birthMs > course.timeMs() || (track.formerly != null && track.formerly.key() == rival.id()))
                && track.hits > 2
                && course.distanceTo(track)
                        < Math.min(offCourseM(course), Course.of(dormant).distanceTo(track) / 2)
                && Math.hypot(track.eastMps - course.eastMps(), track.northMps - course.northMps())
                        < SAME_VELOCITY_MPS + 2 * track.errMps;
    }

    private double offCourseM(Course course) {
        return ON_COURSE_M
                + Tuning.OFF_COURSE_SHARE * course.speedMps() * (tracks.clock.nowMs() - course.timeMs()) * 1e-3;
    }

    private List<Track> around(int latE7, int lonE7, double radiusM) {
        var reach = new Measurement().spread(square(radiusM), 0, square(radiusM));
        return tracks.index
                .near(new Position().set(latE7, lonE7), tracks.clock.nowMs(), reach, 1)
                .intStream()
                .mapToObj(tracks::at)
                .filter(Objects::nonNull)
                .toList();
    }
}
