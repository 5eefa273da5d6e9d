package harborwatch.simulator.scenario;

/** A spell in which all sensors report so many {@code times} as often. It counts from the start of the run. */
public record Surge(long fromMs, long toMs, double times) {
    public static final Surge NONE = new Surge(0, 0, 1);

    double timesAt(long elapsedMs) {
        return elapsedMs >= fromMs && elapsedMs < toMs ? times : 1;
    }
}
