package harborwatch.model;

import org.jspecify.annotations.Nullable;

/** What the object with an identity is called. The two parts are often heard separately; null means not heard. */
public record Name(
        String identity, @Nullable String name, @Nullable String callsign) {
    public static final int MAX_LENGTH = 64;

    /** This, with the parts that it lacks taken from what was known before. */
    public Name over(@Nullable Name earlier) {
        return earlier == null
                ? this
                : new Name(
                        identity, name == null ? earlier.name : name, callsign == null ? earlier.callsign : callsign);
    }
}
