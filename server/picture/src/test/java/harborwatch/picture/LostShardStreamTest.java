package harborwatch.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame;
import harborwatch.picture.updates.Cursor;
import harborwatch.picture.updates.UpdateQuery;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update stream beside shards whose last commits no living node has. */
class LostShardStreamTest {
    private final Map<Long, Long> versions = new HashMap<>();
    private final Map<Integer, Long> epochs = new HashMap<>();
    private final BitSet applied = new BitSet();
    private FakeCluster cluster = new FakeCluster(1, 1);
    private @Nullable Cursor cursor;
    private String cursorText = "";
    private @Nullable FakeSubscriber connection;

    static LongStream seeds() {
        return LongStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyTheTracksThatCameFromThemWaitAndNothingIsLostOrRepeated(long seed) {
        cluster = new FakeCluster(seed, 5);
        var random = new Random(seed);
        List<Integer> lost = seed % 2 == 0 ? List.of(2) : List.of(2, 4);
        hopTo(1);
        cluster.run(400);
        long from = cluster.world.observations();
        lose(lost);
        cluster.run(2_500);

        for (int hop = 0; hop < 4; hop++) {
            cluster.world.shards.get(hop % 2).epoch++;
            hopTo(1 + random.nextInt(4));
            cluster.run(2_500);
            long due = cluster.world.observations();
            cluster.run(300);
            assertAllButTheHeldAreGiven(lost, from, due);
        }
        assertThat(Objects.requireNonNull(cursor).ahead()).isNotEmpty();

        for (int shard : lost) {
            bringBack(shard);
            cluster.run(random.nextInt(100));
            hopTo(1 + random.nextInt(4));
            cluster.run(random.nextInt(2_000));
        }
        cluster.run(2_000);
        cluster.settle();

        assertThat(applied.nextClearBit((int) from)).isEqualTo(cluster.world.observations());
        assertThat(Objects.requireNonNull(cursor).ahead()).isEmpty();
        assertThat(cursor.held()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNewStreamGivesNoVersionThatADeadWorkerMayHaveShown(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.world.handsOver = false;
        cluster.run(400);
        lose(List.of(2));
        World.Shard dead = cluster.world.shards.get(2);
        for (int record = 0; record < 3; record++) {
            cluster.world.commit(2, cluster.nowMs);
        }

        TrackRows shown = dead.tracks.rows().copy();
        for (int row = 0; row < shown.size(); row++) {
            versions.put(shown.id(row), shown.version(row));
        }
        hopTo(1);
        cluster.run(5_000);

        bringBack(2);
        cluster.run(2_000);

        assertThat(epochs).containsKey(2);
        assertThat(Objects.requireNonNull(cursor).joins()).isEmpty();
    }

    @Test
    void aShardThatIsLostWithManyHandoffsHoldsUpNoOther() {
        cluster = new FakeCluster(1, 3);
        cluster.world.tracksPerShard = 1_500;
        hopTo(1);
        cluster.run(400);
        lose(List.of(2));
        cluster.run(1_500);
        long due = cluster.world.observations();

        cluster.run(1_000);

        assertThat(applied.length()).isGreaterThan((int) due);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void aShortCursorResumesAnywhereHoweverManyTracksAreHeld(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.world.tracksPerShard = 1_000;
        List<Integer> lost = seed % 2 == 0 ? List.of(2) : List.of(2, 3);
        hopTo(1);
        cluster.run(400);
        long from = cluster.world.observations();

        for (int shard : lost) {
            lose(List.of(shard));
            cluster.run(2_500);
        }
        hopTo(4);
        long due = cluster.world.observations();
        cluster.run(2_500);
        assertThat(applied.length()).isGreaterThan((int) due);
        assertThat(Objects.requireNonNull(cursor).adoptions()).isNotEmpty();
        assertThat(cursorText).hasSizeLessThan(3_000);

        for (int shard : lost) {
            bringBack(shard);
            cluster.run(30 * seed);
            hopTo(shard);
            cluster.run(1_000);
        }
        cluster.settle();
        assertThat(applied.nextClearBit((int) from)).isEqualTo(cluster.world.observations());
        assertThat(Objects.requireNonNull(cursor).adoptions()).isEmpty();
    }

    private void lose(List<Integer> shards) {
        List.of(1, 2, 3).forEach(node -> cluster.node(node).stuck.addAll(shards));
        cluster.run(400);
        shards.forEach(shard -> cluster.world.shards.get(shard).hasQuorum = false);
    }

    private void bringBack(int shard) {
        List.of(1, 2, 3).forEach(node -> cluster.node(node).stuck.remove(shard));
        cluster.world.shards.get(shard).hasQuorum = true;
    }

    /** In this world each row has one report. */
    private void assertAllButTheHeldAreGiven(List<Integer> lost, long from, long to) {
        Map<Long, Long> held = Objects.requireNonNull(cursor).held();
        cluster.world.shards.stream()
                .flatMap(shard -> shard.commits.stream())
                .filter(commit -> !lost.contains(commit.shard()))
                .forEach(commit -> {
                    for (int row = 0; row < commit.tracks().size(); row++) {
                        long report = commit.lineage().seq(row);
                        if (report >= from
                                && report < to
                                && !held.containsKey(commit.tracks().id(row))) {
                            assertThat(applied.get((int) report)).isTrue();
                        }
                    }
                });
        assertThat(held).hasSizeLessThan(20);
    }

    private void hopTo(int node) {
        if (connection != null) {
            assertThat(connection.endedFor).isNull();
            connection.close();
        }
        connection = new FakeSubscriber(this::read);
        Cursor after = cursor;
        cluster.node(node)
                .picture
                .subscribe(new UpdateQuery(true, UpdateFrame.COMPACT, true, new TreeSet<>(), after), connection);
    }

    private void read(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        while (in.hasRemaining()) {
            int length = in.getInt();
            switch (UpdateFrame.decode(in.slice(in.position(), length))) {
                case UpdateFrame.Cursor line -> {
                    cursorText = line.text();
                    cursor = Cursor.parse(cursorText);
                }
                case UpdateFrame.Updates updates -> check(updates);
            }
            in.position(in.position() + length);
        }
    }

    private void check(UpdateFrame.Updates updates) {
        assertThat(epochs.merge(updates.shard(), updates.epoch(), Math::max)).isEqualTo(updates.epoch());
        TrackRows rows = updates.tracks();
        for (int row = 0; row < rows.size(); row++) {
            assertThat(rows.version(row)).isGreaterThan(versions.getOrDefault(rows.id(row), 0L));
            versions.put(rows.id(row), rows.version(row));
            assertThat(updates.committedEpoch())
                    .isEqualTo(cluster.world.epochs.get(List.of(rows.id(row), rows.version(row))));
        }
        for (int entry = 0; entry < updates.lineage().size(); entry++) {
            int report = (int) updates.lineage().seq(entry);
            assertThat(applied.get(report)).isFalse();
            applied.set(report);
        }
    }
}
