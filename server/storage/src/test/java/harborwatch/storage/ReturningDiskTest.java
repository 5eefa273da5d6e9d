package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.storage.disk.DurableFiles;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that was given up for lost comes back, after the others were vouched to go on without it. */
class ReturningDiskTest extends LogFixture {
    private static final Retention NO_CHECKPOINTS = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofDays(1000));

    private int holder;
    private int stale;
    private long lastOnlyOnHolder;

    @Test
    void entriesThatNoCheckpointShowsToBeCommittedAreKept() throws Exception {
        nodes.retention = NO_CHECKPOINTS;
        goOnWithoutTheHolder(5, false);
        start(holder);
        awaitComplete(1, 2, 3);
        assertKept();
    }

    @ParameterizedTest(name = "checkpoint damaged: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyFromTheLeaderOverwritesNothing(boolean damaged) throws Exception {
        goOnWithoutTheHolder(5, true);
        writeUntilCut();
        if (damaged) {
            flipMiddleByte(files(holder, "checkpoint").findAny().orElseThrow());
        }
        start(holder);
        awaitComplete(1, 2, 3);
        assertKept();
    }

    @Test
    void filesThatWereSetAsideAsDamagedOutliveTheCatchingUp() throws Exception {
        goOnWithoutTheHolder(5, true);
        flipMiddleByte(files(holder, "checkpoint").findAny().orElseThrow());
        flipByte(files(holder, "log_").findFirst().orElseThrow(), 10);
        start(holder);
        awaitComplete(1, 2, 3);
        await("the files to be settled", () -> !Files.exists(nodes.data(holder).resolve("group_0/damaged")));
        assertKept();
    }

    @Test
    void aReplicaWhoseLogHasMovedAwayMeanwhileIsKept() throws Exception {
        goOnWithoutTheHolder(5, true);
        LogServer server = nodes.start(holder);
        server.drop(GROUP, replica(stale).status().term());
        assertThat(server.groupsOnDisk()).isEmpty();
        assertKept();
    }

    @Test
    void whatWasAbandonedStaysWhenTheReplicaMovesAway() throws Exception {
        goOnWithoutTheHolder(5, true);
        restartTheHolderAfterItsStop();
        nodes.server(holder).drop(GROUP, replica(stale).status().term());
        assertThat(nodes.server(holder).groupsOnDisk()).isEmpty();
        assertKept();
    }

    @Test
    void aSecondVouchThatKnowsNothingOfTheFirstLosesNoMore() throws Exception {
        nodes.retention = NO_CHECKPOINTS;
        goOnWithoutTheHolder(0, false);
        int first = holder;
        int wiped = stale % 3 + 1;
        write(3, 100);
        awaitComplete(stale);
        lastOnlyOnHolder = written.getLast();
        stop(wiped, stale);
        DurableFiles.delete(nodes.data(wiped));
        nodes.clearMarks(wiped);
        holder = stale;
        vouchFor(first, wiped);
        written.subList(3, written.size()).clear();
        write(1, 100);

        start(holder);
        awaitComplete(1, 2, 3);
        assertKept();
    }

    @ParameterizedTest(name = "checkpointed: {0}")
    @ValueSource(booleans = {false, true})
    void aLogThatIsMadeAgainAfterAVouchOverwritesNothingOfTheFirst(boolean checkpointed) throws Exception {
        if (!checkpointed) {
            nodes.retention = NO_CHECKPOINTS;
        }
        start(1, 2, 3);
        write(5, 100);
        awaitComplete(1, 2, 3);
        await("a checkpoint", () -> !checkpointed || checkpointIndex(3) >= 0);
        stop(1, 2, 3);
        holder = 3;
        lastOnlyOnHolder = written.getLast();
        written.clear();
        for (int node : List.of(1, 2)) {
            DurableFiles.delete(nodes.data(node));
            nodes.clearMarks(node);
            startAsNew(node);
        }
        write(1, 100);

        if (checkpointed) {
            restartTheHolderAfterItsStop();
        } else {
            start(holder);
            awaitComplete(1, 2, 3);
        }
        assertKept();
    }

    /** No vouch is asked for. With no takeovers both histories would use the same terms, and with some the lost one's are higher. */
    @ParameterizedTest(name = "takeovers: {0}")
    @ValueSource(ints = {0, 3})
    void aNewerDiskThatComesBackAfterAllWentBackInTimeIsKeptAndTakesNothingAway(int takeovers) throws Exception {
        nodes.retention = NO_CHECKPOINTS;
        start(1, 2, 3);
        write(3, 100);
        cutAllPower();
        for (int node : THREE) {
            copyFolder(nodes.data(node), root.resolve("old-" + node));
        }
        start(1, 2, 3);
        for (int takeover = 0; takeover < takeovers; takeover++) {
            int leader = leader();
            stop(leader);
            write(1, 100);
            start(leader);
        }
        write(5, 100);
        lastOnlyOnHolder = written.getLast();
        cutAllPower();
        for (int node : THREE) {
            Files.move(nodes.data(node), root.resolve("new-" + node));
            Files.move(root.resolve("old-" + node), nodes.data(node));
        }
        written.subList(3, written.size()).clear();
        start(1, 2, 3);
        write(2, 100);
        awaitComplete(1, 2, 3);

        holder = leader() % 3 + 1;
        stop(holder);
        DurableFiles.delete(nodes.data(holder));
        Files.move(root.resolve("new-" + holder), nodes.data(holder));
        nodes.clearMarks(holder);
        start(holder);
        write(1, 100);
        awaitComplete(1, 2, 3);
        assertKept();
    }

    @Test
    void aNewerDiskThatComesBackDamagedIsKeptThoughNobodyVouched() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        for (int node : List.of(1, 2)) {
            stop(node);
            copyFolder(nodes.data(node), root.resolve("old-" + node));
            start(node);
        }
        write(5, 100);
        holder = 3;
        lastOnlyOnHolder = written.getLast();
        await("a checkpoint", () -> checkpointIndex(holder) >= 0);
        cutAllPower();
        for (int node : List.of(1, 2)) {
            DurableFiles.delete(nodes.data(node));
            Files.move(root.resolve("old-" + node), nodes.data(node));
        }
        written.subList(3, written.size()).clear();
        flipMiddleByte(files(holder, "checkpoint").findAny().orElseThrow());
        flipByte(files(holder, "log_").findFirst().orElseThrow(), 10);

        start(1, 2, 3);
        awaitComplete(1, 2, 3);
        await("the files to be settled", () -> !Files.exists(nodes.data(holder).resolve("group_0/damaged")));

        assertKept();
    }

    @Test
    void aPowerCutKeepsNoTornTailAndIsNotTakenForAVouch() throws Exception {
        nodes.retention = NO_CHECKPOINTS;
        start(1, 2, 3);
        write(3, 100);
        long before = replica(leader()).status().term();
        cutAllPower();
        Files.write(files(2, "log_").findFirst().orElseThrow(), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        await("the files to be settled", () -> !Files.exists(nodes.data(2).resolve("group_0/damaged")));

        assertThat(files(2, "").map(Path::toString)).noneMatch(file -> file.contains("abandoned"));
        assertThat(ReplicatedLog.hasUnsafeRecoveryBetween(
                        before, replica(2).status().term()))
                .isFalse();
    }

    @Test
    void theMachineCanTellAVouchAlsoAfterAPowerCut() throws Exception {
        goOnWithoutTheHolder(0, false);
        start(holder);
        cutAllPower();
        start(1, 2, 3);

        assertThat(ReplicatedLog.hasUnsafeRecoveryBetween(
                        1, replica(leader()).status().term()))
                .isTrue();
    }

    @Test
    void aDiskThatHoldsNothingMoreThanTheOthersIsNotKept() throws Exception {
        goOnWithoutTheHolder(0, true);
        writeUntilCut();
        start(holder);
        awaitComplete(1, 2, 3);
        nodes.server(holder).drop(GROUP, replica(stale).status().term());
        assertThat(files(holder, "")).containsExactly(nodes.data(holder).resolve("lock"));
    }

    @Test
    void aPlainRestartBeforeTheFirstCheckpointSetsNothingAside() throws Exception {
        nodes.retention = NO_CHECKPOINTS;
        start(1, List.of(1));
        write(3, 100);
        stop(1);
        start(1, List.of(1));
        awaitComplete(1);
        assertThat(files(1, "").map(Path::toString)).noneMatch(file -> file.matches(".*/(damaged|abandoned)/.*"));
    }

    private void goOnWithoutTheHolder(int entriesOnlyThere, boolean checkpointed) throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        holder = leader();
        stale = holder % 3 + 1;
        int wiped = stale % 3 + 1;
        stop(stale);
        List<Long> kept = List.copyOf(written);
        write(entriesOnlyThere, 100);
        lastOnlyOnHolder = written.getLast();
        long last = replica(holder).status().commitIndex();
        await("a checkpoint of everything", () -> !checkpointed || checkpointIndex(holder) >= last);
        nodes.network.filter = (_, _, _) -> true;
        stop(wiped, holder);
        nodes.network.filter = (_, _, _) -> false;
        DurableFiles.delete(nodes.data(wiped));
        for (int node : THREE) {
            nodes.clearMarks(node);
        }
        vouchFor(stale, wiped);
        written.retainAll(kept);
        write(1, 100);
    }

    private void cutAllPower() throws Exception {
        awaitComplete(1, 2, 3);
        nodes.network.filter = (_, _, _) -> true;
        stop(1, 2, 3);
        nodes.network.filter = (_, _, _) -> false;
        for (int node : THREE) {
            nodes.clearMarks(node);
        }
    }

    private void vouchFor(int one, int other) throws Exception {
        start(one, other);
        await("a leader", () -> {
            nodes.server(one).recoverUnsafely();
            nodes.server(other).recoverUnsafely();
            return currentLeader().isPresent();
        });
    }

    private void restartTheHolderAfterItsStop() throws Exception {
        start(holder);
        await("its stop", () -> nodes.fatal.removeIf(why -> why.toString().contains("after a vouch")));
        stop(holder);
        start(holder);
        awaitComplete(1, 2, 3);
    }

    private void assertKept() throws IOException {
        String entry = new String(Ledger.entry(lastOnlyOnHolder, 100).array(), StandardCharsets.ISO_8859_1);
        assertThat(files(holder, "log_").filter(file -> file.toString().contains("abandoned")))
                .anySatisfy(file ->
                        assertThat(file).content(StandardCharsets.ISO_8859_1).contains(entry));
    }
}
