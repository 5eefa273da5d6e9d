package harborwatch.node;

/**
 * Notices that this node has long lacked zones that others may have confirmed, as when it is too slow to fetch or index them. Its
 * workers hold their alerts back meanwhile, and not for ever, so they must go to nodes that have the zones. Thread-safe.
 */
final class RulesLag {
    /** Longer than the largest import takes a sound node, and well short of a worker's wait. */
    private static final long LONGEST_MS = 30_000;

    private long awaitedVersion;
    private long awaitedSinceMs;
    private volatile boolean isLong;

    /** With versions of the cluster's state: that of this node's rules, and the highest that a living node has. */
    synchronized void review(long ownVersion, long highestVersion, long nowMs) {
        if (ownVersion >= awaitedVersion || highestVersion < awaitedVersion) {
            awaitedVersion = highestVersion;
            awaitedSinceMs = nowMs;
        }
        isLong = nowMs - awaitedSinceMs > LONGEST_MS;
    }

    boolean isLong() {
        return isLong;
    }
}
