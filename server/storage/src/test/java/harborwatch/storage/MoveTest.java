package harborwatch.storage;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MoveTest extends LogFixture {
    @Test
    void membersChangeOneAtATime() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        start(4, THREE);

        // Node 5 never runs, so the move gets no further than its first step.
        await("a step that adds only node 4", () -> {
            Replica<Ledger> leader = replica(leader());
            var _ = leader.setMembers(List.of(1, 4, 5));
            return Set.copyOf(leader.status().members()).equals(Set.of(1, 2, 3, 4));
        });
    }

    @Test
    void aMemberThatMissedAMoveStillHelpsToElectALeader() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        int leader = leader();
        int absent = leader % 3 + 1;
        int leaving = absent % 3 + 1;
        List<Integer> target = List.of(leader, absent, 4);
        stop(absent);
        start(4, THREE);

        var move = replica(leader).setMembers(target).handle((_, failure) -> failure == null);
        if (move.join()) {
            stop(leaving);
        }
        write(1, 100);
        awaitComplete(4);
        stop(leader);
        start(absent, target);

        write(1, 100);
        awaitComplete(absent, 4);
    }
}
