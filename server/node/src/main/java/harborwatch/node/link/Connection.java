package harborwatch.node.link;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import harborwatch.node.tls.Credentials;
import harborwatch.stream.cluster.Lane;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One mutually authenticated connection to a peer. It closes itself when the peer goes silent. No call blocks. */
final class Connection implements Loop.Handler {
    private static final Logger log = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int CANCELS_REMEMBERED = 256;
    private static final Duration PING_AFTER = Duration.ofMillis(700);
    private static final Duration SUSPECT_AFTER = Duration.ofMillis(1300);
    // After a partition TCP's own retries can be minutes apart, whereas a new connection is up at once.
    private static final Duration CLOSE_AFTER = Duration.ofSeconds(4);
    private static final Duration HANDSHAKE_WITHIN = Duration.ofSeconds(10);
    private static final Duration RECEIVING_FOR = Duration.ofMillis(300);
    private static final Duration OVERDUE_AFTER = Duration.ofMillis(200);
    private static final Duration LONGEST_OVERDUE = Duration.ofSeconds(10);
    /** A request in this channel only asks whether all before it has arrived. 0.13.0 answers that it is not ready, which will do. */
    private static final String MARK = "";

    /** Called on the connection's loop. */
    interface Owner {
        /** The peer has shown a certificate of this cluster. */
        default void onSecured(Connection connection) {}

        void onFrame(Connection connection, Frame frame);
    }

    private record Mark(long sentAtNs, Runnable onArrival) {}

    private final SocketChannel socket;
    private final TlsChannel tls;
    private final Owner owner;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final AtomicBoolean closing = new AtomicBoolean();
    private final AtomicLong lastRequest = new AtomicLong();
    private final Map<Long, CompletableFuture<ByteBuffer>> awaited = new ConcurrentHashMap<>();
    private final PathChange path = new PathChange();
    private final Map<Long, Mark> marks = new ConcurrentHashMap<>();
    /** The last requests whose askers have given up. */
    private final Queue<Long> cancelled = Queues.synchronizedQueue(EvictingQueue.create(CANCELS_REMEMBERED));

    private volatile Loop loop;
    private volatile @Nullable SelectionKey key;
    private volatile Lane lane = Lane.BULK;
    private volatile int peer;
    private volatile String peerKey = "";
    private volatile long heardAtNs = System.nanoTime();
    private volatile long wroteAtNs = System.nanoTime();

    private final Queue<Frame> queued = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean flushIsDue = new AtomicBoolean();
    private final ReentrantLock writing = new ReentrantLock();
    private final Queue<ByteBuffer> leaving = new ArrayDeque<>();
    private volatile boolean leftToTheLoop;
    private volatile boolean isClosingSoon;

    private final FrameReader frames = new FrameReader(this::dispatch);
    private final List<FrameReader> pieces = Stream.generate(() -> new FrameReader(this::dispatch))
            .limit(Frame.STREAMS_OF_PIECES)
            .toList();
    private final Crawl crawl = new Crawl(System.nanoTime());
    private volatile boolean isAmidAFrame;
    private volatile boolean isAmidAReply;
    private volatile boolean knowsPieces;
    private volatile int streamsOfPieces;

    Connection(SocketChannel socket, SslContext side, Loop loop, Owner owner) throws IOException {
        this.socket = socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
        this.loop = loop;
        this.owner = owner;
        tls = new TlsChannel(socket, side);
    }

    /** From now on that loop reads. Both sides must be at rest: in the handshake's first step, or in the greeting. */
    synchronized void runOn(Loop next) {
        SelectionKey old = key;
        try {
            if (old == null || !next.equals(loop)) {
                loop = next;
                key = next.register(socket, SelectionKey.OP_READ, this);
                if (old != null) {
                    old.cancel();
                }
                flushSoon();
            }
        } catch (IOException | IllegalStateException e) {
            close();
        }
    }

    /** Known once the greetings have passed. */
    Lane lane() {
        return lane;
    }

    void setLane(Lane lane) {
        this.lane = lane;
    }

    /** The node that the peer's certificate names, or 0 during the handshake. */
    int peer() {
        return peer;
    }

    /** As in {@link Credentials#keyOf}, once the peer is known. */
    String peerKey() {
        return peerKey;
    }

    /** Whether the peer has been heard here lately, as it is on any connection that works. */
    boolean isLive() {
        return isOpen() && System.nanoTime() - heardAtNs < SUSPECT_AFTER.toNanos();
    }

    /** Whether a frame is part way in, and some of its bytes have just come. That lasts only on a narrow link. */
    boolean isReceiving() {
        return isAmidAFrame && System.nanoTime() - heardAtNs < RECEIVING_FOR.toNanos();
    }

    /** Whether the peer can read {@link Frame.Kind#PIECE} and the kinds after it. */
    boolean knowsPieces() {
        return knowsPieces;
    }

    void setKnowsPieces(boolean knows) {
        knowsPieces = knows;
    }

