package harborwatch.history.observations;

/** A shard's two times. Log time follows the clocks. Running time only goes forward, and leaves out their jumps. */
public interface ShardClock {
    long logTime();

    long runningMs();

    /** How often log time has gone back. */
    long stepsBack();

    /** For how long the shard has run since its log time was last within a period, or in all if it never was. */
    long ageOf(long from, long to);

    /** The lowest log time since a running time. */
    long lowestSince(long runningMs);

    /** When a running time was, by the clocks as they are now. An outage since then makes it later. */
    default long dateOf(long thenMs) {
        return logTime() - (runningMs() - thenMs);
    }
}
