package harborwatch.cli.cluster;

import harborwatch.api.cluster.CellLoads;
import harborwatch.api.cluster.CertificateEndpoint;
import harborwatch.api.cluster.CertificateEndpoint.Certificate;
import harborwatch.api.cluster.ClusterStatus;
import harborwatch.api.history.StorageEndpoint.Storage;
import harborwatch.history.Archiver;
import harborwatch.history.archive.Kept;
import harborwatch.tracking.Tracking;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
        name = "status",
        description = "Shows the nodes, the shards with their lag, the hottest cells, and how long history lasts.",
        footer = {"", "Example: harbor-watch status --data coast"})
final class StatusCommand extends AdminCommand {
    /** A shard counts only its live tracks, and its hidden ones take room too. */
    private static final int NEARLY_FULL = Tracking.MOST_TRACKS / 10 * 9;

    private static final int HOTTEST_CELLS = 5;

    @Override
    void run(Admin admin, PrintWriter out) throws IOException {
        ClusterStatus status = admin.status();
        print(out, "NODE STATE ZONE WORKERS COPIES URL VERSION", status.nodes(), node -> row(status, node));
        status.nodes().stream()
                .filter(node -> node.waiting() != null)
                .forEach(node -> out.printf("node %d is waiting: %s%n%n", node.id(), node.waiting()));
        status.nodes().stream()
                .filter(node -> node.standingBy() != null)
                .forEach(node -> out.printf("node %d is standing by: it is warming up, or stopping%n%n", node.id()));
        admin.certificates().forEach(certificate -> warnOfExpiry(out, certificate));
        if (!status.nodes().stream().allMatch(ClusterStatus.Node::up)) {
            out.printf("this is node %d's view; a node that it cannot hear may still be running%n%n", status.node());
        }
        print(out, "SHARD WORKER EPOCH TRACKS OBS/S LAG_MS REPLICAS", status.shards(), StatusCommand::row);
        status.shards().stream()
                .filter(shard -> shard.tracks() >= NEARLY_FULL)
                .forEach(shard -> out.printf(
                        "shard %d is full, or nearly: beyond %,d tracks, new objects are refused%n%n",
                        shard.id(), Tracking.MOST_TRACKS));
        List<CellLoads.Cell> hottest =
                admin.cells().stream().limit(HOTTEST_CELLS).toList();
        print(out, "HOT_CELL LEVEL SHARD OBS/S NEAR", hottest, StatusCommand::row);
        ClusterStatus.Controller controller = status.controller();
        out.printf(
                "controller: leader %s, replicas %s, balancer %s%n",
                nodeOrNone(controller.leader()),
                nodes(controller.replicas(), controller.movingTo()),
                controller.balancing() ? "on" : "off");
        out.println(status.describeLevel());
        print(out, admin.storage());
    }

    private static void warnOfExpiry(PrintWriter out, Certificate certificate) {
        Instant expires = Instant.ofEpochMilli(certificate.expires());
        long leftMs = certificate.expires() - System.currentTimeMillis();
        if (leftMs < CertificateEndpoint.WARN_BEFORE.toMillis()) {
            out.printf(
                    "WARNING: node %d's certificate %s at %s; replace its files, or no client can connect to it%n%n",
                    certificate.node(), leftMs < 0 ? "expired" : "expires in " + span(leftMs) + ",", expires);
        }
    }

    private static void print(PrintWriter out, Storage storage) {
        Long lastMs = storage.observationsLastMs();
        Long backup = storage.lastBackup();
        out.printf(
                "history on node %d: observations go back %s, and trails %s; %,.1f GiB of its disk are free%n",
                storage.node(),
                span(storage.time() - storage.observationsFrom()),
                span(storage.time() - storage.trailsFrom()),
                storage.diskFreeBytes() / (double) (1 << 30));
        out.println("at this load, observations last "
                + (lastMs == null ? "for a time that is known after 3 minutes" : "about " + span(lastMs)));
        if (storage.archive() == null) {
            out.println("archive: none, so nothing older is kept; see the setting archive");
        } else {
            print(out, storage.archive(), storage.time());
        }
        out.println("last backup: " + (backup == null ? "none" : span(storage.time() - backup) + " ago"));
    }

    private static void print(PrintWriter out, Archiver.Report archive, long now) {
        out.println("archive: " + archive.url());
        print(out, "observations", archive.observations(), archive.observationsLastMs(), now);
        print(out, "trails", archive.trails(), archive.trailsLastMs(), now);
        Stream.concat(Stream.ofNullable(archive.problem()), archive.damaged().stream())
                .forEach(problem -> out.println("  WARNING: " + problem));
    }

    private static void print(PrintWriter out, String series, Kept kept, long lastMs, long now) {
        String reach = kept.from() == null
                ? "none seen yet"
                : String.format(
                        Locale.ROOT,
                        "from %s ago to %s ago, in %,.2f GiB",
                        span(now - kept.from()),
                        span(now - Math.max(kept.from(), kept.through())),
                        kept.bytes() / (double) (1 << 30));
        out.printf("  %s: %s; they are kept for %s%n", series, reach, span(lastMs));
        kept.gaps()
                .forEach(gap -> out.printf(
                        "  GAP in %s, from %s to %s%n",
                        series, Instant.ofEpochMilli(gap.from()), Instant.ofEpochMilli(gap.to())));
    }

    private static String span(long ms) {
        double hours = ms / 3.6e6;
        return hours < 2
                ? ms / 60_000 + " min"
                : String.format(Locale.ROOT, hours < 48 ? "%.1f hours" : "%.1f days", hours < 48 ? hours : hours / 24);
    }

    private static List<Object> row(ClusterStatus status, ClusterStatus.Node node) {
        String state = (node.up() ? "up" : "DOWN") + (node.standing().equals("active") ? "" : ", " + node.standing());
        long workers = status.shards().stream()
                .filter(shard -> shard.worker() == node.id())
                .count();
        return List.of(
                node.id(),
                state,
                node.zone(),
                workers,
                status.copiesOn(node.id()),
                node.url(),
                Objects.requireNonNullElse(node.version(), "-"));
    }

    private static List<Object> row(ClusterStatus.Shard shard) {
        return List.of(
                shard.id(),
                nodeOrNone(shard.worker()),
                shard.epoch(),
                shard.tracks(),
                shard.load(),
                shard.lagMs(),
                nodes(shard.replicas(), shard.movingTo()));
    }

    private static List<Object> row(CellLoads.Cell cell) {
        double[] corner = cell.ring().getFirst();
        String near = String.format(Locale.ROOT, "%.2f, %.2f", corner[1], corner[0]);
        return List.of(cell.cell(), cell.level(), cell.shard(), cell.load(), near);
    }

    private static String nodeOrNone(int node) {
        return node == 0 ? "NONE" : String.valueOf(node);
    }

    private static String nodes(List<Integer> now, @Nullable List<Integer> next) {
        return Stream.of(now, next)
                .filter(Objects::nonNull)
                .map(nodes -> nodes.stream().map(String::valueOf).collect(Collectors.joining(",")))
                .collect(Collectors.joining(" -> "));
    }

    private static <T> void print(PrintWriter out, String headings, List<T> items, Function<T, List<Object>> columns) {
        List<List<String>> rows = Stream.concat(
                        Stream.of(Arrays.asList(headings.split(" ", -1))),
                        items.stream()
                                .map(columns)
                                .map(row -> row.stream().map(String::valueOf).toList()))
                .toList();
        String format = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        rows.forEach(row -> out.println(format.formatted(row.toArray()).stripTrailing()));
        out.println();
    }
}
