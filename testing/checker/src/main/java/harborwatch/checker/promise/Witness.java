package harborwatch.checker.promise;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** One client of the update stream, across all its reconnections. */
public final class Witness {
    /** A witness for each bit that the ledger has for them. */
    public static final int MOST = 6;

    final int number;
    final Int2LongOpenHashMap epochByShard = new Int2LongOpenHashMap();
    /** It must list each saved observation that was sent from this time on. */
    long accountableFromMs;

    private final String name;
    private final Latency latency = new Latency();

    Witness(int number, String name) {
        this.number = number;
        this.name = name;
    }

    public String name() {
        return name;
    }

    /** How much of the run's start this stream does not vouch for, as it lost its place. */
    public long excusedMs() {
        return accountableFromMs;
    }

    public Latency latency() {
        return latency;
    }
}