    /** Whether the peer can join the pieces of this kind apart from the others'. */
    boolean hasStreamFor(Traffic traffic) {
        return traffic.streamOfPieces() < streamsOfPieces;
    }

    void setStreamsOfPieces(int count) {
        streamsOfPieces = count;
    }

    boolean isOpen() {
        return !closing.get();
    }

    CompletableFuture<Void> closed() {
        return closed;
    }

    /** True only once. */
    boolean isOnALongerPath() {
        return path.takeLengthening(System.nanoTime());
    }

    long bytes() {
        return tls.bytes();
    }

    boolean canSend() {
        return isOpen() && !isClosingSoon && queuedBytes.get() <= MAX_QUEUED_BYTES;
    }

    /** False if the frame was dropped, because the connection is closed or its queue is full. */
    boolean send(Frame frame) {
        if (!canSend()) {
            return false;
        }
        enqueue(frame);
        return true;
    }

    private void enqueue(Frame frame) {
        queuedBytes.addAndGet(Frame.OVERHEAD_BYTES + frame.bodyBytes());
        queued.add(frame);
        flushSoon();
    }

    private void flushSoon() {
        if (!ThreadsBurst.takeOn(this) && !flushIsDue.getAndSet(true)) {
            loop.execute(() -> {
                flushIsDue.set(false);
                flush();
            });
        }
    }

    CompletableFuture<ByteBuffer> request(
            String name, ByteBuffer body, long timeoutMs, Traffic traffic, LinkBudget budget) {
        long id = lastRequest.incrementAndGet();
        var reply = new CompletableFuture<ByteBuffer>();
        awaited.put(id, reply);
        var _ = reply.whenComplete((_, _) -> awaited.remove(id));
        failAfter(timeoutMs, id, reply, LONGEST_OVERDUE.toMillis());
        if (!canSend()
                || !budget.add(
                        traffic,
                        new Outgoing(
                                this, new Frame(Frame.Kind.REQUEST, id, name, body), traffic, () -> !reply.isDone()))) {
            reply.completeExceptionally(new IOException("the link to node " + peer + " is down or full"));
        }
        return reply;
    }

    /** For the reply to a request that has come here. */
    Outgoing reply(Frame frame, Traffic traffic) {
        return new Outgoing(this, frame, traffic, () -> !cancelled.contains(frame.request()));
    }

    /** See {@link LinkBudget.Load#mark}. The task runs on the loop. */
    void mark(Runnable onArrival) {
        long id = lastRequest.incrementAndGet();
        long nowNs = System.nanoTime();
        path.onMarkSent(nowNs);
        marks.put(id, new Mark(nowNs, onArrival));
        if (!send(new Frame(Frame.Kind.REQUEST, id, MARK))) {
            loop.execute(() -> endMark(id));
        }
    }

    private void endMark(long id) {
        Mark mark = marks.remove(id);
        if (mark != null) {
            path.onRoundTrip(System.nanoTime() - mark.sentAtNs);
            mark.onArrival.run();
        }
    }

    /** Whether the socket has had bytes for long that the peer has yet to confirm. */
    boolean isOverdue(long nowNs) {
        return (queued.isEmpty() || leftToTheLoop)
                && marks.values().stream().anyMatch(mark -> nowNs - mark.sentAtNs > OVERDUE_AFTER.toNanos());
    }

    /** The peer has said so of its end. The loop judges, since it may only have been too busy to read. */
    void onOverdue() {
        loop.execute(() -> {
            if (isOpen() && crawl.onOverdue(System.nanoTime())) {
                log.info("link-crawling node={}", peer);
                close();
            }
        });
    }

    /** The answer may be the frame that is arriving, or behind it. Its asker would only have it sent again. */
    private void failAfter(long ms, long id, CompletableFuture<ByteBuffer> reply, long graceMs) {
        var due = new CompletableFuture<Boolean>().completeOnTimeout(true, ms, TimeUnit.MILLISECONDS);
        var _ = reply.whenComplete((_, _) -> due.complete(false));
        var _ = due.thenAccept(isOverdue -> {
            if (!isOverdue) {
                return;
            }
            if (graceMs > 0 && (isReceiving() || (isAmidAReply && isLive()))) {
                failAfter(RECEIVING_FOR.toMillis(), id, reply, graceMs - RECEIVING_FOR.toMillis());
            } else if (reply.completeExceptionally(new TimeoutException()) && knowsPieces) {
                send(new Frame(Frame.Kind.CANCEL, id, ""));
            }
        });
    }

    /** Writes a buffer's worth, and leaves any more to the loop. A thread that is writing already takes on the rest. */
    void flush() {
        while (!leftToTheLoop && (!queued.isEmpty() || tls.engineWantsToWrite()) && isOpen() && tryToWrite()) {
            // Frames may have been queued by a thread that found the lock held.
        }
    }

