package harborwatch.control.registry;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One of the {@link Registry}'s tables. Immutable. An edit shares the parts that it leaves alone, so it costs what it changes. */
public final class Table extends AbstractMap<String, String> {
    private static final int PARTS = 1024;
    /** Not String's own, by which each part goes. Keys that are chosen to crowd one part make only its edits slower. */
    private static final HashFunction HASH = Hashing.murmur3_32_fixed();

    public static final Table EMPTY = new Table(Collections.nCopies(PARTS, Map.of()), 0, 0);

    private final List<Map<String, String>> parts;
    private final int size;
    private final long chars;

    private Table(List<Map<String, String>> parts, int size, long chars) {
        this.parts = parts;
        this.size = size;
        this.chars = chars;
    }

    public static Table copyOf(Map<String, String> entries) {
        return entries instanceof Table table ? table : EMPTY.after(entries, Set.of());
    }

    /** Removes, then puts. */
    public Table after(Map<String, String> puts, Set<String> removals) {
        var next = new ArrayList<>(parts);
        var copied = new BitSet(PARTS);
        int nextSize = size;
        long nextChars = chars;
        for (String key : removals) {
            String old = ownPart(next, copied, key).remove(key);
            nextSize -= old == null ? 0 : 1;
            nextChars -= old == null ? 0 : key.length() + old.length();
        }
        for (Map.Entry<String, String> put : puts.entrySet()) {
            String old = ownPart(next, copied, put.getKey()).put(put.getKey(), put.getValue());
            nextSize += old == null ? 1 : 0;
            nextChars += put.getValue().length() + (old == null ? put.getKey().length() : -old.length());
        }
        return new Table(next, nextSize, nextChars);
    }

    /** Of all keys and values. */
    public long chars() {
        return chars;
    }

    /** Tells of each key that was put, changed or removed on the way from an earlier table to this one. */
    @SuppressWarnings("ReferenceEquality") // A part that no edit touched is the same object.
    public void forEachChangeSince(Table earlier, Consumer<String> visitor) {
        for (int at = 0; at < PARTS; at++) {
            Map<String, String> now = parts.get(at);
            Map<String, String> before = earlier.parts.get(at);
            if (now != before) {
                now.forEach((key, value) -> {
                    if (!value.equals(before.get(key))) {
                        visitor.accept(key);
                    }
                });
                before.keySet().stream().filter(key -> !now.containsKey(key)).forEach(visitor);
            }
        }
    }

    @Override
    public @Nullable String get(Object key) {
        return key instanceof String text ? parts.get(partOf(text)).get(text) : null;
    }

    @Override
    public boolean containsKey(Object key) {
        return get(key) != null;
    }

    @Override
    public Set<Map.Entry<String, String>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Map.Entry<String, String>> iterator() {
                return Iterators.concat(Iterators.transform(
                        parts.iterator(),
                        part -> Collections.unmodifiableMap(part).entrySet().iterator()));
            }

            @Override
            public boolean contains(Object other) {
                return other instanceof Map.Entry<?, ?> entry
                        && entry.getValue().equals(Table.this.get(entry.getKey()));
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    private static Map<String, String> ownPart(List<Map<String, String>> parts, BitSet copied, String key) {
        int at = partOf(key);
        if (!copied.get(at)) {
            copied.set(at);
            parts.set(at, new HashMap<>(parts.get(at)));
        }
        return parts.get(at);
    }

    private static int partOf(String key) {
        return HASH.hashUnencodedChars(key).asInt() & (PARTS - 1);
    }
}
