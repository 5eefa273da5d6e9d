package harborwatch.benchmarks.load;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.Officers;
import harborwatch.checker.promise.Latency;
import harborwatch.checker.run.NodeUsage;
import harborwatch.client.Format;
import harborwatch.client.Sender;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Offers a new cluster a load that was made ahead of time, accounts for every report, and ends with one line of figures. */
@Command(
        name = "load.Load",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        description =
                "Exits with 1 if a report was lost or applied twice, or if the load could not be offered in time.")
public final class Load implements Callable<Integer> {
    private static final long LEAD_MS = 4_000;
    private static final long DRAIN_MS = 30_000;
    private static final long MOST_SENDER_LAG_MS = 1_000;

    @Mixin
    private Nodes.Options cluster = new Nodes.Options();

    @Option(names = "--scenario", description = "Default: ${DEFAULT-VALUE}.")
    private String scenarioName = "tessaly";

    @Option(names = "--coasts", description = "Default: ${DEFAULT-VALUE}.")
    private int coasts = 1;

    @Option(names = "--objects", description = "On each coast. Default: ${DEFAULT-VALUE}.")
    private int objects = 60_000;

    @Option(names = "--rate", description = "Reports a second from each coast. Default: ${DEFAULT-VALUE}.")
    private int rate = 150_000;

    @Option(names = "--format", description = "Of what is sent: binary or json.")
    private Format format = Format.BINARY;

    @Option(names = "--officers", description = "In all. Default: none.")
    private int officers;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(names = "--warm", description = "Seconds of load before the measurement. Default: ${DEFAULT-VALUE}.")
    private int warmS = 40;

    @Option(names = "--window", description = "Seconds measured. Default: ${DEFAULT-VALUE}.")
    private int windowS = 20;

    @Option(
            names = "--flush-at",
            description = "The second in which a storm's feeds return. Default: ${DEFAULT-VALUE}.")
    private int flushAtS = 80;

    @Option(names = "--lose-site-at", description = "The second in which the first site falls silent.")
    private int lossAtS = -1;

    @Option(names = "--return-site-at", description = "The second in which its nodes are started again.")
    private int returnAtS = -1;

    @Option(names = "--double-at", description = "The second in which as many nodes again are added.")
    private int doubleAtS = -1;

    @Option(names = "--row", description = "Seconds in each row of the table. Default: ${DEFAULT-VALUE}.")
    private int rowS = 10;

    @Option(names = "--logs", description = "A folder to keep the nodes' logs in.")
    private @Nullable Path logs;

