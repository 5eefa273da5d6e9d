package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.KeptFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BadDiskTest extends LogFixture {
    /** Only nodes 1 and 2 have the last entries. Node 2 forgets them, and node 1 is down. */
    @ParameterizedTest(name = "{0} disk, rebooted: {1}")
    @CsvSource({"old,true", "old,false", "empty,true", "empty,false"})
    void aReplicaThatForgotElectsNoLeaderThatLacksItsEntries(String disk, boolean rebooted) throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        stop(2, 3);
        copyFolder(nodes.data(2), root.resolve("old"));
        start(2);
        write(3, 100);
        stop(1, 2);
        DurableFiles.delete(nodes.data(2));
        if (disk.equals("old")) {
            copyFolder(root.resolve("old"), nodes.data(2));
        }
        if (rebooted) {
            nodes.clearMarks(2);
        }

        start(2, 3);
        Thread.sleep(2500);
        assertThat(currentLeader()).isEmpty();
        assertThat(replica(2).status().gate()).contains(rebooted ? "must hear from nodes [1]" : "must catch up");

        start(1);
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    /** Only nodes 1, 2 and 3 have the last entries. Nodes 1 and 2 forget them, and node 3 is down. */
    @Test
    void twoOldDisksOfFiveAreNoWitnessesForEachOther() throws Exception {
        startOfFive(1, 2, 3, 4, 5);
        write(3, 100);
        awaitComplete(1, 2, 3, 4, 5);
        stop(4, 5, 1, 2);
        copyFolder(nodes.data(1), root.resolve("old-1"));
        copyFolder(nodes.data(2), root.resolve("old-2"));
        startOfFive(1, 2);
        write(3, 100);
        stop(3, 1, 2);
        for (int node : List.of(1, 2)) {
            DurableFiles.delete(nodes.data(node));
            copyFolder(root.resolve("old-" + node), nodes.data(node));
            nodes.clearMarks(node);
        }

        startOfFive(4, 5, 1, 2);
        Thread.sleep(2500);
        assertThat(currentLeader()).isEmpty();
        assertThat(replica(1).status().gate()).contains("must hear from nodes [3]");

        startOfFive(3);
        write(1, 100);
        awaitComplete(1, 2, 3, 4, 5);
    }

    @Test
    void oneOfFiveRebootsBesideADeadPeer() throws Exception {
        startOfFive(1, 2, 3, 4, 5);
        write(3, 100);
        awaitComplete(1, 2, 3, 4, 5);
        stop(5, 4);
        nodes.clearMarks(4);

        startOfFive(4);
        write(1, 100);
        awaitComplete(1, 2, 3, 4);
    }

    private void startOfFive(int... which) throws IOException {
        for (int node : which) {
            start(node, List.of(1, 2, 3, 4, 5));
        }
    }

    @ParameterizedTest(name = "rebooted: {0}")
    @ValueSource(booleans = {true, false})
    void theWipedFounderOfALogThatHasGrownDoesNotFoundItAgain(boolean rebooted) throws Exception {
        start(1, List.of(1));
        write(3, 100);
        start(2, List.of(1));
        start(3, List.of(1));
        setMembers(THREE);
        stop(1);
        write(1, 100);
        DurableFiles.delete(nodes.data(1));
        if (rebooted) {
            nodes.clearMarks(1);
        }

        start(1, List.of(1));
        awaitComplete(1, 2, 3);
    }

    /** The first two know from their marks that they had entries, and must still pass for blank when the third asks. */
    @Test
    void aLogThatIsWipedEverywhereWithoutARebootStartsAgainEmpty() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        stop(1, 2, 3);
        for (int node : THREE) {
            DurableFiles.delete(nodes.data(node));
        }

        start(1, 2);
        Thread.sleep(2500);
        assertThat(currentLeader()).isEmpty();
        assertThat(replica(1).status().gate()).contains("must catch up", "start nodes [3]", "new cluster");

        start(3);
        written.clear();
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    @Test
    void entriesThatNoReplicaHasAnyMoreAreGivenUpOnlyOnTheOperatorsWord() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        stop(3);
        List<Long> onNode3 = List.copyOf(written);
        write(20, 100);
        stop(1, 2);
        DurableFiles.delete(nodes.data(1));
        DurableFiles.delete(nodes.data(2));

        start(1, 2, 3);
        await("the reason", () -> replica(1).status().gate().contains("no replica has entry"));
        Thread.sleep(2500);
        assertThat(currentLeader()).isEmpty();

        nodes.server(1).recoverUnsafely();
        nodes.server(2).recoverUnsafely();
        written.retainAll(onNode3);
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    @Test
    void aReplicaThatReturnsWithWhatWasVouchedAwayKeepsItAsideAndJoinsTheOthers() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        int holder = leader();
        int stale = holder % 3 + 1;
        int wiped = stale % 3 + 1;
        stop(stale);
        List<Long> kept = List.copyOf(written);
        write(20, 100);
        long last = replica(holder).status().commitIndex();
        await("a checkpoint of everything", () -> checkpointIndex(holder) >= last);
        nodes.network.filter = (_, _, _) -> true;
        stop(wiped, holder);
        nodes.network.filter = (_, _, _) -> false;
        DurableFiles.delete(nodes.data(wiped));
        start(stale, wiped);
        await("a leader", () -> {
            nodes.server(wiped).recoverUnsafely();
            return currentLeader().isPresent();
        });
        written.retainAll(kept);
        write(1, 100);

        start(holder);
        await("its stop", () -> nodes.fatal.removeIf(why -> why.toString().contains("after a vouch")));
        stop(holder);
        start(holder);

        awaitComplete(1, 2, 3);
        assertThat(files(holder, "checkpoint")).anyMatch(file -> file.toString().contains("abandoned"));
    }

    @Test
    void anEmptyReplicaThatKnowsItsTargetVotesForACompleteLog() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        stop(3, 2);
        await("node 1 to stop leading", () -> !replica(1).status().leads());
        DurableFiles.delete(nodes.data(2));

        start(2);
        write(1, 100);
        awaitComplete(1, 2);
    }

    @Test
    void aLeaderWithOnlyACheckpointRebuildsTheFollowerThatItNeedsToCommit() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        long last = replica(leader()).read(0, Integer.MAX_VALUE).getLast().index();
        await("a checkpoint of everything", () -> checkpointIndex(1) >= last);
        stop(3, 2, 1);
        for (Path file : files(1, "log_").toList()) {
            Files.delete(file);
        }
        DurableFiles.delete(nodes.data(2));

        start(1, 2);
        await("a leader", () -> {
            // Elections while the nodes stopped may have left marks beyond the last entry.
            nodes.server(1).recoverUnsafely();
            nodes.server(2).recoverUnsafely();
            return currentLeader().isPresent();
        });
        write(1, 100);
        awaitComplete(1, 2);
    }

    /** A node that stops between two files has none in progress. */
    private Path lastLogFile(int node) throws IOException {
        return files(node, "log_")
                .max(Comparator.comparingLong(
                        file -> Long.parseLong(file.getFileName().toString().replaceAll("^\\D+|-.*", ""))))
                .orElseThrow();
    }

    @Test
    void besideADeadPeerARestartCarriesOnButARebootNeedsTheOperator() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        stop(3, 2);
        start(2);
        write(1, 100);

        stop(2);
        nodes.clearMarks(2);
        start(2);
        await("the reason", () -> replica(2).status().gate().contains("must hear from nodes [3]"));
        assertThat(nodes.server(2).recoverUnsafely()).containsExactly(GROUP);
        write(1, 100);
        awaitComplete(1, 2);
    }

    @Test
    void aPowerCutThatTearsEveryTailLosesNothing() throws Exception {
        start(1, 2, 3);
        write(5, 1000);
        awaitComplete(1, 2, 3);
        stop(1, 2, 3);
        for (int node : THREE) {
            nodes.clearMarks(node);
            try (RandomAccessFile tail = new RandomAccessFile(lastLogFile(node).toFile(), "rw")) {
                tail.seek(tail.length());
                tail.write(Ledger.entry(-node, 300 * node).array());
            }
        }
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_", "checkpoint", "MANIFEST"})
    void aFlippedByteFoundAtStartIsRepaired(String file) throws Exception {
        start(1, 2, 3);
        writeUntilCut();
        stop(2);
        nodes.clearMarks(2);
        for (Path path : files(2, file).toList()) {
            flipMiddleByte(path);
        }
        start(2);
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    @Test
    void aFlippedByteInTheStoreFailsTheScanThatFindsItAndIsRepaired() throws Exception {
        start(1, 2, 3);
        writeUntilCut();
        awaitComplete(1);
        stop(1);
        flipMiddleByte(largestStoreFile(1));
        start(1);
        awaitComplete(1);
        assertThat(this.<Integer>ask(1, ledger -> ledger.restores)).isPositive();
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    @Test
    void aDamagedStoreWithTheNewestCheckpointHoldsUpNobodyAfterAPowerCut() throws Exception {
        start(1);
        nodes.retention = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofDays(1000));
        start(2, 3);
        write(5, 100_000);
        // A scan of node 1 would leave its sound blocks in this process's cache, which outlives the stop.
        awaitComplete(2, 3);
        await("all entries on node 1", () -> ask(1, ledger -> ledger.numbers.equals(written)));
        await("a checkpoint", () -> checkpointIndex(1) == replica(1).status().commitIndex());
        stop(1, 2, 3);
        for (int node : THREE) {
            nodes.clearMarks(node);
        }
        flipMiddleByte(largestStoreFile(1));

        start(1);
        await(
                "the damage to show",
                () -> replica(1)
                        .ask(_ -> true)
                        .handle((_, failure) -> failure != null)
                        .join());
        // The keeper looks at its store ten times a second.
        Thread.sleep(500);
        start(2, 3);

        await("a leader", () -> replica(2).status().leader() != 0);
        write(1, 100);
        awaitComplete(1, 2, 3);
    }

    private Path largestStoreFile(int node) throws IOException {
        return files(node, ".sst")
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
    }

    @Test
    void aCheckpointFromALaterVersionIsRefusedAndLeftAlone() throws Exception {
        byte[] later = ByteBuffer.allocate(1 + Integer.BYTES).put((byte) 4).array();
        CRC32C checksum = new CRC32C();
        checksum.update(later, 0, 1);
        ByteBuffer.wrap(later).putInt(1, (int) checksum.getValue());
        Path file =
                Files.createDirectories(nodes.data(1).resolve("group_" + GROUP)).resolve("checkpoint");
        Files.write(file, later);

        assertThatThrownBy(() -> start(1)).hasMessageContainingAll("checkpoint", "version");
        assertThat(file).hasBinaryContent(later);
    }

    @Test
    void theOnlyReplicaStopsAndSaysWhyWhenItIsDamaged() throws Exception {
        start(1, List.of(1));
        writeUntilCut();
        stop(1);
        flipMiddleByte(files(1, "checkpoint").toList().getFirst());

        start(1, List.of(1));
        await("the reason", () -> replica(1).status().gate().contains("the checkpoint does not match its checksum"));
        Thread.sleep(2500);
        assertThat(currentLeader()).isEmpty();
        assertThat(files(1, "checkpoint")).singleElement().asString().contains("damaged");
        assertThatThrownBy(() -> replica(1).read(0, 1)).isInstanceOf(IOException.class);

        assertThat(files(1, "log_")).isNotEmpty();

        written.clear();
        nodes.server(1).recoverUnsafely();
        write(1, 100);
        awaitComplete(1);
        assertThat(files(1, ".sst"))
                .as("what no peer had")
                .anyMatch(file -> file.toString().contains("abandoned"));
    }

    /** The file's name promises no entries, and the reboot has cleared the mark. */
    @ParameterizedTest(name = "{0} bytes before the end")
    @ValueSource(ints = {10_000, 500})
    void aFlippedBitInTheOpenFileIsNoTornTail(int back) throws Exception {
        writeAloneWithoutACheckpointAndReboot();
        flipByte(lastLogFile(1), writtenSize(lastLogFile(1)) - back);
        byte[] damaged = Files.readAllBytes(lastLogFile(1));
        start(1, List.of(1));

        await("the reason", () -> replica(1).status().gate().contains("its log is damaged after entry"));
        assertThat(currentLeader()).isEmpty();
        nodes.server(1).recoverUnsafely();
        awaitAbandoned();
        assertThat(files(1, "log_").filter(file -> file.toString().contains("abandoned")))
                .singleElement()
                .satisfies(file -> assertThat(file).hasBinaryContent(damaged));
    }

    @Test
    void theOnlyReplicaGoesOnAfterATornWriteAndKeepsTheFile() throws Exception {
        writeAloneWithoutACheckpointAndReboot();
        // The power fails before the last write is fsynced, and so before its receipt.
        start(1, List.of(1));
        write(1, 3000);
        Path receipt = files(1, "receipt").findAny().orElseThrow();
        byte[] earlier = Files.readAllBytes(receipt);
        write(1, 3000);
        stop(1);
        nodes.clearMarks(1);
        Files.write(receipt, earlier);
        blankSector(1000);
        written.removeLast();
        start(1, List.of(1));

        awaitComplete(1);
        awaitAbandoned();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a sector", "its end", "the file"})
    void theOnlyReplicaNoticesThatItsLastConfirmedWriteIsLost(String lost) throws Exception {
        writeAloneWithoutACheckpointAndReboot();
        Path file = lastLogFile(1);
        switch (lost) {
            case "a sector" -> blankSector(1000);
            case "its end" -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), writtenSize(file) - 10_000));
            default -> Files.delete(file);
        }
        start(1, List.of(1));
        await(
                "the reason or a leader",
                () -> replica(1).status().gate().contains("vouch")
                        || currentLeader().isPresent());
        assertThat(currentLeader()).isEmpty();
        assertThat(replica(1).status().gate()).contains("its log is damaged after entry");

        nodes.server(1).recoverUnsafely();
        leader();
        stop(1);
        nodes.clearMarks(1);
        start(1, List.of(1));
        write(1, 100);
    }

    @Test
    void aReceiptThatIsLostCostsNothing() throws Exception {
        writeAloneWithoutACheckpointAndReboot();
        flipByte(files(1, "receipt").findAny().orElseThrow(), 0);
        start(1, List.of(1));
        write(1, 100);
        awaitComplete(1);
    }

    @Test
    void theOnlyReplicaKeepsNoCopyOfAWriteThatItSawFail() throws Exception {
        nodes.giveFaultyDisk(1);
        start(1, List.of(1));
        write(1, 100);
        nodes.disk(1).fillsAmidAWrite = true;
        write(1, 30_000);

        awaitComplete(1);
        assertThat(nodes.disk(1).fillsAmidAWrite).isFalse();
        assertThat(files(1, "").map(Path::toString)).noneMatch(file -> file.matches(".*/(damaged|abandoned)/.*"));
    }

    private void awaitAbandoned() throws Exception {
        await(
                "a file that is kept",
                () -> files(1, "log_").anyMatch(file -> file.toString().contains("abandoned")));
    }

    /** A lost sector looks like one that was never written, but the entries behind it were written later. */
    @Test
    void aBlankSectorAmidTheOpenFileIsNoTornTail() throws Exception {
        writeAloneWithoutACheckpointAndReboot();
        blankSector(10_000);
        start(1, List.of(1));

        await("the reason", () -> replica(1).status().gate().contains("its log is damaged after entry"));
        assertThat(replica(1).status().gate()).startsWith("the files in damaged/ may hold what is missing");
    }

    private void blankSector(int bytesBeforeTheEnd) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(lastLogFile(1).toFile(), "rw")) {
            file.seek((writtenSize(lastLogFile(1)) - bytesBeforeTheEnd) & -512);
            file.write(new byte[512]);
        }
    }

    private void writeAloneWithoutACheckpointAndReboot() throws Exception {
        nodes.retention = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofDays(1000));
        start(1, List.of(1));
        write(20, 3000);
        stop(1);
        nodes.clearMarks(1);
    }

    @Test
    void aStoreThatCannotBeOpenedForNowIsLeftAlone() throws Exception {
        start(1, List.of(1));
        writeUntilCut();
        stop(1);
        try (var otherUser = new ReplicaFolder(nodes.data(1).resolve("group_" + GROUP), GROUP)) {
            otherUser.open();
            assertThatThrownBy(() -> start(1, List.of(1))).hasMessageContaining("lock");
            nodes.stop(1);
        }

        start(1, List.of(1));
        awaitComplete(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST", "checkpoint"})
    void theOnlyReplicaDeletesNothingWhenOneFileIsLost(String lost) throws Exception {
        start(1, List.of(1));
        writeUntilCut();
        stop(1);
        List<Path> data = Stream.concat(files(1, ".sst"), files(1, "log_"))
                .map(Path::getFileName)
                .toList();
        for (Path file : files(1, lost).toList()) {
            Files.delete(file);
        }

        start(1, List.of(1));
        await("the reason", () -> replica(1).status().gate().contains("no replica has entry"));
        assertThat(files(1, "").map(Path::getFileName)).containsAll(data);
    }

    @Test
    void anOldLogFileIsCheckedWhenItIsReadAndThenCutOff() throws Exception {
        start(1, List.of(1));
        write(8, 1 << 20);
        long last = replica(1).status().commitIndex();
        await("a checkpoint of everything", () -> checkpointIndex(1) >= last);
        stop(1);
        flipMiddleByte(files(1, "log_0-").findAny().orElseThrow());

        start(1, List.of(1));
        awaitComplete(1);
        assertThatThrownBy(() -> replica(1).read(0, Integer.MAX_VALUE)).isInstanceOf(LogReader.CutException.class);
        assertThat(replica(1).read(last, 1)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_0-", "log_inprogress", "checkpoint", "raft-meta"})
    void aSectorThatCannotBeReadKeepsNoReplicaBehind(String name) throws Exception {
        nodes.retention = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofMillis(500));
        nodes.giveFaultyDisk(1);
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        stop(3);
        write(6, 1 << 20);
        long last = replica(leader()).status().commitIndex();
        await("a checkpoint of everything", () -> checkpointIndex(1) >= last);
        stop(1);
        Path file = files(1, name).findFirst().orElseThrow();
        nodes.disk(1).loseSector(file, writtenSize(file) / 2);
        start(1);
        if (!name.equals("log_0-")) {
            // The file is replaced under the same name.
            await("the repair", () -> replica(1).status().term() > 0);
            nodes.disk(1).loseSector(file, -1);
        }
        write(1, 100);
        awaitComplete(1);

        stop(2);
        start(3);
        write(1, 100);
        awaitComplete(1, 3);
    }

    @ParameterizedTest(name = "in {0}, rebooted: {1}")
    @CsvSource({"log_inprogress,false", "log_inprogress,true", "log_0-,true"})
    void aLogFileThatHasBeenMendedIsPutBack(String name, boolean rebooted) throws Exception {
        nodes.retention = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofDays(1000));
        start(1, List.of(1));
        write(26, 400_000);
        stop(1);
        Path file = files(1, name).findFirst().orElseThrow();
        int position = writtenSize(file) / 2;
        flipByte(file, position);
        start(1, List.of(1));
        await("the reason", () -> replica(1).status().gate().contains("if they have been mended"));
        stop(1);

        flipByte(nodes.data(1).resolve("group_0/damaged").resolve(file.getFileName()), position);
        if (rebooted) {
            nodes.clearMarks(1);
        }
        start(1, List.of(1));
        awaitComplete(1);
    }

    @Test
    void aLogFileThatIsAbandonedKeepsTheFilesThatLedUpToIt() throws Exception {
        nodes.retention = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofDays(1000));
        start(1, List.of(1));
        write(15, 400_000);
        stop(1);
        Path file = lastLogFile(1);
        int position = writtenSize(file) / 2;
        flipByte(file, position);
        start(1, List.of(1));
        await("a leader", () -> {
            nodes.server(1).recoverUnsafely();
            return currentLeader().isPresent();
        });

        Path abandoned = nodes.data(1).resolve("group_0/abandoned");
        flipByte(abandoned.resolve(file.getFileName()), position);
        List<Long> read = new ArrayList<>();
        new KeptFiles(abandoned, Assertions::fail).readLog(new KeptFiles.LogVisitor() {
            @Override
            public void onStart(long index) {
                assertThat(index).isZero();
            }

            @Override
            public void onEntry(LogReader.Entry entry) {
                read.add(entry.bytes().getLong(0));
            }
        });
        assertThat(read).isEqualTo(written);
    }

    @Test
    void aTermWithAFlippedBitIsNotBelieved() throws Exception {
        start(1, List.of(1));
        write(1, 100);
        stop(1);
        nodes.clearMarks(1);
        Path file = files(1, "raft-meta").findAny().orElseThrow();
        Files.writeString(file, Files.readString(file).replace("term=1", "term=9"));
        start(1, List.of(1));
        await(
                "the reason or a leader",
                () -> replica(1).status().gate().contains("vouch")
                        || currentLeader().isPresent());
        assertThat(currentLeader()).isEmpty();
    }

    /** A folder in the way of the next log file makes the write fail, as a full disk does. */
    @Test
    void aReplicaThatCannotWriteStepsAsideAndReturnsWhenItCan() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        int node = leader();
        Path folder = lastLogFile(node).resolveSibling(".");
        long next = replica(node).status().commitIndex() + 1;
        for (long index = next; index < next + 20; index++) {
            Files.createDirectory(folder.resolve("log_inprogress_" + index));
        }
        write(6, 1 << 20);
        await("the reason", () -> replica(node).status().gate().contains("after a failure"));

        for (long index = next; index < next + 20; index++) {
            Files.delete(folder.resolve("log_inprogress_" + index));
        }
        awaitComplete(1, 2, 3);
    }
}
