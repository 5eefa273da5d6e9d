package harborwatch.model;

/**
 * What a ship states beside its name and size. Zero or empty means unknown.
 *
 * @param eta month, day, hour and minute in UTC, as in {@code 03-15 14:30}, or the month and day alone. AIS has no year.
 */
public record Voyage(int imo, int draughtDm, String eta, String destination, Extent extent) {
    public static final Voyage UNKNOWN = new Voyage(0, 0, "", "");

    /** The ship was heard to leave every field empty, which ends the voyage that was known. */
    public static final Voyage BLANK = new Voyage(0, 0, "", "", Extent.BLANK);

    public static final int MAX_IMO = 9_999_999;
    public static final int MAX_DRAUGHT_M = 100;

    private static final String DAY = "(0[1-9]|1[0-2])-(0[1-9]|[12]\\d|3[01])";

    /** How much of what the ship states was heard. */
    public enum Extent {
        WHOLE,
        BLANK,
        PART
    }

    public Voyage(int imo, int draughtDm, String eta, String destination) {
        this(imo, draughtDm, eta, destination, Extent.WHOLE);
    }

    /** For one from a source that may lack an ETA or a destination which the ship has. */
    public Voyage asPart() {
        return isKnown() ? new Voyage(imo, draughtDm, eta, destination, Extent.PART) : this;
    }

    public boolean isPart() {
        return extent == Extent.PART;
    }

    public boolean isBlank() {
        return extent == Extent.BLANK;
    }

    /** For one that was stated. */
    public Voyage orBlank() {
        return isKnown() ? this : BLANK;
    }

    public boolean isKnown() {
        return !equals(UNKNOWN);
    }

    public static boolean isEta(String text) {
        return text.matches(DAY + " ([01]\\d|2[0-3]):[0-5]\\d");
    }

    public static boolean isDay(String text) {
        return text.matches(DAY);
    }

    /** This, with the number and the draught that it lacks. A ship that states no destination or ETA has none. */
    public Voyage over(Voyage earlier) {
        if (isPart()) {
            Voyage filled = new Voyage(
                            imo,
                            draughtDm,
                            eta.isEmpty() ? earlier.eta : eta,
                            destination.isEmpty() ? earlier.destination : destination)
                    .over(earlier);
            return earlier.isKnown() && !earlier.isPart() ? filled : filled.asPart();
        }
        return isKnown()
                ? new Voyage(
                                imo == 0 ? earlier.imo : imo,
                                draughtDm == 0 ? earlier.draughtDm : draughtDm,
                                eta,
                                destination)
                        .orBlank()
                : earlier;
    }
}