    private final LongAccumulator senderLagMs = new LongAccumulator(Math::max, 0);
    private final AtomicLong unanswered = new AtomicLong();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Load())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Preconditions.checkArgument(
                coasts >= 1 && coasts <= Tape.MOST_COASTS, "--coasts must be from 1 to %s", Tape.MOST_COASTS);
        Scenario named = Scenarios.named(scenarioName, objects).withSeed(seed).withRate(rate);
        Scenario scenario = named.with(named.storms().firstEndingAt(flushAtS * 1000L));
        var tape = new Tape(scenario, warmS + windowS);
        var accounts = new Accounts(tape, coasts);
        // Or the first collections under load would copy the tape, and their pauses count as the cluster's.
        System.gc();
        try (var nodes = new Nodes(cluster)) {
            long foundedAtMs = System.currentTimeMillis();
            Access access = nodes.found();
            System.out.println("Ready after " + (System.currentTimeMillis() - foundedAtMs) + " ms");
            long startMs = System.currentTimeMillis() + LEAD_MS;
            System.out.println("Sending to " + nodes.folder + " from " + Instant.ofEpochMilli(startMs));
            Costs costs;
            try (var _ = new Audience(access, accounts, boxes(scenario), startMs)) {
                for (int coast : IntStream.range(0, coasts).toArray()) {
                    Sender sender = access.clientFrom(coast).sender(format);
                    Thread.ofPlatform()
                            .name("coast-" + coast)
                            .daemon()
                            .start(() -> play(tape, coast, startMs, sender, accounts));
                }
                costs = conduct(nodes, accounts, startMs);
                drain(accounts);
            }
            if (logs != null) {
                nodes.copyLogsTo(logs);
            }
            return report(accounts, costs) ? 0 : 1;
        }
    }

    /** What the measured seconds took. */
    private record Costs(NodeUsage nodes, double ownCores, double siteMbitPerS) {}

    private List<Bbox> boxes(Scenario scenario) {
        List<Bbox> onFirst = Officers.boxes(List.of(scenario), officers);
        return IntStream.range(0, officers)
                .mapToObj(officer -> Tape.on(officer / 10 % coasts, onFirst.get(officer)))
                .toList();
    }

    /** An open loop: latency counts from when a packet was due, whatever held it up. */
    private void play(Tape tape, int coast, long startMs, Sender sender, Accounts accounts) {
        for (Tape.Entry entry : tape.entries) {
            Observations rows = Tape.play(entry, coast, startMs);
            sleepUntil(startMs + entry.dueMs);
            if (entry.dueMs >= warmS * 1000L) {
                senderLagMs.accumulate(System.currentTimeMillis() - startMs - entry.dueMs);
            }
            unanswered.incrementAndGet();
            var _ = sender.send(rows)
                    .thenAccept(receipt -> accounts.answered(rows, receipt::verdict))
                    .thenRun(unanswered::decrementAndGet);
        }
    }

    private Costs conduct(Nodes nodes, Accounts accounts, long startMs) throws IOException, InterruptedException {
        try (var usage = new NodeUsage(nodes.folder, () -> System.currentTimeMillis() - startMs)) {
            long ownCpuBeforeMs = 0;
            for (int second = 0; second <= warmS + windowS; second++) {
                sleepUntil(startMs + second * 1000L);
                if (second == warmS) {
                    ownCpuBeforeMs = ownCpuMs();
                    nodes.bytesBetweenSites.reset();
                }
                if (second == lossAtS) {
                    nodes.loseSite();
                }
                if (second == doubleAtS) {
                    nodes.add(cluster.count);
                }
                if (second == returnAtS) {
                    nodes.returnSite();
                }
                accounts.countScreensUpTo(second * 1000L);
            }
            return new Costs(
                    usage,
                    (ownCpuMs() - ownCpuBeforeMs) / 1e3 / windowS,
                    nodes.bytesBetweenSites.sum() * 8e-6 / windowS);
        }
    }

    private void drain(Accounts accounts) throws InterruptedException {
        long deadlineMs = System.currentTimeMillis() + DRAIN_MS;
        do {
            Thread.sleep(1_000);
        } while (System.currentTimeMillis() < deadlineMs
                && (unanswered.get() > 0 || accounts.totals(_ -> false).lost() > 0));
        accounts.countScreensUpTo(Long.MAX_VALUE);
    }

    /** Returns whether the run counts. */
    private boolean report(Accounts accounts, Costs costs) {
        Latency screens = accounts.screens.local.latency();
        System.out.println("second   saved/s  unsaved %  cores  p99 ms  to a screen");
        for (int from = 0; from < warmS + windowS; from += rowS) {
            int length = Math.min(rowS, warmS + windowS - from);
            IntPredicate seconds = between(from, from + length);
            Accounts.Totals totals = accounts.totals(seconds);
            System.out.printf(
                    Locale.ROOT,
                    "%6d %9d %10.2f %6.1f %7d %12d%n",
                    from,
                    totals.saved() / length,
                    unsavedPercent(totals),
                    costs.nodes.cores(from * 1000L, (from + length) * 1000L),
                    p99(accounts.stream, seconds),
                    p99(screens, seconds));
        }
        IntPredicate measured = between(warmS, warmS + windowS);
        Accounts.Totals totals = accounts.totals(measured);
        double cores = costs.nodes.cores(warmS * 1000L, (warmS + windowS) * 1000L);
        System.out.printf(
                Locale.ROOT,
                "saved/s=%d unsaved=%.2f%% cores=%.2f ns=%.0f p99=%d worst10s=%d screen_p99=%d screen_worst10s=%d"
                        + " site_mbit=%.0f lost=%d phantoms=%d sender_lag=%d own_cores=%.1f%n",
                totals.saved() / windowS,
                unsavedPercent(totals),
                cores,
                1e9 * cores * windowS / totals.saved(),
                p99(accounts.stream, measured),
                accounts.stream.worstWindowP99(measured),
                p99(screens, measured),
                screens.worstWindowP99(measured),
                costs.siteMbitPerS,
                totals.lost(),
                totals.phantoms(),
                senderLagMs.get(),
                costs.ownCores);
        return totals.saved() > 0 && totals.lost() + totals.phantoms() == 0 && senderLagMs.get() <= MOST_SENDER_LAG_MS;
    }

    private static IntPredicate between(int from, int to) {
        return second -> second >= from && second < to;
    }

    private static double unsavedPercent(Accounts.Totals totals) {
        return 100.0 * (totals.timely() - totals.saved()) / totals.timely();
    }

    private static long p99(Latency latency, IntPredicate seconds) {
        return latency.during(seconds).getValueAtPercentile(99);
    }

    private static long ownCpuMs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static void sleepUntil(long timeMs) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(timeMs - System.currentTimeMillis()));
    }
}
