package harborwatch.services.sensors;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteWriter;
import harborwatch.model.Lineage;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.IdSet;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sender chooses its sensors' names, and can give them all one hash code. */
class CollidingNamesTest {
    private static final int BITS = 15;

    @Test
    void savedIdsCostLittleMore() {
        assertCostsLittleMore(names -> {
            var ids = new IdSet();
            names.forEach(name -> ids.add(new IdSet.Group(5, 7, name), 1, 0));
            new IdSet().addAll(ids);
        });
    }

    @Test
    void aColumnOfNamesCostsLittleMore() {
        assertCostsLittleMore(names -> {
            var lineage = new Lineage();
            names.forEach(name -> lineage.add(0, name, 1));
            lineage.write(new ByteWriter());
        });
    }

    @Test
    void theLedgerCostsLittleMore() {
        assertCostsLittleMore(names -> {
            var ledger = new SensorLedger(100_000, InstantSource.system());
            names.forEach(name -> ledger.onRefused(name, 1, Verdict.LATE, ""));
            ledger.write(new ByteWriter());
        });
    }

    /** A table that looks through all of them takes seconds. */
    private static void assertCostsLittleMore(Consumer<List<String>> work) {
        long plainNanos = cpuNanos(work, names("Cc"));

        assertThat(cpuNanos(work, names("BB"))).isLessThan(10 * plainNanos + 500_000_000);
    }

    private static List<String> names(String otherPair) {
        return IntStream.range(0, 1 << BITS)
                .mapToObj(number -> Integer.toBinaryString(number | 1 << BITS)
                        .replace("0", "Aa")
                        .replace("1", otherPair))
                .toList();
    }

    private static long cpuNanos(Consumer<List<String>> work, List<String> names) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.accept(names);
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}
