package harborwatch.node.gossip;

import java.util.Arrays;

/** Which nodes are up: those that were heard lately, or whose beats others go on counting. Thread-safe. */
final class Liveness {
    private static final long NEVER = Long.MIN_VALUE / 2;

    // By node id.
    private int[] beats = {};
    private long[] heardAtMs = {};
    private long[] upSinceMs = {};

    synchronized boolean isUp(int node, long nowMs) {
        return nowMs - heardAtMs(node) < Gossip.DOWN_AFTER_MS;
    }

    /** Long ago if never. */
    synchronized long heardAtMs(int node) {
        return node < beats.length ? heardAtMs[node] : NEVER;
    }

    synchronized long upSinceMs(int node) {
        return node < beats.length ? upSinceMs[node] : NEVER;
    }

    synchronized int beatOf(int node) {
        return node < beats.length ? beats[node] : 0;
    }

    /** From the node itself. */
    synchronized void hear(int node, int beat, long nowMs) {
        makeRoom(node + 1);
        beats[node] = Math.max(beats[node], beat);
        noteAlive(node, nowMs);
    }

    /** As in {@link Digest#beats}. A node that has restarted learns here which number to go on from. */
    synchronized void merge(int[] theirs, long nowMs) {
        makeRoom(theirs.length);
        for (int node = 0; node < theirs.length; node++) {
            if (Math.abs(theirs[node]) > beats[node]) {
                beats[node] = Math.abs(theirs[node]);
                if (theirs[node] > 0) {
                    noteAlive(node, nowMs);
                }
            }
        }
    }

    synchronized int[] beats(long nowMs) {
        int[] signed = new int[beats.length];
        for (int node = 0; node < signed.length; node++) {
            signed[node] = nowMs - heardAtMs[node] < Gossip.DOWN_AFTER_MS ? beats[node] : -beats[node];
        }
        return signed;
    }

    private void noteAlive(int node, long nowMs) {
        if (nowMs - heardAtMs[node] >= Gossip.DOWN_AFTER_MS) {
            upSinceMs[node] = nowMs;
        }
        heardAtMs[node] = nowMs;
    }

    private void makeRoom(int length) {
        int had = beats.length;
        if (length > had) {
            beats = Arrays.copyOf(beats, length);
            upSinceMs = Arrays.copyOf(upSinceMs, length);
            heardAtMs = Arrays.copyOf(heardAtMs, length);
            Arrays.fill(heardAtMs, had, length, NEVER);
        }
    }
}
