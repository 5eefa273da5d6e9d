package harborwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.control.plan.Health;
import harborwatch.control.plan.Placer;
import harborwatch.control.plan.WorkerSpread.Handover;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.Change;
import harborwatch.control.state.Change.TableEdit;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Levels;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.shard.ShardReport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 holds the controller's only replica, on a log that commits when the test says so. */
final class ControllerTest implements ReplicatedLog, Workers {
    private final Topology founding = Placer.found(
            IntStream.rangeClosed(1, 2)
                    .mapToObj(id -> new Member(id, "", "", ""))
                    .toList(),
            9,
            new Placer.Policy(2, 5, 60_000));
    private final Map<String, Peers.Responder> responders = new HashMap<>();
    private final Map<Integer, ShardReport> reports = new HashMap<>();
    private final Queue<ByteBuffer> appended = new ArrayDeque<>();
    private final List<Long> resigned = new ArrayList<>();
    private final List<Integer> entryBytes = new ArrayList<>();
    private final List<Integer> replyBytes = new ArrayList<>();
    private Executor link = Runnable::run;
    private final StateCopy copy = copyOn(1);
    private CompletableFuture<Void> gathering = CompletableFuture.allOf();
    private long nowMs;
    private Controller controller = controllerBeside(copy);

    ControllerTest() {
        controller.onLeader(1);
        run();
    }

    @Test
    void aDeposedLeadersChangeCannotOverwriteANewerOne() {
        var old = controller.submit(put("key", "old"));
        controller.poll();
        ByteBuffer delayed = appended.remove();
        controller.onFollower();
        controller.onLeader(3);
        var recent = controller.submit(put("key", "new"));
        run();
        controller.onCommitted(0, 3, delayed);

        assertThat(old).isCompletedExceptionally();
        assertThat(recent).isCompletedWithValue(2L);
        assertThat(copy.get().table("t")).containsExactly(Map.entry("key", "new"));
    }

    @Test
    void aChangeThatLostItsPlaceIsNotReportedAsMade() {
        var _ = controller.submit(put("first", ""));
        controller.poll();
        controller.onLeader(3);
        var second = controller.submit(put("second", ""));
        controller.poll();
        run();

        assertThat(second).isCompletedExceptionally();
        assertThat(copy.get().table("t")).containsOnlyKeys("first");
    }

    @Test
    void aLeaderWhoseLogStallsResigns() {
        var change = controller.submit(put("key", ""));
        controller.poll();
        nowMs += 10_000;
        controller.poll();

        assertThat(resigned).containsExactly(1L);
        assertThat(change).isCompletedExceptionally();
    }

    @Test
    void aControllerThatHasLostEntriesWhichTheNodesKnowGoesOnFromThose() {
        copy.install(new ClusterState(9, founding, Map.of("t", Map.of("lost", ""))));
        var change = controller.submit(put("key", ""));
        run();

        assertThat(change).isCompletedWithValue(copy.get().version());
        assertThat(copy.get().table("t")).containsOnlyKeys("lost", "key");
    }

    /** Whether it returns with a higher version than the controller had reached, or a lower one. */
    @ParameterizedTest
    @CsvSource({"2, 100001", "60, 100001", "4294967300, 500000000000001"})
    void aNodeThatReturnsAfterAVouchWithWhatWasLostTakesTheControllersStateWhole(long version, long term) {
        StateCopy returning = copyOn(2);
        returning.install(new ClusterState(version, founding, Map.of("t", Map.of("lost", ""))));
        controller.onLeader(term);
        for (String key : List.of("a", "b", "c")) {
            var _ = controller.submit(put(key, ""));
            run();
        }

        copy.onPeerAt(2, returning.get().version());
        returning.onPeerAt(1, copy.get().version());
        assertThat(List.of(copy, returning))
                .allSatisfy(each -> assertThat(each.get().table("t")).containsOnlyKeys("a", "b", "c"));
    }

