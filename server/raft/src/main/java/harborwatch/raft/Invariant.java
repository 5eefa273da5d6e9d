package harborwatch.raft;

/** Checks that stay on in production. A replica that fails one must be started again from its disk. */
final class Invariant {
    private Invariant() {}

    static void check(boolean holds, String broken, long value) {
        if (!holds) {
            throw new IllegalStateException(broken + " " + value);
        }
    }
}
