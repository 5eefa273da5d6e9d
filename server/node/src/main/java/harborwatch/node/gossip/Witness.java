package harborwatch.node.gossip;

import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Whether this node's copy of the state has all that the node has ever said it had. After a start it may not: the file is
 * written late, and may be an old one. As for a log's vote gate, a mark that outlives a kill but not a reboot shows how far the
 * copy must get. Without the mark, others must confirm it. Thread-safe.
 */
public final class Witness {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final LongConsumer setMark;
    private volatile long leastVersion;
    private long newestVersion;

    public Witness(OptionalLong mark, LongConsumer setMark) {
        this.setMark = setMark;
        leastVersion = mark.orElse(UNKNOWN);
    }

    /** Due before the copy takes a version, since others may hear of it at once. */
    public synchronized void beforeVersion(long version) {
        newestVersion = Math.max(newestVersion, version);
        if (leastVersion != UNKNOWN) {
            setMark.accept(Math.max(leastVersion, newestVersion));
        }
    }

    /** Others have shown that the copy lacks nothing at this version. */
    synchronized void onConfirmed(long version) {
        if (version < leastVersion) {
            leastVersion = version;
            beforeVersion(version);
        }
    }

    boolean isSoundAt(long version) {
        return version >= leastVersion;
    }
}
