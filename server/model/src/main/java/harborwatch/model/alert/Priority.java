package harborwatch.model.alert;

import java.util.Locale;

/** The priorities of bridge alert management, the lowest first. The ordinals are stored. */
public enum Priority {
    CAUTION,
    WARNING,
    ALARM,
    EMERGENCY;

    /** The name in the public interface. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
