package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Health;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpTest {
    private static final long WHOLE_REHEARSAL_MS = 20_000;

    private long nowMs;

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a busy cluster,            2, 50000, 50000, 20000
            an idle cluster,           8,     0,     0,  6000
            load comes after a second, 8,     0,   100,  1000
            a light load,              8,   100,   100,     0
            no cores to spare,         2,     0,     0,     0
            """)
    void aNodeRehearsesOnlyWhileThatCostsNoRealWork(
            String situation, int cores, int firstLoad, int laterLoad, long expectedMs) {
        var warmUp = new WarmUp(() -> healthAt(nowMs == 0 ? firstLoad : laterLoad), () -> nowMs, cores);

        warmUp.run(cutShort -> {
            while (nowMs < WHOLE_REHEARSAL_MS && !cutShort.getAsBoolean()) {
                nowMs += 1000;
            }
        });

        assertThat(nowMs).as(situation).isEqualTo(expectedMs);
        assertThat(warmUp.whyNotReady()).isEmpty();
    }

    private static Health healthAt(int load) {
        return new Health(Map.of(), Map.of(), Map.of(0, new GroupReport(0, 1, 1, List.of(), List.of(), 0, 0, load, 0)));
    }
}
