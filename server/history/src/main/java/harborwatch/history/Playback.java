package harborwatch.history;

import java.util.List;
import java.util.Map;

/**
 * The tracks that were in an area.
 *
 * @param oldest the start of the retained history
 * @param newest its end, which is now
 * @param coveredTo the last time covered: less than was asked if there was too much for one answer
 * @param tracks with their points, and the nearest one before and after the span where there is one
 * @param distress by track
 */
public record Playback(
        long oldest, long newest, long coveredTo, List<Chunk> tracks, Map<Long, List<Distress>> distress) {}
