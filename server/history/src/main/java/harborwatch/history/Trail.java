package harborwatch.history;

import java.util.List;

/**
 * One track, now and in the past.
 *
 * @param track its newest update, and its points with those of {@code mergedFrom} where it has none of its own
 * @param sensors those that fed it in about the last minute, the busiest first
 */
public record Trail(Chunk track, List<Long> mergedFrom, List<Contribution> sensors) {}
