package harborwatch.model;

/**
 * A distress call, or its cancellation, from a craft whose position its sensor does not know.
 *
 * @param emergency {@link Emergency#NONE} cancels
 */
public record UnplacedCall(String sensor, String identity, Emergency emergency, long timeMs) {
    /** A call is repeated about every four minutes until it is answered, and a ship at anchor reports every three. */
    public static final long LIFE_MS = 15 * 60_000;

    public boolean cancels() {
        return emergency == Emergency.NONE;
    }
}
