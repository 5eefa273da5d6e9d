package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is confirmed before it is on disk, while writes stall and fail. {@code -Dseeds=50} runs more. */
class DurabilityTest extends LogFixture {
    /** An entry is known on disk by its first bytes. */
    private static final int MARK_BYTES = 24;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3)).map(seed -> seed + Long.getLong("seed", 1));
    }

    @BeforeEach
    void useFaultyDisks() {
        THREE.forEach(nodes::giveFaultyDisk);
    }

    /** Leaders come and go. Each replaces some of the follower's tail, and sends again what gets no answer. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aFollowerConfirmsOnlyWhatAPowerCutWouldLeave(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        FaultyDisk disk = nodes.disk(1);
        List<Entry> log = new ArrayList<>(List.of(startNodeOneAsALoneFollower()));
        long term = log.getFirst().term();
        long number = 1000;
        try (StandInLeader leader = new StandInLeader(nodes);
                ExecutorService calls = Executors.newCachedThreadPool()) {
            for (int round = 1; round <= 40; round++) {
                List<Entry> replaced = new ArrayList<>();
                if (random.nextInt(3) == 0) {
                    term++;
                    for (int left = random.nextInt(6); left > 0 && log.size() > 1; left--) {
                        replaced.add(log.removeLast());
                    }
                }
                Entry previous = log.getLast();
                List<Entry> entries = new ArrayList<>();
                for (int left = 1 + random.nextInt(3); left > 0; left--) {
                    int size = random.nextInt(12) == 0 ? 2_000_000 : MARK_BYTES + random.nextInt(9000);
                    log.add(StandInLeader.piece(term, log.getLast().index() + 1, 0, 1, Ledger.entry(++number, size)));
                    entries.add(log.getLast());
                }
                Call append = new Call(leader, disk, term, previous, entries, entries, replaced);
                Call heartbeat = new Call(leader, disk, term, log.getLast(), List.of(), entries, replaced);
                if (round % 16 == 0) {
                    disk.failOnceAfter(random.nextInt(4));
                } else {
                    disk.stallAfter(random.nextInt(8));
                }
                List<Future<Boolean>> answers = new ArrayList<>();
                for (Call call : List.of(append, append, heartbeat)) {
                    answers.add(calls.submit(call::isConfirmed));
                    Thread.sleep(15);
                }
                disk.mend();
                for (Future<Boolean> answer : answers) {
                    answer.get();
                }
                await("the entries of round " + round, append::isConfirmed);
            }
        }
    }

    private record Call(
            StandInLeader leader,
            FaultyDisk disk,
            long term,
            Entry previous,
            List<Entry> sent,
            List<Entry> promised,
            List<Entry> replaced) {
        boolean isConfirmed() {
            boolean confirmed = leader.send(term, previous, sent, 0);
            if (confirmed) {
                assertThat(onDisk(promised)).as("confirmed entries on disk").hasSameSizeAs(promised);
                assertThat(onDisk(replaced))
                        .as("replaced entries still on disk")
                        .isEmpty();
            }
            return confirmed;
        }

        private List<Long> onDisk(List<Entry> entries) {
            return entries.stream()
                    .filter(entry -> disk.holds(mark(((Entry.Data) entry).payload())))
                    .map(Entry::index)
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsCommittedIsOnTwoDisksAndOutlastsAPowerCutToAll(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        start(1, 2, 3);
        for (int cut = 0; cut < 2; cut++) {
            write(1, MARK_BYTES);
            awaitComplete(1, 2, 3);
            nodes.disk(1 + random.nextInt(3)).failOnceAfter(random.nextInt(12));
            for (int round = 0; round < 10; round++) {
                commitWhileADiskStalls(random);
            }
            int leader = leader();
            for (int node : THREE) {
                nodes.disk(node).stallAfter(random.nextInt(3));
            }
            ask(leader, ledger -> ledger.append(written.size() + 1L, MARK_BYTES));
            Thread.sleep(20);
            THREE.forEach(node -> nodes.disk(node).cutPower());
            stop(1, 2, 3);
            for (int node : THREE) {
                nodes.disk(node).restorePower(random);
                nodes.clearMarks(node);
            }
            start(1, 2, 3);
        }
        write(1, MARK_BYTES);
        awaitComplete(1, 2, 3);
    }

    /** A follower commits by itself an entry that needs only its copy, so it must not be told so of any other. */
    @ParameterizedTest(name = "of {0} members")
    @ValueSource(ints = {3, 5})
    void noReplicaAppliesAnEntryThatIsOneDiskShortOfAMajority(int count) throws Exception {
        int[] all = IntStream.rangeClosed(1, count).toArray();
        for (int node : all) {
            nodes.giveFaultyDisk(node);
            start(node, IntStream.of(all).boxed().toList());
        }
        write(3, MARK_BYTES);
        awaitComplete(all);
        int leader = leader();
        int follower = leader % count + 1;
        int[] stalled = IntStream.of(all)
                .filter(node -> node != follower && (count == 3 || node != leader))
                .toArray();

        IntStream.of(stalled).forEach(node -> nodes.disk(node).stallAfter(0));
        ask(leader, ledger -> ledger.append(4, MARK_BYTES));
        await("the follower's copy", () -> nodes.disk(follower).holds(Ledger.entry(4, MARK_BYTES)));
        Thread.sleep(300);
        assertThat(this.<List<Long>>ask(follower, ledger -> List.copyOf(ledger.numbers)))
                .isEqualTo(written);

        IntStream.of(stalled).forEach(node -> nodes.disk(node).mend());
        write(1, MARK_BYTES);
        awaitComplete(all);
    }

    private void commitWhileADiskStalls(SplittableRandom random) throws Exception {
        FaultyDisk stalling = nodes.disk(1 + random.nextInt(3));
        stalling.stallAfter(random.nextInt(2));
        var ended = CompletableFuture.runAsync(
                stalling::endStall, CompletableFuture.delayedExecutor(40, TimeUnit.MILLISECONDS));
        write(1, MARK_BYTES + random.nextInt(20_000));
        ByteBuffer mark = mark(Ledger.entry(written.getLast(), MARK_BYTES));
        assertThat(THREE.stream().filter(node -> nodes.disk(node).holds(mark))).hasSizeGreaterThan(1);
        ended.join();
    }

    private static ByteBuffer mark(ByteBuffer entry) {
        return entry.slice(entry.position(), MARK_BYTES);
    }
}
