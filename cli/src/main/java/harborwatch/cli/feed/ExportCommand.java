package harborwatch.cli.feed;

import harborwatch.api.history.ObservationEndpoints;
import harborwatch.cli.UserError;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.client.ObservationPages;
import harborwatch.control.topology.Topology;
import harborwatch.history.ArchiveReader;
import harborwatch.history.archive.ObjectStore;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.ObservationJson;
import harborwatch.model.TrackedObservations;
import harborwatch.node.hosting.AbandonedObservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Print saved observations as lines, oldest first, each with its track.",
        footer = {
            "",
            "Times are milliseconds since 1970, or RFC 3339. The output is valid input for `track`.",
            "Example: harbor-watch export --data DIR --identity mmsi:240000123 --from 2027-01-04T22:00:00Z"
        })
final class ExportCommand implements Callable<Integer> {
    /** So many nodes share the work of writing the lines. */
    private static final int GATEWAYS = 4;

    private static final int ROWS_OF_A_SLICE = 600_000;
    private static final int ROWS_A_WRITE = 2_000;

    private final Set<Period> gaps = ConcurrentHashMap.newKeySet();
    private final Map<String, String> query = new LinkedHashMap<>();

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Option(names = "--from", paramLabel = "TIME", description = "Default: the oldest that is kept.")
    void from(String time) {
        query.put("from", time);
    }

    @Option(names = "--to", paramLabel = "TIME", description = "Default: now.")
    void to(String time) {
        query.put("to", time);
    }

    @Option(
            names = "--track",
            paramLabel = "ID",
            description = "Only this track's, and those of tracks merged into it.")
    void track(String id) {
        query.put("track", id);
    }

    @Option(names = "--identity", paramLabel = "TEXT", description = "Only those that carry this identity.")
    void identity(String identity) {
        query.put("identity", identity);
    }

    @Option(names = "--sensor", paramLabel = "NAME", description = "Only this sensor's.")
    void sensor(String name) {
        query.put("sensor", name);
    }

    @Option(names = "--bbox", paramLabel = "W,S,E,N", description = "Only those in this box.")
    void bbox(String box) {
        query.put("bbox", box);
    }

    @Option(
            names = "--abandoned",
            paramLabel = "FOLDER",
            description =
                    "Read one shard's logs/group_N/abandoned folder, with no cluster. All of it is printed, unsorted.")
    private @Nullable Path abandoned;

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description = "Read an archive, with no cluster: file:///folder or s3://bucket/prefix.")
    private @Nullable String archive;

    @Option(names = "--parquet", paramLabel = "FILE", description = "Write a new GeoParquet file, and print no lines.")
    private @Nullable Path parquet;

    private ObjIntConsumer<byte[]> output = StandardOutput::write;

    private int exportAbandoned(Path folder) throws IOException {
        if (!query.isEmpty()) {
            throw new UserError("--abandoned prints the whole folder, and takes no filter");
        }
        if (!Files.isDirectory(folder)
                || !folder.toRealPath().getFileName().toString().matches("(abandoned|damaged).*")) {
            throw new UserError(folder + " is not a folder named abandoned or damaged");
        }
        if (folder.toRealPath().resolveSibling(".").normalize().endsWith("group_" + Topology.CONTROLLER)) {
            throw new UserError(folder + " is the controller's, which holds no observations");
        }
        List<String> problems = AbandonedObservations.read(folder.toRealPath(), found -> print(found, output));
        problems.forEach(problem -> System.err.println("Not read: " + problem));
        return problems.isEmpty() ? 0 : 1;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (parquet == null) {
            return export();
        }
        var file = new GeoParquetFile(parquet);
        output = file::add;
        try (file) {
            return export();
        } catch (IOException | RuntimeException e) {
            // Part of the rows would pass for all.
            Files.delete(parquet);
            throw e;
        }
    }

    private int export() throws IOException, InterruptedException {
        if (abandoned != null) {
            return exportAbandoned(abandoned);
        }
        query.putIfAbsent("to", Long.toString(System.currentTimeMillis()));
        if (archive != null) {
            exportArchive(new ArchiveReader(ObjectStore.at(archive, System.getenv())));
            return 0;
        }
        var clients = new ArrayList<HarborClient>();
        try {
            for (int node = 0; node < Math.min(GATEWAYS, cluster.nodes().size()); node++) {
                clients.add(cluster.connectFrom(node));
            }

            var turns = new AtomicInteger();
            long first = ObservationPages.afterFirst(clients.getFirst(), query)
                    .map(next -> Cursor.parse(next).time())
                    .orElse(Long.MAX_VALUE);
            copy(first, (slice, lines) -> read(clients.get(turns.getAndIncrement() % clients.size()), slice, lines));
        } finally {
            clients.forEach(HarborClient::close);
        }
        return 0;
    }

    private void read(HarborClient client, Period slice, ObjIntConsumer<byte[]> lines)
            throws IOException, InterruptedException {
        var parameters = new LinkedHashMap<>(query);
        parameters.putAll(Map.of("from", "" + slice.from(), "to", "" + slice.to()));
        var listed = new ArrayList<Period>();
        long oldest = ObservationPages.read(client, parameters, lines, (from, to) -> listed.add(new Period(from, to)));
        gaps.addAll(listed.isEmpty() ? List.of(Period.before(oldest)) : listed);
    }

    private void exportArchive(ArchiveReader reader) throws IOException, InterruptedException {
        long first =
                reader.observations(asked().with(asked().tracks(), 1)).through().time();
        copy(
                first,
                (slice, lines) -> gaps.addAll(ObservationPage.forEach(
                        asked().between(Cursor.before(slice.from()), Cursor.before(slice.to() + 1)),
                        reader::observations,
                        found -> print(found, lines))));
        System.err.println(
                "The archive may lack some from " + Instant.ofEpochMilli(reader.through(Series.OBSERVATIONS)) + " on.");
    }

    private ObservationQuery asked() {
        return ObservationEndpoints.queryOf(
                query, Bbox.parse(query.getOrDefault("bbox", Bbox.WORLD.text())), ROWS_OF_A_SLICE);
    }

    /** {@code first} is a time up to which there is little to read. One ship's observations are few, and go in one piece. */
    private void copy(long first, SlicedExport.Source source) throws IOException, InterruptedException {
        ObservationQuery asked = asked();
        long to = asked.through().time() - 1;
        long unsliced = asked.isIndexed() ? to : Math.min(first, to);
        source.read(new Period(asked.after().time(), unsliced), output);
        SlicedExport.copy(new Period(unsliced + 1, to), source, output);
        tellOf(Period.union(gaps.stream()));
    }

    private static void print(TrackedObservations found, ObjIntConsumer<byte[]> output) {
        for (int from = 0; from < found.size(); from += ROWS_A_WRITE) {
            byte[] lines = ObservationJson.lines(found, from, Math.min(found.size(), from + ROWS_A_WRITE))
                    .take();
            output.accept(lines, lines.length);
        }
    }

    /** The first is all before what is kept. */
    private static void tellOf(List<Period> gaps) {
        long keptFrom = gaps.getFirst().to() + 1;
        System.err.println(
                keptFrom == ArchiveReader.END_OF_TIME
                        ? "The archive has no observations."
                        : "Observations are kept from " + Instant.ofEpochMilli(keptFrom) + ".");
        for (Period gap : gaps.subList(1, gaps.size())) {
            System.err.println("Some or all from %s to %s are missing."
                    .formatted(Instant.ofEpochMilli(gap.from()), Instant.ofEpochMilli(gap.to())));
        }
    }
}
