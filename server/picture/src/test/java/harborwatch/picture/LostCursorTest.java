package harborwatch.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.UpdateFrame;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.picture.updates.Cursor;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostCursorTest {
    private final FakeCluster cluster = new FakeCluster(1, 1);
    private final List<Commit> commits = cluster.world.shards.getFirst().commits;

    /** The log has long since grown past the cursor's index, with other records. */
    @ParameterizedTest
    @ValueSource(longs = {1, 150})
    void aCursorInALostStretchIsRefusedHoweverLongTheLogHasGrown(long skipped) {
        cluster.world.isStill = true;
        cluster.run(300_000);
        LogPosition real = commits.get(200).position();

        FakeSubscriber connection = resume(new LogPosition(real.index(), real.sequence() - skipped), 2_000);

        assertThat(connection.endedFor).isEqualTo(Reason.GONE);
        assertThat(connection.writes).isZero();
    }

    /** A stray record also names a predecessor that the reader lacks, and can be all that a page holds. */
    @Test
    void aCursorBeforeAStrayRecordIsServed() {
        cluster.world.isStill = true;
        cluster.run(60_000);
        List<LogPosition> beforeStrays = IntStream.range(1, commits.size() - 100)
                .filter(at -> commits.get(at).position().index()
                        > commits.get(at - 1).position().index() + 1)
                .mapToObj(at -> commits.get(at - 1).position())
                .toList();

        assertThat(beforeStrays).hasSizeGreaterThan(100).allSatisfy(position -> {
            FakeSubscriber connection = resume(position, 100);
            assertThat(connection.endedFor).isNull();
            assertThat(connection.writes).isPositive();
            connection.close();
        });
    }

    private FakeSubscriber resume(LogPosition position, long forMs) {
        var connection = new FakeSubscriber(_ -> {});
        var cursor = new Cursor(true, new TreeMap<>(Map.of(0, position)));
        cluster.node(4)
                .picture
                .subscribe(new UpdateQuery(true, UpdateFrame.FIXED_ROWS, true, new TreeSet<>(), cursor), connection);
        cluster.run(forMs);
        return connection;
    }
}
