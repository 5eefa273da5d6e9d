package harborwatch.api.access;

import harborwatch.model.FormatException;
import java.util.Locale;

/** What a token's holder is. */
public enum Role {
    /** Writes observations, under its own names only. */
    SENSOR,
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
        throw new FormatException("role must be sensor, officer, supervisor, backup or admin");
    }
}
