package harborwatch.stream.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Tells a shard that is out from a cluster that is slow: it leaves its parts unanswered while others answer theirs. Thread-safe. */
final class Outages {
    /** Longer than a takeover, or than the steps of a worker that is short of time. */
    static final long SILENCE_MS = 1_000;

    private final Map<Integer, Long> silentSinceMs = new ConcurrentHashMap<>();
    private volatile long answeredAtMs = Long.MIN_VALUE;

    void onAsked(int shard, long nowMs) {
        silentSinceMs.putIfAbsent(shard, nowMs);
    }

    void onAnswer(int shard, long nowMs) {
        silentSinceMs.remove(shard);
        answeredAtMs = nowMs;
    }

    boolean isOut(int shard, long nowMs) {
        long sinceMs = silentSinceMs.getOrDefault(shard, nowMs);
        return nowMs - sinceMs >= SILENCE_MS && answeredAtMs > sinceMs;
    }
}
