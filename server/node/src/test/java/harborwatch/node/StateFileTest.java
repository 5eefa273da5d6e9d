package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Member;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import harborwatch.storage.disk.DurableFiles;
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
            Placer.found(List.of(new Member(1, "a", "http://n:1", "n:2")), 9, new Placer.Policy(2, 5, 60_000)),
            Map.of("tokens", Map.of("hash", "grant")));

    @Test
    void aSavedStateComesBackButOnlyForItsOwner(@TempDir Path folder) throws IOException {
        new StateFile(folder, "node 1", Levels.OWN).save(STATE);

        assertThat(new StateFile(folder, "node 1", Levels.OWN)
                        .open()
                        .orElseThrow()
                        .toBytes())
                .isEqualTo(STATE.toBytes());
        assertThatThrownBy(new StateFile(folder, "node 2", Levels.OWN)::open)
                .hasMessageContaining("data folder of node 1");
    }

    /** Releases up to 0.5.0 stop at a file with a sound checksum whose first byte is not 1. */
    @Test
    void aFolderIsClosedToEarlierReleasesAsSoonAsItIsOpened(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("cluster.state");
        assertThat(new StateFile(folder, "node 1", Levels.OWN).open()).isEmpty();
        assertThat(Files.readAllBytes(path)).startsWith(6);

        Files.write(path, sealed(new ByteWriter().putByte(1).putString("node 1").putBlob(STATE.toBytes())));
        for (int start = 0; start < 2; start++) {
            assertThat(new StateFile(folder, "node 1", Levels.OWN)
                            .open()
                            .orElseThrow()
                            .toBytes())
                    .isEqualTo(STATE.toBytes());
            assertThat(Files.readAllBytes(path)).startsWith(6);
        }
    }

    @Test
    void aFolderThatWasNeverFinalizedIsRaisedToTheLowestLevelOfThisRelease(@TempDir Path folder) throws IOException {
        var unfinalized = new Levels(Levels.FIRST, Levels.SECOND);
        new StateFile(folder, "node 1", unfinalized).save(STATE);
        var file = new StateFile(folder, "node 1", Levels.OWN);

        assertThat(file.open().orElseThrow().toBytes()).isEqualTo(STATE.toBytes());
        assertThat(file.level().get()).isEqualTo(Levels.THIRD);
        assertThatThrownBy(new StateFile(folder, "node 1", unfinalized)::open).hasMessageContaining("is at level 3");
    }

    @Test
    void aLaterReleasesFolderIsRefusedByNameAndLeftAlone(@TempDir Path folder) throws IOException {
        byte[] later = sealed(new ByteWriter().putByte(7).putString("9.1.0").putLong(-1));
        Path path = Files.write(folder.resolve("cluster.state"), later);

        assertThatThrownBy(new StateFile(folder, "node 1", Levels.OWN)::open)
                .hasMessageContaining("written by Harbor Watch 9.1.0");
        assertThat(path).hasBinaryContent(later);
    }

    private static byte[] sealed(ByteWriter content) {
        return content.putInt(DurableFiles.checksum(content.view())).toBytes();
    }

    @Test
    void aDamagedFileCountsAsNone(@TempDir Path folder) throws IOException {
        var file = new StateFile(folder, "node 1", Levels.OWN);
        file.save(STATE);
        Path path = folder.resolve("cluster.state");
        byte[] whole = Files.readAllBytes(path);
        byte[] flipped = whole.clone();
        flipped[whole.length / 2] ^= 1;

        for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length / 2), new byte[0], new byte[4])) {
            Files.write(path, damaged);
            assertThat(file.open()).isEmpty();
        }
    }
}
