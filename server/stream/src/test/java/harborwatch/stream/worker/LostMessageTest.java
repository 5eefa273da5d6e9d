package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Verdict;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.gateway.Outcome;
import harborwatch.stream.gateway.Outcome.Refusal;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.gateway.UnavailableException;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.message.MessageCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router and a worker that stays in office, with a link between them that loses messages. */
class LostMessageTest {
    private static final long EPOCH = 5;
    private static final Outcome ALL_SAVED = new Outcome(List.of());

    private final ShardRig rig = new ShardRig();
    private final Router router = new Router(
            2,
            new SoleNodeDirectory(new CellMap(9, 1), 1, () -> new Leader(1, EPOCH)),
            (_, message) -> carryToWorker(message),
            () -> rig.nowMs * 1_000_000,
            0);
    private boolean reachesWorker = true;
    private boolean reachesRouter = true;
    private boolean logCommits = true;
    private int batchesDelivered;

    @BeforeEach
    void lead() {
        rig.replica.onLeader(EPOCH);
    }

    @Test
    void aLostBatchIsSavedSoonAfterTheLinkIsBack() {
        reachesWorker = false;
        CompletableFuture<Outcome> outcome = submit(0, 0);
        pass(1_500);
        reachesWorker = true;
        pass(350);

        assertThat(outcome).isCompletedWithValue(ALL_SAVED);
        assertThat(batchesDelivered).isEqualTo(1);
    }

    @Test
    void aBatchWhoseAnswerWasLostIsAppliedOnce() {
        reachesRouter = false;
        CompletableFuture<Outcome> outcome = submit(0, 0);
        pass(1_500);
        reachesRouter = true;
        pass(350);

        assertThat(outcome).isCompletedWithValue(ALL_SAVED);
        assertThat(batchesDelivered).isEqualTo(2);
        assertThat(rig.appliedObservations()).isEqualTo(1);
    }

    @Test
    void aRefusalAfterALossIsNotPassedOn() {
        reachesRouter = false;
        CompletableFuture<Outcome> outcome = submit(0, 40_000);
        pass(100);
        reachesRouter = true;
        pass(1_000);

        assertThat(outcome.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aSlowWorkerGetsNoBatchTwiceAndMayStillRefuse() {
        logCommits = false;
        CompletableFuture<Outcome> appended = submit(0, 0);
        pass(1_000);
        CompletableFuture<Outcome> queued = submit(1, 40_000);
        pass(2_000);
        logCommits = true;
        pass(500);

        assertThat(batchesDelivered).isEqualTo(2);
        assertThat(appended).isCompletedWithValue(ALL_SAVED);
        assertThat(queued.resultNow().refusals()).extracting(Refusal::verdict).containsExactly(Verdict.LATE);
    }

    private CompletableFuture<Outcome> submit(long seq, long ageMs) {
        return router.submit(Submit.UNKNOWN_SENDER, rig.reports("radar", seq, 1, ageMs));
    }

    private void carryToWorker(Message message) {
        if (reachesWorker) {
            batchesDelivered += message instanceof Submit ? 1 : 0;
            rig.replica.receive((Message.ToShard) MessageCodec.decode(MessageCodec.encode(message)));
        }
    }

    private void pass(long ms) {
        for (long endMs = rig.nowMs + ms; rig.nowMs < endMs; ) {
            rig.tick();
            if (logCommits) {
                rig.commitAppended(EPOCH);
            }
            List<Message> replies = reachesRouter ? List.copyOf(rig.sent) : List.of();
            rig.sent.clear();
            replies.forEach(reply -> router.receive((Message.ToRouter) reply));
            router.poll();
        }
    }
}
