package harborwatch.stream.worker;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.message.MessageCodec;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a busy gateway sends a worker in place of a whole body: its distress, and a question about its ids. */
class UrgentBatchesTest {
    private static final long TERM = 1;

    private final ShardRig rig = new ShardRig();

    UrgentBatchesTest() {
        rig.replica.onLeader(TERM);
        rig.submit(1, rig.reports("radar", 100, 300, 0));
        assertThat(rig.verdicts(TERM, 1, 300)).containsOnly(Verdict.SAVED);
        rig.sent.clear();
    }

    @ParameterizedTest
    @ValueSource(ints = {101, 10_000})
    void savedIdsAreToldOnlyWithACommitThatProvesTheWorker(int end) {
        var sought = new ObservationIds();
        LongStream.range(98, end).forEach(seq -> sought.add("radar", seq));
        sought.add("other", 100);

        rig.ask(2, sought);
        rig.tick();
        assertThat(answers()).isEmpty();
        rig.verdicts(TERM, 2, 0);

        ObservationIds found =
                ((Answered) MessageCodec.decode(MessageCodec.encode(answers().getFirst()))).found();
        assertThat(LongStream.range(0, 10_000).filter(seq -> found.contains("radar", seq)))
                .isEqualTo(LongStream.range(100, Math.min(end, 400)).boxed().toList());
        assertThat(found.contains("other", 100)).isFalse();
    }

    @Test
    void aCommitProvesTheWorkerOnlyForQuestionsThatCameBeforeItsAppend() {
        var sought = new ObservationIds();
        sought.add("radar", 100);
        rig.submit(2, rig.reports("radar", 1_000, 1, 0));
        Runnable early = rig.replica.onArrival(rig.question(3, sought));
        rig.tick();
        Runnable late = rig.replica.onArrival(rig.question(4, sought));
        early.run();
        late.run();
        assertThat(answers()).isEmpty();

        rig.commitAppended(TERM);

        assertThat(answers()).map(Answered::requestId).containsExactly(2L, 3L);
        assertThat(answers().getLast().found().contains("radar", 100)).isTrue();
    }

    @Test
    void distressAndQuestionsOvertakeTheirSendersFlood() {
        rig.submit(2, rig.reports("radar", 1_000, 10_000, 0));
        rig.submit(3, rig.reports("radar", 11_000, 10_000, 0));
        Observations beacon = rig.reports("ais", 1, 1, 0);
        beacon.identity[0] = Identity.mmsi(970_000_001);
        rig.submit(4, beacon);
        rig.ask(5, new ObservationIds());

        assertThat(rig.verdicts(TERM, 4, 1)).containsExactly(Verdict.SAVED);
        assertThat(answers()).map(Answered::requestId).contains(4L, 5L).doesNotContain(3L);
    }

    @Test
    void aLaterWorkerDeclinesWhatWasMeantForAnEarlier() {
        rig.replica.onLeader(TERM + 1);
        Observations rows = rig.reports("radar", 1, 1, 0);
        var late = new Submit(
                0, 1, 2, TERM, 0, false, NO_DEADLINE, 0, 0, 0, rows, Cells.leavesOf(rows), new ObservationIds());

        rig.replica.receive(late);

        assertThat(rig.sent).containsExactly(late.declined());
    }

    private List<Answered> answers() {
        return rig.sent.stream()
                .filter(Answered.class::isInstance)
                .map(Answered.class::cast)
                .toList();
    }
}
