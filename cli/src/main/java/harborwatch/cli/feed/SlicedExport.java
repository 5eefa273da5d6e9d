package harborwatch.cli.feed;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import harborwatch.history.gaps.Period;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.ObjIntConsumer;

/** Reads slices of a span side by side, and writes them in order. Each slice's length follows from an earlier one's size. */
final class SlicedExport {
    /** A node serves a token sixteen reads at once. */
    private static final int MOST_AT_ONCE = 12;

    private static final int SLICE_BYTES = 64 << 20;
    private static final int BUFFERED_BYTES = 2 * SLICE_BYTES;
    private static final long FIRST_MS = 2_000;
    private static final long LONGEST_MS = 3_600_000;
    private static final int MOST_GROWTH = 64;
    /** Nodes with little CPU to spare queue their reads, give each up after 10 s, and have officers to serve too. */
    private static final long SLOW_MS = 3_000;

    private static final byte[] END = {};

    interface Source {
        /** Gives whole lines, in arrays that it does not use again. */
        void read(Period slice, ObjIntConsumer<byte[]> lines) throws IOException, InterruptedException;
    }

    private static final class Slice {
        private final Period period;
        private final BlockingQueue<ByteBuffer> pieces = new LinkedBlockingQueue<>();
        private final Semaphore room = new Semaphore(BUFFERED_BYTES);
        private final Future<?> reading;
        private final Stopwatch sinceLastPiece = Stopwatch.createStarted();
        private volatile boolean wasSlow;

        Slice(Period period, Source source, ExecutorService threads) {
            this.period = period;
            reading = threads.submit(() -> {
                try {
                    source.read(period, (lines, length) -> {
                        if (sinceLastPiece.elapsed().toMillis() > SLOW_MS) {
                            wasSlow = true;
                        }
                        room.acquireUninterruptibly(Math.min(length, BUFFERED_BYTES));
                        sinceLastPiece.reset().start();
                        if (length > 0) {
                            pieces.add(ByteBuffer.wrap(lines, 0, length));
                        }
                    });
                    return period;
                } finally {
                    pieces.add(ByteBuffer.wrap(END));
                }
            });
        }

        /** Returns its size. */
        @SuppressWarnings("ByteBufferBackingArray")
        long writeTo(ObjIntConsumer<byte[]> output) throws IOException, InterruptedException {
            long bytes = 0;
            for (ByteBuffer piece = pieces.take(); piece.hasRemaining(); piece = pieces.take()) {
                output.accept(piece.array(), piece.limit());
                room.release(Math.min(piece.limit(), BUFFERED_BYTES));
                bytes += piece.limit();
            }
            try {
                reading.get();
            } catch (ExecutionException e) {
                Throwable cause = Objects.requireNonNull(e.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IOException(e);
            }
            return bytes;
        }
    }

    private SlicedExport() {}

    static void copy(Period span, Source source, ObjIntConsumer<byte[]> output)
            throws IOException, InterruptedException {
        Runtime runtime = Runtime.getRuntime();
        int most = Math.clamp(
                Math.min(runtime.availableProcessors(), runtime.maxMemory() / (3L * BUFFERED_BYTES)), 1, MOST_AT_ONCE);
        long longestMs = Math.clamp((span.to() - span.from()) / most, FIRST_MS, LONGEST_MS);
        ExecutorService threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        try {
            var slices = new ArrayDeque<Slice>();
            long lengthMs = FIRST_MS;
            int atOnce = 1;
            for (long next = span.from(); next <= span.to() || !slices.isEmpty(); ) {
                for (; next <= span.to() && slices.size() < atOnce; next += lengthMs) {
                    slices.add(new Slice(new Period(next, Math.min(span.to(), next + lengthMs - 1)), source, threads));
                }
                Slice first = slices.remove();
                double growth = Math.min(MOST_GROWTH, (double) SLICE_BYTES / first.writeTo(output));
                atOnce = first.wasSlow ? Math.max(1, atOnce / 2) : Math.min(most, atOnce + 1);
                lengthMs = Math.clamp(
                        (long) (growth * (first.period.to() + 1 - first.period.from())), FIRST_MS / 4, longestMs);
            }
        } finally {
            threads.shutdownNow();
        }
    }
}
