package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each shard that has passed on a forwarded report to this one: the transfers that it had taken by then. Should it lose its
 * records and get those again, this shard can tell it not to apply their reports. Immutable.
 */
public final class Relays {
    public static final Relays NONE = new Relays(new TreeMap<>());

    private final SortedMap<Integer, ShardCounters> byRelay;

    private Relays(SortedMap<Integer, ShardCounters> byRelay) {
        this.byRelay = byRelay;
    }

    public boolean isEmpty() {
        return byRelay.isEmpty();
    }

    /** By sender, the last transfer of which that shard may have passed on a report. */
    public ShardCounters takenBy(int relay) {
        return byRelay.getOrDefault(relay, ShardCounters.ZERO);
    }

    public Relays raise(int relay, ShardCounters taken) {
        var raised = new TreeMap<>(byRelay);
        raised.merge(relay, taken, ShardCounters::raise);
        return new Relays(raised);
    }

    public Relays raise(Relays other) {
        Relays raised = this;
        for (int relay : other.byRelay.keySet()) {
            raised = raised.raise(relay, other.takenBy(relay));
        }
        return raised;
    }

    void write(ByteWriter out) {
        out.putVarint(byRelay.size());
        byRelay.forEach((relay, taken) -> taken.write(out.putVarint(relay)));
    }

    public static Relays read(ByteReader in) {
        var byRelay = new TreeMap<Integer, ShardCounters>();
        for (int left = in.getCount(); left > 0; left--) {
            byRelay.put(in.getVarintAsInt(), ShardCounters.read(in));
        }
        return new Relays(byRelay);
    }
}
