package harborwatch.history.archive;

import java.util.Locale;

/** The kinds of history that are archived apart. The ordinals are stored. */
public enum Series {
    OBSERVATIONS,
    TRAILS,
    ALERTS;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
