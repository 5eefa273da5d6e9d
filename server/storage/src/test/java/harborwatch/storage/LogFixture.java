package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Entry;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One log on several nodes, and a writer that remembers what it saw committed. */
abstract class LogFixture {
    static final int GROUP = 0;
    static final List<Integer> THREE = List.of(1, 2, 3);
    private static final Retention SHORT = new Retention(Duration.ofSeconds(90), 12 << 20, Duration.ofMillis(500));

    final List<Long> written = new ArrayList<>();
    private final Map<Integer, Replica<Ledger>> replicas = new TreeMap<>();
    private final Set<Integer> everStarted = new HashSet<>();

    @TempDir
    Path root;

    TestNodes nodes;

    @BeforeEach
    void createNodes() {
        nodes = new TestNodes(root, SHORT);
    }

    @AfterEach
    void stopNodes() throws IOException {
        nodes.close();
        assertThat(nodes.fatal).isEmpty();
    }

    void start(int... which) throws IOException {
        for (int node : which) {
            start(node, THREE);
        }
    }

    void start(int node, List<Integer> members) throws IOException {
        LogServer server = nodes.start(node);
        if (everStarted.add(node)) {
            server.declareOriginal(GROUP);
        }
        replicas.put(node, server.host(GROUP, members, Ledger::new));
    }

    void startAsNew(int node) throws IOException {
        LogServer server = nodes.start(node);
        server.onNoLogFrom(GROUP);
        server.declareIfNew(GROUP);
        replicas.put(node, server.host(GROUP, THREE, Ledger::new));
    }

    void stop(int... which) throws IOException {
        for (int node : which) {
            replicas.remove(node);
            nodes.stop(node);
        }
    }

    Replica<Ledger> replica(int node) {
        return Objects.requireNonNull(replicas.get(node));
    }

    <T> T ask(int node, Function<Ledger, T> question) {
        while (true) {
            try {
                return replica(node).ask(question).join();
            } catch (CompletionException e) {
                assertThat(e).hasMessageContaining("waiting for its damaged store");
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            }
        }
    }

    Optional<Integer> currentLeader() {
        return replicas.keySet().stream()
                .filter(node -> ask(node, ledger -> ledger.term != 0))
                .findFirst();
    }

    int leader() throws Exception {
        int[] leader = {0};
        await("a leader", () -> (leader[0] = currentLeader().orElse(0)) != 0);
        return leader[0];
    }

    /** Returns once each entry is committed, sending it again after a change of leader. */
    void write(int count, int size) throws Exception {
        for (int i = 0; i < count; i++) {
            long number = written.size() + 1L;
            await("the commit of " + number, () -> tryToCommit(number, size));
            written.add(number);
        }
    }

    private boolean tryToCommit(long number, int size) throws Exception {
        int node = leader();
        long term = ask(node, ledger -> ledger.append(number, size) ? ledger.term : -1);
        await("an outcome", () -> ask(node, ledger -> ledger.term != term || ledger.numbers.contains(number)));
        return ask(node, ledger -> ledger.numbers.contains(number));
    }

    void setMembers(List<Integer> members) throws Exception {
        await(
                "members " + members,
                () -> replica(leader())
                        .setMembers(members)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    long checkpointIndex(int node) throws IOException {
        Path file = nodes.data(node).resolve("group_" + GROUP).resolve("checkpoint");
        return Files.exists(file)
                ? Checkpoint.decode(Files.readAllBytes(file)).end().index()
                : -1;
    }

    /** Leaves node 1 running with a committed entry of a {@link StandInLeader}'s at its end, which it returns. */
    Entry startNodeOneAsALoneFollower() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        // Else a leader that stops hands over, and its successor may commit one more entry.
        nodes.network.filter = (_, _, _) -> true;
        LogReader.Entry last = replica(1).read(0, Integer.MAX_VALUE).getLast();
        stop(1, 2, 3);
        nodes.network.filter = (_, _, _) -> false;
        start(1);
        Entry previous = new Entry.Members(last.term(), last.index(), THREE);
        Entry first = new Entry.Members(100, last.index() + 1, THREE);
        try (StandInLeader leader = new StandInLeader(nodes)) {
            await("a follower", () -> leader.send(first.term(), previous, List.of(first), first.index()));
        }
        return first;
    }

    /** Writes until every running replica has cut the start of its log. */
    void writeUntilCut() throws Exception {
        write(20, 1 << 20);
        for (int node : replicas.keySet()) {
            await(
                    "a cut on node " + node,
                    () -> !files(node, "log_0-").findAny().isPresent());
        }
    }

    /** Waits until each replica takes full part, and has all that was written in its machine and its store. */
    void awaitComplete(int... which) throws Exception {
        for (int node : which) {
            await("all entries on node " + node, () -> ask(node, ledger -> ledger.numbers.size() >= written.size()));
            await(
                    "an open gate on node " + node,
                    () -> replica(node).status().gate().isEmpty());
            assertThat(this.<List<Long>>ask(node, ledger -> List.copyOf(ledger.numbers)))
                    .isEqualTo(written);
            await("a sound store on node " + node, () -> storeIsComplete(node));
        }
    }

    /** A scan may fail while a damaged store is replaced, but may never give a wrong answer. */
    private boolean storeIsComplete(int node) {
        try {
            assertThat(stored(node)).isEqualTo(written);
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    List<Long> stored(int node) {
        List<Long> numbers = new ArrayList<>();
        replica(node).store().scan(Ledger.key(0), Ledger.key(Long.MAX_VALUE), (key, value) -> {
            long number = ByteBuffer.wrap(key).getLong();
            assertThat(ByteBuffer.wrap(value).equals(Ledger.entry(number, value.length)))
                    .isTrue();
            return numbers.add(number);
        });
        return numbers;
    }

    /** A node's files whose names hold this text, oldest name first. */
    Stream<Path> files(int node, String namePart) throws IOException {
        List<Path> found = new ArrayList<>();
        collect(nodes.data(node), namePart, found);
        return found.stream().sorted();
    }

    private static void collect(Path path, String namePart, List<Path> found) {
        String[] names = path.toFile().list();
        if (names != null) {
            Stream.of(names).forEach(name -> collect(path.resolve(name), namePart, found));
        } else if (path.getFileName().toString().contains(namePart)) {
            found.add(path);
        }
    }

    static void flipMiddleByte(Path path) throws IOException {
        flipByte(path, writtenSize(path) / 2);
    }

    /** A busy log's file ends in zeros, where harm would do none. */
    static int writtenSize(Path path) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        int size = bytes.length;
        while (path.getFileName().toString().startsWith("log_") && size > 1 && bytes[size - 1] == 0) {
            size--;
        }
        return size;
    }

    static void flipByte(Path path, long position) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(position);
            int original = file.read();
            file.seek(position);
            file.write(original ^ 0x10);
        }
    }

    static void copyFolder(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!condition.call()) {
            if (System.nanoTime() > deadline) {
                throw new AssertionError("gave up waiting for " + what + ": "
                        + replicas.values().stream().map(Replica::status).toList());
            }
            Thread.sleep(5);
        }
    }
}
