package harborwatch.api.cluster;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import harborwatch.control.Cluster;
import harborwatch.stream.shard.ShardReport;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The reply to {@code GET /v1/cells}: the cells that have traffic, hottest first, from the workers' samples. */
public record CellLoads(List<Cell> cells) {
    /**
     * One cell.
     *
     * @param cell an S2 token
     * @param load observations a second
     * @param ring the four corners, each as longitude and latitude
     */
    public record Cell(String cell, int level, int shard, int worker, long load, List<double[]> ring) {}

    /** Leaves out any shard that does not answer. */
    static CompletableFuture<CellLoads> survey(Cluster cluster) {
        List<CompletableFuture<List<Cell>>> answers = IntStream.range(
                        0, cluster.topology().shardCount())
                .mapToObj(shard -> cluster.workers()
                        .report(shard)
                        .thenApplyAsync(report -> cellsOf(report, ClusterStatus.leader(cluster, shard)))
                        .exceptionally(_ -> List.of()))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> new CellLoads(answers.stream()
                        .flatMap(answer -> answer.join().stream())
                        .sorted(Comparator.comparingLong(Cell::load).reversed())
                        .toList()));
    }

    private static List<Cell> cellsOf(ShardReport report, int worker) {
        ShardReport.Load load = Objects.requireNonNull(report.load());
        double perSample = (double) load.observationsPerSecond() / load.sampledLeaves().length;
        return Arrays.stream(load.sampledLeaves())
                .filter(leaf -> report.ownership().ownerOf(leaf) == report.shard())
                .mapToObj(leaf -> new S2CellId(report.ownership().cellAround(leaf)))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .entrySet()
                .stream()
                .map(samples -> new Cell(
                        samples.getKey().toToken(),
                        samples.getKey().level(),
                        report.shard(),
                        worker,
                        Math.round(samples.getValue() * perSample),
                        ring(new S2Cell(samples.getKey()))))
                .toList();
    }

    private static List<double[]> ring(S2Cell cell) {
        return IntStream.range(0, 4)
                .mapToObj(corner -> new S2LatLng(cell.getVertex(corner)))
                .map(corner ->
                        new double[] {corner.lng().e6() / 1e6, corner.lat().e6() / 1e6})
                .toList();
    }
}
