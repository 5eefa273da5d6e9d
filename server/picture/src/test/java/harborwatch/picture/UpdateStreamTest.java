package harborwatch.picture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.model.Bbox;
import harborwatch.model.FormatException;
import harborwatch.model.UpdateFrame;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.picture.updates.Cursor;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.picture.view.ViewQuery;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class UpdateStreamTest {
    /** Checks, as the lines come, that versions rise and that nothing is applied twice. */
    private static final class Client {
        final Map<Long, Long> versions = new HashMap<>();
        final BitSet applied = new BitSet();
        final Set<Integer> shardsSeen = new TreeSet<>();

        @Nullable
        Cursor cursor;

        @Nullable
        Cursor firstCursor;

        FakeSubscriber open(FakeCluster.Node node, Integer... shards) {
            var subscriber = new FakeSubscriber(this::read);
            node.picture.subscribe(
                    new UpdateQuery(true, UpdateFrame.FIXED_ROWS, true, new TreeSet<>(List.of(shards)), cursor),
                    subscriber);
            return subscriber;
        }

        void assertHasAll(long from, long to) {
            assertThat(to).isGreaterThan(from);
            assertThat(applied.nextClearBit((int) from)).isEqualTo(to);
        }

        private void read(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
            UpdateFrame frame = null;
            while (in.hasRemaining()) {
                int length = in.getInt();
                frame = UpdateFrame.decode(in.slice(in.position(), length));
                in.position(in.position() + length);
                switch (frame) {
                    case UpdateFrame.Cursor line -> cursor = Cursor.parse(line.text());
                    case UpdateFrame.Updates updates -> check(updates);
                }
            }
            assertThat(frame).isInstanceOf(UpdateFrame.Cursor.class);
            firstCursor = firstCursor == null ? cursor : firstCursor;
        }

        private void check(UpdateFrame.Updates updates) {
            shardsSeen.add(updates.shard());
            for (int row = 0; row < updates.tracks().size(); row++) {
                long version = updates.tracks().version(row);
                Long before = versions.put(updates.tracks().id(row), version);
                assertThat(before == null || before < version).isTrue();
            }
            assertThat(updates.lineage().size())
                    .isGreaterThanOrEqualTo(updates.tracks().size());
            for (int entry = 0; entry < updates.lineage().size(); entry++) {
                int seq = (int) updates.lineage().seq(entry);
                assertThat(applied.get(seq)).isFalse();
                applied.set(seq);
            }
        }
    }

    private final Client client = new Client();
    private FakeCluster cluster = new FakeCluster(1, 4);

    static LongStream seeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void losesAndRepeatsNothingAsTheClientHopsBetweenLaggingNodes(long seed) {
        cluster = new FakeCluster(seed, 4);
        var random = new Random(seed);
        FakeSubscriber connection = client.open(cluster.node(1 + random.nextInt(4)));
        cluster.run(400);
        long from = cluster.world.observations();
        for (int hop = 0; hop < 8; hop++) {
            connection.close();
            cluster.run(random.nextInt(3_000));
            FakeCluster.Node node = cluster.node(1 + random.nextInt(4));
            node.stuck.add(random.nextInt(4));
            connection = client.open(node);
            cluster.run(random.nextInt(2_000));
            node.stuck.clear();
        }
        cluster.settle();

        assertThat(connection.endedFor).isNull();
        client.assertHasAll(from, cluster.world.observations());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNewStreamStartsAfterAllThatWasPublishedEvenOnALaggingNode(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.node(2).stuck.add(1);
        cluster.run(300);
        long published = cluster.world.observations();

        client.open(cluster.node(2));
        cluster.run(2_000);

        assertThat(client.applied.nextSetBit(0)).isGreaterThanOrEqualTo((int) published);
    }

    @Test
    void aLiveStreamThatCannotSendIsSeenToFallBehind() {
        cluster.world.tracksPerShard = 2_000;
        FakeSubscriber connection = client.open(cluster.node(1));
        cluster.run(1_000);
        assertThat(cluster.node(1).picture.stragglersMs()).isZero();

        connection.pause();
        for (int second = 0; second < 60 && connection.unsentBytes() < 2 << 20; second++) {
            cluster.run(1_000);
        }
        cluster.run(2_000);
        assertThat(cluster.node(1).picture.stragglersMs()).isBetween(1_900L, 3_100L);

        connection.resume();
        cluster.run(3_000);
        assertThat(cluster.node(1).picture.stragglersMs()).isZero();
    }

    @Test
    void everyFirstCursorCoversWhatItsCommitsDependOn() {
        cluster.world.tracksPerShard = 100;
        for (int round = 0; round < 200; round++) {
            var newcomer = new Client();
            FakeSubscriber connection = newcomer.open(cluster.node(1 + round % 4));
            while (newcomer.firstCursor == null) {
                cluster.run(1);
            }
            connection.close();

            Map<Integer, LogPosition> covered = newcomer.firstCursor.positions();
            covered.forEach((shard, position) -> {
                Commit last = cluster.world.shards.get(shard).commits.get((int) position.sequence() - 1);
                covered.forEach((other, at) -> assertThat(at.sequence())
                        .isGreaterThanOrEqualTo(last.dependencies().get(other)));
            });
        }
    }

    @Test
    void aClientThatStopsReadingHoldsBoundedMemoryAndCatchesUpFromTheLog() {
        cluster.world.tracksPerShard = 200;
        FakeSubscriber connection = client.open(cluster.node(1));
        cluster.run(400);
        long from = cluster.world.observations();

        connection.pause();
        cluster.run(8_000);
        assertThat(connection.unsentBytes()).isBetween(2L << 20, 3L << 20);
        connection.resume();
        cluster.settle();

        client.assertHasAll(from, cluster.world.observations());
    }

    @Test
    void aCursorIsGoneOnlyWhenNoReplicaReachesBackToIt() {
        openAndClose();
        Cursor old = client.cursor;
        cluster.run(3_000);
        cluster.node(1).logStartsAtIndex = 200;
        cluster.node(2).logStartsAtIndex = 200;

        FakeSubscriber served = client.open(cluster.node(1));
        cluster.run(1_000);
        served.close();
        cluster.node(3).logStartsAtIndex = 200;
        client.cursor = old;
        FakeSubscriber refused = client.open(cluster.node(1));
        cluster.run(1_000);

        assertThat(served.endedFor).isNull();
        assertThat(served.writes).isPositive();
        assertRefused(refused, Reason.GONE);
    }

    @Test
    void aCursorThatOnlyAnAbsentReplicaReachesBackToIsToBeTriedAgainUnlessItIsVeryOld() {
        long from = openAndClose();
        Cursor kept = Objects.requireNonNull(client.cursor);
        cluster.run(3_000);
        cluster.node(1).logStartsAtIndex = 200;
        cluster.node(2).logStartsAtIndex = 200;
        cluster.node(3).isCutOff = true;
        var ancient = new Client();
        ancient.cursor = new Cursor(true, kept.positions(), kept.logTime() - 3_600_000);

        FakeSubscriber early = client.open(cluster.node(1));
        FakeSubscriber hopeless = ancient.open(cluster.node(1));
        cluster.run(3_000);
        cluster.node(3).isCutOff = false;
        client.open(cluster.node(1));
        cluster.settle();

        assertThat(early.endedFor).isEqualTo(Reason.UNAVAILABLE);
        assertThat(hopeless.endedFor).isEqualTo(Reason.GONE);
        client.assertHasAll(from, cluster.world.observations());
    }

    @Test
    void aCrowdThatIsBehindCatchesUpInTurnsAndThoseWhoStopReadingHoldNobodyUp() {
        cluster.world.tracksPerShard = 200;
        long from = openAndClose();
        cluster.run(4_000);
        List<Client> crowd = Stream.generate(Client::new).limit(12).toList();
        crowd.forEach(each -> each.cursor = client.cursor);

        List<FakeSubscriber> connections =
                crowd.stream().map(each -> each.open(cluster.node(1))).toList();
        connections.subList(0, 6).forEach(FakeSubscriber::pause);
        cluster.run(20);
        assertThat(connections).filteredOn(each -> each.writes > 0).hasSizeLessThanOrEqualTo(4);
        cluster.settle();

        crowd.subList(6, 12).forEach(each -> each.assertHasAll(from, cluster.world.observations()));
    }

    @Test
    void readersThatKeptUpAllGetALateRoundAtOnceAndOneThatStopsIsNoLagOfTheNode() {
        List<Client> crowd = Stream.generate(Client::new).limit(12).toList();
        crowd.forEach(each -> each.open(cluster.node(1)));
        FakeSubscriber stopped = client.open(cluster.node(1));
        cluster.run(1_000);
        stopped.pause();
        cluster.node(1).isFrozen = true;
        cluster.run(700);
        int before = crowd.getFirst().applied.cardinality();
        cluster.node(1).isFrozen = false;
        cluster.node(1).tick();
        cluster.run(0);

        assertThat(crowd.getFirst().applied.cardinality()).isGreaterThan(before);
        assertThat(crowd).allMatch(each -> each.applied.equals(crowd.getFirst().applied));
        cluster.run(3_000);
        assertThat(cluster.node(1).picture.publishingLagMs()).isZero();
    }

    @Test
    void anotherClustersCursorIsRefused() {
        cluster.run(3_000);
        for (var position : List.of(new LogPosition(90_000, 80_000), new LogPosition(100, 3))) {
            client.cursor = new Cursor(false, new TreeMap<>(Map.of(0, position)));
            FakeSubscriber connection = client.open(cluster.node(1));
            cluster.run(2_000);

            assertRefused(connection, Reason.GONE);
        }
    }

    @Test
    void aShardAddedLaterIsReadFromItsStart() {
        long from = openAndClose();
        cluster.world.shards.add(new World.Shard());
        cluster.run(3_000);

        client.open(cluster.node(4));
        cluster.run(1_000);
        cluster.world.shards.add(new World.Shard());
        cluster.run(1_000);
        cluster.settle();

        assertThat(client.shardsSeen).contains(4, 5);
        client.assertHasAll(from, cluster.world.observations());
    }

    @Test
    void aShardWithoutQuorumHoldsUpNoOther() {
        FakeSubscriber connection = client.open(cluster.node(1));
        cluster.run(400);
        long from = cluster.world.observations();

        cluster.world.shards.get(2).hasQuorum = false;
        FakeSubscriber latecomer = new Client().open(cluster.node(1), 2);
        cluster.run(6_000);
        cluster.settle();

        assertThat(connection.endedFor).isNull();
        client.assertHasAll(from, cluster.world.observations());
        assertRefused(latecomer, Reason.UNAVAILABLE);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aStreamBesideASlowReplicaGoesOnWhenTheOtherReplicasFail(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.shardsCanFailAlone = true;
        client.open(cluster.node(1));
        cluster.run(400);
        long from = cluster.world.observations();
        cluster.node(1).lags.put(2, 30);
        cluster.run(3_000);

        failShard2ExceptOnNode1();

        assertHasAllFrom(from);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aResumedStreamGetsALostShardsLastCommitsFromAnyNodeThatFollowedIt(long seed) {
        cluster = new FakeCluster(seed, 4);
        followOnNode4(seed);
        FakeSubscriber first = client.open(cluster.node(3));
        cluster.run(400);
        long from = cluster.world.observations();
        cluster.node(1).stuck.add(2);
        cluster.run(5_000);
        first.close();
        cluster.run(400);

        failShard2ExceptOnNode1();
        FakeSubscriber resumed = client.open(cluster.node(1));

        assertHasAllFrom(from);
        cluster.node(1).stuck.clear();
        cluster.world.shards.get(2).hasQuorum = true;
        cluster.world.isStill = false;
        assertHasAllFrom(from);
        assertThat(resumed.endedFor).isNull();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNewStreamRepeatsNothingOfALostShardThatAnotherNodeHasShown(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.world.handsOver = false;
        followOnNode4(seed);
        cluster.run(400);
        cluster.node(1).stuck.add(2);
        cluster.run(400);
        failShard2ExceptOnNode1();
        long published = cluster.world.observations();
        client.open(cluster.node(1));
        cluster.run(5_000);
        long from = cluster.world.observations();

        cluster.node(1).stuck.clear();
        cluster.world.shards.get(2).hasQuorum = true;

        assertHasAllFrom(from);
        assertThat(client.applied.nextSetBit(0)).isGreaterThanOrEqualTo((int) published);
    }

    @Test
    void aShardThatIsLostWithItsLastHandoffsHoldsUpNoOther() {
        client.open(cluster.node(1));
        cluster.run(400);
        List.of(1, 2, 3).forEach(node -> cluster.node(node).stuck.add(2));
        cluster.run(400);
        cluster.world.shards.get(2).hasQuorum = false;
        cluster.run(2_000);
        long lost = cluster.world.observations();

        cluster.run(3_000);

        assertThat(client.applied.length()).isGreaterThan((int) lost);
    }

    @Test
    void aNewStreamBeginsWithTheOtherShardsWhileOneHasNoQuorum() {
        cluster.world.shards.get(2).hasQuorum = false;

        client.open(cluster.node(1));
        cluster.run(6_000);

        assertThat(client.shardsSeen).contains(0, 1, 3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aShardThatWasDownJoinsANewStreamWithAllThatIsNewAndNothingThatIsOld(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.run(400);
        List.of(1, 2, 4).forEach(node -> cluster.node(node).stuck.add(2));
        cluster.run(400);
        World.Shard down = cluster.world.shards.get(2);
        int inFlight = seed % 2 == 0 ? 1 : 3;
        cluster.node(3).lags.put(2, inFlight);
        down.hasQuorum = false;
        cluster.world.handsOver = false;
        long published = cluster.world.observations();
        // These are cut now, and committed when the shard returns.
        for (int record = 0; record < inFlight; record++) {

            cluster.world.commit(2, cluster.nowMs);
        }
        long cut = cluster.world.observations();
        down.epoch++;
        cluster.world.handsOver = true;
        FakeSubscriber first = client.open(cluster.node(1));
        cluster.run(4_000);
        long from = cluster.world.observations();
        cluster.run(1_000);
        assertThat(client.shardsSeen).containsExactly(0, 1, 3);
        assertThat(Objects.requireNonNull(client.cursor).joins()).containsOnlyKeys(2);

        first.close();
        FakeSubscriber resumed = client.open(cluster.node(2));
        cluster.node(3).lags.clear();
        List.of(1, 2, 3, 4).forEach(node -> cluster.node(node).stuck.clear());
        cluster.world.shards.get(2).hasQuorum = true;
        cluster.run(2_000);
        cluster.settle();

        assertThat(resumed.endedFor).isNull();
        assertThat(client.shardsSeen).containsExactly(0, 1, 2, 3);
        assertThat(client.applied.nextSetBit(0)).isGreaterThanOrEqualTo((int) published);
        assertThat(client.applied.nextClearBit((int) published)).isGreaterThanOrEqualTo((int) cut);
        client.assertHasAll(from, cluster.world.observations());
        assertThat(Objects.requireNonNull(client.cursor).joins()).isEmpty();
    }

    @Test
    void norDoesItBringTheLastRecordThatADeadWorkerHadCommitted() {
        cluster = new FakeCluster(1, 4);
        cluster.world.handsOver = false;
        cluster.run(400);
        List.of(1, 2, 3, 4).forEach(node -> cluster.node(node).stuck.add(2));
        cluster.run(400);
        cluster.world.commit(2, cluster.nowMs);
        cluster.world.shards.get(2).hasQuorum = false;
        long published = cluster.world.observations();
        client.open(cluster.node(1));
        cluster.run(5_000);

        List.of(1, 2, 3, 4).forEach(node -> cluster.node(node).stuck.clear());
        cluster.world.shards.get(2).hasQuorum = true;
        cluster.run(2_000);
        cluster.settle();

        assertThat(client.applied.nextSetBit(0)).isGreaterThanOrEqualTo((int) published);
    }

    @Test
    void norOneThatALeaderInheritedAndShowedBeforeItDiedToo() {
        cluster.world.handsOver = false;
        World.Shard down = cluster.world.shards.get(2);
        down.hasQuorum = false;
        cluster.run(400);
        List.of(1, 2, 3).forEach(node -> cluster.node(node).lags.put(2, 1));
        cluster.world.commit(2, cluster.nowMs);
        long published = cluster.world.observations();

        client.open(cluster.node(1));
        cluster.run(5_000);
        down.elect();
        down.elect();
        List.of(1, 2, 3).forEach(node -> cluster.node(node).lags.clear());
        down.hasQuorum = true;

        assertHasAllFrom(cluster.world.observations());
        assertThat(client.applied.nextSetBit(0)).isGreaterThanOrEqualTo((int) published);
    }

    @Test
    void aNarrowedStreamReadsOnlyItsShardsAndResumesAsNarrow() {
        FakeSubscriber first = client.open(cluster.node(4), 1, 3);
        cluster.run(1_000);
        first.close();
        client.open(cluster.node(4));
        cluster.run(3_000);
        FakeSubscriber widened = client.open(cluster.node(4), 0, 1);
        FakeSubscriber unknown = new Client().open(cluster.node(4), 4);
        cluster.run(100);

        assertThat(client.shardsSeen).containsExactly(1, 3);
        assertThat(cluster.node(4).askedAbout).containsExactlyInAnyOrder(1, 3);
        assertRefused(widened, Reason.INVALID);
        assertRefused(unknown, Reason.INVALID);
    }

    @Test
    void aNodeThatIsCutOffEndsItsStreamsAndStartsNone() {
        FakeSubscriber connection = client.open(cluster.node(3));
        cluster.run(1_000);

        cluster.node(3).isCutOff = true;
        cluster.run(1_500);
        FakeSubscriber resumed = client.open(cluster.node(3));
        cluster.run(1_500);

        assertThat(connection.endedFor).isEqualTo(Reason.UNAVAILABLE);
        assertRefused(resumed, Reason.UNAVAILABLE);
    }

    @Test
    void aReaderThatIsBehindIsToldHowFarUntilItHasCaughtUp() {
        openAndClose();
        cluster.run(8_000);
        var cursors = new ArrayList<String>();
        var connection = new FakeSubscriber(
                bytes -> cursors.add(new String(bytes, UTF_8).lines().toList().getLast()));

        cluster.node(1).picture.subscribe(new UpdateQuery(false, true, new TreeSet<>(), client.cursor), connection);
        cluster.run(3_000);

        assertThat(cursors)
                .anyMatch(
                        line -> line.matches("\\{\"cursor\":\"[^\"]+\",\"log_time\":\\d+,\"behind_ms\":[1-8]\\d{3}}"));
        assertThat(cursors.getLast()).startsWith("{\"cursor\":").doesNotContain("behind_ms");
    }

    @Test
    void anIdleStreamStillGetsCursors() {
        cluster.settle();
        FakeSubscriber connection = client.open(cluster.node(1));
        cluster.run(3_000);

        assertThat(client.applied.cardinality()).isZero();
        assertThat(connection.writes).isBetween(26, 31);
    }

    @Test
    void aCursorTellsOfOneShardThatReachesItsNodeLate() {
        cluster.world.handsOver = false;
        client.open(cluster.node(1));
        cluster.run(1_000);
        assertThat(Objects.requireNonNull(client.cursor).logTime()).isGreaterThan(cluster.nowMs - 200);

        List.of(1, 2, 3).forEach(node -> cluster.node(node).lags.put(2, 60));
        cluster.run(4_000);

        assertThat(Objects.requireNonNull(client.cursor).logTime()).isLessThan(cluster.nowMs - 1_400);
    }

    @Test
    void aNodeAsksForNoCommitThatALeaderIsSendingIt() {
        cluster.world.handsOver = false;
        client.open(cluster.node(1));
        cluster.run(1_000);
        long from = cluster.world.observations();

        cluster.node(1).isFed = true;
        cluster.node(1).answeredBytes = 0;
        List.of(0, 1, 2, 3).forEach(shard -> cluster.node(1).lags.put(shard, 120));
        cluster.run(8_000);

        assertThat(cluster.node(1).answeredBytes).as("only empty answers").isLessThan(1_000);
        cluster.node(1).lags.clear();
        assertHasAllFrom(from);
    }

    @Test
    void aStreamThatResumesAtALateNodeReadsThatNodesOwnLog() {
        cluster.world.handsOver = false;
        long from = openAndClose();
        cluster.run(6_000);
        cluster.node(1).isFed = true;
        List.of(0, 1, 2, 3).forEach(shard -> cluster.node(1).lags.put(shard, 60));
        cluster.run(3_000);
        cluster.node(1).answeredBytes = 0;

        client.open(cluster.node(1));
        cluster.run(2_000);

        assertThat(client.applied.length()).isGreaterThan((int) from + 1_000);
        assertThat(cluster.node(1).answeredBytes).as("only empty answers").isLessThan(1_000);
    }

    @Test
    void soDoesOneAtANodeThatIsTooBusyToKeepUpWithItsLeaders() {
        openAndClose();
        cluster.run(20_000);
        List.of(0, 1, 2, 3).forEach(shard -> cluster.node(1).lags.put(shard, 60));
        cluster.run(3_000);
        long due = cluster.world.observations();
        long logged = cluster.world.shards.stream()
                .flatMap(shard -> shard.log.stream())
                .mapToLong(entry -> entry.bytes().remaining())
                .sum();

        client.open(cluster.node(1));
        cluster.run(1_000);

        assertThat(client.applied.length()).isGreaterThan((int) due);
        assertThat(cluster.node(1).answeredBytes).isLessThan(logged / 5);
    }

    @Test
    void aNodeWithoutReplicasFetchesEachCommitOnceForItsStreamsAndItsViews() {
        client.open(cluster.node(4));
        cluster.run(1_000);
        long start = cluster.node(4).answeredBytes;
        cluster.run(5_000);
        long forStreams = cluster.node(4).answeredBytes - start;

        var _ = new Screen(cluster.node(4), new ViewQuery(Bbox.WORLD, true, true));
        cluster.run(1_000);
        start = cluster.node(4).answeredBytes;
        cluster.run(5_000);

        assertThat(cluster.node(4).answeredBytes - start).isLessThan(forStreams * 5 / 4);
    }

    @Test
    void onlyACursorsOwnTextParses() {
        var cursor = new Cursor(true, new TreeMap<>(Map.of(0, LogPosition.START, 1, new LogPosition(9_000, 8_000))));
        String text = cursor.text();

        assertThat(Cursor.parse(text)).isEqualTo(cursor);
        assertThat(Cursor.parse("AQEBAAUCuqk7bA").positions()).isEqualTo(Map.of(0, new LogPosition(6, 5)));
        for (String wrong :
                List.of("", "abc", "not a cursor", text.substring(1), text + "AAAA", "A" + text.substring(1))) {
            assertThatThrownBy(() -> Cursor.parse(wrong)).isInstanceOf(FormatException.class);
        }
    }

    private void followOnNode4(long seed) {
        if (seed % 2 == 0) {
            new Client().open(cluster.node(4));
        } else {
            var _ = new Screen(cluster.node(4), new ViewQuery(Bbox.WORLD, true, true));
        }
    }

    /** Its last commits have had time to reach whoever was asking for them. */
    private void failShard2ExceptOnNode1() {
        cluster.world.shards.get(2).hasQuorum = false;
        cluster.run(200);
        cluster.node(2).isCutOff = true;
        cluster.node(3).isCutOff = true;
    }

    private void assertHasAllFrom(long from) {
        cluster.run(1_000);
        cluster.settle();
        client.assertHasAll(from, cluster.world.observations());
    }

    /** Leaves the client with a cursor, and returns the first observation that it cannot have yet. */
    private long openAndClose() {
        FakeSubscriber connection = client.open(cluster.node(1));
        cluster.run(400);
        connection.close();
        return cluster.world.observations();
    }

    private static void assertRefused(FakeSubscriber connection, Reason reason) {
        assertThat(connection.endedFor).isEqualTo(reason);
        assertThat(connection.writes).isZero();
    }
}
