package harborwatch.api.picture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the memory that all of a node's subscribers have yet to read. A piece that several wait for counts once. Over
 * the limit, those that have stopped reading are cut off, the longest stopped first. At twice the limit, slow ones are too.
 */
final class UnreadBytes {
    private static final long STOPPED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** One subscriber's pieces, in the order of sending. */
    private static final class Unread {
        final Deque<byte[]> pieces = new ArrayDeque<>();
        /** Of the slice that is being written, which the connection has copied. */
        long copiedBytes;

        long progressAtNanos;
    }

    private final long limitBytes;
    private final LongSupplier nanoTime;
    /** In order of their last progress. */
    private final LinkedHashMap<HttpSubscriber, Unread> bySubscriber = new LinkedHashMap<>();

    /** Arrays are equal only to themselves. */
    private final Multiset<Object> holders = HashMultiset.create();

    private long totalBytes;

    UnreadBytes(long limitBytes, LongSupplier nanoTime) {
        this.limitBytes = limitBytes;
        this.nanoTime = nanoTime;
    }

    /** The subscriber waits for its connection, with these pieces besides those that were counted before. */
    synchronized void hold(HttpSubscriber subscriber, List<byte[]> pieces, long copiedBytes) {
        long now = nanoTime.getAsLong();
        Unread unread = bySubscriber.get(subscriber);
        if (unread == null) {
            unread = new Unread();
            unread.progressAtNanos = now;
            bySubscriber.put(subscriber, unread);
        }
        totalBytes += copiedBytes - unread.copiedBytes;
        unread.copiedBytes = copiedBytes;
        for (byte[] piece : pieces) {
            unread.pieces.add(piece);
            totalBytes += holders.add(piece, 1) == 0 ? piece.length : 0;
        }
        cutOffOverTheLimit(now);
    }

    /** The subscriber has read its first pieces, or has gone. */
    synchronized void release(HttpSubscriber subscriber, int pieces) {
        Unread unread = bySubscriber.remove(subscriber);
        if (unread == null) {
            return;
        }
        totalBytes -= unread.copiedBytes;
        unread.copiedBytes = 0;
        for (int left = Math.min(pieces, unread.pieces.size()); left > 0; left--) {
            byte[] piece = unread.pieces.remove();
            totalBytes -= holders.remove(piece, 1) == 1 ? piece.length : 0;
        }
        if (!unread.pieces.isEmpty()) {
            unread.progressAtNanos = nanoTime.getAsLong();
            bySubscriber.put(subscriber, unread);
        }
    }

    private void cutOffOverTheLimit(long now) {
        while (totalBytes > limitBytes) {
            Map.Entry<HttpSubscriber, Unread> slowest = bySubscriber.firstEntry();
            if (totalBytes <= 2 * limitBytes && now - slowest.getValue().progressAtNanos <= STOPPED_AFTER_NANOS) {
                return;
            }
            release(slowest.getKey(), Integer.MAX_VALUE);
            slowest.getKey().cut();
        }
    }
}
