package harborwatch.clustersim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.Budgets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What a report costs on its whole way from the router to the readers. See {@link CountedStorm}. */
class StormBudgetsTest {
    @Test
    void aStormCostsNoMoreThanItsBudgets() throws Exception {
        var command = new ArrayList<>(List.of(CountedStorm.JVM_OPTIONS.split(" ")));
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), CountedStorm.class.getName()));
        Process storm = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> lines = storm.inputReader(UTF_8).lines().toList();
        assertThat(storm.waitFor()).as(() -> String.join("\n", lines)).isZero();

        var figures = new TreeMap<String, Double>();
        lines.stream()
                .filter(line -> line.startsWith("storm."))
                .map(line -> line.split("=", 2))
                .forEach(figure -> figures.put(figure[0], Double.valueOf(figure[1])));

        assertThat(figures.remove("storm.saved_a_second")).isGreaterThan(11_000);
        // It is near nothing, where no share of it is a gain to keep.
        Budgets.assertWithin("storm.standbys_rows", Objects.requireNonNull(figures.remove("storm.standbys_rows")));
        Budgets.assertMet(figures);
    }
}
