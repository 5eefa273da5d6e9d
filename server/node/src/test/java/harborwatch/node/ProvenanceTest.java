package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.link.Origin;
import harborwatch.node.link.Origin.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ProvenanceTest {
    private static final long LATER_MS = 60_000;

    private final Path path;
    private ClusterFolder folder;

    ProvenanceTest(@TempDir Path path) throws IOException {
        this.path = path;
        folder = create("coast");
    }

    @Test
    void nodeOneFoundsOnceAllFoundersAreHeardToBeBlankAndTheOthersTakeItsId() throws IOException {
        Provenance first = start(1, false);
        first.step(false, Map.of(), _ -> true, 100);
        first.step(false, Map.of(), node -> node == 2, LATER_MS);
        assertThat(first.origin().isBlank()).isTrue();
        assertThat(first.waiting()).contains("nodes [3]");

        first.step(false, Map.of(), _ -> true, LATER_MS);
        Map<Integer, Origin> heard = Map.of(1, first.origin());
        Provenance second = start(2, false);
        second.step(false, heard, _ -> true, LATER_MS);

        assertThat(second.origin().founding())
                .isNotEmpty()
                .isEqualTo(first.origin().founding());
        assertThat(List.of(first, second, start(1, false), start(2, false))).allMatch(node -> node.isFounding(heard));
    }

    @Test
    void foundersThatHaveBecomeAMinorityFoundNothingWithTheFoldersFiles() throws IOException {
        for (int node = 4; node <= 7; node++) {
            folder.add(Host.LOCAL, 0);
        }
        Provenance first = start(1, false);
        first.step(false, Map.of(), Set.of(2, 3)::contains, LATER_MS);

        assertThat(first.origin().isBlank()).isTrue();
    }

    @Test
    void anyNodesNoteStopsASecondFoundingEvenIfItIsDamagedButNotAnotherClusters() throws IOException {
        start(2, true).step(true, Map.of(), _ -> true, 0);
        Files.delete(folder.config(2).data().resolve("founding"));
        Path note = folder.config(2).foundedFile();
        ClusterFolder other = create("other");
        Files.copy(note, other.config(2).foundedFile());
        for (int round = 0; round < 2; round++) {
            Provenance first = start(1, false);
            first.step(false, Map.of(2, start(2, false).origin()), _ -> true, LATER_MS);
            assertThat(first.origin().isBlank()).isTrue();
            Files.writeString(note, "damaged");
        }

        folder = other;
        assertThat(start(2, false).origin()).isEqualTo(Origin.NONE);
    }

    @Test
    void dataOfEarlierReleasesGetsOneIdOnEveryNodeWhichABlankNodeTakes() throws IOException {
        Origin upgraded = start(2, true).origin();
        assertThat(upgraded.isBlank()).isFalse();
        assertThat(start(3, true).origin()).isEqualTo(upgraded);

        Provenance blank = start(1, false);
        blank.step(false, Map.of(2, upgraded), _ -> true, LATER_MS);
        assertThat(blank.origin().founding()).isEqualTo(upgraded.founding());
        assertThat(blank.isFounding(Map.of(2, upgraded))).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNKNOWN", "FOUNDED"})
    void aFounderThatLostItsDiskGoesOnFoundingOnlyIfNobodySawTheFoundingCommitted(Stage thirds) throws IOException {
        Map<Integer, Origin> heard = Map.of(2, new Origin("drawn", Stage.UNKNOWN), 3, new Origin("drawn", thirds));
        Provenance first = start(1, false);
        first.step(false, Map.of(2, new Origin("drawn", Stage.UNKNOWN)), _ -> false, LATER_MS);
        first.step(false, Map.of(2, new Origin("drawn", Stage.UNKNOWN)), node -> node == 2, LATER_MS);
        assertThat(first.isFounding(heard)).isFalse();

        first.step(false, heard, _ -> true, LATER_MS);
        assertThat(first.origin().founding()).isEqualTo("drawn");
        assertThat(first.isFounding(heard)).isEqualTo(thirds == Stage.UNKNOWN);
    }

    @Test
    void aDamagedIdIsTakenFromTheNote() throws IOException {
        var real = new Origin("real", Stage.FOUNDED);
        Provenance node = start(2, false);
        node.step(false, Map.of(3, real), _ -> true, 0);
        node.step(true, Map.of(3, real), _ -> true, 0);
        Files.writeString(folder.config(2).data().resolve("founding"), "damaged");

        assertThat(start(2, true).origin()).isEqualTo(real);
    }

    private ClusterFolder create(String name) throws IOException {
        return ClusterFolder.create(path.resolve(name), Collections.nCopies(3, Host.LOCAL), 8400, Map.of());
    }

    private Provenance start(int node, boolean hasData) throws IOException {
        Files.createDirectories(folder.config(node).data());
        return new Provenance(folder.config(node), hasData, 0);
    }
}
