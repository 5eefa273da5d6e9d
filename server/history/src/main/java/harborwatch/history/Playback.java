package harborwatch.history;

import java.util.List;

/**
 * The tracks that were in an area.
 *
 * @param oldest the start of the retained history
 * @param newest its end, which is now
 * @param coveredTo the last time covered: less than was asked if there was too much for one answer
 * @param tracks with their points, and the nearest one before and after the span where there is one
 */
public record Playback(long oldest, long newest, long coveredTo, List<Chunk> tracks) {}
