package harborwatch.node;

import static harborwatch.node.LocalNodes.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.control.state.Upgrade;
import harborwatch.model.Levels;
import harborwatch.model.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes, of which some claim one more level than this release has, as the next release will. */
@Timeout(120)
final class UpgradeTest {
    private static final int LEVEL = Levels.OWN.highest();
    private static final Levels NEXT = new Levels(Levels.OWN.lowest(), LEVEL + 1);

    private final LocalNodes nodes;

    UpgradeTest(@TempDir Path path) throws IOException {
        nodes = new LocalNodes(path);
    }

    @AfterEach
    void stop() throws IOException {
        nodes.close();
    }

    @Test
    void nodesRollForwardAndBackUntilTheLevelIsRaisedAndThenOnlyForward() throws Exception {
        nodes.growToThree();
        assertThat(nodes.ask(1, "/v1/cluster")).contains(level(LEVEL));

        restart(1, NEXT);
        restart(2, NEXT);
        restart(1, Levels.OWN);
        awaitRefusalFor(2, "[1, 3]");
        restart(1, NEXT);

        nodes.stop(3);
        awaitRefusalFor(1, "[3]");
        restart(3, NEXT);
        await(() -> hasSaved(3, NEXT));
        nodes.stop(3);
        await(() -> nodes.order(1, "/v1/finalize").statusCode() == 200);
        await(() -> nodes.ask(2, "/v1/cluster").contains(level(LEVEL + 1)) && nodes.post(2) == 200);
        await(() -> savedLevel(1) > LEVEL && savedLevel(2) > LEVEL);

        // It was away, and so does not know that it is too late to go back.
        nodes.start(3, Levels.OWN);
        await(() -> nodes.ask(1, "/v1/cluster").contains("the cluster is at level " + (LEVEL + 1)));
        await(() -> nodes.post(3) == 503);
        restart(3, NEXT);

        nodes.stop(2);
        byte[] before = Files.readAllBytes(stateFile(2));
        assertThatThrownBy(() -> nodes.start(2, Levels.OWN)).hasMessageContaining("is at level " + (LEVEL + 1));
        assertThat(stateFile(2)).hasBinaryContent(before);
        restart(2, NEXT);
        assertThat(nodes.fatal).isEmpty();
    }

    @Test
    void theShardsLogsKeepTheLevelThoughTheControllerAndTheStateFileAreRewound(@TempDir Path old) throws Exception {
        restart(1, NEXT);
        nodes.stop(1);
        List<String> rewound = List.of("cluster.state", "logs/group_-1");
        for (String part : rewound) {
            LocalNodes.replace(old.resolve(part), data(1).resolve(part));
        }
        restart(1, NEXT);
        await(() -> nodes.order(1, "/v1/finalize").body().contains(level(LEVEL + 1)));
        await(() -> savedLevel(1) > LEVEL && nodes.post(1) == 200);

        for (Levels levels : List.of(Levels.OWN, NEXT)) {
            nodes.stop(1);
            for (String part : rewound) {
                LocalNodes.replace(data(1).resolve(part), old.resolve(part));
            }
            nodes.reboot(1);
            nodes.start(1, levels);
            await(() -> levels.equals(NEXT)
                    ? nodes.ask(1, "/v1/cluster").contains(level(LEVEL + 1))
                    : !nodes.fatal.isEmpty());
        }
        assertThat(nodes.fatal)
                .allSatisfy(failure -> assertThat(failure).hasRootCauseInstanceOf(UnknownFormatException.class));
    }

    private void restart(int node, Levels levels) throws Exception {
        nodes.stop(node);
        nodes.start(node, levels);
        await(() -> nodes.post(node) == 200);
    }

    private void awaitRefusalFor(int asked, String behind) throws Exception {
        await(() -> nodes.ask(asked, "/v1/cluster").contains("\"highest_level\":" + NEXT.highest()));
        await(() -> {
            var reply = nodes.order(asked, "/v1/finalize");
            assertThat(reply.statusCode()).isNotEqualTo(200);
            return reply.statusCode() == 409 && reply.body().contains("nodes " + behind);
        });
    }

    private Path data(int node) throws IOException {
        return nodes.folder.config(node).data();
    }

    private Path stateFile(int node) throws IOException {
        return data(node).resolve("cluster.state");
    }

    /** It comes just before the checksum. */
    private int savedLevel(int node) throws IOException {
        byte[] file = Files.readAllBytes(stateFile(node));
        return file[file.length - Integer.BYTES - 1];
    }

    private boolean hasSaved(int node, Levels levels) throws IOException {
        var file = new StateFile(
                data(node),
                "node " + node + " of cluster " + nodes.folder.config(node).clusterId(),
                levels);
        return new Upgrade(file.open().orElseThrow())
                .membersWithout(levels.highest())
                .isEmpty();
    }

    private static String level(int level) {
        return "\"level\":" + level;
    }
}
