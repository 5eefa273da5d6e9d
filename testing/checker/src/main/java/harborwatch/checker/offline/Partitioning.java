package harborwatch.checker.offline;

/** How many trackers share the Earth, in S2 cells of which level. */
public record Partitioning(int trackers, int cellLevel) {
    public static final Partitioning ONE_TRACKER = new Partitioning(1, 0);
}