    private boolean tryToWrite() {
        if (!writing.tryLock()) {
            return false;
        }
        try {
            writeOnce();
            return true;
        } catch (IOException | RuntimeException e) {
            log.debug("a write failed node={}", peer, e);
        } finally {
            writing.unlock();
        }
        close();
        return false;
    }

    private void writeOnce() throws IOException {
        if (leaving.isEmpty()) {
            for (Frame frame = queued.poll(); frame != null; frame = queued.poll()) {
                queuedBytes.addAndGet(-Frame.OVERHEAD_BYTES - frame.bodyBytes());
                frame.moveTo(leaving);
            }
        }
        boolean wasLeft = leftToTheLoop;
        leftToTheLoop = !tls.write(leaving);
        wroteAtNs = System.nanoTime();
        if (leftToTheLoop != wasLeft) {
            Objects.requireNonNull(key).interestOps(SelectionKey.OP_READ | (wasLeft ? 0 : SelectionKey.OP_WRITE));
            loop.wake();
        }
    }

    @Override
    public synchronized void onReady(SelectionKey ready) {
        try {
            if (ready.isWritable()) {
                tryToWrite();
                flush();
            }
            if (ready.isValid() && ready.isReadable()) {
                read();
            }
        } catch (IOException | CancelledKeyException e) {
            log.debug("a read failed node={}", peer, e);
            close();
        } catch (RuntimeException e) {
            if (isOpen()) {
                log.warn(
                        "link-refused remote={} reason=\"{}\"",
                        socket.socket().getRemoteSocketAddress(),
                        e.getMessage());
            }
            close();
        }
    }

    private void read() throws IOException {
        boolean again;
        do {
            crawl.onRead(tls.read(this::take));
            again = tls.engineWantsToWrite() && tls.hasUnreadBytes() && !leftToTheLoop;
            if (tls.engineWantsToWrite()) {
                flush();
            }
        } while (again && isOpen());
        identify();
        isAmidAFrame = frames.isAmidAFrame() || tls.hasUnreadBytes();
        isAmidAReply = isAmidPiecesOf(Traffic.REPLIES) || isAmidPiecesOf(Traffic.CATCHING_UP);
        if (peer != 0) {
            heardAtNs = System.nanoTime();
        }
    }

    private boolean isAmidPiecesOf(Traffic traffic) {
        return pieces.get(traffic.streamOfPieces()).isAmidAFrame();
    }

    private void identify() throws IOException {
        if (peer == 0 && tls.isEstablished()) {
            peerKey = Credentials.keyOf(tls.peer());
            peer = Credentials.nodeOf(tls.peer());
            heardAtNs = System.nanoTime();
            owner.onSecured(this);
        }
    }

    private void take(ByteBuffer bytes) {
        try {
            identify();
        } catch (IOException e) {
            throw new IllegalStateException("the peer has no certificate", e);
        }
        if (peer == 0) {
            throw new IllegalStateException("the peer spoke before the handshake was over");
        }
        frames.take(bytes);
    }

    private void dispatch(Frame frame) {
        switch (frame.kind()) {
            case REPLY, FAILURE -> answer(frame);
            case REQUEST -> {
                if (frame.channel().equals(MARK)) {
                    // Even if the queue is full: a mark is asked only once, and the peer's budget waits for it.
                    enqueue(new Frame(Frame.Kind.REPLY, frame.request(), ""));
                } else {
                    owner.onFrame(this, frame);
                }
            }
            case HELLO, MESSAGE, SHUT_OUT, ID_TAKEN, OVERDUE -> owner.onFrame(this, frame);
            case PIECE -> pieces.get((int) frame.request()).take(frame.body());
            case CANCEL -> cancelled.add(frame.request());
            case PING -> {}
        }
    }

    private void answer(Frame frame) {
        CompletableFuture<ByteBuffer> reply = awaited.get(frame.request());
        if (reply == null) {
            endMark(frame.request());
            return;
        }
        if (frame.kind() == Frame.Kind.REPLY) {
            reply.complete(frame.body());
        } else {
            reply.completeExceptionally(new IOException("node " + peer + ": " + frame.channel()));
        }
    }

    /** To be called a few times a second. */
    void watch(long nowNs) {
        if (nowNs - heardAtNs > (peer == 0 ? HANDSHAKE_WITHIN : CLOSE_AFTER).toNanos()) {
            close();
        } else if (peer != 0 && nowNs - wroteAtNs > PING_AFTER.toNanos()) {
            send(Frame.PING);
        }
    }

    /** For a caller that holds a lock. Nothing more is sent meanwhile. */
    void closeSoon() {
        isClosingSoon = true;
        loop.execute(this::close);
    }

    void close() {
        if (!closing.getAndSet(true)) {
            tls.close();
            loop.wake();
            var failure = new IOException("the link to node " + peer + " closed");
            awaited.values().forEach(reply -> reply.completeExceptionally(failure));
            marks.keySet().forEach(this::endMark);
            closed.complete(null);
        }
    }
}
