package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.cluster.ClusterStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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

    private static ClusterStatus.Node node(int id, boolean up, @Nullable String waiting) {
        return new ClusterStatus.Node(id, up, "", "", "active", 0, waiting, null, null, null);
    }
}
