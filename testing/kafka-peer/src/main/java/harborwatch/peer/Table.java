package harborwatch.peer;

import static java.util.stream.Collectors.joining;

import harborwatch.peer.Run.Fault;
import harborwatch.peer.Run.Result;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The results as Markdown, with every run's figure in the order run. */
final class Table {
    private Table() {}

    private record Row(String name, Function<Result, String> cell) {
        static Row of(String name, String format, ToDoubleFunction<Result> figure) {
            return new Row(name, run -> String.format(Locale.ROOT, format, figure.applyAsDouble(run)));
        }

        Row after(Fault fault) {
            return new Row(name, run -> run.fault() == fault ? cell.apply(run) : "");
        }
    }

    static String of(Map<String, List<Result>> runsBySystem, boolean withFaults) {
        Stream<Row> steady = Stream.of(
                Row.of("observations seen a second", "%,.0f", Result::perSecond),
                percentile("p50", 50),
                percentile("p99", 99),
                percentile("p99.9", 99.9),
                Row.of("cores, all servers", "%.2f", Result::cores),
                Row.of("observations a CPU second", "%,.0f", run -> run.perSecond() / run.cores()),
                Row.of("largest process, GiB", "%.1f", Result::largestGib));
        Stream<Row> faults = Stream.concat(faultRows("killed", Fault.KILL), faultRows("frozen", Fault.STOP));
        Stream<Row> verdict = Stream.of(
                Row.of("timely reports not saved, %", "%.2f", run -> 100 * run.unsavedShare()),
                new Row("breaches", run -> run.breaches().isEmpty() ? "none" : run.breaches() + ""));
        String head = "| | " + String.join(" | ", runsBySystem.keySet()) + " |\n|"
                + " --- |".repeat(runsBySystem.size() + 1) + "\n";
        return Stream.of(steady, withFaults ? faults : Stream.<Row>empty(), verdict)
                .flatMap(rows -> rows)
                .map(row -> runsBySystem.values().stream()
                        .map(runs -> cellOf(row, runs))
                        .collect(joining(" | ", "| " + row.name + " | ", " |\n")))
                .collect(joining("", head, ""));
    }

    private static Row percentile(String name, double percent) {
        return Row.of(
                name + " from send to seen, ms", "%,.0f", run -> run.latency().getValueAtPercentile(percent));
    }

    private static Stream<Row> faultRows(String name, Fault fault) {
        return Stream.of(
                Row.of("machine " + name + ": longest stall, ms", "%,.0f", Result::stallMs)
                        .after(fault),
                Row.of("machine " + name + ": p99 of the worst 10 s, ms", "%,.0f", Result::worstWindowP99)
                        .after(fault));
    }

    private static String cellOf(Row row, List<Result> runs) {
        return runs.stream().map(row.cell).filter(text -> !text.isEmpty()).collect(joining(" / "));
    }
}
