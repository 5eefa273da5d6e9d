package harborwatch.history;

import java.util.List;

/**
 * One track, now and in the past.
 *
 * @param track its newest update, its points with those of {@code mergedFrom} where it has none of its own, and the
 *     sensors of them all
 */
public record Trail(Chunk track, List<Long> mergedFrom) {}
