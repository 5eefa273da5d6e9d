package harborwatch.services.names;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * An identity's row of {@link PastName}s is short, since each renaming writes all of it. Before it forgets a name, it is copied to
 * another row, a page. These are the keys of the pages. Thread-safe.
 */
final class NamePages {
    /** No identity has a tab. */
    private static final String PREFIX = NameDirectory.PAST + "\t";

    /** A quarter of the table. */
    static final int MOST = 10_000;

    private static final int FORGOTTEN_AT_ONCE = 100;

    private final NavigableSet<String> keys = new ConcurrentSkipListSet<>();

    /** Of the page whose last name gave way at a time. */
    static String keyOf(String identity, long time) {
        return PREFIX + identity + "\t" + StoredName.digits(Math.max(0, time), 13);
    }

    static boolean isPage(String key) {
        return key.startsWith(PREFIX);
    }

    /** Takes each key of the table that has changed. */
    void onChange(String key, boolean isPresent) {
        if (isPresent && isPage(key)) {
            keys.add(key);
        } else {
            keys.remove(key);
        }
    }

    /** Those with a name that gave way after a time, oldest first. */
    Set<String> after(String identity, long time) {
        return keys.subSet(keyOf(identity, time), false, keyOf(identity, Long.MAX_VALUE), true);
    }

    /** If there are too many, the oldest of those who have most. Two ships that share an identity then cost others nothing. */
    Set<String> surplus() {
        record Page(String key, int later) {}
        if (keys.size() <= MOST) {
            return Set.of();
        }
        Multiset<String> counted = HashMultiset.create();
        return keys.reversed().stream()
                .map(key -> new Page(key, counted.add(key.substring(0, key.lastIndexOf('\t')), 1)))
                .sorted(Comparator.comparingInt(Page::later)
                        .reversed()
                        .thenComparing(page -> page.key.substring(page.key.lastIndexOf('\t'))))
                .limit(FORGOTTEN_AT_ONCE)
                .map(Page::key)
                .collect(Collectors.toSet());
    }
}
