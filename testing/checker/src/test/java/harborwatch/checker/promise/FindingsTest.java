package harborwatch.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FindingsTest {
    @Test
    void everyDoubleIsListed() {
        var findings = new Findings();

        IntStream.range(0, 40).forEach(object -> findings.add(Breach.SHOWN_TWICE, () -> "object " + object));

        assertThat(findings.toString().lines().filter(line -> line.contains("    object ")))
                .hasSize(40);
    }
}
