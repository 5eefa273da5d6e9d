package harborwatch.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private static final Set<Integer> VOTERS = Set.of(1, 2, 3);

    private Duration now = Duration.ZERO;
    private final Succession succession = new Succession(() -> now.toNanos());

    @Test
    void aLostNodesLogsAreSharedWhicheverIsTakenFirst() {
        lead(3, 1, 2, 2, 3, 1);
        succession.onLeader(-1, 1);
        assertThat(succession.heirs(0, 3, VOTERS)).containsExactly(1, 2);
        assertThat(succession.heirs(4, 3, VOTERS)).containsExactly(2, 1);

        succession.onLeader(4, 2);
        assertThat(succession.heirs(0, 3, VOTERS)).containsExactly(1, 2);
        succession.onLeader(0, 1);
        assertThat(succession.heirs(4, 3, VOTERS)).containsExactly(2, 1);
    }

    @Test
    void aSurvivorThatLeadsFewerGetsMore() {
        lead(1, 1, 1, 2, 3, 3);
        assertThat(succession.heirs(4, 3, VOTERS)).startsWith(2);
        assertThat(succession.heirs(5, 3, VOTERS)).startsWith(2);
    }

    @Test
    void logsThatWereTakenLongAgoCountForTheirNewLeader() {
        lead(3, 3, 3);
        succession.onLeader(1, 1);
        succession.onLeader(2, 1);
        now = now.plusSeconds(5);
        assertThat(succession.heirs(0, 3, VOTERS)).startsWith(2);
    }

    private void lead(int... nodes) {
        for (int group = 0; group < nodes.length; group++) {
            succession.onLeader(group, nodes[group]);
        }
    }
}
