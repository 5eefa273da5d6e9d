package harborwatch.picture.view;

import harborwatch.picture.follow.Area;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Where readers have lately looked. It keeps one area for each second, however many boxes they have had. */
final class WantedAreas {
    private static final long PERIOD_MS = 1_000;

    private record Period(Area area, long endMs) {}

    private final long keptMs;
    private final Deque<Period> past = new ArrayDeque<>();
    private final List<Area> added = new ArrayList<>();
    private Area current = Area.NOTHING;
    private long currentSinceMs;

    WantedAreas(long keptMs) {
        this.keptMs = keptMs;
    }

    void add(Area area) {
        if (!current.covers(area)) {
            added.add(area);
        }
    }

    /** It covers all that was added since the last call, and that no earlier one has covered. */
    Area takeAdded() {
        Area all = Area.union(added);
        current = added.isEmpty() ? current : current.with(all);
        added.clear();
        return all;
    }

    /** Returns true if some area was wanted too long ago, and may be wanted no more. */
    boolean expire(long nowMs) {
        if (nowMs - currentSinceMs >= PERIOD_MS && !current.equals(Area.NOTHING)) {
            past.add(new Period(current, nowMs));
            current = Area.NOTHING;
            currentSinceMs = nowMs;
        }
        return past.removeIf(period -> nowMs - period.endMs >= keptMs);
    }

    /** As of the last {@link #takeAdded}. */
    Area all() {
        return Area.union(Stream.concat(past.stream().map(Period::area), Stream.of(current))
                .toList());
    }

    boolean isEmpty() {
        return past.isEmpty() && added.isEmpty() && current.equals(Area.NOTHING);
    }
}
