package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Recent;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What devices last said of their platforms' places, or of their headings, and which of that holds for a radar. */
final class OwnData<T> {
    static final long LASTS_MS = 10_000;

    private record Reading<T>(Talker from, @Nullable T value, long heardMs) {
        /** What came before a log's first time is taken to be of that time. */
        boolean holdsAt(long nowMs) {
            return value != null && (heardMs == NO_TIME || Math.abs(nowMs - heardMs) <= LASTS_MS);
        }
    }

    /** In the order in which they came. */
    private final Map<Talker, Reading<T>> readings = new Recent<>(256);

    private final BiPredicate<T, T> agree;

    OwnData(BiPredicate<T, T> agree) {
        this.agree = agree;
    }

    /** Null if the device does not know, which says nothing against another that does. */
    void put(Talker from, @Nullable T value, long heardMs) {
        readings.put(from, new Reading<>(from, value, heardMs));
    }

    boolean isSentBeside(Talker radar) {
        return readings.keySet().stream().anyMatch(radar::sharesSourceWith);
    }

    /**
     * From the nearest devices that send any: the radar itself, those of its source, of its link, or of its host. Null if
     * they do not know, or disagree.
     *
     * @param mayLend whether a device of another source may be on the radar's platform
     */
    @Nullable
    T of(Talker radar, long nowMs, Predicate<Talker> mayLend) {
        List<Predicate<Reading<T>>> circles = List.of(
                each -> each.from.equals(radar) && each.holdsAt(nowMs),
                each -> each.from.sharesSourceWith(radar),
                each -> each.from.link().equals(radar.link()) && mayLend.test(each.from),
                each -> each.from.host().equals(radar.host()) && mayLend.test(each.from));
        for (Predicate<Reading<T>> circle : circles) {
            List<Reading<T>> near = readings.values().stream().filter(circle).toList();
            if (!near.isEmpty()) {
                List<T> known = near.stream()
                        .filter(each -> each.holdsAt(nowMs))
                        .map(Reading::value)
                        .toList();
                return !known.isEmpty() && known.stream().allMatch(each -> agree.test(each, known.getLast()))
                        ? known.getLast()
                        : null;
            }
        }
        return null;
    }
}
