package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StateFileTest {
    private static final ClusterState STATE = new ClusterState(
            7,
            Placer.found(List.of(new Member(1, "a", "http://n:1", "n:2", "n:3")), 9, new Placer.Policy(2, 5, 60_000)),
            Map.of("tokens", Map.of("hash", "grant")));

    @Test
    void aSavedStateComesBackButOnlyForItsOwner(@TempDir Path folder) throws IOException {
        new StateFile(folder, "node 1").save(STATE);

        assertThat(new StateFile(folder, "node 1").load().orElseThrow().toBytes())
                .isEqualTo(STATE.toBytes());
        assertThatThrownBy(new StateFile(folder, "node 2")::load).hasMessageContaining("data folder of node 1");
    }

    @Test
    void aDamagedFileCountsAsNone(@TempDir Path folder) throws IOException {
        var file = new StateFile(folder, "node 1");
        file.save(STATE);
        Path path = folder.resolve("cluster.state");
        byte[] whole = Files.readAllBytes(path);
        byte[] flipped = whole.clone();
        flipped[whole.length / 2] ^= 1;

        for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length / 2), new byte[0], new byte[4])) {
            Files.write(path, damaged);
            assertThat(file.load()).isEmpty();
        }
    }
}
