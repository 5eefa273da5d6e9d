package harborwatch.feeds.decode;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Counts skipped messages by reason, and keeps the place of each reason's first. */
public final class SkipTally {
    /** Reasons can name a radar, of which an input could invent 65,536. */
    private static final int MAX_REASONS = 400;

    private static final class Count {
        final String firstPlace;
        long messages;

        Count(String firstPlace) {
            this.firstPlace = firstPlace;
        }
    }

    private final Map<Skip, Count> counts = new LinkedHashMap<>();

    /** Returns true for the first skip with its reason. */
    public boolean add(Skip skip, Supplier<String> place) {
        Count count = counts.get(skip);
        if (count == null) {
            Skip key = counts.size() < MAX_REASONS ? skip : new Skip(skip.cause(), "other reasons");
            count = counts.computeIfAbsent(key, _ -> new Count(place.get()));
        }
        return count.messages++ == 0;
    }

    public long total(Skip.Cause cause) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getKey().cause() == cause)
                .mapToLong(entry -> entry.getValue().messages)
                .sum();
    }

    /** One line for each reason. What the user can mend comes last, where it is seen. */
    public List<String> lines() {
        return counts.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().cause()))
                .map(entry -> line(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static String line(Skip skip, Count count) {
        return skip.cause() == Skip.Cause.DAMAGED
                ? String.format(
                        Locale.ROOT,
                        "skipped %d damaged: %s; first at %s",
                        count.messages,
                        skip.reason(),
                        count.firstPlace)
                : String.format(Locale.ROOT, "skipped %d: %s", count.messages, skip.reason());
    }
}
