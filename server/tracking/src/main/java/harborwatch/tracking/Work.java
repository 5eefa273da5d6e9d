package harborwatch.tracking;

/**
 * What a step cost. Work is counted and not timed, so that the tracker stays deterministic. A unit is about a nanosecond of a warm core.
 *
 * @param owed an estimate of the upkeep that is due and has been left for later steps
 */
public record Work(long onReports, long onUpkeep, long owed) {
    public static final Work NONE = new Work(0, 0, 0);

    /** An ordinary report, with its search. */
    public static final int REPORT = 3_000;

    public long spent() {
        return onReports + onUpkeep;
    }
}
