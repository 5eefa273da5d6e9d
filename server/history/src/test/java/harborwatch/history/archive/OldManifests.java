package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import java.util.List;

/** Puts into the first shard's manifest what 0.12.0 noted after a slow clock. */
public final class OldManifests {
    private OldManifests() {}

    public static void addGap(ObjectStore store, Period gap) {
        rewrite(store, List.of(gap), List.of());
    }

    public static void addStall(ObjectStore store, Period stall) {
        rewrite(store, List.of(), List.of(stall));
    }

    private static void rewrite(ObjectStore store, List<Period> gaps, List<Period> stalls) {
        Manifest last = new Archive(store).manifest(0);
        var next = new Manifest(
                0,
                last.version() + 1,
                last.cluster(),
                last.shards(),
                last.clock(),
                last.terms(),
                List.of(
                        last.of(Series.OBSERVATIONS).withGaps(gaps.stream()),
                        last.of(Series.TRAILS),
                        last.of(Series.ALERTS)),
                last.origin().withStalls(stalls));
        store.create(Manifest.name(0, next.version()), next.encode());
    }
}
