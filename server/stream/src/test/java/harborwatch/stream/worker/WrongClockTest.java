package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import harborwatch.stream.admission.Expiries;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time that the nodes agree on is wrong for a while, and is then corrected. */
final class WrongClockTest {
    private static final long HOUR_MS = 3_600_000;

    private final ShardRig rig = new ShardRig();
    private long term = 1;
    private long requests;

    @BeforeEach
    void lead() {
        rig.replica.onLeader(term);
    }

    @Test
    void aRepeatIsStillKnownAfterAJumpAndBack() {
        Observations batch = rig.reports("radar", 0, 3, 0);
        assertThat(send(batch)).containsOnly(Verdict.SAVED);
        runWithError(8 * 24 * HOUR_MS, 10_000);
        runWithError(0, 1_000);

        assertThat(send(batch)).containsOnly(Verdict.SAVED);
        assertThat(send(rig.reports("radar", 3, 3, 0))).containsOnly(Verdict.SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(6);
    }

    @Test
    void aCheckpointDuringAJumpForgetsNoId() {
        Observations batch = rig.reports("radar", 0, 3, 0);
        assertThat(send(batch)).containsOnly(Verdict.SAVED);
        runWithError(HOUR_MS, 1_000);
        rig.replica.restore(rig.replica.checkpoint());
        rig.replica.onLeader(++term);
        runWithError(HOUR_MS, 9_000);
        runWithError(0, 1_000);

        assertThat(send(batch)).containsOnly(Verdict.SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(3);
    }

    @Test
    void whenATimeComesRoundAgainOnlyNewReportsAreApplied() {
        long errorMs = 300_000;
        rig.clockErrorMs = errorMs;
        Observations early = rig.reports("radar", 0, 3, -errorMs);
        assertThat(send(early)).containsOnly(Verdict.SAVED);
        runWithError(errorMs, 150_000);
        rig.replica.restore(rig.replica.checkpoint());
        runWithError(0, errorMs - 150_000);

        assertThat(send(early)).containsOnly(Verdict.LATE);
        assertThat(send(rig.reports("radar", 3, 3, 0))).containsOnly(Verdict.SAVED);
        assertThat(send(rig.reports("another", 0, 3, 0))).containsOnly(Verdict.SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(9);
    }

    @Test
    void whatHasExpiredStaysSoWhenTimeStepsBack() {
        runWithError(20_000, 1_000);
        Observations held = rig.reports("radar", 0, 3, 0);
        rig.deadline = rig.nowMs + 18_000;
        assertThat(send(held)).containsOnly(Verdict.EXPIRED);
        rig.replica.restore(rig.replica.checkpoint());
        runWithError(0, 3_000);

        assertThat(send(held)).containsOnly(Verdict.EXPIRED);
        assertThat(send(rig.reports("radar", 3, 3, 0))).containsOnly(Verdict.SAVED);
    }

    @Test
    void itBindsNoOtherReportOnceItsTimeComesAgain() {
        runWithError(20_000, 1_000);
        rig.deadline = rig.nowMs + 18_000;
        assertThat(send(rig.reports("radar", 0, 1, -12_000))).containsOnly(Verdict.EXPIRED);
        assertThat(send(rig.reports("radar", 1, 1, -17_000))).containsOnly(Verdict.EXPIRED);
        runWithError(0, 14_000);

        assertThat(send(rig.reports("radar", 2, 3, 0))).containsOnly(Verdict.SAVED);
        assertThat(send(rig.reports("drone", 0, 3, 0))).containsOnly(Verdict.SAVED);
    }

    @Test
    void whatHasExpiredStaysSoThoughAnAttemptIsHeldForElevenMinutes() {
        runWithError(660_000, 1_000);
        Observations held = rig.reports("radar", 0, 3, -650_000);
        rig.deadline = rig.nowMs + 658_000;
        Verify.verify(send(held).contains(Verdict.EXPIRED));
        runWithError(0, 650_000);

        assertThat(send(held)).containsOnly(Verdict.EXPIRED);
    }

    @Test
    void whatHasExpiredStaysSoForItsCellsNextOwner() {
        Observations held = rig.reports("radar", 0, 1, 0);
        rig.deadline = rig.nowMs - 1;
        assertThat(send(held)).containsOnly(Verdict.EXPIRED);
        rig.replica.moveCells(CellSet.of(Cells.parent(Cells.leafAt(0, 0), 9)), 1);
        runWithError(0, 200);
        rig.replica.receive(new Message.Receipt(0, 1, lastTransfer().number()));
        runWithError(0, 200);

        var ofReceiver = new Tables(Cargo.decode(lastTransfer().cargo()).rows());
        assertThat(new Expiries(1, ofReceiver, rig.deadline - 5_000).refuses(rig.deadline, held, 0))
                .isTrue();
    }

    private Transfer lastTransfer() {
        return rig.commits.stream()
                .flatMap(commit -> commit.ledger().transfers().stream())
                .toList()
                .getLast();
    }

    @Test
    void aLatePositionThatIsResentMinutesLaterIsStoredOnce() {
        long measuredMs = rig.nowMs - HOUR_MS;
        for (int attempt = 0; attempt < 2; attempt++) {
            Observations late = rig.reports("satellite", 7, 1, rig.nowMs - measuredMs);
            UntrackedReport.setLate(late, 0, rig.nowMs);
            send(late);
            runWithError(0, 120_000);
        }

        assertThat(rig.appliedObservations()).isOne();
    }

    @Test
    void aTrackThatIsLeftInTheFutureEnds() {
        rig.clockErrorMs = HOUR_MS;
        Observations fix = rig.reports("ais", 0, 1, -HOUR_MS);
        fix.identity[0] = Identity.mmsi(240_000_123);
        send(fix);
        runWithError(HOUR_MS, 2_000);
        TrackRows before = rig.replica.snapshot().tracks();
        assertThat(IntStream.range(0, before.size()).mapToLong(before::time)).containsExactly(fix.time[0]);

        runWithError(0, 2_000);
        assertThat(rig.replica.snapshot().tracks().size()).isZero();
    }

    private List<Verdict> send(Observations batch) {
        rig.submit(++requests, batch);
        return rig.verdicts(term, requests, batch.size());
    }

    private void runWithError(long errorMs, long lengthMs) {
        rig.clockErrorMs = errorMs;
        for (long endMs = rig.nowMs + lengthMs; rig.nowMs < endMs; ) {
            rig.tick();
            rig.commitAppended(term);
            if (rig.resigned.contains(term)) {
                rig.replica.onLeader(++term);
            }
        }
    }
}
