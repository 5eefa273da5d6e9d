package harborwatch.node.hosting;

import harborwatch.control.ReportSchedule;
import harborwatch.control.Workers;
import harborwatch.control.plan.WorkerSpread.Handover;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellSet;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.shard.ShardReport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Both ends of the calls that the controller and operators make on workers. */
public final class RemoteWorkers implements Workers {
    private static final String REPORT = "report";
    private static final String NEWS = "report-news";
    private static final String MOVE_CELLS = "move-cells";
    private static final String HAND_OVER = "hand-over";
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 1000;

    private final Peers peers;
    private final Directory directory;
    private final ReportSchedule schedule = new ReportSchedule();
    private final Map<Integer, ByteBuffer> news = new ConcurrentHashMap<>();

    public RemoteWorkers(Peers peers, Directory directory, HostedShards shards) {
        this.peers = peers;
        this.directory = directory;
        peers.respond(
                REPORT,
                (_, bytes) -> shards.ask(open(bytes).getVarintAsInt(), shard -> {
                    var out = new ByteWriter();
                    shard.report().write(out);
                    return out.view();
                }));
        peers.respond(MOVE_CELLS, (_, bytes) -> {
            ByteReader in = open(bytes);
            return shards.ask(in.getVarintAsInt(), shard -> shard.moveCells(CellSet.read(in), in.getVarintAsInt()))
                    .thenApply(started -> call(started ? 1 : 0).view());
        });
        peers.listen(NEWS, (_, bytes) -> {
            ByteReader in = open(bytes);
            news.put(in.getVarintAsInt(), in.take(in.remaining()));
        });
        peers.listen(HAND_OVER, (_, bytes) -> {
            ByteReader in = open(bytes);
            var _ = shards.handOver(in.getVarintAsInt(), in.getVarintAsInt());
        });
    }

    /** Passes the report of a worker here on to the controller, if one is due. */
    public void offer(ShardReport report, long nowMs) {
        Leader controller = directory.leader(Topology.CONTROLLER);
        if (report.load() != null && schedule.isDue(report, controller, directory.shardCount(), nowMs)) {
            ByteWriter out = call(report.shard());
            report.write(out);
            peers.send(controller.node(), NEWS, out.view());
        }
    }

    @Override
    public List<ShardReport> takeReports() {
        return List.copyOf(news.keySet()).stream()
                .flatMap(shard -> Stream.ofNullable(news.remove(shard)))
                .map(bytes -> ShardReport.read(new ByteReader(bytes)))
                .toList();
    }

    @Override
    public CompletableFuture<ShardReport> report(int shard) {
        return peers.request(directory.leader(shard).node(), REPORT, call(shard).view(), TIMEOUT_MS)
                .thenApply(bytes -> ShardReport.read(new ByteReader(bytes)))
                .thenCompose(report -> report.load() != null
                        ? CompletableFuture.completedFuture(report)
                        : CompletableFuture.failedFuture(new IOException("shard " + shard + " has no worker")));
    }

    @Override
    public CompletableFuture<Boolean> moveCells(int shard, CellSet cells, int toShard) {
        ByteWriter request = call(shard);
        cells.write(request);
        return peers.request(
                        directory.leader(shard).node(),
                        MOVE_CELLS,
                        request.putVarint(toShard).view(),
                        TIMEOUT_MS)
                .thenApply(bytes -> open(bytes).getVarint() == 1);
    }

    @Override
    public void handOver(Handover handover) {
        peers.send(
                handover.from(),
                HAND_OVER,
                call(handover.group()).putVarint(handover.to()).view());
    }

    private static ByteWriter call(int first) {
        return new ByteWriter(32).putByte(VERSION).putVarint(first);
    }

    private static ByteReader open(ByteBuffer bytes) {
        return new ByteReader(bytes).expectVersion("a call on a worker", VERSION);
    }
}
