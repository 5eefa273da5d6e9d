package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import java.util.List;
import java.util.Map;

/**
 * The tracks that were in an area.
 *
 * @param missing the periods that may lack some tracks
 * @param newest the end of the retained history, which is now
 * @param coveredFrom the first time covered: later than was asked if some shard has dropped that
 * @param coveredTo the last: earlier than was asked if there was too much for one answer
 * @param tracks as they were then, with their points, and the nearest one before and after where there is one
 * @param shown by track, when it was on the screens and in the area
 * @param distress by track, for those that had any
 */
public record Playback(
        Gaps.Missing missing,
        long newest,
        long coveredFrom,
        long coveredTo,
        List<Chunk> tracks,
        Map<Long, List<Period>> shown,
        Map<Long, List<Distress>> distress) {
    public List<Period> gaps() {
        return missing.periods();
    }

    public long oldest() {
        return missing.oldest();
    }
}
