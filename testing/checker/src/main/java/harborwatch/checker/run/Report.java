package harborwatch.checker.run;

import com.google.errorprone.annotations.FormatMethod;
import harborwatch.checker.promise.Findings;
import harborwatch.checker.promise.Latency;
import harborwatch.checker.promise.ScreenWaits;
import harborwatch.checker.promise.Tally;
import harborwatch.checker.promise.Witness;
import harborwatch.checker.score.Score;
import harborwatch.model.Verdict;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * The outcome of a trial.
 *
 * @param reads the snapshots and view frames that were checked
 * @param readBack the stored observations that were compared with those sent
 * @param scores one for each coast, if the picture was scored
 * @param senderLagMs the longest that the checker itself was late in sending; it counts towards the latency
 */
public record Report(
        long lengthMs,
        Findings findings,
        Tally tally,
        List<Witness> witnesses,
        ScreenWaits screens,
        long reads,
        long readBack,
        List<Score> scores,
        long senderLagMs) {

    /** Beyond this a run measures the checker's machine, and its figures are void. */
    public static final long LONGEST_SENDER_LAG_MS = 1_000;

    public static String senderText(long lagMs) {
        return format(
                "The sender ran %,d ms late at worst%s.\n",
                lagMs, lagMs > LONGEST_SENDER_LAG_MS ? ", so these figures are void" : "");
    }

    public boolean passed() {
        return findings.breaches().isEmpty();
    }

    /** As the first stream saw it. */
    public Latency latency() {
        return witnesses.getFirst().latency();
    }

    public double savedPerSecond() {
        return tally.count(Verdict.SAVED) * 1000.0 / lengthMs;
    }

    /** The latency figures leave out what was sent before {@code fromSecond}. */
    public String text(int fromSecond) {
        var text = new StringBuilder(tally + "\n");
        text.append(format(
                "%,.0f saved a second for %d s; %,d reads checked; %,d observations read back\n",
                savedPerSecond(), lengthMs / 1000, reads, readBack));
        text.append(senderText(senderLagMs)).append('\n');
        text.append(format("First send to seen, in ms, from second %d on\n", fromSecond));
        text.append(format(
                "%-16s %8s %8s %8s %8s %14s %14s\n",
                "stream", "p50", "p99", "p99.9", "max", "worst 10 s p99", "longest stall"));
        witnesses.forEach(witness -> text.append(latencyLine(witness.name(), witness.latency(), fromSecond)));
        text.append(latencyLine("local views", screens.local.latency(), fromSecond));
        text.append(latencyLine("whole coast", screens.wholeCoast.latency(), fromSecond));
        if (screens.wholeCoast.screens() > 0) {
            text.append(format(
                    "Each of %d local views took %,d bytes a second, and each of %d whole coasts %,d.\n",
                    screens.local.screens(),
                    bytesPerSecond(screens.local),
                    screens.wholeCoast.screens(),
                    bytesPerSecond(screens.wholeCoast)));
        }
        witnesses.stream()
                .filter(witness -> witness.excusedMs() > 0 && witness.latency().seconds() > 0)
                .forEach(witness -> text.append(format(
                        "The stream '%s' lost its place, and was not held to what was sent before second %d.\n",
                        witness.name(), witness.excusedMs() / 1000)));
        text.append(format(
                "Over the whole run, p99 is %,d ms: %,d in the harbor mouth and %,d elsewhere.\n\n",
                latency().during(_ -> true).getValueAtPercentile(99),
                latency().harborP99(),
                latency().seaP99()));
        scores.forEach(score -> text.append(score.table()).append('\n'));
        return text.append(findings).toString();
    }

    /** As CSV, for what was sent in each second: on each stream its p99, the longest stall, and the next 10 s' p99. */
    public String timeline() {
        var text = new StringBuilder("second,seen");
        witnesses.forEach(witness -> text.append(format(",%1$s p99,%1$s stall,%1$s p99 of 10 s", witness.name())));
        IntStream.range(0, latency().seconds()).forEach(second -> {
            IntPredicate only = other -> other == second;
            text.append(format("\n%d,%d", second, latency().during(only).getTotalCount()));
            for (Witness witness : witnesses) {
                Latency latency = witness.latency();
                text.append(format(
                        ",%d,%d,%d",
                        latency.during(only).getValueAtPercentile(99),
                        latency.longestStallMs(only),
                        latency.during(other -> other >= second && other < second + 10)
                                .getValueAtPercentile(99)));
            }
        });
        return text.append('\n').toString();
    }

    private long bytesPerSecond(ScreenWaits.Kind kind) {
        return kind.bytes() * 1000 / kind.screens() / lengthMs;
    }

    private static String latencyLine(String name, Latency latency, int fromSecond) {
        IntPredicate seconds = second -> second >= fromSecond;
        Histogram all = latency.during(seconds);
        long stallMs = latency.longestStallMs(seconds);
        return all.getTotalCount() == 0
                ? ""
                : format(
                        "%-16s %,8d %,8d %,8d %,8d %,14d %14s\n",
                        name,
                        all.getValueAtPercentile(50),
                        all.getValueAtPercentile(99),
                        all.getValueAtPercentile(99.9),
                        all.getMaxValue(),
                        latency.worstWindowP99(seconds),
                        stallMs == 0 ? "" : format("%,d", stallMs));
    }

    @FormatMethod
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
