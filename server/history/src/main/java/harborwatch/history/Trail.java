package harborwatch.history;

import java.util.List;

/**
 * One track, now and in the past.
 *
 * @param track its newest update, its points with those of {@code mergedFrom} where it has none of its own, and the
 *     sensors of them all
 * @param from the first time covered: later than was asked if the span was too long
 * @param hasMore further tracks were merged into it, and are left out
 */
public record Trail(Chunk track, List<Long> mergedFrom, long from, boolean hasMore) {}
