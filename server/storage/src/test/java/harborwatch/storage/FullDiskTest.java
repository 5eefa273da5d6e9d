package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Message;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullDiskTest extends LogFixture {
    private static final long NEARLY_FULL = 700 << 20;
    private static final long ONLY_THE_RESERVE = 400 << 20;

    @BeforeEach
    void startOnDisksThatCanFill() throws Exception {
        THREE.forEach(nodes::giveFaultyDisk);
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    @Test
    void aLeaderIsToldToRefuseLoadWhileAMajorityIsNearlyFull() throws Exception {
        int leader = leader();
        int follower = leader % 3 + 1;
        nodes.disk(follower).freeBytes = NEARLY_FULL;
        nodes.disk(follower % 3 + 1).freeBytes = NEARLY_FULL;
        await("the warning", () -> !ask(leader(), Ledger::hasRoom));
        write(1, 100);

        nodes.disk(follower).freeBytes = FaultyDisk.TOTAL_BYTES;
        await("its end", () -> ask(leader(), Ledger::hasRoom));
    }

    @Test
    void aReplicaLeavesItsReserveAloneAndCatchesUpOnceThereIsRoom() throws Exception {
        int full = leader();
        nodes.disk(full).freeBytes = ONLY_THE_RESERVE;
        await("another leader", () -> leader() != full);
        await("the reason", () -> replica(full).status().gate().equals("its disk is full"));
        write(3, 100);
        assertThat(nodes.disk(full).holds(Ledger.entry(written.getLast(), 100))).isFalse();
        assertThat(this.<Boolean>ask(leader(), Ledger::hasRoom)).isTrue();

        nodes.disk(full).freeBytes = FaultyDisk.TOTAL_BYTES;
        awaitComplete(1, 2, 3);
    }

    @Test
    void aReplicaThatKeepsAskingForACopyThatItHasNoRoomForCostsEachPeerOne() throws Exception {
        stop(3);
        writeUntilCut();
        nodes.disk(3).freeBytes = ONLY_THE_RESERVE;
        start(3);
        await("a copy", () -> exportsOn(1) > 0 && exportsOn(2) > 0);
        Thread.sleep(3000);
        assertThat(exportsOn(1) + exportsOn(2)).isEqualTo(2);

        nodes.disk(3).freeBytes = FaultyDisk.TOTAL_BYTES;
        awaitComplete(3);
    }

    private long exportsOn(int node) throws IOException {
        Path outgoing = nodes.data(node).resolve("group_" + GROUP).resolve("outgoing");
        return Files.exists(outgoing)
                ? DurableFiles.list(outgoing).stream()
                        .filter(export -> Files.exists(export.resolve("checkpoint")))
                        .count()
                : 0;
    }

    @Test
    void aLeaderWhoseStoreCannotBeWrittenHandsOverAndLaterCatchesUp() throws Exception {
        int stuck = leader();
        // Until its machine waits, a slow moment must not give the lead to another.
        nodes.network.filter = (from, _, message) ->
                from != stuck && (message instanceof Message.PreVoteRequest || message instanceof Message.VoteRequest);
        // A flush that failed before the next write would make that write wait, and its machine answer nothing.
        long last = replica(stuck).status().commitIndex();
        await("a checkpoint of everything", () -> checkpointIndex(stuck) >= last);
        Path store = nodes.data(stuck).resolve("group_" + GROUP).resolve("store");
        Path away = Files.move(store, nodes.data(stuck).resolve("away"));
        Path back = nodes.data(stuck).resolve("back");
        Files.createSymbolicLink(store, back);
        write(1, 100);
        await("a failed flush", () -> replica(stuck).status().gate().startsWith("its checkpoint failed"));

        written.add(1_000L);
        await("the append", () -> ask(stuck, ledger -> ledger.append(1_000, 100)));
        nodes.network.filter = (_, _, _) -> false;
        await("a handover", () -> !replica(stuck).status().leads());

        // In one step, since the store keeps trying its folder.
        Files.move(away, back);
        awaitComplete(1, 2, 3);
    }

    @Test
    void aNearlyFullReplicaSaysSoAndTakesNoCopies() throws Exception {
        nodes.disk(2).freeBytes = NEARLY_FULL;
        await("the reason", () -> replica(2).status().gate().equals("its disk is nearly full"));
        assertThat(nodes.server(2).hasRoom()).isFalse();
    }
}
