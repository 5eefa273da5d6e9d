package harborwatch.model.alert;

import java.util.Locale;

/** What an alert is raised on. The ordinals are stored. */
public enum Cause {
    DISTRESS,
    SENSOR,
    ENTER,
    EXIT,
    CROSS,
    DWELL,
    DRAG,
    COLLISION,
    DARK,
    SPOOF,
    LISTED,
    MEET,
    LOITER,
    ARCHIVE,
    /** A shard lacks confirmed zones or watch lists. It needs level 4. */
    RULES;

    /** A zone or a watch list raises it, or the lack of one. */
    public boolean isRule() {
        return this != DISTRESS && this != SENSOR && this != ARCHIVE;
    }

    /** The name in the public interface. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
