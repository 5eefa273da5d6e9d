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

/** An endless reply as a stream whose reads time out, which the JDK's own cannot. Its end is a failure too. */
final class ImpatientStream extends InputStream implements Flow.Subscriber<List<ByteBuffer>> {
    private static final int READ_AHEAD = 64;

    private record Arrival(List<ByteBuffer> buffers, boolean ended) {}

    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final Queue<ByteBuffer> unread = new ArrayDeque<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private Duration patience;
    private long waitedNanos;

    ImpatientStream(Duration patience) {
        this.patience = patience;
    }

    void setPatience(Duration patience) {
        this.patience = patience;
    }

    /** How long reads have blocked since the last call. */
    long takeWaitedMs() {
        long waitedMs = TimeUnit.NANOSECONDS.toMillis(waitedNanos);
        waitedNanos -= TimeUnit.MILLISECONDS.toNanos(waitedMs);
        return waitedMs;
    }

    @Override
    public int read() throws IOException {
        return current().get() & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        ByteBuffer buffer = current();
        int count = Math.min(length, buffer.remaining());
        buffer.get(into, offset, count);
        return count;
    }

    @Override
    public void close() {
        var _ = subscription.thenAccept(Flow.Subscription::cancel);
    }

    @Override
    public void onSubscribe(Flow.Subscription source) {
        subscription.complete(source);
        source.request(READ_AHEAD);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        arrivals.add(new Arrival(buffers, false));
    }

    @Override
    public void onError(Throwable failure) {
        onComplete();
    }

    @Override
    public void onComplete() {
        arrivals.add(new Arrival(List.of(), true));
    }

    private ByteBuffer current() throws IOException {
        while (unread.isEmpty() || !unread.element().hasRemaining()) {
            if (unread.poll() == null) {
                unread.addAll(await());
            }
        }
        return unread.element();
    }

    private List<ByteBuffer> await() throws IOException {
        try {
            long fromNanos = System.nanoTime();
            Arrival arrival = arrivals.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
            waitedNanos += System.nanoTime() - fromNanos;
            if (arrival == null) {
                throw new HttpTimeoutException("silent for " + patience.toMillis() + " ms");
            }
            if (arrival.ended) {
                throw new IOException("the stream ended");
            }
            subscription.join().request(1);
            return arrival.buffers;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
