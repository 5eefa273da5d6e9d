package harborwatch.cli.backup;

import harborwatch.control.state.Leaps;
import harborwatch.history.BackupItem;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.Verdict;
import harborwatch.stream.segment.SegmentEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds.
 *
 * @param time all that had been acknowledged by then is in the items, or in the gaps
 * @param completeFrom no observation from this time on had expired when the first backup was begun
 * @param items an id can have several versions, if none holds all of another
 * @param laterItems those that an earlier release could not restore, and so must not see
 * @param lineage that of the cluster's tables when they were listed, which releases up to 0.12.0 do not note
 */
record Manifest(
        int format,
        String cluster,
        long time,
        long completeFrom,
        List<BackupItem> items,
        Gaps gaps,
        List<BackupItem> laterItems,
        Leaps.@Nullable Lineage lineage) {
    /** What is saved is dated at most this long before, if it is forwarded across a takeover. */
    static final long LATEST_MS = Verdict.LATE_AFTER_MS + 5_000;

    static final long MINUTE_MS = 60_000;

    Manifest {
        gaps = Objects.requireNonNullElse(gaps, Gaps.NONE);
        laterItems = Objects.requireNonNullElse(laterItems, List.of());
    }

    Manifest(int format, String cluster, long time, long completeFrom, List<BackupItem> items, Gaps gaps) {
        this(format, cluster, time, completeFrom, items, gaps, List.of(), null);
    }

    List<BackupItem> allItems() {
        return Stream.concat(items.stream(), laterItems.stream()).toList();
    }

    /** When its oldest item of a kind began. */
    OptionalLong startOf(String kind) {
        return items.stream()
                .filter(item -> item.kind().equals(kind))
                .mapToLong(BackupItem::start)
                .min();
    }

    /** What would be missing without an item. */
    Gaps gapsWithout(BackupItem item) {
        return switch (item.kind()) {
            case BackupItem.OBSERVATIONS -> Gaps.inObservations(untilNow(spanOf(item)));
            case BackupItem.TRAILS -> Gaps.inTrails(untilNow(new Period(item.start(), item.start() + MINUTE_MS - 1)));
            default -> Gaps.NONE;
        };
    }

    /** A line for each gap. */
    static Stream<String> describe(Gaps gaps) {
        return Stream.concat(describe("observations", gaps.observations()), describe("trails", gaps.trails()));
    }

    private static Stream<String> describe(String what, List<Period> periods) {
        return periods.stream()
                .map(period -> "Some %s %s %s are missing."
                        .formatted(
                                what,
                                period.from() == 0 ? "up to" : "from " + Instant.ofEpochMilli(period.from()) + " to",
                                Instant.ofEpochMilli(period.to())));
    }

    private Period untilNow(Period period) {
        return new Period(period.from(), Math.min(period.to(), time + Verdict.FUTURE_AFTER_MS));
    }

    /** Format 1 has only the starts. A segment ends before its shard's next begins, unless it was itself restored. */
    private Period spanOf(BackupItem segment) {
        if (segment.span() != null) {
            return segment.span();
        }
        long next = items.stream()
                .filter(other -> other.kind().equals(segment.kind()) && other.shard() == segment.shard())
                .mapToLong(BackupItem::start)
                .filter(start -> start > segment.start())
                .min()
                .orElse(time);
        long end = Math.max(next, segment.start() + SegmentEncoder.LONGEST_MS);
        return new Period(segment.start() - LATEST_MS, end + Verdict.FUTURE_AFTER_MS);
    }
}
