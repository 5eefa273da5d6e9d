package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.cluster.ClusterStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminTest {
    @Test
    void aDrainNamesTheOtherNodesThatItMayBeWaitingFor() {
        var status = new ClusterStatus(
                1,
                List.of(
                        node(1, true, null),
                        node(2, true, "its disk is full"),
                        node(3, false, null),
                        node(4, false, null)),
                List.of(),
                List.of(),
                new ClusterStatus.Controller(1, true, List.of(), null),
                1);

        assertThat(Admin.hindrances(status, 4))
                .satisfiesExactly(
                        said -> assertThat(said).startsWith("node 2 is waiting"),
                        said -> assertThat(said).startsWith("node 3 is down"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "shard 4: its disk is new: it must catch up to entry 618 | 0",
                "shard 4: checking its disk (and 1 more) | 0",
                "shard 0: its disk is new: it must hear from nodes [1, 3, 4] what it may have missed (and 1 more) | 0",
                "shard 4: its disk is new: it must catch up to entry 618, which no running replica has; start nodes [3] | 1"
            })
    void aNodeThatIsOnlyTakingACopyIsNoHindrance(String waiting, int said) {
        var controller = new ClusterStatus.Controller(1, true, List.of(), null);
        var status = new ClusterStatus(1, List.of(node(1, true, waiting)), List.of(), List.of(), controller, 1);

        assertThat(Admin.hindrances(status, 4)).hasSize(said);
    }

    private static ClusterStatus.Node node(int id, boolean up, @Nullable String waiting) {
        return new ClusterStatus.Node(id, up, "", "", "active", 0, waiting, null, null, null);
    }
}
