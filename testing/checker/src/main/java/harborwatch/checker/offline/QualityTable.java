package harborwatch.checker.offline;

import harborwatch.checker.score.Score;
import harborwatch.checker.score.Score.Figure;
import harborwatch.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Every figure of picture quality over several runs: its mean, its worst, and how many runs missed its target. Each long double is listed. */
public final class QualityTable {
    private static final double LARGEST_PARTITION_LOSS = 0.3;
    private static final String LINE = "%-46s %9s %9s  %-14s %s";

    private final List<List<Figure>> runs;
    private final List<String> doubles;

    private record Run(List<Figure> figures, List<String> doubles) {}

    private QualityTable(List<Run> runs) {
        this.runs = runs.stream().map(Run::figures).toList();
        doubles = runs.stream().flatMap(run -> run.doubles.stream()).toList();
    }

    /** For {@code changeEveryS}, see {@link OfflineRun#changingHandsEvery}. */
    public static QualityTable measure(
            List<Scenario> scenarios, Partitioning partitioning, int seconds, int changeEveryS, int threads) {
        return new QualityTable(scenarios.stream()
                .gather(Gatherers.mapConcurrent(
                        threads, scenario -> play(scenario, partitioning, seconds, changeEveryS)))
                .toList());
    }

    public static QualityTable measureTrails(List<Scenario> scenarios, Partitioning partitioning, int threads) {
        return new QualityTable(scenarios.stream()
                .gather(Gatherers.mapConcurrent(
                        threads,
                        scenario -> new Run(
                                TrailComparison.of(scenario, partitioning).figures(), List.of())))
                .toList());
    }

    public boolean meetsEveryTarget() {
        return runs.stream().flatMap(List::stream).noneMatch(Figure::missed);
    }

    @Override
    public String toString() {
        return String.format(LINE, runs.size() + " runs", "mean", "worst", "target", "runs that miss it\n")
                + IntStream.range(0, runs.getFirst().size())
                        .mapToObj(index ->
                                line(runs.stream().map(run -> run.get(index)).toList()) + "\n")
                        .collect(Collectors.joining())
                + String.join("", doubles);
    }

    private static Run play(Scenario scenario, Partitioning partitioning, int seconds, int changeEveryS) {
        Score alone =
                new OfflineRun(scenario, Partitioning.ONE_TRACKER).play(seconds).score();
        OfflineRun run = new OfflineRun(scenario, partitioning)
                .changingHandsEvery(changeEveryS)
                .play(seconds);
        Score shared = run.score();
        var figures = new ArrayList<>(shared.figures());
        double loss = 100 * (alone.screen().completeness() - shared.screen().completeness());
        figures.add(new Figure("completeness lost to partitioning, points", loss, false, LARGEST_PARTITION_LOSS));
        figures.add(new Figure(
                "  of live tracks alone",
                100 * (alone.completeness() - shared.completeness()),
                false,
                LARGEST_PARTITION_LOSS));
        figures.add(new Figure(
                "id switches added by partitioning, an hour",
                shared.switchesPerHour() - alone.switchesPerHour(),
                false,
                Double.NaN));
        figures.add(new Figure(
                "tracker time per observation, us",
                run.trackers().trackerNanos() * 1e-3 / run.observations(),
                false,
                Double.NaN));
        return new Run(
                figures,
                shared.longSpells().stream()
                        .map(spell -> "Live twice with seed %d: %s\n".formatted(scenario.seed(), spell))
                        .toList());
    }

    private static String line(List<Figure> figures) {
        Figure first = figures.getFirst();
        DoubleSummaryStatistics values = figures.stream()
                .mapToDouble(Figure::value)
                .filter(Double::isFinite)
                .summaryStatistics();
        double limit = figures.stream().mapToDouble(Figure::limit).average().orElseThrow();
        boolean judged = !Double.isNaN(limit);
        return String.format(
                        LINE,
                        first.name(),
                        values.getCount() == 0 ? "-" : number(values.getAverage()),
                        values.getCount() == 0 ? "-" : number(first.atLeast() ? values.getMin() : values.getMax()),
                        judged ? (first.atLeast() ? "at least " : "at most ") + number(limit) : "",
                        judged ? figures.stream().filter(Figure::missed).count() : "")
                .stripTrailing();
    }

    private static String number(double value) {
        return String.format(Locale.ROOT, "%.2f", value);
    }
}
