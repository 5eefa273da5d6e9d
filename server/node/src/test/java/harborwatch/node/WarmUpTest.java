package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Health;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpTest {
    private static final long WHOLE_REHEARSAL_MS = 20_000;

    private long nowMs;
    private long rehearsedMs;

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a busy cluster,            ON_SPARE_CORES,    50000, 50000, 20000
            an idle cluster,           ON_SPARE_CORES,        0,     0,  5000
            load comes after a second, FULL_ON_ONE_CORE,      0,   100,  1000
            a light load,              ON_SPARE_CORES,      100,   100,     0
            an idle node on one core,  FULL_ON_ONE_CORE,      0,     0, 20000
            idle nodes on few cores,   ON_SHARED_CORES,       0,     0, 15000
            an idle crowded node,      QUICK_ON_ONE_CORE,     0,     0, 15000
            """)
    void aNodeRehearsesOnlyWhileThatCostsNoRealWork(
            String situation, Compilation compilation, int firstLoad, int laterLoad, long expectedMs) {
        var warmUp = new WarmUp(
                () -> healthAt(rehearsedMs == 0 ? firstLoad : laterLoad), () -> true, () -> nowMs, compilation);

        warmUp.run(_ -> {}, this::rehearse, drillThatIsSlowUntil(0));

        assertThat(rehearsedMs).as(situation).isEqualTo(expectedMs);
        assertThat(warmUp.whyNotReady()).isEmpty();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            commits are prompt,        0,       999999,  5000,  6000
            they are slow for a while, 20000,   999999, 20000, 21000
            they stay slow,            999999,  999999, 35000, 36000
            real work comes,           999999,   12000, 12000, 13000
            """)
    void anIdleNodeIsNotReadyWhileItsCommitsAreSlow(
            String situation, long slowUntilMs, long loadFromMs, long earliestMs, long latestMs) {
        var warmUp = new WarmUp(
                () -> healthAt(nowMs < loadFromMs ? 0 : 100), () -> true, () -> nowMs, Compilation.ON_SPARE_CORES);
        assertThat(warmUp.whyNotReady()).isPresent();

        warmUp.run(_ -> {}, this::rehearse, drillThatIsSlowUntil(slowUntilMs));

        assertThat(nowMs).as(situation).isBetween(earliestMs, latestMs);
        assertThat(warmUp.whyNotReady()).isEmpty();
    }

    @Test
    void aPromptNodeIsReadyAtItsLimitAndRehearsesOnUntilWorkComes() {
        var warmUp = new WarmUp(
                () -> healthAt(nowMs < 9_000 ? 0 : 100), () -> true, () -> nowMs, Compilation.ON_SPARE_CORES);

        warmUp.run(
                _ -> {},
                cutShort -> {
                    for (; !cutShort.getAsBoolean(); nowMs += 100) {
                        rehearsedMs += warmUp.whyNotReady().isPresent() ? 100 : 0;
                    }
                },
                drillThatIsSlowUntil(0));

        assertThat(rehearsedMs).as("before it was ready").isBetween(4_900L, 5_100L);
        assertThat(nowMs).isBetween(9_000L, 9_100L);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            after a power cut,        true,    0,  1000
            back beside a light load, true,  100, 20000
            a new node,               false,   0, 20000
            """)
    void thePortsRehearsalGivesWayOnlyToSendersThatWaitedThroughAnOutage(
            String situation, boolean isReturning, int firstLoad, long expectedMs) {
        var warmUp = new WarmUp(
                () -> healthAt(nowMs == 0 ? firstLoad : 100), () -> true, () -> nowMs, Compilation.ON_SPARE_CORES);
        if (isReturning) {
            warmUp.onReturning();
        }

        warmUp.run(this::rehearse, _ -> {}, drillThatIsSlowUntil(0));

        assertThat(nowMs).as(situation).isEqualTo(expectedMs);
        assertThat(warmUp.whyNotReady()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"999999, 5000", "2000, 2000"})
    void besideALightLoadThatOthersCarryItRehearsesBrieflyOrUntilItMustWork(long worksFromMs, long expectedMs) {
        var warmUp =
                new WarmUp(() -> healthAt(100), () -> nowMs >= worksFromMs, () -> nowMs, Compilation.ON_SPARE_CORES);

        warmUp.run(
                _ -> {},
                cutShort -> {
                    assertThat(warmUp.whyNotReady()).isEmpty();
                    assertThat(warmUp.isColdAmidLoad()).isTrue();
                    rehearse(cutShort);
                },
                drillThatIsSlowUntil(0));

        assertThat(rehearsedMs).isEqualTo(expectedMs);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            the others carry a load,   50000, 999999, 999999, 20000
            it gets a worker,          50000,   3000, 999999,  3000
            the others stop saving,    50000, 999999,   2000,  2000
            a light load,                100, 999999, 999999,     0
            an idle cluster,               0, 999999, 999999,     0
            """)
    void aColdPortStaysShutOnlyWhileOthersCarryALoadWithoutIt(
            String situation, int load, long worksFromMs, long loadUntilMs, long expectedMs) {
        var warmUp = new WarmUp(
                () -> healthAt(nowMs < loadUntilMs ? load : 0),
                () -> nowMs >= worksFromMs,
                () -> nowMs,
                Compilation.ON_SPARE_CORES);

        assertThat(warmUp.rehearseShutPort(this::rehearse)).isEqualTo(expectedMs > 0);

        assertThat(nowMs).as(situation).isEqualTo(expectedMs);
        assertThat(warmUp.isColdAmidLoad()).isEqualTo(expectedMs > 0);
    }

    @Test
    void aNodeThatIsShortOfCpuDoesNotLeaveTheOthersAloneForMinutes() {
        var warmUp = new WarmUp(() -> healthAt(50_000), () -> false, () -> nowMs, Compilation.PRECOMPILED);

        warmUp.run(
                _ -> {},
                cutShort -> {
                    while (nowMs < 134_000 && !cutShort.getAsBoolean()) {
                        nowMs += 1000;
                    }
                },
                drillThatIsSlowUntil(0));

        assertThat(nowMs).isEqualTo(60_000);
        assertThat(warmUp.isDone()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"5000, 4000", "9000, 0", "20000, 22000"})
    void theCompilersOfANodeThatIsShortOfCpuGetMoreTime(long rehearsalMs, long furtherMs) {
        assertThat(WarmUp.compiledWithinMs(rehearsalMs) - rehearsalMs).isEqualTo(furtherMs);
    }

    private void rehearse(BooleanSupplier cutShort) {
        while (rehearsedMs < WHOLE_REHEARSAL_MS && !cutShort.getAsBoolean()) {
            nowMs += 1000;
            rehearsedMs += 1000;
        }
    }

    private CommitProbe drillThatIsSlowUntil(long promptFromMs) {
        return new CommitProbe(
                () -> {
                    nowMs += nowMs < promptFromMs ? 400 : 1;
                    return CompletableFuture.allOf();
                },
                () -> nowMs);
    }

    private static Health healthAt(int load) {
        return new Health(Map.of(), Map.of(), Map.of(0, new GroupReport(0, 1, 1, List.of(), List.of(), 0, 0, load, 0)));
    }
}
