package harborwatch.storage.driver;

import harborwatch.raft.LocalNode;
import harborwatch.raft.Message;
import harborwatch.raft.Raft;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.stream.cluster.Lane;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Gives all of a node's {@link RunningLog}s their messages and their time. It has one thread, for deadlines, so that
 * what falls due together for one peer leaves together. That thread never touches a disk.
 */
public final class Driver implements AutoCloseable {
    public static final String APPENDS = Lane.STREAM.channel("logs");

    /** All other messages, which are small, and so never wait behind entries. */
    public static final String SIGNALS = Lane.HEARTBEAT.channel("logs");

    /** Raft's heartbeats fall on multiples of this too, so the clock seldom wakes for anything else. */
    private static final long LONGEST_SLEEP_MS = 150;

    final LocalNode node;
    final LogLinks links;
    final Executor workers;

    private final DiskRoom room;
    private final Consumer<LocalNode> describe;
    private final Map<Integer, RunningLog> logs = new ConcurrentHashMap<>();
    private final Thread clock = Thread.ofPlatform().name("log-clock").daemon().unstarted(this::keepTime);
    private volatile long wakeAtMs = Raft.NEVER;
    private volatile boolean running = true;

    /** The {@code workers} read the disk for logs that are behind. */
    public Driver(LogLinks links, Executor workers, DiskRoom room, Consumer<LocalNode> describe) {
        this.links = links;
        this.workers = workers;
        this.room = room;
        this.describe = describe;
        node = new LocalNode(links.self(), Driver::nowMs);
        links.listen(APPENDS, this::receive);
        links.listen(SIGNALS, this::receive);
        links.onLost(peer -> logs.values().forEach(log -> log.step(raft -> raft.onLinkClosed(peer))));
        clock.start();
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    void add(int group, RunningLog log) {
        describe.accept(node);
        logs.put(group, log);
    }

    void remove(int group) {
        logs.remove(group);
    }

    public LogLinks links() {
        return links;
    }

    /** May block. */
    public void measureRoom() {
        node.setRoom(room.level());
    }

    public void onOriginal(int group) {
        node.onOriginal(group);
    }

    public void onDiskTrouble() {
        node.onDiskTrouble();
    }

    void send(int to, int group, Message message) {
        links.send(to, message instanceof Message.Append ? APPENDS : SIGNALS, MessageCodec.encode(group, message));
    }

    private void receive(int from, ByteBuffer bytes) {
        MessageCodec.Addressed addressed = MessageCodec.decode(bytes);
        RunningLog log = logs.get(addressed.group());
        if (log != null) {
            log.step(raft -> raft.onMessage(from, addressed.message()));
        }
    }

    /** The log has already noted its deadline, so the clock either sees that or has its own sleep seen here. */
    void onDeadline(long dueMs) {
        if (dueMs < wakeAtMs && !clock.equals(Thread.currentThread())) {
            LockSupport.unpark(clock);
        }
    }

    /**
     * Parks a log's writer, which minds the deadline that its own step has left. That has as a rule been called off by then, and the
     * clock would have had to wake twice.
     */
    void parkMinding(RunningLog log) {
        long dueMs = log.dueMs();
        if (dueMs >= wakeAtMs) {
            LockSupport.park();
        } else if (dueMs > nowMs()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(dueMs) - System.nanoTime());
        } else {
            onDeadline(dueMs);
            LockSupport.park();
        }
    }

    private void keepTime() {
        while (running) {
            wakeAtMs = Raft.NEVER;
            describe.accept(node);
            long nowMs = nowMs();
            long nextMs = (Math.floorDiv(nowMs, LONGEST_SLEEP_MS) + 1) * LONGEST_SLEEP_MS;
            try (var _ = links.burst()) {
                for (RunningLog log : logs.values()) {
                    if (log.dueMs() <= nowMs) {
                        log.step(_ -> {});
                    }
                    nextMs = Math.min(nextMs, log.dueMs());
                }
            }
            wakeAtMs = nextMs;
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(nextMs) - System.nanoTime());
        }
    }

    @Override
    public void close() {
        running = false;
        LockSupport.unpark(clock);
    }
}
