package harborwatch.feeds.decode;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What the decoders of all of one feed's connections know together, one thing of each class. Thread-safe. */
public final class Shared {
    private final Map<Class<?>, Object> things = new ConcurrentHashMap<>();

    public <T> T get(Class<T> type, Supplier<T> first) {
        return type.cast(things.computeIfAbsent(type, _ -> first.get()));
    }
}
