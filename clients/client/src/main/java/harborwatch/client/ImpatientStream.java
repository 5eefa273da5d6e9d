package harborwatch.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A reply as a stream whose reads time out, which the JDK's own cannot. */
final class ImpatientStream extends InputStream implements Flow.Subscriber<List<ByteBuffer>> {
    private static final int READ_AHEAD = 64;

    private enum End {
        NOT_YET,
        WHOLE,
        BROKEN,
        LEFT
    }

    private record Arrival(List<ByteBuffer> buffers, End end) {}

    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final Queue<ByteBuffer> unread = new ArrayDeque<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final Runnable onFailure;
    private Duration patience;
    private boolean isEndless;
    private boolean ended;
    private volatile boolean isClosed;
    private long waitedNanos;

    ImpatientStream(Duration patience, Runnable onFailure) {
        this.patience = patience;
        this.onFailure = onFailure;
    }

    /** From now on, the reply's end is a failure too. */
    void expectNoEnd() {
        isEndless = true;
    }

    void setPatience(Duration patience) {
        this.patience = patience;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** From any thread: reads fail after what has come so far. That says nothing of the node. */
    void breakOff() {
        arrivals.add(new Arrival(List.of(), End.LEFT));
    }

    /** How long reads have blocked since the last call. */
    long takeWaitedMs() {
        long waitedMs = TimeUnit.NANOSECONDS.toMillis(waitedNanos);
        waitedNanos -= TimeUnit.MILLISECONDS.toNanos(waitedMs);
        return waitedMs;
    }

    @Override
    public int read() throws IOException {
        return fill() ? unread.element().get() & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!fill()) {
            return -1;
        }
        ByteBuffer buffer = unread.element();
        int count = Math.min(length, buffer.remaining());
        buffer.get(into, offset, count);
        return count;
    }

    @Override
    public void close() {
        isClosed = true;
        var _ = subscription.thenAccept(Flow.Subscription::cancel);
    }

    @Override
    public void onSubscribe(Flow.Subscription source) {
        subscription.complete(source);
        source.request(READ_AHEAD);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        arrivals.add(new Arrival(buffers, End.NOT_YET));
    }

    @Override
    public void onError(Throwable failure) {
        arrivals.add(new Arrival(List.of(), End.BROKEN));
    }

    @Override
    public void onComplete() {
        arrivals.add(new Arrival(List.of(), End.WHOLE));
    }

    /** False at the end. */
    private boolean fill() throws IOException {
        while (!ended && (unread.isEmpty() || !unread.element().hasRemaining())) {
            if (unread.poll() == null) {
                unread.addAll(await());
            }
        }
        return !ended;
    }

    private List<ByteBuffer> await() throws IOException {
        try {
            long fromNanos = System.nanoTime();
            Arrival arrival = arrivals.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
            waitedNanos += System.nanoTime() - fromNanos;
            if (arrival == null) {
                onFailure.run();
                throw new HttpTimeoutException("silent for " + patience.toMillis() + " ms");
            }
            if (arrival.end == End.LEFT) {
                throw new IOException("the stream should move to another node");
            }
            if (arrival.end == End.BROKEN || (arrival.end == End.WHOLE && isEndless)) {
                onFailure.run();
                throw new IOException(isEndless ? "the stream ended" : "the reply broke off");
            }
            ended = arrival.end == End.WHOLE;
            subscription.join().request(1);
            return arrival.buffers;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
