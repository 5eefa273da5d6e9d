package harborwatch.checker.promise;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long officers wait: from an observation's first send until a screen shows the version that it went into, or a later
 * one. It counts a sample of the tracks, while they stay on a screen, also through that screen's changes of node.
 */
public final class ScreenWaits {
    private static final int ONE_TRACK_IN = 64;
    /** A screen can be ahead of the stream that says which observations a version holds. */
    private static final long STREAM_DUE_MS = 5_000;

    private static final long KEPT_MS = 40_000;

    /** The screens of one kind. */
    public static final class Kind {
        private final Latency latency = new Latency();
        private long bytes;
        private int screens;

        public Latency latency() {
            return latency;
        }

        public int screens() {
            return screens;
        }

        public long bytes() {
            return bytes;
        }
    }

    /** {@code changes} has three numbers for each track: its id, its version before, and now. */
    private record Frame(Kind kind, long[] changes, long seenMs) {}

    public final Kind local = new Kind();
    public final Kind wholeCoast = new Kind();

    /** By track, two numbers for each observation: the version that it went into, and when it was sent. */
    private final Long2ObjectOpenHashMap<LongArrayList> applied = new Long2ObjectOpenHashMap<>();

    private final Deque<Frame> frames = new ArrayDeque<>();

    public static boolean isSampled(long track) {
        return HashCommon.murmurHash3(track) % ONE_TRACK_IN == 0;
    }

    public void addScreen(boolean isWholeCoast) {
        (isWholeCoast ? wholeCoast : local).screens++;
    }

    /** Times are counted from the run's start. */
    public void onFrame(boolean isWholeCoast, long[] changes, int bytes, long seenMs) {
        Kind kind = isWholeCoast ? wholeCoast : local;
        kind.bytes += bytes;
        if (changes.length > 0) {
            frames.add(new Frame(kind, changes, seenMs));
        }
    }

    /** In the order of each track's versions. */
    public void onApplied(long track, long version, long sentMs) {
        if (local.screens + wholeCoast.screens > 0 && isSampled(track)) {
            LongArrayList pairs = applied.computeIfAbsent(track, (long _) -> new LongArrayList());
            pairs.add(version);
            pairs.add(sentMs);
        }
    }

    public void countUpTo(long nowMs) {
        while (!frames.isEmpty() && frames.element().seenMs < nowMs - STREAM_DUE_MS) {
            count(frames.remove());
        }
        applied.values().removeIf(pairs -> {
            int old = 0;
            while (old < pairs.size() && pairs.getLong(old + 1) < nowMs - KEPT_MS) {
                old += 2;
            }
            pairs.removeElements(0, old);
            return pairs.isEmpty();
        });
    }

    private void count(Frame frame) {
        long[] changes = frame.changes;
        for (int at = 0; at < changes.length; at += 3) {
            LongArrayList pairs = applied.get(changes[at]);
            if (pairs == null) {
                continue;
            }
            for (int i = pairs.size(); i > 0 && pairs.getLong(i - 2) > changes[at + 1]; i -= 2) {
                if (pairs.getLong(i - 2) <= changes[at + 2]) {
                    frame.kind.latency.record(pairs.getLong(i - 1), frame.seenMs, false);
                }
            }
        }
    }
}
