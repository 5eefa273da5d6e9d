package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.message.Message.Claims;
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

    private OwnershipCheck.@Nullable Correction round(long round, boolean releasing) {
        check.receive(new Claims(0, 0, round, 1, false, 1, BEFORE));
        check.receive(new Claims(0, 2, round, 1, false, Claims.NOT_CHECKING, BEFORE));
        return check.receive(new Claims(0, 1, round, 2, releasing, Claims.NOT_CHECKING, AFTER));
    }
}
