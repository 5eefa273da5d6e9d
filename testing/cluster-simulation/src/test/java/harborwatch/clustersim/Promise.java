package harborwatch.clustersim;

import com.google.errorprone.annotations.FormatMethod;

/** What the simulation holds the cluster to. A failure's message starts with the promise's name. */
enum Promise {
    DURABLE,
    EXACTLY_ONCE,
    TRUE_ANSWERS,
    VERSIONS_RISE,
    ONE_OWNER,
    FENCED,
    TRUE_TIME,
    STAYS_LIVE,
    FRESH_READS,
    SHOWN_ONCE,
    ONE_ALERT,
    ALERTS_LAST,
    SETTLES,
    ROWS_KEPT,
    RECOVERS;

    @FormatMethod
    static void require(boolean holds, Promise promise, String format, Object... values) {
        if (!holds) {
            throw new AssertionError(promise + ": " + format.formatted(values));
        }
    }
}
