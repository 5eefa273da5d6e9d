package harborwatch.benchmarks.load;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.Officers;
import harborwatch.checker.promise.Latency;
import harborwatch.checker.run.NodeUsage;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Offers a new cluster a load that was made ahead of time, accounts for every report, and ends with one line of figures. */
@Command(
        name = "load.Load",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        description =
                "Exits with 1 if a report was lost or applied twice, if a node died, or if the load could not be offered in time.")
public final class Load implements Callable<Integer> {
    private static final long LEAD_MS = 4_000;
    private static final long LAST_ATTEMPTS_MS = 4_000;
    private static final long DRAIN_MS = 30_000;
    private static final long MOST_SENDER_LAG_MS = 1_000;
    private static final long SCREENS_SERVED_WITHIN_MS = 20_000;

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

    @Option(
            names = "--plain",
            description = "Each sensor posts its own JSON and resends it, and the stream is read in JSON.")
    private boolean isPlain;

    @Option(
            names = "--insist",
            description = "Plain sensors also resend single lines that were refused for overload, each second.")
    private boolean insists;

    @Option(names = "--officers", description = "In all. Default: none.")
    private int officers;

    @Option(names = "--zones", description = "In all, each with a rule on entering. Default: none.")
    private int zones;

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

    @Option(names = "--kill-at", description = "The second in which the first node is killed.")
    private int killAtS = -1;

    @Option(
            names = {"--return-at", "--return-site-at"},
            description = "The second in which those nodes are started again.")
    private int returnAtS = -1;

    @Option(names = "--bursts", description = "The share of the time for which all nodes are stopped, in short bursts.")
    private double burstShare;

    @Option(names = "--double-at", description = "The second in which as many nodes again are added.")
    private int doubleAtS = -1;

    @Option(names = "--row", description = "Seconds in each row of the table. Default: ${DEFAULT-VALUE}.")
    private int rowLengthS = 10;

    @Option(names = "--logs", description = "A folder to keep the nodes' logs in.")
    private @Nullable Path logs;

