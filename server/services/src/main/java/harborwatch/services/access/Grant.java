package harborwatch.services.access;

import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.SensorPattern;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * What one token may do.
 *
 * @param hash the token's SHA-256, in hex
 * @param sensors the names that a sensor token writes under; one that ends in {@code *} is a prefix
 * @param expiresAt the first moment at which it no longer works, or {@link #NEVER}
 * @param area what it may see: all the world, unless it is a partner's
 * @param sectors those that it may hold; any, if there are none
 * @param isSession whether it was given to a person who signed in, and so lasts only while the provider vouches for them
 */
public record Grant(
        String hash,
        String name,
        Role role,
        List<String> sensors,
        long issuedAt,
        long expiresAt,
        Bbox area,
        List<String> sectors,
        boolean isSession) {
    public static final long NEVER = Long.MAX_VALUE;

    /** Version 1 has no expiry. */
    private static final int PLAIN = 2;

    /** From level 2. */
    private static final int LIMITED = 3;

    private static final int ID_LENGTH = 12;

    public Grant(String hash, String name, Role role, List<String> sensors, long issuedAt) {
        this(hash, name, role, sensors, issuedAt, NEVER);
    }

    public Grant(String hash, String name, Role role, List<String> sensors, long issuedAt, long expiresAt) {
        this(hash, name, role, sensors, issuedAt, expiresAt, Bbox.WORLD, List.of(), false);
    }

    public Grant until(long newExpiry) {
        return new Grant(hash, name, role, sensors, issuedAt, newExpiry, area, sectors, isSession);
    }

    public boolean mayHold(String sector) {
        return sectors.isEmpty() || sectors.contains(sector);
    }

    /** Names the token in lists and logs, and is of no use as a credential. */
    public String id() {
        return idOf(hash);
    }

    static String idOf(String hash) {
        return hash.substring(0, ID_LENGTH);
    }

    public boolean mayWriteAs(String sensor) {
        return role == Role.ADMIN || sensors.stream().anyMatch(pattern -> SensorPattern.matches(pattern, sensor));
    }

    public String encode() {
        int version = isSession || role == Role.PARTNER ? LIMITED : PLAIN;
        var out = new ByteWriter().putByte(version).putString(name).putString(role.label());
        out.putLong(issuedAt).putVarint(sensors.size());
        sensors.forEach(out::putString);
        out.putLong(expiresAt);
        if (version == LIMITED) {
            area.write(out);
            out.putVarint(sectors.size());
            sectors.forEach(out::putString);
            out.putByte(isSession ? 1 : 0);
        }
        return Base64.getEncoder().encodeToString(out.toBytes());
    }

    public static Grant decode(String hash, String encoded) {
        var in = new ByteReader(Base64.getDecoder().decode(encoded));
        int version = in.getVersion("a token's grant", LIMITED);
        String name = in.getString();
        Role role = Role.parse(in.getString());
        long issuedAt = in.getLong();
        List<String> sensors = texts(in);
        long expiresAt = version < PLAIN ? NEVER : in.getLong();
        return version < LIMITED
                ? new Grant(hash, name, role, sensors, issuedAt, expiresAt)
                : new Grant(
                        hash, name, role, sensors, issuedAt, expiresAt, Bbox.read(in), texts(in), in.getByte() == 1);
    }

    private static List<String> texts(ByteReader in) {
        var texts = new ArrayList<String>();
        for (int left = in.getCount(); left > 0; left--) {
            texts.add(in.getString());
        }
        return texts;
    }
}
