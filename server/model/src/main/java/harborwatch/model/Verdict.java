package harborwatch.model;

import java.util.Locale;

/** The cluster's answer for one observation. The ordinals are sent over the wire. */
public enum Verdict {
    SAVED,
    LATE,
    FUTURE,
    INVALID,
    FORBIDDEN,
    OVERLOAD,
    MUTED,
    /** Another report was saved under this sensor's {@code seq}. A sender is told {@link #INVALID}, with the cause. */
    REUSED,
    /** Its worker has no room for another object. A sender is told {@link #OVERLOAD}, with the cause. */
    FULL,
    /** The request's deadline has passed, and the report is not saved. No attempt with that deadline, or an earlier one, can save it. */
    EXPIRED;

    /** A report older than this, by the cluster's clock, is late. */
    public static final long LATE_AFTER_MS = 30_000;
    /** A report further ahead of the cluster's clock than this is from the future. */
    public static final long FUTURE_AFTER_MS = 5_000;
    /** A saved report is known as a repeat until this long after its time. */
    public static final long REPEAT_WINDOW_MS = 60_000;

    private static final Verdict[] BY_CODE = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    public static Verdict of(int code) {
        return BY_CODE[code];
    }

    public byte code() {
        return (byte) ordinal();
    }

    /** True for a refusal that can be given before anyone has looked for a saved copy. */
    public boolean ignoresRepeats() {
        return this == FORBIDDEN || this == MUTED || this == OVERLOAD;
    }

    /** What a reply gives as the reason. Senders know only those that the interface lists. */
    public String reason() {
        return (this == REUSED ? INVALID : this == FULL ? OVERLOAD : this).label;
    }

    /** The name in metrics and counts. */
    public String label() {
        return label;
    }
}
