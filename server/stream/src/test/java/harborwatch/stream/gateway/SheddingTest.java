package harborwatch.stream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.gateway.Outcome.Refusal;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.message.Network;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A router whose link to the worker is too narrow. */
class SheddingTest implements Network {
    private final Queue<Submit> sent = new ArrayDeque<>();
    private boolean hasRoom;
    private long nowMs;
    private final Router router = new Router(
            1, new SoleNodeDirectory(new CellMap(9, 1), 1, () -> new Leader(2, 5)), this, () -> nowMs * 1_000_000, 0);

    @Test
    void onlyDistressAndRepeatsCrossAndTheRestIsRefused() {
        Observations batch = reports(10, 11, 12);
        batch.condition[2] = Condition.with(Condition.NONE, Emergency.DISTRESS);
        CompletableFuture<Outcome> outcome = router.submit(7, batch);

        Submit distress = sent.remove();
        assertThat(seqsOf(distress)).containsExactly(12);
        assertThat(distress.lane()).isEqualTo(Lane.STREAM);
        answer(distress, new ObservationIds());
        var saved = new ObservationIds();
        saved.add("radar", 10);
        assertThat(seqsOf(sent.element())).isEmpty();
        answer(sent.remove(), saved);
        assertThat(outcome).isNotDone();
        assertThat(seqsOf(sent.element())).containsExactly(10);
        answer(sent.remove(), new ObservationIds());

        assertThat(outcome.resultNow().refusals()).containsExactly(new Refusal(1, Verdict.OVERLOAD, 0));
        assertThat(sent).isEmpty();
    }

    @Test
    void whatMayHaveBeenSavedWaitsForRoom() {
        hasRoom = true;
        CompletableFuture<Outcome> outcome = router.submit(7, reports(10));
        hasRoom = false;
        router.receive(new Dropped(sent.remove().requestId(), true));
        nowMs += 100;
        router.poll();
        assertThat(sent).isEmpty();
        assertThat(outcome).isNotDone();

        hasRoom = true;
        nowMs += 100;
        router.poll();
        answer(sent.remove(), new ObservationIds());

        assertThat(outcome.resultNow().refusals()).isEmpty();
    }

    @Test
    void nothingIsRefusedWithoutTheWorkersWord() {
        CompletableFuture<Outcome> outcome = router.submit(7, reports(10));
        nowMs += 5_000;
        router.poll();

        assertThat(outcome.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Override
    public void send(int node, Message message) {
        if (message instanceof Submit submit) {
            sent.add(submit);
        }
    }

    @Override
    public boolean hasRoomForReports(int node) {
        return hasRoom;
    }

    private void answer(Submit submit, ObservationIds found) {
        router.receive(new Answered(submit.requestId(), 1, 0, Thinning.NONE, new int[0], new int[0], found));
    }

    private static long[] seqsOf(Submit submit) {
        return Arrays.copyOf(submit.observations().seq, submit.observations().size());
    }

    private static Observations reports(long... seqs) {
        var batch = new Observations();
        for (long seq : seqs) {
            batch.add("radar", seq, 0, 0, 0);
        }
        return batch;
    }
}
