package harborwatch.model;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up what an object is called. Thread-safe, and called once for each update, so it must be quick. */
public interface Names {
    Names NONE = identity -> null;

    /** Takes an {@link Identity} key. */
    @Nullable
    Name find(long identity);

    /** What it was called at a time, if that is kept. */
    default @Nullable Name findAt(long identity, long time) {
        return find(identity);
    }

    /** From now on tells {@code listener}, which must not block, of the identities whose names change. */
    default void watch(Consumer<LongList> listener) {}
}
