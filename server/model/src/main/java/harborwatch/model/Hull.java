package harborwatch.model;

/**
 * What a vessel says of its build. Zero in any part means unknown.
 *
 * @param shipType the code of ITU-R M.1371, such as 70 for a cargo ship
 */
public record Hull(int shipType, int lengthM, int beamM) {
    public static final Hull UNKNOWN = new Hull(0, 0, 0);
    public static final int MAX_SHIP_TYPE = 255;
    public static final int MAX_METRES = 1022;

    public boolean isKnown() {
        return !equals(UNKNOWN);
    }
}
