package harborwatch.services.access;

import harborwatch.model.Bbox;
import harborwatch.model.FormatException;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** What a token's holder is. */
public enum Role {
    /** Writes observations, under its own names only. */
    SENSOR,
    /** Reads what is in one area. */
    PARTNER,
    /** Reads. */
    OFFICER,
    /** Reads, and corrects tracks. */
    SUPERVISOR,
    /** Copies the stored data, and nothing else. */
    BACKUP,
    /** Does everything. */
    ADMIN;

    /** The name in the public interface. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Role parse(String label) {
        for (Role role : values()) {
            if (role.label().equalsIgnoreCase(label)) {
                return role;
            }
        }
        throw new FormatException("role must be sensor, partner, officer, supervisor, backup or admin");
    }

    /** Reads the {@code area} of an order that gives this role. */
    public Bbox areaIn(JsonNode area) {
        if (this == PARTNER ? !area.isString() : !area.isMissingNode()) {
            throw new FormatException("a partner, and no other role, needs area: west,south,east,north as text");
        }
        return this == PARTNER ? Bbox.parse(area.asString()) : Bbox.WORLD;
    }
}
