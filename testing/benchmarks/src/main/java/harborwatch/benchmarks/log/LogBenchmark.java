package harborwatch.benchmarks.log;

import com.sun.management.OperatingSystemMXBean;
import harborwatch.node.link.Address;
import harborwatch.node.link.PeerLinks;
import harborwatch.node.tls.Authority;
import harborwatch.storage.LogServer;
import harborwatch.storage.Retention;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The log's own cost: six logs on three servers in one process, with machines that do nothing. Arguments: appends a
 * second for each log, their mean size in bytes, the seconds of warm-up, and the seconds measured. With
 * {@code -Dport=P}, two can run side by side, which is the fair comparison on a busy machine.
 */
public final class LogBenchmark implements LogServer.Listener {
    private static final int BASE_PORT = Integer.getInteger("port", 17_900);
    private static final int LOGS = 6;
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    private final Recorder onLeader = new Recorder(2);
    private final Recorder onFollower = new Recorder(2);
    private final LongAdder bytes = new LongAdder();
    private final LongAdder appends = new LongAdder();
    private final LongAdder elections = new LongAdder();
    private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    private final long gapNs;
    private final byte[] noise;

    private LogBenchmark(int appendsPerSecond, int meanBytes) {
        gapNs = 1_000_000_000L / appendsPerSecond;
        noise = new byte[meanBytes];
        new SplittableRandom().nextBytes(noise);
    }

    public static void main(String[] args) throws Exception {
        if (args.length != 4) {
            System.err.println("arguments: APPENDS_PER_SECOND MEAN_BYTES WARM_UP_SECONDS SECONDS");
            System.exit(2);
        }
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
        LogBenchmark benchmark = new LogBenchmark(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
        Authority authority = Authority.create(Instant.now());
        Path root = Files.createTempDirectory("log-benchmark");
        try (var _ = benchmark.start(1, authority, root);
                var _ = benchmark.start(2, authority, root);
                var _ = benchmark.start(3, authority, root)) {
            benchmark.measure(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        } finally {
            DurableFiles.delete(root);
        }
    }

    private LogServer start(int node, Authority authority, Path root) throws IOException {
        var links = new PeerLinks(authority.issue(node, "localhost", Instant.now()), address(node));
        links.bind(address(node));
        for (int peer = 1; peer <= 3; peer++) {
            links.connect(peer, address(peer));
        }
        var settings =
                new LogServer.Settings(root.resolve("data-" + node), root.resolve("marks-" + node), Retention.DEFAULT);
        LogServer server = LogServer.start(links, settings, this);
        for (int group = 0; group < LOGS; group++) {
            List<Integer> members = List.of(group % 3 + 1, (group + 1) % 3 + 1, (group + 2) % 3 + 1);
            server.host(group, members, (log, _) -> new Writer(log));
        }
        return server;
    }

    private static Address address(int node) {
        return new Address("127.0.0.1", BASE_PORT + node);
    }

    @Override
    public void onLeader(int group, int node, long term) {}

    @Override
    public void onFatal(int group, Throwable failure) {
        fatal.complete(failure);
    }

    private void measure(int warmUpSeconds, int seconds) throws InterruptedException {
        Thread.sleep(warmUpSeconds * 1000L);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long cpuNs = system.getProcessCpuTime();
        long threadsNs = threadsCpuNs();
        onLeader.reset();
        onFollower.reset();
        bytes.reset();
        appends.reset();
        elections.reset();
        Thread.sleep(seconds * 1000L);
        if (fatal.isDone()) {
            throw new IllegalStateException(fatal.join());
        }
        System.out.printf(
                "%.0f us an append without the compiler and collector, %.3f cores, %.1f MB/s,"
                        + " commit on the leader %s, on a follower %s, %d elections, %d threads%n",
                (threadsCpuNs() - threadsNs) / 1e3 / appends.sum(),
                (system.getProcessCpuTime() - cpuNs) / 1e9 / seconds,
                bytes.sum() / 1e6 / seconds,
                percentiles(onLeader.getIntervalHistogram()),
                percentiles(onFollower.getIntervalHistogram()),
                elections.sum(),
                ManagementFactory.getThreadMXBean().getThreadCount());
    }

    private static long threadsCpuNs() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getAllThreadIds())
                .map(threads::getThreadCpuTime)
                .sum();
    }

    private static String percentiles(Histogram nanos) {
        return "p50 %.1f p99 %.1f ms"
                .formatted(nanos.getValueAtPercentile(50) / 1e6, nanos.getValueAtPercentile(99) / 1e6);
    }

    /** Appends on a fixed schedule, and checks that each term's entries come once and in order. */
    private final class Writer implements LogMachine {
        private final ReplicatedLog log;
        private final SplittableRandom random = new SplittableRandom();
        private long term;
        private long dueNs;
        private long sent;
        private long lastTerm;
        private long lastNumber;

        Writer(ReplicatedLog log) {
            this.log = log;
        }

        @Override
        public long poll() {
            if (term == 0) {
                return 1000;
            }
            for (; dueNs <= System.nanoTime(); dueNs += gapNs) {
                int size = HEADER_BYTES + (int) (noise.length * random.nextDouble(0.4, 1.6));
                log.append(
                        term,
                        ByteBuffer.wrap(Arrays.copyOf(noise, size))
                                .putLong(0, dueNs)
                                .putLong(8, ++sent));
            }
            return Math.ceilDiv(dueNs - System.nanoTime(), 1_000_000);
        }

        @Override
        public void onCommitted(long index, long entryTerm, ByteBuffer entry) {
            if (entryTerm == lastTerm && entry.getLong(8) != lastNumber + 1) {
                throw new IllegalStateException("entry " + index + " is out of order");
            }
            lastTerm = entryTerm;
            lastNumber = entry.getLong(8);
            (term != 0 ? onLeader : onFollower).recordValue(System.nanoTime() - entry.getLong(0));
            bytes.add(term != 0 ? entry.remaining() : 0);
            appends.add(term != 0 ? 1 : 0);
        }

        @Override
        public void onLeader(long newTerm) {
            elections.increment();
            term = newTerm;
            dueNs = System.nanoTime() + random.nextLong(gapNs);
        }

        @Override
        public void onFollower() {
            term = 0;
        }

        @Override
        public byte[] checkpoint() {
            return new byte[1 << 20];
        }

        @Override
        public void restore(byte[] checkpoint) {
            lastTerm = 0;
        }
    }
}
