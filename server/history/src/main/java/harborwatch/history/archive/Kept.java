package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the archive has of one series, over all shards.
 *
 * @param from null if it has nothing
 * @param through all before this time has been archived, or lies in a gap
 * @param gaps what was dropped before it could be archived
 */
public record Kept(@Nullable Long from, long through, long bytes, List<Period> gaps) {
    public static Kept of(Series series, List<Manifest> manifests) {
        List<Catalog> all =
                manifests.stream().map(manifest -> manifest.of(series)).toList();
        long earliest = all.stream().mapToLong(Catalog::earliest).min().orElse(Long.MAX_VALUE);
        List<Period> missing = Period.union(Stream.concat(
                Stream.of(new Period(0, Math.max(0, earliest - 1))),
                all.stream().flatMap(catalog -> catalog.missingBeside(0).stream())));
        return new Kept(
                earliest == Long.MAX_VALUE ? null : missing.getFirst().to() + 1,
                all.stream().mapToLong(Catalog::through).min().orElse(0),
                all.stream().mapToLong(Catalog::bytes).sum(),
                missing.subList(1, missing.size()));
    }
}
