package harborwatch.stream.gateway;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.gateway.Outcome.Refusal;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RouterTest {
    private static final int SENDER = 7;

    private final List<Submit> sent = new ArrayList<>();
    private Leader leader = new Leader(1, 5);
    private long nowMs;
    private final Router router = new Router(
            1,
            new SoleNodeDirectory(new CellMap(9, 1), 4, () -> leader),
            (_, message) -> {
                if (message instanceof Submit submit) {
                    sent.add(submit);
                }
            },
            () -> nowMs * 1_000_000,
            0);
    private final CompletableFuture<Outcome> outcome = router.submit(SENDER, twoReports());

    @Test
    void followsARedirectAndReportsRefusalsByTheCallersRows() {
        answer(new int[] {1}, Answered.redirectTo(3));
        assertThat(sent.getLast().shard()).isEqualTo(3);
        assertThat(sent.getLast().sender()).isEqualTo(SENDER);
        assertThat(sent.getLast().observations().seq).containsExactly(11);

        answer(new int[] {0}, Verdict.LATE.code());
        assertThat(outcome).isCompletedWithValue(new Outcome(List.of(new Refusal(1, Verdict.LATE, 0))));
    }

    @Test
    void theNextWorkerIsToldHowLongTheRowsWaitedForTheLast() {
        nowMs += 2_200;

        answer(new int[] {1}, Answered.redirectTo(3));

        assertThat(sent.getLast().waitedMs()).isEqualTo(2_200);
        assertThat(sent.getLast().deadline()).isEqualTo(sent.getFirst().deadline());
    }

    @Test
    void movesToANewerEpochAtOnce() {
        leader = new Leader(2, 6);
        router.poll();
        assertThat(sent).hasSize(2);

        answer(new int[0]);
        assertThat(outcome).isCompletedWithValue(new Outcome(List.of()));
    }

    @Test
    void refusesOnceALaterWorkerHasFencedTheEarlierAttempt() {
        leader = new Leader(2, 6);
        router.poll();
        answer(new int[] {0}, Verdict.OVERLOAD.code());

        assertThat(sent).map(Submit::epoch).containsExactly(5L, 6L);
        assertThat(outcome).isCompletedWithValue(new Outcome(List.of(new Refusal(0, Verdict.OVERLOAD, 0))));
    }

    @Test
    void butNotIfThatWorkersClockHasLeaptPastWhatItRemembers() {
        leader = new Leader(2, 6);
        router.poll();
        long logTime = sent.getLast().observations().time[0] + 3_600_000;
        int[] late = {Verdict.LATE.code()};
        router.receive(new Answered(
                sent.getLast().requestId(), 1, logTime, Thinning.NONE, new int[] {0}, late, new ObservationIds()));

        assertThat(outcome.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aDoubtThatLeavesItsShardIsNotEndedByAnothersEpoch() {
        router.receive(new Dropped(sent.getLast().requestId(), true));
        nowMs += 50;
        router.poll();
        leader = new Leader(2, 9);
        answer(new int[] {1}, Answered.redirectTo(3));
        answer(new int[] {0}, Verdict.OVERLOAD.code());

        assertThat(outcome.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void neverRefusesWhatAnEarlierAttemptMayHaveSaved() {
        router.receive(new Dropped(sent.getLast().requestId(), true));
        nowMs += 50;
        router.poll();
        answer(new int[] {0}, Verdict.OVERLOAD.code());

        assertThat(outcome.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void refusesAfterAnAttemptThatWasNeverAppended() {
        router.receive(new Dropped(sent.getLast().requestId(), false));
        nowMs += 50;
        router.poll();
        answer(new int[] {0}, Verdict.OVERLOAD.code());

        assertThat(outcome).isCompletedWithValue(new Outcome(List.of(new Refusal(0, Verdict.OVERLOAD, 0))));
    }

    @Test
    void givesUpOnASilentWorkerWithoutAddingToItsLoad() {
        for (; nowMs <= 4_000; nowMs += Router.POLL_INTERVAL_MS) {
            assertThat(outcome).isNotDone();
            router.poll();
        }
        assertThat(sent).hasSize(1);
        assertThat(outcome.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void asksForPollsExactlyWhileARequestIsOpen() {
        var asked = new AtomicInteger();
        router.onPollWanted(asked::incrementAndGet, asked::incrementAndGet);
        assertThat(asked).hasValue(1);
        router.poll();
        assertThat(asked).hasValue(2);

        answer(new int[0]);
        router.poll();
        assertThat(asked).hasValue(2);

        leader = Leader.UNKNOWN;
        assertThat(router.barrier(0)).isNotDone();
        assertThat(asked).hasValue(3);
    }

    @Test
    void aBatchIsStrandedOnceItWaitsOnlyForAShardThatIsSilentWhileOthersAnswer() {
        answer(new int[0]);
        var shares = new ArrayList<Double>();
        var _ = router.submit(SENDER, twoReports(), 0, 0, false, NO_DEADLINE, shares::add);
        answer(new int[] {0, 1}, Answered.redirectTo(2), Answered.redirectTo(3));

        nowMs += Outages.SILENCE_MS;
        router.poll();
        assertThat(shares).as("while all are slow").isEmpty();

        answer(new int[0]);
        router.poll();
        assertThat(shares).containsExactly(0.5);
    }

    @Test
    void asksEveryShardWhichIdsAreSavedAndWaitsForAll() {
        var sought = new ObservationIds();
        sought.add("radar", 1);
        sent.clear();
        CompletableFuture<ObservationIds> saved = router.savedAmong(sought);

        assertThat(sent).map(Submit::shard).containsExactly(0, 1, 2, 3);
        for (Submit question : sent) {
            assertThat(saved).isNotDone();
            ObservationIds found = question.shard() == 2 ? question.sought() : new ObservationIds();
            router.receive(new Answered(question.requestId(), 1, 0, Thinning.NONE, new int[0], new int[0], found));
        }
        assertThat(saved.resultNow().contains("radar", 1)).isTrue();
    }

    private void answer(int[] rows, int... answers) {
        router.receive(
                new Answered(sent.getLast().requestId(), 1, 0, Thinning.NONE, rows, answers, new ObservationIds()));
    }

    private static Observations twoReports() {
        var batch = new Observations();
        batch.add("radar", 10, 0, 0, 0);
        batch.add("radar", 11, 0, 0, 0);
        return batch;
    }
}
