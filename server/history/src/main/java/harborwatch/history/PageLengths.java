package harborwatch.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import java.util.List;

/** Remembers how long a playback's last page was. Finding that out anew for the next takes as long as reading it. Thread-safe. */
final class PageLengths {
    private record Next(Bbox box, List<String> identities, Period span, long stepMs) {}

    /** {@code size} is that of the page which the shards cut short. */
    private record Full(long lengthMs, long size) {}

    private final Cache<Next, Full> known =
            CacheBuilder.newBuilder().maximumSize(256).build();

    Playback find(Bbox box, List<String> identities, Period span, long stepMs, Past shards) {
        Full last = known.asMap().remove(new Next(box, identities, span, stepMs));
        long to = last == null ? span.to() : Math.min(span.to(), span.from() + last.lengthMs - 1);
        Playback page = PlaybackSearch.find(box, identities, new Period(span.from(), to), stepMs, shards);
        long size =
                page.tracks().stream().mapToLong(track -> track.points().size()).sum();
        long lengthMs = Math.ceilDiv(page.coveredTo() - page.coveredFrom() + 1, Minute.LENGTH_MS) * Minute.LENGTH_MS;
        Full full = page.coveredTo() < to ? new Full(lengthMs, size) : last;
        if (full != null && page.coveredTo() < span.to() && 2 * size > full.size) {
            known.put(new Next(box, identities, new Period(page.coveredTo() + 1, span.to()), stepMs), full);
        }
        return page;
    }
}
