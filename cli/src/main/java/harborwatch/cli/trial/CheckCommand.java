package harborwatch.cli.trial;

import harborwatch.checker.live.Access;
import harborwatch.checker.live.CoastSplitter;
import harborwatch.checker.live.LiveCluster;
import harborwatch.checker.live.SharedCluster;
import harborwatch.checker.run.NodeUsage;
import harborwatch.checker.run.Report;
import harborwatch.checker.run.Subject;
import harborwatch.checker.run.Trial;
import harborwatch.cli.access.ClientOptions;
import harborwatch.node.link.Address;
import harborwatch.simulator.LiveSimulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Storms;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "check",
        description =
                "Loads a running cluster with a simulated coast, and checks its promises. Exits with 1 if any is broken.",
        footer = {"", "Example: harbor-watch check --data DIR --objects 2000 --seconds 60"})
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Mixin
    private WatchOptions watch = new WatchOptions();

    @Option(names = "--seconds", paramLabel = "N", description = "How long to send. Default: ${DEFAULT-VALUE}.")
    private int seconds = 120;

    @Option(
            names = "--stagger",
            paramLabel = "SECONDS",
            description = "Start each coast this long after the one before, so that the load rises in steps.")
    private int staggerS;

    @Option(
            names = "--outage",
            paramLabel = "FROM-TO",
            split = ",",
            description = "Seconds of the run in which you take a majority down, so latency is not promised.")
    private List<String> outages = List.of();

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write each second's latency here, as CSV.")
    private @Nullable Path timeline;

    @Option(
            names = "--checkers",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Share the coasts and shards among these checkers, each run with the same options.")
    private List<String> checkers = List.of();

    @Option(names = "--part", paramLabel = "K", description = "Which of those this one is, from 1.")
    private int part = 1;

    @Option(
            names = "--at-flush",
            paramLabel = "COMMAND",
            description = "A shell command to run as the first storm's flush begins, such as one that kills a node.")
    private @Nullable String atFlush;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When to begin sending, in RFC 3339. Default: now.")
    private @Nullable Instant startAt;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Scenario> all = load.coasts();
        int parts = Math.max(1, checkers.size());
        LoadOptions.require(seconds > 0, "--seconds must be at least 1");
        LoadOptions.require(part >= 1 && part <= parts, "--part must be the place of one of the --checkers");
        LoadOptions.require(parts <= all.size(), "each checker needs a coast; raise --coasts");
        LoadOptions.require(
                staggerS >= 0 && (long) staggerS * (all.size() - 1) < seconds,
                "--stagger must let the last coast start within --seconds");
        Storms storms = all.getFirst().storms();
        LoadOptions.require(
                atFlush == null || (!storms.equals(Storms.NONE) && storms.firstEndMs() < seconds * 1000L),
                "--at-flush needs a scenario with a storm, and --seconds that reach its flush");
        BitSet unhealthy = outageSeconds();
        List<Scenario> own =
                all.stream().filter(coast -> coast.coast() % parts == part - 1).toList();
        InstantSource clock = InstantSource.system();
        PrintWriter out = spec.commandLine().getOut();
        try (Subject subject = connect(all, own)) {
            long startMs = clock.millis() + LiveSimulation.SET_UP_MS * (checkers.isEmpty() ? 1 : 3);
            if (startAt != null) {
                LoadOptions.require(
                        startAt.toEpochMilli() >= startMs, "--start-at must leave a few seconds to connect");
                startMs = startAt.toEpochMilli();
            }
            Path folder = spec.findOption("--data").getValue();
            try (var trial = new Trial(own, subject, watch.scored(), startMs, staggerS * 1000L, clock);
                    var usage = folder == null ? null : new NodeUsage(folder, trial::elapsedMs)) {
                trial.readBackAtMost(watch.readBack(), all);
                out.println("Sending for " + seconds + " s from " + Instant.ofEpochMilli(startMs));
                if (atFlush != null) {
                    Thread.sleep(Math.max(0, all.getFirst().storms().firstEndMs() - trial.elapsedMs()));
                    new ProcessBuilder("sh", "-c", atFlush).inheritIO().start();
                }
                Thread.sleep(Math.max(0, seconds * 1000L - trial.elapsedMs()));
                Report report = trial.finish(second -> !unhealthy.get(second));
                int fromSecond = Math.min(watch.warmUpS(), seconds / 2);
                out.print((usage == null ? "" : usage.text(report, fromSecond)) + report.text(fromSecond));
                out.flush();
                if (timeline != null) {
                    Files.writeString(timeline, report.timeline());
                }
                return report.passed() ? 0 : 1;
            }
        }
    }

    private Subject connect(List<Scenario> all, List<Scenario> own) throws IOException, InterruptedException {
        try (var probe = cluster.reach()) {
            probe.get("/v1/cluster");
        }
        var access = new Access(cluster.nodes(), cluster.token(), cluster.tls());
        var live = new LiveCluster(access, watch.audience(own, load.format()));
        if (checkers.isEmpty()) {
            return live;
        }
        List<InetSocketAddress> addresses = checkers.stream()
                .map(Address::parse)
                .map(address -> new InetSocketAddress(address.host(), address.port()))
                .toList();
        return new SharedCluster(live, addresses, part - 1, new CoastSplitter(all, addresses.size()));
    }

    private BitSet outageSeconds() {
        var unhealthy = new BitSet();
        for (String outage : outages) {
            LoadOptions.require(outage.matches("[0-9]{1,6}-[0-9]{1,6}"), "--outage takes seconds, as in 30-55");
            int from = Integer.parseInt(outage.substring(0, outage.indexOf('-')));
            int to = Integer.parseInt(outage.substring(outage.indexOf('-') + 1));
            unhealthy.set(Math.min(from, to), Math.max(from, to) + 1);
        }
        return unhealthy;
    }
}
