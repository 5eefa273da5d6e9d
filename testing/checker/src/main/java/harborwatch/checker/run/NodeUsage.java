package harborwatch.checker.run;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Samples the CPU time and memory of the nodes whose pid files lie in a folder, across restarts. It needs Linux. */
public final class NodeUsage implements AutoCloseable {
    private static final double KIB_PER_GIB = 1 << 20;

    private final Path folder;
    private final LongSupplier elapsedMs;
    private final Map<Long, Long> cpuMsByPid = new HashMap<>();
    private final List<Sample> samples = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    private record Sample(long elapsedMs, long cpuMs, long largestResidentKib) {}

    public NodeUsage(Path folder, LongSupplier elapsedMs) {
        this.folder = folder;
        this.elapsedMs = elapsedMs;
        var _ = timer.scheduleAtFixedRate(this::sample, 0, 1, TimeUnit.SECONDS);
    }

    /** The cores that all nodes together kept busy between two times; NaN without samples. */
    public synchronized double cores(long fromMs, long toMs) {
        List<Sample> within = between(fromMs, toMs);
        if (within.size() < 2) {
            return Double.NaN;
        }
        return (double) (within.getLast().cpuMs - within.getFirst().cpuMs)
                / (within.getLast().elapsedMs - within.getFirst().elapsedMs);
    }

    /** Of all nodes since their starts. */
    public synchronized double cpuSeconds() {
        sample();
        return samples.getLast().cpuMs / 1e3;
    }

    /** The most memory that any one node held between two times. */
    public synchronized double peakGib(long fromMs, long toMs) {
        return between(fromMs, toMs).stream()
                        .mapToLong(Sample::largestResidentKib)
                        .max()
                        .orElse(0)
                / KIB_PER_GIB;
    }

    /** Empty if no node runs here. */
    public String text(Report report, int fromSecond) {
        long fromMs = fromSecond * 1000L;
        double cores = cores(fromMs, report.lengthMs());
        if (!(cores > 0)) {
            return "";
        }
        double seconds = (report.lengthMs() - fromMs) / 1000.0;
        long seen = report.latency().during(second -> second >= fromSecond).getTotalCount();
        return String.format(
                Locale.ROOT,
                "The nodes used %.0f CPU seconds from second %d on: %.2f cores, %,.0f observations a CPU second."
                        + " The largest held %.2f GiB.\n",
                cores * seconds,
                fromSecond,
                cores,
                seen / (cores * seconds),
                peakGib(0, Long.MAX_VALUE));
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private List<Sample> between(long fromMs, long toMs) {
        return samples.stream()
                .filter(sample -> sample.elapsedMs >= fromMs && sample.elapsedMs <= toMs)
                .toList();
    }

    private synchronized void sample() {
        long largestKib = 0;
        try (DirectoryStream<Path> pidFiles = Files.newDirectoryStream(folder, "node-*.pid")) {
            for (Path pidFile : pidFiles) {
                long pid = Long.parseLong(Files.readString(pidFile).strip());
                Duration cpu = ProcessHandle.of(pid)
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElse(null);
                if (cpu != null) {
                    cpuMsByPid.put(pid, cpu.toMillis());
                    largestKib = Math.max(largestKib, residentKib(pid));
                }
            }
        } catch (IOException | NumberFormatException startingOrDying) {
            return;
        }
        long cpuMs = cpuMsByPid.values().stream().mapToLong(Long::longValue).sum();
        samples.add(new Sample(elapsedMs.getAsLong(), cpuMs, largestKib));
    }

    private static long residentKib(long pid) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
