package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import com.google.common.util.concurrent.MoreExecutors;
import harborwatch.history.History;
import harborwatch.history.Retention;
import harborwatch.history.Trail;
import harborwatch.model.ByteReader;
import harborwatch.model.TrackRows;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Reads tracks by id, on one node after another. None may be older than what was committed when it was asked for.
 * History's search blocks, so the barriers come first, by the real routers, and the search then runs in one instant.
 */
final class TrackReader {
    private final SimulatedCluster cluster;
    private final SplittableRandom random;

    TrackReader(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        random = new SplittableRandom(seed);
        cluster.scheduler.every(Math.max(250, 25L * cluster.shards), this::read);
    }

    static History history(Peers peers, Directory directory, IntFunction<CompletableFuture<Long>> barrier) {
        ExecutorService direct = MoreExecutors.newDirectExecutorService();
        return new History(peers, directory, barrier, Retention.DEFAULT, Optional.empty(), direct, direct, direct);
    }

    /** Tracks that have changed shard and left the screens are the hard ones, and few. */
    private void read() {
        var versions = new TreeMap<Long, Long>();
        TrackRows rows = cluster.record.tracks.rows();
        for (long id : cluster.record.everShown) {
            int row = cluster.record.tracks.rowOf(id);
            if ((cluster.record.everReleased.contains(id) && !rows.isOnScreen(row)) || random.nextInt(20) == 0) {
                versions.put(id, rows.version(row));
            }
        }
        cluster.hosts.get(random.nextInt(cluster.hosts.size())).run(process -> {
            List<CompletableFuture<Long>> barriers = IntStream.range(0, cluster.shards)
                    .mapToObj(process.router::barrier)
                    .toList();
            var _ = CompletableFuture.allOf(barriers.toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> process.after(0, () -> check(process, barriers, versions)));
        });
    }

    private void check(NodeProcess process, List<CompletableFuture<Long>> barriers, Map<Long, Long> versions) {
        History history = history(new AtOnce(barriers), process, barriers::get);
        versions.forEach((id, committed) -> {
            CompletableFuture<Optional<Trail>> reply = history.trail(id, OptionalLong.empty(), OptionalLong.empty());
            if (reply.isCompletedExceptionally() && reply.exceptionNow() instanceof IOException) {
                return;
            }
            long version =
                    reply.join().map(trail -> trail.track().last().version(0)).orElse(-1L);
            require(
                    version >= committed,
                    Promise.FRESH_READS,
                    "track %x was read at %d after %d",
                    id,
                    version,
                    committed);
        });
    }

    /** Reaches the replicas that have passed the barrier. Another would wait for it, in real time. */
    private final class AtOnce implements Peers {
        private final List<CompletableFuture<Long>> barriers;

        AtOnce(List<CompletableFuture<Long>> barriers) {
            this.barriers = barriers;
        }

        @Override
        public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
            var in = new ByteReader(request.duplicate());
            in.getByte();
            int shard = in.getVarintAsInt();
            NodeProcess other = node == Directory.Leader.UNKNOWN.node()
                    ? null
                    : cluster.host(node).process();
            return other == null
                            || other.applied.getOrDefault(shard, 0L)
                                    < barriers.get(shard).join()
                    ? CompletableFuture.failedFuture(new IOException("away or behind"))
                    : other.peers.answer(channel, request);
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {}

        @Override
        public void listen(String channel, Listener listener) {}

        @Override
        public void respond(String channel, Responder responder) {}
    }
}
