package harborwatch.stream.worker;

import static harborwatch.model.Verdict.FUTURE;
import static harborwatch.model.Verdict.LATE;
import static harborwatch.model.Verdict.REUSED;
import static harborwatch.model.Verdict.SAVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.FormatException;
import harborwatch.model.Observations;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardReplicaTest {
    private final ShardRig rig = new ShardRig();

    @BeforeEach
    void lead() {
        rig.replica.onLeader(5);
    }

    @Test
    void refusesJustPastEachLimitOfTime() {
        var batch = new Observations();
        long[] agesAtTheTick = {30_000, 30_001, -5_000, -5_001, Long.MAX_VALUE / 2};
        for (int i = 0; i < agesAtTheTick.length; i++) {
            batch.addAll(rig.reports("radar", i, 1, agesAtTheTick[i] - 25));
        }
        rig.submit(1, batch);

        assertThat(rig.verdicts(5, 1, 5)).containsExactly(SAVED, LATE, SAVED, FUTURE, LATE);
        assertThat(rig.appliedObservations()).isEqualTo(2);
    }

    @Test
    void aRepeatIsSavedForSixtySecondsOnAnyReplicaButAppliedOnce() {
        Observations batch = rig.reports("radar", (1L << 53) - 2, 3, 0);
        rig.submit(1, batch);
        assertThat(rig.verdicts(5, 1, 3)).containsOnly(SAVED);

        var successor = new ShardRig();
        successor.replica.restore(rig.replica.checkpoint());
        successor.replica.onLeader(6);
        successor.nowMs += 59_900;
        successor.submit(2, batch);
        assertThat(successor.verdicts(6, 2, 3)).containsOnly(SAVED);
        successor.nowMs += 200;
        successor.submit(3, batch);
        assertThat(successor.verdicts(6, 3, 3)).containsOnly(LATE);
        assertThat(successor.appliedObservations()).isZero();
    }

    @Test
    void anotherReportUnderASavedIdIsRefusedByNameOnAnyReplica() {
        Observations first = rig.reports("radar", 0, 200, 0);
        rig.submit(1, first);
        assertThat(rig.verdicts(5, 1, 200)).containsOnly(SAVED);
        var again = new Observations();
        for (int row : new int[] {199, 70, 64, 63, 5, 0}) {
            again.add(first, row);
        }
        again.time[0]++;
        again.latE7[1]++;
        again.speedMps[2] = 0;
        again.setIdentity(3, "mmsi:240000123");

        var successor = new ShardRig();
        successor.replica.restore(rig.replica.checkpoint());
        successor.replica.onLeader(6);
        for (ShardRig worker : List.of(rig, successor)) {
            worker.submit(2, again);
            assertThat(worker.verdicts(worker == rig ? 5 : 6, 2, 6))
                    .containsExactly(REUSED, REUSED, REUSED, REUSED, SAVED, SAVED);
        }
        assertThat(rig.appliedObservations() + successor.appliedObservations()).isEqualTo(200);
    }

    @Test
    void noOtherReportPassesForARepeat() {
        Observations first = rig.reports("radar", 0, 1, 0);
        Observations other = rig.reports("radar", 0, 1, 0);
        for (int tries = 0; tries < 1 << 23; tries++) {
            other.altM[0] = tries / 1_024f;
            other.speedMps[0] = tries % 97;
            if ((int) IdSet.fingerprint(other, 0) == (int) IdSet.fingerprint(first, 0)) {
                break;
            }
        }
        rig.submit(1, first);
        rig.verdicts(5, 1, 1);
        rig.submit(2, other);

        assertThat(rig.verdicts(5, 2, 1)).containsExactly(REUSED);
    }

    @Test
    @KnownBug("seq-reused-in-another-cell")
    void anIdIsListedOnceThoughItIsReusedFarAway() {
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.verdicts(5, 1, 1);
        Observations far = rig.reports("radar", 0, 1, 0);
        far.latE7[0] += 10_000_000;
        rig.submit(2, far);

        assertThat(rig.verdicts(5, 2, 1)).containsExactly(REUSED);
    }

    @Test
    void anIdIsListedOnceThoughItIsReusedSecondsLater() {
        rig.submit(1, rig.reports("radar", 0, 1, 10_000));
        rig.verdicts(5, 1, 1);
        rig.submit(2, rig.reports("radar", 0, 1, 0));

        assertThat(rig.verdicts(5, 2, 1)).containsExactly(REUSED);
    }

    @Test
    void twoReportsUnderOneIdInDifferentCellsAreBothKeptAndBothListed() {
        Observations both = rig.reports("radar", 0, 1, 0);
        both.add("radar", 0, both.time[0], 0, 0);
        rig.submit(1, both);
        assertThat(rig.verdicts(5, 1, 2)).containsExactly(SAVED, SAVED);
        rig.submit(2, both);

        assertThat(rig.verdicts(5, 2, 2)).containsExactly(SAVED, SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(2);
    }

    @Test
    void deliveryIsConfirmedOnlyByTheReceiptOfEachTransferSoFar() {
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.verdicts(5, 1, 1);
        assertThat(rig.replica.moveCells(CellSet.of(Cells.parent(Cells.leafAt(0, 0), 9)), 1))
                .isTrue();
        rig.tick();
        rig.commitAppended(5);
        Commit last = rig.commits.getLast();
        long number = last.ledger().transfers().getFirst().number();

        assertThat(rig.replica.whenDelivered(last.position().sequence() + 1)).isCompletedExceptionally();
        var delivered = rig.replica.whenDelivered(last.position().sequence());
        rig.replica.receive(new Message.Receipt(0, 1, number - 1));
        assertThat(delivered).isNotDone();
        rig.replica.receive(new Message.Receipt(0, 1, number));
        assertThat(delivered).isCompleted();
    }

    @Test
    void aTransferIsSentAgainOnlyIfItsReceiverSaysThatItIsMissing() {
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.verdicts(5, 1, 1);
        rig.replica.moveCells(CellSet.of(Cells.parent(Cells.leafAt(0, 0), 9)), 1);
        for (int tick = 0; tick < 100; tick++) {
            rig.tick();
            rig.commitAppended(5);
        }
        assertThat(rig.sent).filteredOn(Message.Delivery.class::isInstance).hasSize(1);
        assertThat(rig.sent).filteredOn(Message.Reminder.class::isInstance).hasSizeGreaterThan(3);

        rig.replica.receive(new Message.Missing(0, 1));
        rig.tick();

        assertThat(rig.sent).filteredOn(Message.Delivery.class::isInstance).hasSize(2);
    }

    @Test
    void aReminderIsAnsweredWithAReceiptOrWithWordOfWhatIsMissing() {
        rig.replica.receive(new Message.Delivery(1, 0, new Transfer(0, 7, new Cargo.Ids(new IdSet()).encode())));
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.verdicts(5, 1, 1);
        rig.sent.clear();

        rig.replica.receive(new Message.Reminder(0, 1, 7));
        rig.replica.receive(new Message.Reminder(0, 1, 8));
        rig.submit(2, rig.reports("radar", 1, 1, 0));
        rig.verdicts(5, 2, 1);

        assertThat(rig.sent).containsOnlyOnce(new Message.Receipt(1, 0, 7), new Message.Missing(1, 0));
    }

    @Test
    void transfersThatOvertookOthersAreTakenInOrderWithoutBeingSentAgain() {
        byte[] cargo = new Cargo.Ids(new IdSet()).encode();
        for (long number : new long[] {3, 5, 2, 1}) {
            rig.replica.receive(new Message.Delivery(1, number - 1, new Transfer(0, number, cargo)));
        }
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.verdicts(5, 1, 1);

        assertThat(rig.replica.snapshot().received().get(1)).isEqualTo(3);
    }

    @Test
    void aRepeatIsNotAnsweredBeforeItsOriginalIsCommitted() {
        Observations batch = rig.reports("radar", 0, 1, 0);
        rig.submit(1, batch);
        rig.tick();
        rig.submit(2, batch);
        rig.tick();
        assertThat(rig.sent).isEmpty();

        assertThat(rig.verdicts(5, 2, 1)).containsExactly(SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(1);
    }

    @Test
    void aRecordThatLandsInALaterTermIsIgnoredAndEndsItsWorker() {
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.tick();
        rig.submit(2, rig.reports("radar", 1, 1, 0));
        rig.commitAppended(7);

        assertThat(rig.commits).isEmpty();
        assertThat(rig.sent).containsExactly(new Dropped(1, true), new Dropped(2, false));
        assertThat(rig.resigned).containsExactly(5L);
    }

    @Test
    void aRecordAfterALostOneIsIgnoredAndItsEpochIsNeverLedAgain() {
        rig.tick();
        rig.appended.clear();
        rig.submit(1, rig.reports("radar", 0, 1, 0));
        rig.tick();
        rig.commitAppended(5);
        rig.nowMs += 6_000;
        rig.tick();
        rig.replica.onLeader(5);
        rig.tick();

        assertThat(rig.commits).isEmpty();
        assertThat(rig.resigned).containsExactly(5L);
        assertThat(rig.appended).isEmpty();
    }

    @Test
    void logTimeStandsStillWhenTheClocksGoBackALittle() {
        rig.tick();
        long reached = rig.nowMs;
        rig.clockErrorMs = -4_000;
        rig.submit(1, new Observations());
        rig.verdicts(5, 1, 0);

        assertThat(rig.commits)
                .hasSizeGreaterThan(1)
                .extracting(Commit::logTime)
                .containsOnly(reached);
    }

    @Test
    void aBatchThatTakesSeveralStepsIsInDoubtOnceOneHasBegun() {
        rig.submit(1, rig.reports("radar", 0, 10_000, 0));
        rig.submit(2, rig.reports("radar", 10_000, 10, 0));
        rig.tick();
        rig.commitAppended(5);
        rig.replica.onFollower();

        assertThat(rig.appliedObservations()).isBetween(1, 9_999);
        assertThat(rig.sent).containsExactly(new Dropped(1, true), new Dropped(2, false));
    }

    @Test
    void aPauseAloneRefusesNothing() {
        rig.submit(1, rig.reports("radar", 0, 10, 0));
        rig.nowMs += 2_500;

        assertThat(rig.verdicts(5, 1, 10)).containsOnly(SAVED);
    }

    @ParameterizedTest
    @CsvSource({"1, 40, 40", "4, 8, 10"})
    void aLogThatIsSlowForItsFullLinksIsGivenFewerRecords(int ticksToCommit, int fewest, int most) {
        rig.areLinksFull = true;
        var committedAtTick = new ArrayDeque<Integer>();
        int lastSecondsRecords = 0;
        for (int tick = 0; tick < 400; tick++) {
            rig.submit(tick, rig.reports("radar", tick, 1, 0));
            rig.tick();
            if (rig.appended.size() > committedAtTick.size()) {
                committedAtTick.add(tick + ticksToCommit - 1);
                lastSecondsRecords += tick >= 360 ? 1 : 0;
            }
            while (!committedAtTick.isEmpty() && committedAtTick.element() <= tick) {
                committedAtTick.remove();
                rig.replica.onCommitted(rig.commits.size(), 5, rig.appended.remove());
            }
        }
        assertThat(lastSecondsRecords).isBetween(fewest, most);
    }

    @Test
    void refusesACheckpointOfAnotherFormat() {
        byte[] checkpoint = rig.replica.checkpoint();
        checkpoint[0] = 9;
        assertThatExceptionOfType(FormatException.class)
                .isThrownBy(() -> rig.replica.restore(checkpoint))
                .withMessageContaining("format version 9");
    }
}
