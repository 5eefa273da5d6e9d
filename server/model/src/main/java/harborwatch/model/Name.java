package harborwatch.model;

import org.jspecify.annotations.Nullable;

/** The static data of the object with an identity. Its parts are often heard separately; null means not heard. */
public record Name(
        String identity, @Nullable String name, @Nullable String callsign, Hull hull, Voyage voyage) {
    public static final int MAX_LENGTH = 64;

    public Name(String identity, @Nullable String name, @Nullable String callsign) {
        this(identity, name, callsign, Hull.UNKNOWN);
    }

    public Name(String identity, @Nullable String name, @Nullable String callsign, Hull hull) {
        this(identity, name, callsign, hull, Voyage.UNKNOWN);
    }

    /** This, with the parts that it lacks taken from what was known before. */
    public Name over(@Nullable Name earlier) {
        return earlier == null
                ? this
                : new Name(
                        identity,
                        name == null ? earlier.name : name,
                        callsign == null ? earlier.callsign : callsign,
                        hull.isKnown() ? hull : earlier.hull,
                        voyage.over(earlier.voyage));
    }

    public boolean saysAnything() {
        return name != null || callsign != null || hull.isKnown() || voyage.isKnown();
    }
}
