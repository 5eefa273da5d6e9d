package harborwatch.history;

import harborwatch.history.gaps.Period;
import java.util.List;
import java.util.Map;

/**
 * The tracks that were in an area.
 *
 * @param gaps the periods that may lack some tracks. The first is all before the retained history.
 * @param newest the end of that history, which is now
 * @param coveredTo the last time covered: less than was asked if there was too much for one answer
 * @param tracks with their points, and the nearest one before and after the span where there is one
 * @param distress by track
 */
public record Playback(
        List<Period> gaps, long newest, long coveredTo, List<Chunk> tracks, Map<Long, List<Distress>> distress) {
    /** The time from which nothing is missing. */
    public long oldest() {
        return Period.after(gaps);
    }
}
