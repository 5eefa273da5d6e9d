package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Observations;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterClockTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long EIGHT_DAYS_MS = 8 * 24 * HOUR_MS;

    private final Map<Integer, ClusterClock> running = new TreeMap<>();
    private final Map<ClusterClock, LongSupplier> monotonicMs = new HashMap<>();
    private final long[] errorsMs = new long[8];
    private long trueTimeMs = 1_799_100_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {EIGHT_DAYS_MS, -HOUR_MS})
    void aDeadNodesClockHasNoVote(long errorMs) {
        start(1, 2, 3);
        errorsMs[3] = errorMs;
        pass(1000);
        running.remove(3);
        pass(10_000);
        errorsMs[2] = errorMs;
        pass(3000);
        assertEveryNodeIsOffBy(0);

        start(2);
        pass(400);
        report(1, errorMs);
        pass(400);
        assertEveryNodeIsOffBy(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {-20_000, -HOUR_MS, 20_000, EIGHT_DAYS_MS})
    void theFirstReportDecidesBetweenTwoClocks(long errorMs) {
        errorsMs[2] = errorMs;
        start(1, 2);
        pass(3000);
        assertThat(node(1).nowMs()).isBetween(1L, trueTimeMs);
        assertThat(node(1).isCertain()).isFalse();

        report(2, 0);
        assertThat(node(2).nowMs()).isEqualTo(trueTimeMs);
        pass(200);
        assertEveryNodeIsOffBy(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {EIGHT_DAYS_MS, -20_000})
    void elapsedTimeOutweighsEveryClockWhileTheReportsBearItOut(long errorMs) {
        start(1, 2, 3);
        report(1, 0);
        pass(1000);
        errorsMs[1] = errorsMs[2] = errorsMs[3] = errorMs;
        pass(60_000);
        start(3);
        pass(400);
        assertEveryNodeIsOffBy(0);

        report(2, errorMs);
        pass(400);
        assertEveryNodeIsOffBy(errorMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MS, -HOUR_MS})
    void aBacklogDoesNotEndTheRidingOutOfWrongClocks(long errorMs) {
        start(1, 2, 3);
        report(1, 0);
        pass(1000);
        errorsMs[1] = errorsMs[2] = errorMs;
        pass(10_000);

        report(3, -40_000);
        pass(1000);

        assertEveryNodeIsOffBy(0);
    }

    @Test
    void reportsNeverOverruleClocksThatHaveNotStepped() {
        errorsMs[3] = -HOUR_MS;
        start(1, 2, 3);
        report(3, -HOUR_MS);
        pass(1000);
        assertEveryNodeIsOffBy(0);
    }

    @Test
    void aStepBackIsBelievedOnceItHasStoodForASecond() {
        errorsMs[1] = errorsMs[2] = HOUR_MS;
        start(1, 2, 3);
        pass(1000);
        long logTime = node(3).nowMs();
        errorsMs[1] = 0;
        pass(400);
        assertEveryNodeIsOffBy(0);
        assertThat(node(3).disproves(logTime)).isFalse();
        pass(1000);
        assertThat(node(3).disproves(logTime)).isTrue();
    }

    @Test
    void heartbeatsThatWaitedThroughAPauseSlowNothing() {
        start(1, 2, 3);
        pass(1000);
        ClockNews old = node(2).review(3);
        trueTimeMs += 120_000;
        node(1).hear(2, old);
        node(1).hear(3, old);
        node(1).review(3);
        assertThat(node(1).nowMs()).isEqualTo(trueTimeMs);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void wordsFromBeforeAPauseThatAreOvertakenTurnNothingBack(int overtaken) {
        start(1, 2, 3, 4, 5, 6, 7);
        report(2, 0);
        pass(1000);
        List<ClockNews> old =
                running.values().stream().map(clock -> clock.review(7)).toList();
        trueTimeMs += 38_000;
        pass(400);

        for (int peer = 2; peer < 2 + overtaken; peer++) {
            node(1).hear(peer, old.get(peer - 1));
        }
        running.keySet().forEach(node -> report(node, -38_000));
        node(1).review(7);

        assertEveryNodeIsOffBy(0);
    }

    @Test
    void onePeersTimeAndABacklogDoNotOverruleClocksThatAgree() {
        start(1, 2, 3);
        pass(1000);
        report(1, -38_000);

        node(1).hear(2, new ClockNews(trueTimeMs, trueTimeMs - 38_000, 0, 0));
        node(1).review(3);

        assertEveryNodeIsOffBy(0);
    }

    @Test
    void aNodeThatHearsEverythingLaterAndLaterKeepsItsTime() {
        start(1, 2, 3);
        report(2, 0);
        pass(1000);
        var underWay = new ArrayDeque<List<ClockNews>>();

        for (int beat = 0; beat < 600; beat++) {
            trueTimeMs += Gossip.BEAT_EVERY_MS;
            underWay.add(List.of(node(2).news(), node(3).news()));
            if (beat % 10 != 0) {
                List<ClockNews> late = underWay.remove();
                node(1).hear(2, late.getFirst());
                node(1).hear(3, late.getLast());
            }
            node(1).review(3);
            assertThat(node(1).nowMs()).isCloseTo(trueTimeMs, within(100L));
        }
    }

    @Test
    void aFirstWordThatWasHeldUpIsNoMiddleClock() {
        errorsMs[2] = -HOUR_MS;
        start(3);
        ClockNews old = node(3).review(3);
        running.remove(3);
        start(1, 2);
        pass(4000);
        report(1, 0);
        node(1).hear(3, old);
        assertThat(node(1).nowMs()).isEqualTo(trueTimeMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3000, -20_000, -HOUR_MS})
    void aReportThatOnlyTheSlowerOfTwoClocksFindsEarlyIsNotJudged(long errorMs) {
        errorsMs[2] = errorMs;
        start(1, 2);
        pass(3000);
        for (ClusterClock clock : running.values()) {
            assertThat(clock.canJudge(batchAheadBy(4000))).isFalse();
            assertThat(clock.canJudge(batchAheadBy(6000))).isTrue();
        }

        start(3);
        pass(1000);
        assertEveryNodeIsOffBy(0);
        assertThat(node(2).canJudge(batchAheadBy(4000))).isTrue();
    }

    private Observations batchAheadBy(long aheadMs) {
        var batch = new Observations();
        batch.add("radar", 1, trueTimeMs + aheadMs, 0, 0);
        return batch;
    }

    @Test
    void aNodeAloneKnowsNoTime() {
        start(1);
        pass(1000);
        assertThat(node(1).nowMs()).isZero();
    }

    private void assertEveryNodeIsOffBy(long errorMs) {
        assertThat(running.values())
                .extracting(clock -> clock.nowMs() - trueTimeMs)
                .containsOnly(errorMs);
    }

    private void report(int node, long errorMs) {
        Observations batch = batchAheadBy(errorMs);
        trueTimeMs++;
        node(node).noteReports(batch);
    }

    private void pass(long ms) {
        for (long passed = 0; passed < ms; passed += Gossip.BEAT_EVERY_MS) {
            trueTimeMs += Gossip.BEAT_EVERY_MS;
            for (int from : running.keySet()) {
                ClockNews news = node(from).review(running.size() > 3 ? 7 : 3);
                running.keySet().stream().filter(to -> to != from).forEach(to -> node(to).hear(from, news));
            }
            running.values().forEach(this::askAround);
        }
    }

    private void askAround(ClusterClock clock) {
        for (int asked : clock.takeNodesToAsk()) {
            clock.hearAnswer(
                    asked,
                    node(asked).news(),
                    Objects.requireNonNull(monotonicMs.get(clock)).getAsLong());
        }
    }

    private void start(int... nodes) {
        for (int node : nodes) {
            long bootMs = trueTimeMs - node * 1000L;
            LongSupplier sinceBoot = () -> trueTimeMs - bootMs;
            running.put(node, new ClusterClock(() -> trueTimeMs + errorsMs[node], sinceBoot));
            monotonicMs.put(node(node), sinceBoot);
        }
    }

    private ClusterClock node(int id) {
        return Objects.requireNonNull(running.get(id));
    }
}