    /** No vouch is needed then, so the terms show nothing. What was lost may have followed a leap of its own. */
    @ParameterizedTest
    @CsvSource({"2, false", "60, false", "2, true", "60, true"})
    void soItDoesAfterAllReplicasHaveStartedFromOldDisks(int lostChanges, boolean restartedMeanwhile) {
        byte[] old = controller.checkpoint();
        StateCopy returning = restartedMeanwhile ? restartFrom(old) : copy;
        for (int change = 0; change < lostChanges; change++) {
            var _ = controller.submit(put("lost " + change, ""));
            run();
        }
        StateCopy away = copyOn(2);
        away.install(returning.get());

        StateCopy rewound = restartFrom(old);
        for (String key : List.of("a", "b", "c")) {
            var _ = controller.submit(put(key, ""));
            run();
        }
        rewound.onPeerAt(2, away.get().version());
        away.onPeerAt(1, rewound.get().version());
        run();
        assertThat(List.of(rewound, away))
                .allSatisfy(each -> assertThat(each.get().table("t")).containsOnlyKeys("a", "b", "c"));
    }

    @ParameterizedTest
    @CsvSource({"0, 2, 2", "0, 60, 2", "86400000, 2, 2", "0, 2, 3", "0, 3, 3", "0, 60, 3", "86400000, 2, 3"})
    void twoHistoriesFromOneOldDiskAreNeverMixedWhateverTheClockSays(long setBackMs, int lostChanges, int level) {
        byte[] old = stateAt(level, Map.of()).toBytes();
        StateCopy abandoned = restartFrom(old, 100_001);
        IntStream.range(0, lostChanges).forEach(change -> make(put("lost " + change, "")));
        StateCopy away = copyOn(2);
        away.install(abandoned.get());

        nowMs -= setBackMs;
        StateCopy current = restartFrom(old, 700_001);
        for (String key : List.of("a", "b", "c")) {
            current.fetch(1, make(put(key, ""))).join();
        }
        for (int heartbeat = 0; heartbeat < 2; heartbeat++) {
            current.onPeerAt(2, away.get().version());
            assertThat(current.get().table("t")).containsOnlyKeys("a", "b", "c");
            away.onPeerAt(1, current.get().version());
            run();
        }

        assertThat(away.get().table("t")).containsOnlyKeys("a", "b", "c");
    }

