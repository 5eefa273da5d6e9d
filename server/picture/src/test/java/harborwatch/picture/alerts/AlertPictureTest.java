package harborwatch.picture.alerts;

import static harborwatch.picture.alerts.AlertCluster.NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.model.FormatException;
import harborwatch.model.alert.Alert;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.picture.updates.Cursor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class AlertPictureTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyVersionComesOnceAndInOrderThroughMovesCutsAndRestarts(int seed) {
        var cluster = new AlertCluster(seed);
        cluster.run(2_000);
        var watcher = new Watcher(cluster.read(1));
        Map<Long, Long> listed = Map.copyOf(watcher.versions);
        for (int round = 0; round < 12; round++) {
            int node = 1 + cluster.random.nextInt(NODES);
            int other = 1 + node % NODES;
            watcher.connect(cluster.node(node));
            cluster.node(other).isCutOff = cluster.random.nextInt(3) == 0;
            cluster.run(cluster.random.nextInt(2_000));
            assertThat(watcher.end).isNull();
            watcher.disconnect();
            cluster.node(other).isCutOff = false;
            cluster.run(cluster.random.nextInt(1_000));
            IntStream.rangeClosed(1, NODES)
                    .filter(_ -> cluster.random.nextInt(4) == 0)
                    .forEach(cluster::restart);
        }
        watcher.connect(cluster.node(1));
        cluster.isStill = true;
        cluster.run(8_000);

        assertThat(watcher.streamed)
                .hasSizeGreaterThan(100)
                .containsExactlyInAnyOrderElementsOf(cluster.published.stream()
                        .filter(alert -> alert.version() > listed.getOrDefault(alert.id(), 0L))
                        .toList());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noReadIsOlderThanWhatWasCommittedBeforeIt(int seed) {
        var cluster = new AlertCluster(seed);
        for (int round = 0; round < 30; round++) {
            cluster.run(cluster.random.nextInt(300));
            int node = 1 + cluster.random.nextInt(NODES);
            if (cluster.random.nextBoolean()) {
                cluster.restart(node);
            }
            Map<Long, Long> before = newest(cluster.published);
            AlertList list = cluster.read(node);

            assertThat(list.missingShards()).isEmpty();
            assertThat(list.alerts()).extracting(Alert::id).doesNotHaveDuplicates();
            Map<Long, Long> read = newest(list.alerts());
            before.forEach((id, version) -> assertThat(read.get(id)).isGreaterThanOrEqualTo(version));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDeadShardIsNamedAndHidesNoOthersAlerts(int seed) {
        var cluster = new AlertCluster(seed);
        var early = new Watcher(cluster.read(1));
        cluster.run(5_000);
        AlertLog dead = cluster.logs.get(seed % NODES);
        dead.isDown = true;
        // It has yet to follow the shard's last seconds.
        cluster.restart(2);
        early.connect(cluster.node(2));
        Map<Long, Long> before = newest(cluster.published);
        AlertList list = cluster.read(seed % 2 == 0 ? 1 : 3);
        var late = new Watcher(list);
        late.connect(cluster.node(4));
        cluster.run(4_000);
        cluster.isStill = true;
        cluster.run(12_000);

        assertThat(list.missingShards()).containsExactly(dead.shard);
        assertThat(list.alerts()).allMatch(alert -> alert.version() >= before.getOrDefault(alert.id(), 0L));
        for (Watcher watcher : List.of(early, late)) {
            assertThat(watcher.missingShards).containsExactly(dead.shard);
            cluster.logs.stream()
                    .filter(log -> log != dead)
                    .flatMap(log -> log.held.values().stream())
                    .filter(alert -> alert.origin().shard() != dead.shard)
                    .forEach(alert -> assertThat(watcher.versions).containsEntry(alert.id(), alert.version()));
            watcher.connect(cluster.node(3));
        }

        dead.isDown = false;
        cluster.isStill = false;
        cluster.run(6_000);
        cluster.isStill = true;
        cluster.run(4_000);
        for (Watcher watcher : List.of(early, late)) {
            assertThat(watcher.missingShards).isEmpty();
            assertThat(watcher.versions).isEqualTo(newest(cluster.published));
        }
    }

    @Test
    void aStreamThatBeginsWithoutAShardGivesNoVersionTwice() {
        var cluster = new AlertCluster(1);
        cluster.run(5_000);
        AlertLog dead = cluster.logs.get(1);
        dead.isDown = true;
        var watcher = new Watcher(cluster.read(3));
        watcher.connect(cluster.node(4));
        cluster.run(4_000);
        dead.isDown = false;
        cluster.run(6_000);

        assertThat(watcher.streamed)
                .extracting(alert -> List.of(alert.id(), alert.version()))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shardsThatReturnOneByOneBringWhatTheListLackedAndNothingElse(int seed) {
        var cluster = new AlertCluster(seed);
        cluster.run(5_000);
        List<AlertLog> dead = cluster.logs.subList(0, 1 + seed % 2);
        dead.forEach(log -> log.isDown = true);
        var watcher = new Watcher(cluster.read(3));

        for (AlertLog log : dead) {
            watcher.connect(cluster.node(1 + cluster.random.nextInt(NODES)));
            cluster.run(4_000);
            log.isDown = false;
            for (int hop = 0; hop < 4; hop++) {
                cluster.run(cluster.random.nextInt(600));
                watcher.connect(cluster.node(1 + cluster.random.nextInt(NODES)));
            }
        }
        cluster.run(4_000);
        cluster.isStill = true;
        cluster.run(4_000);

        assertThat(watcher.end).isNull();
        assertThat(watcher.versions).isEqualTo(newest(cluster.published));
        assertThat(AlertCursor.parse(watcher.cursor).isComplete()).isTrue();
    }

    @Test
    void aListThatIsReadInAStormHasACursorThatFitsAnAddress() {
        for (int seed = 0; seed < 4; seed++) {
            var cluster = new AlertCluster(seed);
            var _ = cluster.read(1);
            cluster.storm = 2_000;
            var watcher = new Watcher(cluster.read(1));
            assertThat(AlertCursor.parse(watcher.cursor).floors.size()).isLessThanOrEqualTo(500);

            cluster.storm = 0;
            cluster.isStill = true;
            watcher.connect(cluster.node(2));
            cluster.run(4_000);
            assertThat(watcher.versions.equals(newest(cluster.published))).isTrue();
        }
    }

    @Test
    void aNodeThatIsCutOffEndsItsStreamsAndAnswersNoRead() {
        var cluster = new AlertCluster(1);
        var watcher = new Watcher(cluster.read(1));
        watcher.connect(cluster.node(1));
        cluster.run(1_000);
        cluster.node(1).isCutOff = true;

        assertThatThrownBy(() -> cluster.read(1)).hasCauseInstanceOf(PictureException.class);
        assertThat(watcher.end).extracting(PictureException::reason).isEqualTo(Reason.UNAVAILABLE);
    }

    @Test
    void aCursorThatNoLogReachesIsGoneBeforeAnyLine() {
        var cluster = new AlertCluster(1);
        var watcher = new Watcher(cluster.read(1));
        String cursor = watcher.cursor;
        cluster.run(3_000);
        IntStream.rangeClosed(1, NODES).forEach(cluster::restart);
        cluster.logsStartAtIndex = 100;
        cluster.run(500);
        watcher.connect(cluster.node(1));
        cluster.run(2_000);

        assertThat(watcher.end).extracting(PictureException::reason).isEqualTo(Reason.GONE);
        assertThat(watcher.cursor).isEqualTo(cursor);
    }

    @Test
    void anotherClustersCursorIsGoneAndAnotherStreamsIsNone() {
        var older = new AlertCluster(1);
        older.run(10_000);
        var watcher = new Watcher(older.read(1));
        var cluster = new AlertCluster(2);
        watcher.connect(cluster.node(1));
        cluster.run(2_000);

        assertThat(watcher.end).extracting(PictureException::reason).isEqualTo(Reason.GONE);
        assertThatThrownBy(() -> AlertCursor.parse(new Cursor(true, new TreeMap<>()).text()))
                .isInstanceOf(FormatException.class);
    }

    private static Map<Long, Long> newest(List<Alert> versions) {
        return versions.stream().collect(Collectors.toMap(Alert::id, Alert::version, Math::max));
    }
}
