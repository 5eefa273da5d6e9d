package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.ingest.Throttle.Ticket;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The throttle in front of a queue that works off so many bytes a millisecond. */
class ThrottleTest {
    private static final int LOUD = 1;
    private static final int MODEST = 2;
    private static final int LOUD_BYTES = 70_000;
    private static final double LOUD_PER_MS = LOUD_BYTES / 5.0;
    private static final int LOUD_PER_SECOND = 200;

    private record Queued(Ticket ticket, long bytes, long since) {}

    private final Throttle throttle = new Throttle(0);
    private final Queue<Queued> queue = new ArrayDeque<>();
    private long now = 60_000;
    private double capacityPerMs = 3 * LOUD_PER_MS;
    private double workDone;
    private long lagMs;
    private boolean withModest = true;
    private int loudAdmitted;
    private int modestAdmitted;
    private long slowestMs;

    @Test
    void aPauseATakeoverAndQuickSheddingRefuseNothing() {
        run(3);
        throttle.onLag(5_000, now);
        throttle.onLag(0, now);
        answer(1_900, 0);
        answer(1_100, 0.9);
        capacityPerMs = 0;
        run(4);
        assertThat(loudAdmitted).isEqualTo(4 * LOUD_PER_SECOND);
    }

    @Test
    void aColdStartRefusesNothing() {
        now = 0;
        lagMs = 400;
        capacityPerMs = LOUD_PER_MS / 4;
        run(2);
        answer(2_000, 0.9);
        run(5);
        assertThat(loudAdmitted).isEqualTo(5 * LOUD_PER_SECOND);
    }

    /** A new coast on a cluster that is past its warm-up: its tracks' births are slow for a few seconds. */
    @Test
    void aSlowStartCostsNothingOnceTheWorkersKeepUp() {
        withModest = false;
        capacityPerMs = LOUD_PER_MS / 2;
        run(3);
        answer(2_000, 0.8);
        capacityPerMs = 1.2 * LOUD_PER_MS;
        run(2);
        run(10);
        assertThat(loudAdmitted).isEqualTo(10 * LOUD_PER_SECOND);
    }

    @Test
    void aMildOverloadLosesOnlyItsExcess() {
        withModest = false;
        lagMs = 50;
        capacityPerMs = 0.8 * LOUD_PER_MS;
        run(15);
        run(10);
        assertThat(loudAdmitted).isBetween(1_560, 1_640);
        assertThat(slowestMs).isLessThan(2_000);
    }

    @Test
    void aFloodOnAStarvedNodeIsCutWithinASecondAndSparesALargerButRarerRequest() {
        lagMs = 60;
        capacityPerMs = LOUD_PER_MS / 10;
        run(1);
        run(1);
        assertThat(loudAdmitted).isZero();
        run(10);
        run(10);
        assertThat(modestAdmitted).isEqualTo(20);
        assertThat(loudAdmitted).isPositive();
        assertThat(slowestMs).isLessThan(800);

        lagMs = 0;
        capacityPerMs = 3 * LOUD_PER_MS;
        run(3);
        run(1);
        assertThat(loudAdmitted).isEqualTo(LOUD_PER_SECOND);
    }

    @Test
    void aBurstThatDwarfsAllThatABusyLoopHasSavedIsHeldAtOnce() {
        lagMs = 15;
        for (long end = now + 5_000; now < end; now += 25) {
            offer(MODEST, 2_000);
            work();
            throttle.onLag(lagMs, now);
        }
        assertThat(IntStream.range(0, 100).filter(i -> offer(LOUD, LOUD_BYTES)).count())
                .isBetween(1L, 5L);
        assertThat(offer(MODEST, 2_000)).isTrue();
    }

    @Test
    void slowSheddingClosesItThoughTheLoopKeepsUp() {
        capacityPerMs = LOUD_PER_MS / 4;
        run(2);
        answer(2_000, 0.8);
        run(1);
        assertThat(loudAdmitted).isZero();
        assertThat(modestAdmitted).isEqualTo(2);
    }

    @Test
    void equallyLoudSendersAreAllCut() {
        IntStream.range(0, 100).forEach(sender -> throttle.admit(sender, 1_000_000, now));
        throttle.onLag(400, now);
        throttle.onLag(400, now);
        assertThat(IntStream.range(0, 100)).allMatch(sender -> throttle.admit(sender, 1_000_000, now) == null);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 3_000, 4_000})
    void burstsThatAreAnsweredPromptlyDoNotKeepItClosed(int periodMs) {
        throttle.onLag(300, now);
        throttle.onLag(300, now);

        for (long opensAt = now + 5_000; now < opensAt; ) {
            burst(periodMs);
        }

        assertThat(IntStream.range(0, 10).mapToLong(_ -> burst(periodMs))).containsOnly(16L);
    }

    /** Returns how many of 16 requests are let in. The loop is late once, as it reads them. */
    private long burst(int periodMs) {
        long admitted =
                IntStream.range(0, 16).filter(_ -> offer(LOUD, LOUD_BYTES)).count();
        throttle.onLag(20, now);
        for (long end = now + periodMs; now < end; now += 5) {
            work();
        }
        return admitted;
    }

    private void answer(long tookMs, double shedFraction) {
        Ticket ticket = Objects.requireNonNull(throttle.admit(3, 0, now));
        ticket.onAnswer(tookMs, shedFraction, now);
        ticket.close();
    }

    private void run(int seconds) {
        loudAdmitted = 0;
        modestAdmitted = 0;
        slowestMs = 0;
        for (long end = now + seconds * 1_000L; now < end; now += 5) {
            modestAdmitted += withModest && now % 500 == 0 && offer(MODEST, 300_000) ? 1 : 0;
            loudAdmitted += offer(LOUD, LOUD_BYTES) ? 1 : 0;
            work();
            if (now % 25 == 0) {
                throttle.onLag(lagMs, now);
            }
        }
    }

    private boolean offer(int sender, long bytes) {
        Ticket ticket = throttle.admit(sender, bytes, now);
        return ticket != null && queue.add(new Queued(ticket, bytes, now));
    }

    private void work() {
        workDone = queue.isEmpty() ? 0 : workDone + 5 * capacityPerMs;
        while (!queue.isEmpty() && workDone >= queue.element().bytes) {
            Queued done = queue.remove();
            workDone -= done.bytes;
            slowestMs = Math.max(slowestMs, now - done.since);
            done.ticket.onAnswer(now - done.since, 0, now);
            done.ticket.close();
        }
    }
}
