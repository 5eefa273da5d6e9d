package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private static final Set<Integer> VOTERS = Set.of(1, 2, 3);

    private long nowMs;
    private final Succession succession = new Succession();

    @Test
    void aLostNodesLogsAreSharedWhicheverIsTakenFirst() {
        lead(3, 1, 2, 2, 3, 1);
        succession.onLeader(-1, 1, nowMs);
        assertThat(succession.heirs(0, 3, VOTERS, nowMs)).containsExactly(1, 2);
        assertThat(succession.heirs(4, 3, VOTERS, nowMs)).containsExactly(2, 1);

        succession.onLeader(4, 2, nowMs);
        assertThat(succession.heirs(0, 3, VOTERS, nowMs)).containsExactly(1, 2);
        succession.onLeader(0, 1, nowMs);
        assertThat(succession.heirs(4, 3, VOTERS, nowMs)).containsExactly(2, 1);
    }

    @Test
    void aSurvivorThatLeadsFewerGetsMore() {
        lead(1, 1, 1, 2, 3, 3);
        assertThat(succession.heirs(4, 3, VOTERS, nowMs)).startsWith(2);
        assertThat(succession.heirs(5, 3, VOTERS, nowMs)).startsWith(2);
    }

    @Test
    void logsThatWereTakenLongAgoCountForTheirNewLeader() {
        lead(3, 3, 3);
        succession.onLeader(1, 1, nowMs);
        succession.onLeader(2, 1, nowMs);
        nowMs += 5 * 1000L;
        assertThat(succession.heirs(0, 3, VOTERS, nowMs)).startsWith(2);
    }

    private void lead(int... nodes) {
        for (int group = 0; group < nodes.length; group++) {
            succession.onLeader(group, nodes[group], nowMs);
        }
    }
}
