package harborwatch.stream.cluster;

import harborwatch.model.Levels;
import harborwatch.model.UnknownFormatException;
import java.util.function.IntPredicate;

/**
 * The level at which this node writes: the highest that it has seen in the controller's state or in a shard's log. It never falls,
 * even if an unsafe recovery rewinds those. Only codecs and feature switches may ask for it. Thread-safe.
 */
public final class ClusterLevel {
    private final Levels supported;
    private final IntPredicate save;
    private volatile int level;

    /** {@code save} makes a level durable, and returns false if it could not. */
    public ClusterLevel(Levels supported, int saved, IntPredicate save) {
        this.supported = supported;
        this.save = save;
        level = saved;
    }

    /** For a node that has no disk, and so no release to go back to. */
    public static ClusterLevel unsaved(Levels supported) {
        return new ClusterLevel(supported, supported.highest(), _ -> true);
    }

    public Levels supported() {
        return supported;
    }

    public int get() {
        return level;
    }

    /** It counts only once it is saved. Throws {@link UnknownFormatException} if this release cannot run at that level. */
    public void raiseTo(int seen) {
        if (seen > level) {
            raise(seen);
        }
    }

    private synchronized void raise(int seen) {
        if (seen > supported.highest()) {
            throw new UnknownFormatException(
                    "the cluster has been finalized at level %d, and this release runs at %s; start the node with the later release"
                            .formatted(seen, supported));
        }
        if (seen > level && save.test(seen)) {
            level = seen;
        }
    }
}
