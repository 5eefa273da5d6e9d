package harborwatch.model;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys of a sender's data that mean nothing here. One may be a misspelt {@code emergency}, so the sender is told of them, but
 * nothing is refused for them.
 */
public final class UnknownKeys {
    /** In a reply. */
    public static final String FIELD = "unknown_keys";

    private static final int MOST = 20;
    private static final int LONGEST = 40;

    private final Set<String> keys = new LinkedHashSet<>(0);

    public void add(String key) {
        if (keys.size() < MOST && !keys.contains(key)) {
            keys.add(shown(key));
        }
    }

    public void addOthers(Collection<String> given, Collection<String> known) {
        given.stream().filter(key -> !known.contains(key)).forEach(this::add);
    }

    public int size() {
        return keys.size();
    }

    /** In the order in which they came. */
    public List<String> list() {
        return List.copyOf(keys);
    }

    /** The reply's fields, and these keys if there are any. */
    public Map<String, Object> addTo(Map<String, ?> reply) {
        var all = new LinkedHashMap<String, Object>(reply);
        if (!keys.isEmpty()) {
            all.put(FIELD, list());
        }
        return all;
    }

    /** Short and printable, for a reply or a log. */
    public static String shown(String key) {
        var shown = new StringBuilder();
        key.codePoints()
                .limit(LONGEST)
                .map(point ->
                        Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE ? '?' : point)
                .forEach(shown::appendCodePoint);
        return shown.toString();
    }
}
