package harborwatch.stream.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.worker.ShardReplica;
import harborwatch.stream.worker.ShardRig;
import harborwatch.tracking.pipeline.Tracker;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Shard 0 checks, while shard 1 has given a cell to shard 2. */
class OwnershipCheckTest {
    private static final long LEAF = Cells.leafAt(500_000_000, 10_000_000);
    private static final long CELL = Cells.parent(LEAF, 9);
    private static final CellMap BEFORE = new CellMap(9, 3).assign(CELL, 1);
    private static final CellMap AFTER = BEFORE.assign(CELL, 2);

    private final OwnershipCheck check = new OwnershipCheck(
            0, 1, 0, new ShardContext(() -> 0, () -> 1, (_, _) -> {}, new SoleNodeDirectory(BEFORE, 3), (_, _) -> {
                throw new AssertionError("no tracker is needed");
            }));

    private CellMap own = BEFORE;

    @Test
    void oneAnswerThatClaimsItsCellIsEnoughForDoubt() {
        own = BEFORE.assign(CELL, 0);
        check.receive(new Claims(0, 2, 0, 1, false, Claims.NOT_CHECKING, BEFORE), own);
        assertThat(check.mayBeWrong()).isFalse();

        check.receive(new Claims(0, 1, 0, 1, false, Claims.NOT_CHECKING, BEFORE), own);
        assertThat(check.mayBeWrong()).isTrue();
    }

    @Test
    void aDisputeIsNotOverBecauseTheOthersCellIsOnItsWay() {
        own = BEFORE.assign(CELL, 0);
        check.receive(new Claims(0, 1, 0, 1, false, Claims.NOT_CHECKING, BEFORE), own);
        round(0, true);
        round(1, true);

        assertThat(check.mayBeWrong()).isTrue();
        assertThat(check.stateTime()).isNotEqualTo(Claims.NOT_CHECKING);
    }

    @Test
    void aCellThatArrivesBetweenTwoAnswersIsNoOrphan() {
        assertThat(round(0, true)).isNull();
        // Shard 2 answers, takes the cell and confirms it, and only then does shard 1 answer.
        assertThat(round(1, false)).isNull();
    }

    @Test
    void aCellThatNobodyHasForTwoRoundsIsTaken() {
        assertThat(round(0, false)).isNull();
        assertThat(Objects.requireNonNull(round(1, false)).corrected().ownerOf(LEAF))
                .isZero();
    }

    @Test
    void afterAnOutageNoCellIsGivenAwayUntilTheOthersHaveAnsweredOrHadTheirTime() {
        var rig = new ShardRig();
        CellMap cells = BEFORE.assign(CELL, 0);
        var context = new ShardContext(
                () -> rig.nowMs * 1_000_000,
                () -> rig.nowMs,
                (_, _) -> {},
                new SoleNodeDirectory(cells, 3),
                Tracker::new);
        var replica = new ShardReplica(new ShardConfig(0, cells, 25), rig, context, _ -> {});
        rig.replica.onLeader(1);
        rig.tick();
        rig.commitAppended(1);
        replica.restore(rig.replica.checkpoint());
        rig.nowMs += 5_000;
        replica.onLeader(2);
        replica.poll();
        replica.onCommitted(1, 2, rig.appended.remove());
        rig.nowMs += 9_000;
        replica.poll();
        assertThat(replica.moveCells(CellSet.of(CELL), 1)).isFalse();

        rig.nowMs += 1_000;
        assertThat(replica.moveCells(CellSet.of(CELL), 1)).isTrue();
    }

    private OwnershipCheck.@Nullable Correction round(long round, boolean releasing) {
        check.receive(new Claims(0, 0, round, 1, false, 1, own), own);
        check.receive(new Claims(0, 2, round, 1, false, Claims.NOT_CHECKING, BEFORE), own);
        return check.receive(new Claims(0, 1, round, 2, releasing, Claims.NOT_CHECKING, AFTER), own);
    }
}