    @Option(
            names = "--spans",
            split = ",",
            description = "Seconds that end spans, for each of which latencies are printed in JSON.")
    private List<Integer> spanEndsS = new ArrayList<>();

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final LongAccumulator senderLagMs = new LongAccumulator(Math::max, 0);
    private final LongAccumulator warmLagMs = new LongAccumulator(Math::max, 0);
    private final AtomicLong unanswered = new AtomicLong();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Load())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        Preconditions.checkArgument(
                coasts >= 1 && coasts <= Tape.MOST_COASTS, "--coasts must be from 1 to %s", Tape.MOST_COASTS);
        Preconditions.checkArgument(burstShare >= 0 && burstShare < 1, "--bursts must be from 0 to under 1");
        Preconditions.checkArgument(
                windowS >= 10
                        && IntStream.of(killAtS, lossAtS, returnAtS, doubleAtS).allMatch(at -> at < warmS + windowS),
                "--window must be at least 10, and no event may come after its end");
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            failures.add("the benchmark's own thread " + thread.getName() + " failed: " + failure);
        });
        Scenario named = Scenarios.named(scenarioName, objects).withSeed(seed).withRate(rate);
        Scenario scenario = named.with(named.storms().firstEndingAt(flushAtS * 1000L));
        var tape = new Tape(scenario, warmS + windowS);
        var accounts = new Accounts(tape, coasts);
        if (isPlain) {
            PlainSensors.rehearse(tape);
        }
        // Or the first collections under load would copy the tape, and their pauses count as the cluster's.
        System.gc();
        try (var nodes = new Nodes(cluster)) {
            Access access = nodes.found();
            try (HarborClient client = access.clientFrom(0)) {
                Zones.put(client, tape, coasts, zones, seed);
            }
            Costs costs;
            try (var homing = new Homing(access);
                    var audience = new Audience(
                            access, homing, accounts, isPlain ? Format.JSON : Format.BINARY, boxes(scenario));
                    var sensors = new PlainSensors(access, homing, insists)) {
                // Only now, since screens open one after another, and 2,000 take longer than the lead.
                long startMs = System.currentTimeMillis() + LEAD_MS;
                System.out.println("Sending to " + nodes.folder + " from " + Instant.ofEpochMilli(startMs));
                accounts.startAt(startMs);
                for (int coast : IntStream.range(0, coasts).toArray()) {
                    Sending sending = isPlain
                            ? plainly(sensors, accounts)
                            : through(access.clientFrom(coast).sender(format), accounts);
                    Thread.ofPlatform()
                            .name("coast-" + coast)
                            .daemon()
                            .start(() -> play(tape, coast, startMs, sending));
                }
                costs = conduct(nodes, access, accounts, startMs, sensors);
                long unserved = audience.screensUnservedSince(
                        startMs + (warmS + windowS) * 1000L - Math.min(SCREENS_SERVED_WITHIN_MS, windowS * 1000L));
                failIf(unserved > 0, unserved + " screens got nothing in the last seconds");
            }
            if (logs != null) {
                nodes.copyLogsTo(logs);
            }
            failures.addAll(nodes.deaths());
            if (failures.isEmpty()) {
                nodes.awaitReady();
            }
            report(accounts, costs);
            failures.stream().distinct().forEach(failure -> System.out.println("FAILED: " + failure));
            return failures.isEmpty() ? 0 : 1;
        }
    }

    /**
     * What the measured seconds took. The last three are of the whole run.
     *
     * @param stolenS of the nodes' cores, by a virtual machine's host
     * @param foreignS of those cores, by other programs
     */
    private record Costs(
            NodeUsage nodes,
            double ownCores,
            double siteMbitPerS,
            double stolenS,
            double foreignS,
            long unansweredAttempts,
            long unsentAttempts) {}

    private interface Sending {
        /** Returns at once. It calls {@code onLeaving} as it takes up the packet, and {@code onSettled} when it is done. */
        void send(Observations rows, long dueMs, Runnable onLeaving, Runnable onSettled);
    }

    private static Sending through(Sender sender, Accounts accounts) {
        return (rows, _, onLeaving, onSettled) -> {
            onLeaving.run();
            var _ = sender.send(rows)
                    .thenAccept(receipt -> accounts.answered(rows, receipt::verdict))
                    .thenRun(onSettled);
        };
    }

    private static Sending plainly(PlainSensors sensors, Accounts accounts) {
        return (packet, dueMs, onLeaving, onSettled) -> Thread.startVirtualThread(() -> {
            onLeaving.run();
            accounts.sending(packet, dueMs);
            sensors.send(packet, accounts::answered, (rows, resendAtMs) -> accounts.refused(rows, dueMs, resendAtMs));
            onSettled.run();
        });
    }

    private List<Bbox> boxes(Scenario scenario) {
        List<Bbox> onFirst = Officers.boxes(List.of(scenario), officers);
        return IntStream.range(0, officers)
                .mapToObj(officer -> Tape.on(officer / 10 % coasts, onFirst.get(officer)))
                .toList();
    }

    /** An open loop: latency counts from when a packet was due, whatever held it up. */
    private void play(Tape tape, int coast, long startMs, Sending sending) {
        for (Tape.Entry entry : tape.entries) {
            Observations rows = Tape.play(entry, coast, startMs);
            sleepUntil(startMs + entry.dueMs);
            unanswered.incrementAndGet();
            LongAccumulator lagMs = entry.dueMs < warmS * 1000L ? warmLagMs : senderLagMs;
            Runnable noteLag = () -> lagMs.accumulate(System.currentTimeMillis() - startMs - entry.dueMs);
            sending.send(rows, entry.dueMs, noteLag, unanswered::decrementAndGet);
        }
    }

    private Costs conduct(Nodes nodes, Access access, Accounts accounts, long startMs, PlainSensors sensors)
            throws IOException, InterruptedException {
        try (var usage = new NodeUsage(nodes.folder, () -> System.currentTimeMillis() - startMs);
                var _ = new Bursts(nodes, burstShare, seed)) {
            HostCpu hostBefore = HostCpu.read(nodes.cores());
            double nodesBeforeS = usage.cpuSeconds();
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
                if (second == killAtS) {
                    // A dead process's time can no longer be read.
                    var _ = usage.cpuSeconds();
                    nodes.killFirst();
                }
                if (second == doubleAtS) {
                    nodes.add(cluster.count);
                }
                if (second == returnAtS) {
                    nodes.bringBack(access);
                }
                accounts.countScreensUpTo(second * 1000L);
                checkOpenFiles();
            }
            double ownCores = (ownCpuMs() - ownCpuBeforeMs) / 1e3 / windowS;
            double siteMbitPerS = nodes.bytesBetweenSites.sum() * 8e-6 / windowS;
            drain(accounts, sensors);
            HostCpu host = HostCpu.read(nodes.cores()).since(hostBefore);
            double foreignS = Math.max(0, host.busyS() - (usage.cpuSeconds() - nodesBeforeS));
            return new Costs(
                    usage,
                    ownCores,
                    siteMbitPerS,
                    host.stolenS(),
                    foreignS,
                    sensors.unansweredAttempts.sum(),
                    sensors.unsentAttempts.sum());
        }
    }

    /** Plain sensors hold a connection for each waiting request. One that could not be opened would be blamed on the cluster. */
    private static void checkOpenFiles() throws IOException {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        if (system.getOpenFileDescriptorCount() > system.getMaxFileDescriptorCount() * 9 / 10) {
            System.out.println("FAILED: the load needs more open files; raise ulimit -n");
            throw new IOException("too many open files");
        }
    }

    private void drain(Accounts accounts, PlainSensors sensors) throws InterruptedException {
        long deadlineMs = System.currentTimeMillis() + DRAIN_MS;
        do {
            Thread.sleep(1_000);
        } while (System.currentTimeMillis() < deadlineMs
                && (unanswered.get() > 0 || accounts.totals(_ -> false).lost() > 0));
        if (isPlain && unanswered.get() > 0) {
            // A refused report that is saved in the last moment would else count as lost.
            sensors.stopResending();
            Thread.sleep(LAST_ATTEMPTS_MS);
        }
        accounts.countScreensUpTo(Long.MAX_VALUE);
    }

    private void report(Accounts accounts, Costs costs) {
        Latency screens = accounts.screens.local.latency();
        System.out.println("second   saved/s  unsaved %  cores  p99 ms  to a screen  if accepted");
        for (int from = 0; from < warmS + windowS; from += rowLengthS) {
            int length = Math.min(rowLengthS, warmS + windowS - from);
            IntPredicate seconds = between(from, from + length);
            Accounts.Totals totals = accounts.totals(seconds);
            System.out.printf(
                    Locale.ROOT,
                    "%6d %9d %10.2f %6.1f %7d %12d %12d%n",
                    from,
                    totals.saved() / length,
                    unsavedPercent(totals),
                    costs.nodes.cores(from * 1000L, (from + length) * 1000L),
                    p99(accounts.stream, seconds),
                    p99(screens, seconds),
                    p99(accounts.accepted, seconds));
        }
        if (warmS > 0) {
            System.out.println("Before second " + warmS + ", the load was offered up to " + warmLagMs + " ms late");
        }
        printSpans(accounts);
        IntPredicate measured = between(warmS, warmS + windowS);
        Accounts.Totals totals = accounts.totals(measured);
        Accounts.Totals whole = accounts.totals(_ -> true);
        double cores = costs.nodes.cores(warmS * 1000L, (warmS + windowS) * 1000L);
        System.out.printf(
                Locale.ROOT,
                "saved/s=%d unsaved=%.2f%% cores=%.2f ns=%.0f p99=%d worst10s=%d screen_p99=%d screen_worst10s=%d"
                        + " site_mbit=%.0f lost=%d phantoms=%d sender_lag=%d own_cores=%.1f"
                        + " refused=%.2f%% accepted_worst10s=%d unanswered=%d unsent=%d per_cpu_second=%.0f stolen_s=%.1f foreign_s=%.1f seconds=%d"
                        + " whole_refused=%.2f%% whole_screen_worst10s=%d%n",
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
                costs.ownCores,
                refusedPercent(totals),
                accounts.accepted.worstWindowP99(_ -> true),
                costs.unansweredAttempts,
                costs.unsentAttempts,
                whole.saved() / costs.nodes.cpuSeconds(),
                costs.stolenS,
                costs.foreignS,
                warmS + windowS,
                refusedPercent(whole),
                screens.worstWindowP99(_ -> true));
        failIf(totals.saved() == 0, "nothing was saved");
        failIf(totals.lost() > 0, totals.lost() + " saved reports were LOST, or not published within 30 s of the end");
        failIf(totals.phantoms() > 0, totals.phantoms() + " reports were DOUBLED, or applied though refused");
        failIf(!(cores > 0), "the nodes' CPU could not be read");
        failIf(officers > 0 && screens.during(measured).getTotalCount() == 0, "no report reached a timed screen");
        // The load's lateness counts as latency, so it hides nothing of a cluster that is ten times as late.
        failIf(
                senderLagMs.get() > Math.max(MOST_SENDER_LAG_MS, accounts.stream.worstWindowP99(measured) / 10),
                "the load was offered up to " + senderLagMs + " ms late");
    }

    private void printSpans(Accounts accounts) {
        int from = 0;
        for (int to : spanEndsS) {
            IntPredicate seconds = between(from, to);
            Accounts.Totals totals = accounts.totals(seconds);
            var span = new LinkedHashMap<String, Object>(Map.of("from", from, "to", to, "totals", totals));
            span.put("acknowledged", percentiles(accounts.acknowledged, seconds));
            span.put("stream", percentiles(accounts.stream, seconds));
            span.put("screen", percentiles(accounts.screens.local.latency(), seconds));
            span.put("shards", Maps.transformValues(accounts.streamByShard, shard -> percentiles(shard, seconds)));
            System.out.println(JsonMapper.shared().writeValueAsString(span));
            from = to;
        }
    }

    private static Map<String, Long> percentiles(Latency latency, IntPredicate seconds) {
        Histogram histogram = latency.during(seconds);
        return Map.of(
                "count", histogram.getTotalCount(),
                "p50", histogram.getValueAtPercentile(50),
                "p90", histogram.getValueAtPercentile(90),
                "p99", histogram.getValueAtPercentile(99));
    }

    private void failIf(boolean isSo, String failure) {
        if (isSo) {
            failures.add(failure);
        }
    }

    private static IntPredicate between(int from, int to) {
        return second -> second >= from && second < to;
    }

    private static double unsavedPercent(Accounts.Totals totals) {
        return 100.0 * (totals.timely() - totals.saved()) / totals.timely();
    }

    private static double refusedPercent(Accounts.Totals totals) {
        return 100.0 * totals.refused() / totals.timely();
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