    @Test
    void aCopyOfAnAbandonedHistoryIsNotConfirmedForItsHigherVersion() {
        byte[] old = controller.checkpoint();
        StateCopy away = copyOn(2);
        away.install(restartFrom(old, 100_001).get());
        nowMs -= 86_400_000;
        restartFrom(old, 700_001);

        assertThat(away.fetch(1, make(put("a", "")))).isCompletedExceptionally();
        assertThat(away.fetch(1, make(new Request.Sync()))).isCompleted();
        assertThat(away.get().table("t")).containsOnlyKeys("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {Levels.SECOND, Levels.THIRD})
    void aRestartLogsLittleHoweverLargeTheState(int level) {
        entryBytes.clear();
        StateCopy restarted =
                restartFrom(stateAt(level, Map.of(Tables.ORDERS, mebibytes(40))).toBytes());
        make(put("key", ""));

        assertThat(restarted.get().table(Tables.ORDERS)).hasSize(40);
        assertThat(entryBytes).allMatch(bytes -> bytes < 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {Levels.SECOND, Levels.THIRD})
    void aLogThatHasLostALargeStateTakesItInPiecesAndAllAtOnce(int level) {
        copy.install(stateAt(level, Map.of(Tables.ORDERS, mebibytes(40))));
        for (int piece = 0; piece < 3; piece++) {
            controller.poll();
            controller.onCommitted(0, 1, appended.remove());
        }
        StateCopy beside = copyOn(2);
        Controller follower = controllerBeside(beside);
        follower.restore(controller.checkpoint());

        for (controller.poll(); !appended.isEmpty(); controller.poll()) {
            assertThat(beside.get().table(Tables.ORDERS).keySet()).isEmpty();
            follower.onCommitted(0, 1, appended.element());
            controller.onCommitted(0, 1, appended.remove());
        }

        assertThat(beside.get().table(Tables.ORDERS).keySet()).hasSize(40);
        assertThat(beside.get().version()).isEqualTo(copy.get().version());
        assertThat(entryBytes).allMatch(bytes -> bytes < 1 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 9})
    void twoHistoriesOfALargeStateOfAnEarlierLevelAreNotMixed(int lostChanges) {
        byte[] old =
                stateAt(Levels.SECOND, Map.of(Tables.ORDERS, mebibytes(40))).toBytes();
        StateCopy abandoned = restartFrom(old, 100_001);
        IntStream.range(0, lostChanges).forEach(change -> make(put("lost " + change, "")));
        StateCopy away = copyOn(2);
        away.install(abandoned.get());
        StateCopy current = restartFrom(old, 700_001);
        for (String key : List.of("a", "b", "c")) {
            current.fetch(1, make(put(key, ""))).join();
        }

        current.onPeerAt(2, away.get().version());
        away.fetch(1, current.get().version())
                .exceptionallyCompose(_ -> away.fetch(1, make(new Request.Sync())))
                .join();

        assertThat(List.of(current, away))
                .allSatisfy(each -> assertThat(each.get().table("t")).containsOnlyKeys("a", "b", "c"));
    }

    @Test
    void aLargeEntryHasTimeToCrossASlowLink() {
        var change = controller.submit(edit(Tables.ORDERS, mebibytes(8)));
        controller.poll();
        nowMs += 15_000;
        run();

        assertThat(resigned).isEmpty();
        assertThat(change).isCompleted();
    }

    @Test
    void aLargeStateIsCopiedOnceAndInPiecesHoweverManyAskForIt() {
        copy.install(stateAt(Levels.THIRD, Map.of(Tables.ORDERS, mebibytes(20))));
        StateCopy empty = copyOn(2);
        var underWay = new ArrayDeque<Runnable>();
        link = underWay::add;

        var fetches = new ArrayList<CompletableFuture<Void>>();
        fetches.add(empty.fetch(1, copy.get().version()));
        while (!underWay.isEmpty()) {
            empty.onPeerAt(1, copy.get().version());
            fetches.add(empty.fetch(1, copy.get().version()));
            underWay.remove().run();
        }

        assertThat(fetches).allSatisfy(fetch -> assertThat(fetch).isCompleted());
        assertThat(empty.get().table(Tables.ORDERS).keySet()).hasSize(20);
        assertThat(replyBytes).allMatch(bytes -> bytes < 1 << 20);
        assertThat(replyBytes.stream().mapToInt(bytes -> bytes).sum()).isLessThan(22 << 20);
    }

    @Test
    void aCopyThatMissedManySmallEditsAndARestartDoesNotNeedTheWholeState() {
        make(edit(Tables.ORDERS, mebibytes(2)));
        StateCopy other = copyOn(2);
        other.install(copy.get());
        controller.onLeader(100_001);
        IntStream.range(0, 500).forEach(change -> make(put("key " + change, "")));

        other.onPeerAt(1, copy.get().version());

        assertThat(other.get().table("t")).hasSize(500);
        assertThat(replyBytes).allMatch(bytes -> bytes < 50_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {Levels.SECOND, Levels.THIRD})
    void noFullTableKeepsATokenFromBeingRevokedOrThatAuditEventFromBeingLogged(int level) {
        String brim = "x".repeat(Registry.MAX_CHARS - 1);
        copy.install(stateAt(level, Map.of(Tables.TOKENS, Map.of("a", brim))));

        make(edit("audit", Map.of("deed", "revoke a")));
        make(edit(Tables.TOKENS, Map.of("a", "!" + brim)));

        assertThatThrownBy(() -> make(edit(Tables.TOKENS, Map.of("b", "")))).hasCauseInstanceOf(Refusal.class);
    }

    private ClusterState stateAt(int level, Map<String, Map<String, String>> tables) {
        var all = new HashMap<>(tables);
        all.put(Tables.LEVELS, Map.of("cluster", Integer.toString(level)));
        return new ClusterState(9, founding, all);
    }

    private static Map<String, String> mebibytes(int count) {
        String one = "x".repeat(1 << 20);
        return IntStream.range(0, count).boxed().collect(Collectors.toMap(String::valueOf, _ -> one));
    }

    private long make(Request request) {
        var version = controller.submit(request);
        run();
        assertThat(version).isDone();
        return version.join();
    }

    private StateCopy restartFrom(byte[] checkpoint) {
        nowMs += 5000;
        return restartFrom(checkpoint, 2);
    }

    private StateCopy restartFrom(byte[] checkpoint, long term) {
        StateCopy fresh = copyOn(1);
        controller = controllerBeside(fresh);
        controller.restore(checkpoint);
        controller.onLeader(term);
        run();
        return fresh;
    }

    private Controller controllerBeside(StateCopy itsCopy) {
        return new Controller(
                this,
                new Controller.Context(
                        founding,
                        _ -> new Placer.Policy(2, 5, 60_000),
                        itsCopy,
                        () -> new Health(Map.of(), Map.of(), Map.of()),
                        this,
                        _ -> gathering,
                        () -> nowMs,
                        () -> 1_800_000_000_000L + nowMs));
    }

    @Test
    void aSyncIsAnsweredOnlyByACommitThatWasAppendedAfterItCame() {
        var early = controller.submit(new Request.Sync());
        controller.poll();
        var late = controller.submit(new Request.Sync());
        assertThat(early).isNotDone();

        controller.onCommitted(0, 1, appended.element().duplicate());
        controller.poll();
        controller.onCommitted(0, 1, appended.remove());
        assertThat(early).isCompletedWithValue(1L);
        assertThat(late).isNotDone();

        controller.onFollower();
        assertThat(late).isCompletedExceptionally();
    }

    @Test
    void aChangeOfTokensWaitsBehindNoOtherTableAndWhatHasWaitedTooLongIsDropped() {
        var names = Stream.generate(() -> controller.submit(put("key", "")))
                .limit(2000)
                .toList();
        var revocation =
                controller.submit(new Request.EditTable(new TableEdit(Tables.TOKENS, Map.of(), Set.of("hash"))));
        controller.poll();
        controller.onCommitted(0, 1, appended.remove());
        assertThat(revocation).isCompletedWithValue(2L);

        nowMs += 2000;
        run();
        assertThat(names).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void anEditIsRefusedIfWhatItExpectsHasChangedButNotIfItIsOnlyRepeated() {
        var absent = List.of(new Registry.Expected("t", "key", null));
        var outcomes = Stream.of("first", "second", "first")
                .map(value -> controller.submit(
                        new Request.EditTable(new TableEdit("t", Map.of("key", value), Set.of()), absent)))
                .toList();
        run();

        assertThat(outcomes).map(CompletableFuture::isCompletedExceptionally).containsExactly(false, true, false);
        assertThat(copy.get().table("t")).containsEntry("key", "first");
    }

    /** A leader that began from a later checkpoint cannot tell whether the change was made, and so does not make it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeWhoseReplyIsLostIsNotMadeAgainOverALaterOne(boolean isLeaderNew) {
        var isFirst = new AtomicBoolean(true);
        var secondAnswer = new CompletableFuture<Future.State>();
        ControllerClient.serve(peersOf(1), request -> {
            var version = controller.submit(request);
            run();
            if (!isFirst.getAndSet(false)) {
                secondAnswer.complete(version.state());
                return version;
            }
            make(new Request.EditTable(new TableEdit("t", Map.of(), Set.of("zone"))));
            if (isLeaderNew) {
                byte[] checkpoint = controller.checkpoint();
                controller = controllerBeside(copy);
                controller.restore(checkpoint);
                controller.onLeader(2);
            }
            return CompletableFuture.failedFuture(new TimeoutException());
        });

        var _ = new ControllerClient(peersOf(1), copy, () -> 1, () -> !secondAnswer.isDone(), new Random(1))
                .submit(put("zone", ""));

        assertThat(secondAnswer)
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo(isLeaderNew ? Future.State.FAILED : Future.State.SUCCESS);
        assertThat(copy.get().table("t")).isEmpty();
    }

    @Test
    void aChangeOfTopologyIsLoggedAsAnEdit() {
        var member = new Member(3, "east", "https://east:1", "east:2");
        for (Request request : List.of(new Request.Join(member, 2), new Request.SetBalancing(false))) {
            var expected = (Change.NewTopology) request.decide(copy.get());
            var _ = controller.submit(request);
            controller.poll();
            assertThat(appended.element().remaining()).isLessThan(60);
            controller.onCommitted(0, 0, appended.remove());
            assertThat(copy.get().topology()).isEqualTo(expected.topology());
        }
    }

    @Test
    void aFullRegistryRefusesMore() {
        var tooMuch = controller.submit(put("key", "x".repeat(Registry.MAX_CHARS)));
        run();

        assertThatThrownBy(tooMuch::join).hasCauseInstanceOf(Refusal.class);
        assertThat(copy.get().table("t")).isEmpty();
    }

    @Test
    void aCopyCatchesUpFromAPeerHoweverFarBehindItIs() {
        StateCopy other = copyOn(2);
        for (int changes : List.of(3, 500, 1)) {
            for (int i = 0; i < changes; i++) {
                var _ = controller.submit(put("key " + i, "of " + changes));
                run();
            }
            other.onPeerAt(1, copy.get().version());

            assertThat(other.get().version()).isEqualTo(copy.get().version());
            assertThat(other.get().table("t")).containsEntry("key 0", "of " + changes);
        }
        assertThat(other.get().table("t")).hasSize(500);
    }

    @Test
    void aReplacedNodeIsRemovedOnlyOnceTheOthersHaveGatheredItsFiles() {
        gathering = CompletableFuture.failedFuture(new IOException("still copying"));
        var _ = controller.submit(new Request.Join(new Member(8, "", "", ""), 0));
        var _ = controller.submit(new Request.Join(new Member(9, "", "", ""), 8));
        Runnable pass = () -> {
            for (int step = 0; step < 30; step++, nowMs += 100) {
                run();
            }
        };
        pass.run();
        assertThat(copy.get().topology().standings()).containsEntry(8, Standing.LEAVING);

        gathering = CompletableFuture.allOf();
        pass.run();
        assertThat(copy.get().topology().standings()).containsEntry(8, Standing.REMOVED);
    }

    @Test
    void theMapFollowsAMoveThatTheControllerNeverOrdered() {
        long cell = Cells.parent(Cells.leafAt(391_000_000, 232_000_000), 11);
        int to = (founding.cells().ownerOfWhole(cell) + 1) % founding.shardCount();
        reports.put(
                to,
                new ShardReport(
                        to, 1, LogPosition.START, 0, 0, 0, founding.cells().assign(cell, to), null));
        for (int step = 0; step < 20; step++) {
            nowMs += 100;
            run();
        }

        assertThat(copy.get().topology().cells().ownerOfWhole(cell)).isEqualTo(to);
        assertThat(copy.get().version()).as("the founding, and one change").isEqualTo(2);
    }

    @Override
    public void append(long term, ByteBuffer entry) {
        assertThat(entry.remaining()).isLessThanOrEqualTo(MAX_ENTRY_BYTES);
        entryBytes.add(entry.remaining());
        appended.add(entry);
    }

    @Override
    public void resign(long term) {
        resigned.add(term);
    }

    @Override
    public CompletableFuture<ShardReport> report(int shard) {
        throw new AssertionError("no shard need be asked");
    }

    @Override
    public List<ShardReport> takeReports() {
        return List.copyOf(reports.values());
    }

    @Override
    public CompletableFuture<Boolean> moveCells(int shard, CellSet cells, int toShard) {
        throw new AssertionError("nothing is hot");
    }

    @Override
    public void handOver(Handover handover) {
        throw new AssertionError("no worker is known");
    }

    private void run() {
        for (controller.poll(); !appended.isEmpty(); controller.poll()) {
            controller.onCommitted(0, 0, appended.remove());
        }
    }

    private static Request put(String key, String value) {
        return edit("t", Map.of(key, value));
    }

    private static Request edit(String table, Map<String, String> puts) {
        return new Request.EditTable(new TableEdit(table, puts, Set.of()));
    }

    private StateCopy copyOn(int self) {
        return new StateCopy(ClusterState.initial(founding), peersOf(self), Runnable::run);
    }

    private Peers peersOf(int self) {
        return new Peers() {
            @Override
            public int self() {
                return self;
            }

            @Override
            public void send(int node, String channel, ByteBuffer message) {}

            @Override
            public void listen(String channel, Listener listener) {}

            @Override
            public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
                return Objects.requireNonNull(responders.get(node + channel))
                        .onRequest(self, request)
                        .thenApplyAsync(
                                reply -> {
                                    replyBytes.add(reply.remaining());
                                    return reply;
                                },
                                link);
            }

            @Override
            public void respond(String channel, Responder responder) {
                responders.put(self + channel, responder);
            }
        };
    }
}
