package harborwatch.checker.flood;

import com.google.errorprone.annotations.FormatMethod;
import harborwatch.checker.flood.Meter.Count;
import harborwatch.checker.promise.Latency;
import harborwatch.checker.promise.Tally;
import harborwatch.checker.run.Inlet;
import harborwatch.checker.run.Recorder;
import harborwatch.checker.run.Report;
import harborwatch.checker.run.Subject;
import harborwatch.checker.run.Trial;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.simulator.LiveSimulation;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Surge;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plays coasts at their usual rate, then a flood, and then the usual rate again, with a distress beacon throughout. The coasts
 * are scored, and all is judged.
 *
 * @param times how many times the usual rate the flood offers
 * @param ofObjects whether the flood is further coasts, and not more reports of the same objects
 */
public record Flood(List<Scenario> coasts, int fromSecond, int seconds, double times, boolean ofObjects) {
    private static final int AFTERMATH_S = 15;
    private static final int REFUSALS_END_S = 2;
    private static final long BEACON_EVERY_MS = 100;
    private static final long LONGEST_P99_MS = 1_500;
    private static final double LEAST_SHOWN = 0.99;

    /** {@code text} has a line for each second, and then the figures. */
    public record Result(String text, boolean passed) {}

    private record Metered(Subject watched, Meter meter) implements Subject {
        @Override
        public CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
            return meter.send(rows);
        }

        @Override
        public void watch(Recorder recorder) throws IOException {
            watched.watch(recorder);
        }

        @Override
        public void close() {
            watched.close();
        }
    }

    /** Sends through {@code inlet}, and reads from {@code cluster}. */
    public Result run(Subject cluster, Inlet inlet) throws IOException, InterruptedException {
        InstantSource clock = InstantSource.system();
        long startMs = clock.millis() + LiveSimulation.SET_UP_MS;
        var meter = new Meter(inlet, clock, startMs, toSecond() + AFTERMATH_S);
        var surge = ofObjects ? Surge.NONE : new Surge(fromSecond * 1_000L, toSecond() * 1_000L, times);
        List<Scenario> played = coasts.stream()
                .map(coast -> coast.with(coast.sensors().with(surge)))
                .toList();
        try (var trial = new Trial(played, new Metered(cluster, meter), true, startMs, clock)) {
            soundBeacon(meter, startMs + fromSecond * 1_000L - LiveSimulation.SET_UP_MS, clock);
            var further = new ArrayList<LiveSimulation>();
            for (int coast = coasts.size(); ofObjects && coast < Math.round(coasts.size() * times); coast++) {
                further.add(trial.addCoast(coasts.getFirst().withCoast(coast), meter, new Tally()));
            }
            soundBeacon(meter, startMs + toSecond() * 1_000L, clock);
            further.forEach(LiveSimulation::close);
            soundBeacon(meter, startMs + (toSecond() + AFTERMATH_S) * 1_000L, clock);
            Report report = trial.finish(_ -> true);
            long lagMs = further.stream().mapToLong(LiveSimulation::worstLagMs).reduce(report.senderLagMs(), Math::max);
            return judge(report, meter, lagMs);
        }
    }

    private int toSecond() {
        return fromSecond + seconds;
    }

    /** It lies ashore, where no simulated ship can be taken for it. */
    private void soundBeacon(Inlet inlet, long untilMs, InstantSource clock) throws InterruptedException {
        var plane = Simulation.planeOf(coasts.getFirst());
        for (long nowMs = clock.millis(); nowMs < untilMs; nowMs = clock.millis()) {
            var fix = new Observations(1);
            fix.add("beacon", nowMs, nowMs, plane.latE7(0, -8_000), plane.lonE7(0, -8_000));
            fix.identity[0] = Identity.mmsi(970_000_001);
            var _ = inlet.send(fix);
            Thread.sleep(BEACON_EVERY_MS);
        }
    }

    private Result judge(Report report, Meter meter, long lagMs) {
        int end = toSecond() + AFTERMATH_S;
        var text = new StringBuilder("second      sent     saved  overload      slow  p99, ms  on screen, %\n");
        for (int second = 0; second < end; second++) {
            text.append(format("%6d", second));
            for (Count count : List.of(Count.SENT, Count.SAVED, Count.OVERLOAD, Count.SLOW)) {
                text.append(format(" %,9d", meter.sum(count, second, second + 1)));
            }
            text.append(
                    format(" %,8d %13.1f\n", p99(report.latency(), second, second + 1), 100 * shown(report, second)));
        }
        long streamMs = p99(report.latency(), fromSecond, toSecond());
        long viewsMs = p99(report.screens().local.latency(), fromSecond, toSecond());
        long slow = meter.sum(Count.SLOW, fromSecond, end);
        long distressUnsaved = meter.sum(Count.DISTRESS_UNSAVED, 0, end);
        long refusedAfter = meter.sum(Count.OVERLOAD, toSecond() + REFUSALS_END_S, end);
        double leastShown = IntStream.range(fromSecond, end)
                .mapToDouble(second -> shown(report, second))
                .filter(Double::isFinite)
                .min()
                .orElse(0);
        text.append(format(
                "\nIn the flood, %,d were offered a second, and %,d saved.\n",
                meter.sum(Count.SENT, fromSecond, toSecond()) / seconds,
                meter.sum(Count.SAVED, fromSecond, toSecond()) / seconds));
        text.append(format("p99 was %,d ms on the stream, and %,d ms in views.\n", streamMs, viewsMs));
        text.append(format("%,d reports had no answer within 2 s.\n", slow));
        text.append(format(
                "%,d of %,d distress reports were not saved.\n", distressUnsaved, meter.sum(Count.DISTRESS, 0, end)));
        text.append(format(
                "At least %.1f%% of objects were on the screen, against %.1f%% before. %d were shown twice for over 10 s.\n",
                100 * leastShown,
                100 * shown(report, fromSecond - 1),
                report.scores().stream()
                        .mapToLong(score -> score.spellsOverPromise())
                        .sum()));
        text.append(format("%,d reports were refused from 2 s after the flood.\n", refusedAfter));
        text.append(Report.senderText(lagMs)).append('\n').append(report.findings());
        return new Result(
                text.toString(),
                report.passed()
                        && lagMs <= Report.LONGEST_SENDER_LAG_MS
                        && Math.max(streamMs, viewsMs) <= LONGEST_P99_MS
                        && slow + distressUnsaved + refusedAfter == 0
                        && leastShown >= LEAST_SHOWN);
    }

    private static long p99(Latency latency, int from, int to) {
        return latency.during(second -> second >= from && second < to).getValueAtPercentile(99);
    }

    private static double shown(Report report, int second) {
        return report.scores().stream()
                .mapToDouble(score -> score.screen().completenessBySecond().getOrDefault(second, Double.NaN))
                .average()
                .orElseThrow();
    }

    @FormatMethod
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
