package harborwatch.cli.feed;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import harborwatch.api.http.Params;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.history.ArchiveReader;
import harborwatch.history.Playback;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.ObjectStore;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.alert.Alert;
import harborwatch.services.Json;
import harborwatch.services.incidents.IncidentBundle;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "incident",
        description =
                "Save an area's observations, trails, alerts, officers' actions and names of a period as a zip file.",
        footer = {
            "",
            "To play it, open play.html from the file in a browser. That needs neither a network nor this program.",
            "Example: harbor-watch incident --data DIR --bbox 23.1,39.0,23.3,39.2 --from 2027-01-04T22:00:00Z --to 2027-01-04T23:00:00Z grounding.zip"
        })
final class IncidentCommand implements Callable<Integer> {
    /** A node reads all the trails before it sends anything. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Option(names = "--bbox", required = true, paramLabel = "W,S,E,N", description = "The area.")
    private String bbox = "";

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            description = "Milliseconds since 1970, or RFC 3339.")
    private String from = "";

    @Option(names = "--to", required = true, paramLabel = "TIME", description = "At most seven days later.")
    private String to = "";

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description = "Read an archive, with no cluster. That has no names, and only the alerts that were closed.")
    private @Nullable String archive;

    @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
    private Path file = Path.of("");

    private record Archived(ArchiveReader reader) implements IncidentBundle.Source {
        @Override
        public ObservationPage observations(ObservationQuery query) {
            return reader.observations(query);
        }

        @Override
        public Playback playback(Bbox box, long from, long to, long stepMs) {
            return reader.playback(box, List.of(), from, to, stepMs);
        }

        @Override
        public IncidentBundle.Alerts alerts(Period span, Predicate<Alert> isWanted, int limit) {
            return new IncidentBundle.Alerts(reader.closedAlerts(span, isWanted, limit), List.of());
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var extent = new Extent(
                Bbox.parse(bbox),
                new Period(
                        Params.time("--from", from).orElseThrow(),
                        Params.time("--to", to).orElseThrow()));
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        Path unfinished = Path.of(file + "." + ProcessHandle.current().pid() + ".unfinished");
        try {
            if (archive == null) {
                download(extent, unfinished);
            } else {
                assemble(new ArchiveReader(ObjectStore.at(archive, System.getenv())), extent, unfinished);
            }
            IncidentBundle.About about = check(unfinished);
            Files.move(unfinished, file);
            describe(about);
        } finally {
            Files.deleteIfExists(unfinished);
        }
        return 0;
    }

    /** If its node dies, it begins again on another. */
    private void download(Extent extent, Path into) throws IOException, InterruptedException {
        String path = "/v1/incident?bbox=%s&from=%d&to=%d"
                .formatted(
                        extent.box().text(),
                        extent.period().from(),
                        extent.period().to());
        try (HarborClient client = cluster.reach()) {
            Retries.patiently(() -> {
                client.download(path, PATIENCE, into);
                return into;
            });
        }
    }

    private static void assemble(ArchiveReader reader, Extent extent, Path into) throws IOException {
        long through = Math.min(reader.through(Series.OBSERVATIONS), reader.through(Series.TRAILS));
        var bundle = new IncidentBundle(new Archived(reader), extent, Optional.empty(), through - 1);
        try (var out = new BufferedOutputStream(Files.newOutputStream(into))) {
            bundle.write(out, System.getProperty("user.name"), System.currentTimeMillis(), List.of());
        }
    }

    private static IncidentBundle.About check(Path zip) throws IOException {
        try (var files = FileSystems.newFileSystem(zip)) {
            for (String line : Files.readAllLines(files.getPath(IncidentBundle.CHECKSUMS))) {
                String[] sumAndName = line.split("  ", 2);
                if (!sha256Of(files.getPath(sumAndName[1])).equals(sumAndName[0])) {
                    throw new IOException(sumAndName[1] + " was damaged on its way; run this again");
                }
            }
            return Json.MAPPER.readValue(
                    Files.readAllBytes(files.getPath(IncidentBundle.ABOUT)), IncidentBundle.About.class);
        }
    }

    private void describe(IncidentBundle.About about) throws IOException {
        System.out.printf(
                "%,d observations, %,d tracks and %,d alerts %s.%n",
                about.observations(), about.tracks(), about.alerts(), text(about.from(), about.to()));
        about.observationGaps()
                .forEach(gap -> System.out.println("Observations " + text(gap.from(), gap.to()) + " may be missing."));
        about.trailGaps()
                .forEach(gap -> System.out.println("Trails " + text(gap.from(), gap.to()) + " may be missing."));
        about.alertGaps()
                .forEach(gap -> System.out.println("Alerts " + text(gap.from(), gap.to()) + " may be missing."));
        about.actionGaps()
                .forEach(gap -> System.out.println("Corrections, shelvings and notes on tracks "
                        + text(gap.from(), gap.to()) + " may be missing."));
        about.holds()
                .forEach(hold -> System.out.printf(
                        "Nothing in %s %s has expired since the hold %s was placed, at %s.%n",
                        hold.bbox(), text(hold.from(), hold.to()), hold.id(), Instant.ofEpochMilli(hold.placed())));
        System.out.println(sha256Of(file) + "  " + file);
    }

    private static String text(long from, long to) {
        return "from " + Instant.ofEpochMilli(from) + " to " + Instant.ofEpochMilli(to);
    }

    private static String sha256Of(Path path) throws IOException {
        return MoreFiles.asByteSource(path).hash(Hashing.sha256()).toString();
    }
}
