package harborwatch.model;

import org.jspecify.annotations.Nullable;

/** Looks up what an object is called. Thread-safe, and called once for each update, so it must be quick. */
public interface Names {
    Names NONE = identity -> null;

    /** Takes an {@link Identity} key. */
    @Nullable
    Name find(long identity);
}
