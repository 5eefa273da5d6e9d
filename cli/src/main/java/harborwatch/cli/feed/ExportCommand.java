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
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.ObservationJson;
import harborwatch.model.TrackedObservations;
import harborwatch.node.hosting.AbandonedObservations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
        List<String> problems = AbandonedObservations.read(folder.toRealPath(), this::print);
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
        try (HarborClient client = cluster.connect()) {
            var gaps = new ArrayList<Period>();
            long oldest = ObservationPages.read(client, query, output, (from, to) -> gaps.add(new Period(from, to)));
            tellOf(gaps.isEmpty() ? List.of(Period.before(oldest)) : Period.union(gaps.stream()));
        }
        return 0;
    }

    private void exportArchive(ArchiveReader reader) {
        ObservationQuery asked = ObservationEndpoints.queryOf(
                query, Bbox.parse(query.getOrDefault("bbox", Bbox.WORLD.text())), ObservationEndpoints.MAX_LINES);
        tellOf(ObservationPage.forEach(asked, reader::observations, this::print));
        System.err.println(
                "The archive may lack some from " + Instant.ofEpochMilli(reader.through(Series.OBSERVATIONS)) + " on.");
    }

    private void print(TrackedObservations found) {
        var lines = new ByteArrayOutputStream();
        ObservationJson.write(found, lines);
        output.accept(lines.toByteArray(), lines.size());
    }

    /** The first is all before what is kept. */
    private static void tellOf(List<Period> gaps) {
        System.err.println("Observations are kept from "
                + Instant.ofEpochMilli(gaps.getFirst().to() + 1) + ".");
        for (Period gap : gaps.subList(1, gaps.size())) {
            System.err.println("Some or all from %s to %s are missing."
                    .formatted(Instant.ofEpochMilli(gap.from()), Instant.ofEpochMilli(gap.to())));
        }
    }
}
