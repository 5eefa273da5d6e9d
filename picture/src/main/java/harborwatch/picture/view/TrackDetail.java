package harborwatch.picture.view;

import java.util.List;

/**
 * One live or tentative track.
 *
 * @param track has one row
 * @param sensors those that it took observations from lately, the latest first
 */
public record TrackDetail(TrackList track, List<Contribution> sensors) {
    /** A sensor, and the log time at which its newest observation was applied. */
    public record Contribution(String sensor, long appliedAt) {}
}
