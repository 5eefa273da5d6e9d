package harborwatch.model.alert;

import java.util.Locale;

/** What an alert is raised on. The ordinals are stored. */
public enum Cause {
    DISTRESS,
    SENSOR;

    /** The name in the public interface. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
