package harborwatch.benchmarks.officers;

import harborwatch.checker.live.Officers;
import harborwatch.checker.run.NodeUsage;
import harborwatch.client.HarborClient;
import harborwatch.model.Bbox;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "officers",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures what officers get, and what they cost, on a fresh local cluster under a steady storm.")
public final class OfficersBenchmark implements Callable<Integer> {
    private static final long SEATING_MS = 8_000;
    private static final int STALLED_CLIENTS = 6;
    /** A node stops keeping the picture this long after its last officer leaves. */
    private static final long COOLING_MS = 32_000;

    @Option(names = "--data", required = true, description = "The folder of the running cluster.")
    private Path data = Path.of("");

    @Option(names = "--base-port", description = "The cluster's.")
    private int basePort = 8400;

    @Option(names = "--nodes")
    private int nodes = 3;

    @Option(names = "--officers", split = ",", description = "One phase for each number.")
    private List<Integer> officerCounts = List.of(200);

    @Option(names = "--json-officers", split = ",", description = "Further phases, which read JSON for its cost alone.")
    private List<Integer> jsonOfficerCounts = List.of();

    @Option(names = "--rate", description = "Observations a second.")
    private int rate = 400_000;

    @Option(names = "--seconds", description = "Of each phase.")
    private int seconds = 20;

    @Option(names = "--warm-up", description = "Seconds.")
    private int warmUpSeconds = 40;

    @Option(names = "--seed")
    private long seed = 1;

    public static void main(String[] args) {
        System.exit(new CommandLine(new OfficersBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        List<URI> addresses = IntStream.rangeClosed(1, nodes)
                .mapToObj(node -> URI.create("http://127.0.0.1:" + (basePort + node)))
                .toList();
        var target = new Target(
                addresses, Files.readString(data.resolve("admin.token")).strip());
        Scenario scenario = Scenarios.named("tessaly").withSeed(seed).withRate(rate);
        try (var client = new HarborClient(addresses, target.token());
                var usage = new NodeUsage(data, System::currentTimeMillis);
                var storm = new Storm(client, scenario)) {
            Thread.sleep(warmUpSeconds * 1000L);
            measure("no officers", storm, usage);
            for (int officers : officerCounts) {
                seat(Officers.boxes(List.of(scenario), officers), false, target, storm, usage);
            }
            for (int officers : jsonOfficerCounts) {
                seat(Officers.boxes(List.of(scenario), officers), true, target, storm, usage);
            }
            // The nodes get faster as they warm, so the baseline is taken on both sides.
            Thread.sleep(COOLING_MS);
            measure("no officers", storm, usage);
            OneOffs.timeReads(target, Officers.boxes(List.of(scenario), 1).getFirst());
            OneOffs.timeResume(target, storm, 5);
            OneOffs.timeResume(target, storm, 58);
        }
        return 0;
    }

    private void seat(List<Bbox> boxes, boolean json, Target target, Storm storm, NodeUsage usage)
            throws IOException, InterruptedException, ExecutionException {
        long fromMs = System.currentTimeMillis() + SEATING_MS;
        var watching = new ArrayList<Future<Screen>>();
        var stalled = new ArrayList<InputStream>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Bbox box : boxes) {
                int turn = watching.size();
                var screen = new Screen(turn % 10 == 9, fromMs, fromMs + seconds * 1000L);
                watching.add(threads.submit(() -> screen.watch(target, turn, box, json)));
                Thread.sleep(SEATING_MS / 4 / boxes.size());
            }
            for (int turn = 0; turn < STALLED_CLIENTS; turn++) {
                stalled.add(target.open(turn, turn % 2 == 0 ? "/v1/view" : "/v1/updates"));
            }
            Thread.sleep(Math.max(0, fromMs - System.currentTimeMillis()));
            measure(boxes.size() + (json ? " officers on JSON" : " officers"), storm, usage);
        }
        for (InputStream connection : stalled) {
            connection.close();
        }
        // The update stream may be a little behind the last frames.
        Thread.sleep(2_000);
        var screens = new ArrayList<Screen>();
        for (Future<Screen> screen : watching) {
            screens.add(screen.get());
        }
        report("local", screens.stream().filter(each -> !each.isWholeCoast).toList(), storm);
        report("whole-coast", screens.stream().filter(each -> each.isWholeCoast).toList(), storm);
    }

    private void measure(String phase, Storm storm, NodeUsage usage) throws InterruptedException {
        storm.takeSendToSeen();
        long fromMs = System.currentTimeMillis();
        Thread.sleep(seconds * 1000L);
        long toMs = System.currentTimeMillis();
        Histogram waits = storm.takeSendToSeen();
        System.out.printf(
                "%s: %,d observations/s, %.2f cores in all, %.2f GiB a node; update stream %s%n",
                phase,
                waits.getTotalCount() / seconds,
                usage.cores(fromMs, toMs),
                usage.peakGib(fromMs, toMs),
                percentiles(waits));
    }

    private void report(String kind, List<Screen> screens, Storm storm) {
        LongSummaryStatistics bytes =
                screens.stream().mapToLong(screen -> screen.bytesPerSecond).summaryStatistics();
        System.out.printf("  %d %s views: at most %,d bytes/s", screens.size(), kind, bytes.getMax());
        if (screens.stream().anyMatch(screen -> screen.tracks > 0)) {
            var waits = new Histogram(3);
            screens.forEach(screen -> screen.changes.forEach(change -> storm.addWaits(change, waits)));
            System.out.printf(
                    ", %,.0f tracks on average, first picture within %d ms; send to screen %s",
                    screens.stream().mapToInt(screen -> screen.tracks).average().orElse(0),
                    screens.stream()
                            .mapToLong(screen -> screen.firstPictureMs)
                            .max()
                            .orElse(0),
                    percentiles(waits));
        }
        System.out.println();
    }

    private static String percentiles(Histogram waits) {
        return "p50 %d ms, p99 %d ms".formatted(waits.getValueAtPercentile(50), waits.getValueAtPercentile(99));
    }
}
