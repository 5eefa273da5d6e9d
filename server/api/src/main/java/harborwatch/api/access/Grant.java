package harborwatch.api.access;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * What one token may do.
 *
 * @param hash the token's SHA-256, in hex
 * @param sensors the names that a sensor token writes under; one that ends in {@code *} is a prefix
 * @param expiresAt the first moment at which it no longer works, or {@link #NEVER}
 */
public record Grant(String hash, String name, Role role, List<String> sensors, long issuedAt, long expiresAt) {
    public static final long NEVER = Long.MAX_VALUE;

    /** Version 1 has no expiry. */
    private static final int VERSION = 2;

    private static final int ID_LENGTH = 12;

    public Grant(String hash, String name, Role role, List<String> sensors, long issuedAt) {
        this(hash, name, role, sensors, issuedAt, NEVER);
    }

    /** Names the token in lists and logs, and is of no use as a credential. */
    public String id() {
        return hash.substring(0, ID_LENGTH);
    }

    public boolean mayWriteAs(String sensor) {
        return role == Role.ADMIN || sensors.stream().anyMatch(pattern -> matches(pattern, sensor));
    }

    public String encode() {
        var out = new ByteWriter().putByte(VERSION).putString(name).putString(role.label());
        out.putLong(issuedAt).putVarint(sensors.size());
        sensors.forEach(out::putString);
        return Base64.getEncoder().encodeToString(out.putLong(expiresAt).toBytes());
    }

    public static Grant decode(String hash, String encoded) {
        var in = new ByteReader(Base64.getDecoder().decode(encoded));
        int version = in.getVersion("a token's grant", VERSION);
        String name = in.getString();
        Role role = Role.parse(in.getString());
        long issuedAt = in.getLong();
        var sensors = new ArrayList<String>();
        for (int left = in.getCount(); left > 0; left--) {
            sensors.add(in.getString());
        }
        return new Grant(hash, name, role, sensors, issuedAt, version == 1 ? NEVER : in.getLong());
    }

    private static boolean matches(String pattern, String sensor) {
        return pattern.endsWith("*")
                ? sensor.regionMatches(0, pattern, 0, pattern.length() - 1)
                : sensor.equals(pattern);
    }
}
