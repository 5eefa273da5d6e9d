package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.gaps.Origin;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimeJumpTest {
    private static final long START = 1_800_000_000_000L;
    private static final int EIGHT_DAYS_S = 8 * 86_400;

    private OneNode node = new OneNode(new Retention(Duration.ofHours(1), Long.MAX_VALUE));
    private OneNode.Shard shard = node.shards.getFirst();
    private long version;

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void anOutageAgesNothingAndRunningDoes() {
        sail(7, 0, 600);
        List<Long> before = seconds(7);
        sail(8, EIGHT_DAYS_S, EIGHT_DAYS_S + 1_800);
        shard.restartFrom(shard.machine.checkpoint());
        sail(8, EIGHT_DAYS_S + 1_800, EIGHT_DAYS_S + 2_900);
        assertThat(seconds(7)).isNotEmpty().isEqualTo(before);

        sail(8, EIGHT_DAYS_S + 2_900, EIGHT_DAYS_S + 3_700);
        assertThat(seconds(7)).isEmpty();
    }

    @Test
    void aMinuteThatComesRoundAgainKeepsBothItsPasts() {
        sail(7, 0, 630);
        List<Long> before = seconds(7);
        sail(9, EIGHT_DAYS_S, EIGHT_DAYS_S + 5);
        byte[] checkpoint = shard.machine.checkpoint();

        sail(8, 300, 310);
        assertThat(seconds(7)).isNotEmpty().isEqualTo(before);
        sail(8, 310, 900);
        shard.restartFrom(checkpoint);
        shard.replay();

        assertThat(seconds(7)).isEqualTo(before);
        assertThat(seconds(8)).startsWith(300L).endsWith(899L);
        assertThat(seconds(9)).isNotEmpty();
        assertThat(node.history
                        .playback(Bbox.WORLD, List.of(), START + 360_000, START + 420_000, 1_000)
                        .join()
                        .tracks())
                .extracting(Chunk::id)
                .containsExactlyInAnyOrder(7L, 8L);
    }

    @Test
    void aTracksNewestVersionIsFoundInAnEarlierMinute() {
        sail(7, 0, 600);
        sail(7, 100, 110);
        long newest = version;
        sail(8, 110, 900);

        assertThat(node.history
                        .trail(7, OptionalLong.empty(), OptionalLong.empty())
                        .join())
                .map(trail -> trail.track().version())
                .contains(newest);
    }

    @ParameterizedTest
    @ValueSource(ints = {EIGHT_DAYS_S, -EIGHT_DAYS_S})
    void theBudgetKeepsTheTrailsThatWereWrittenLastHoweverTheyAreDated(int stepS) {
        node.close();
        node = new OneNode(new Retention(Duration.ofDays(7), 40_000));
        shard = node.shards.getFirst();
        sail(7, 0, 10_800);
        int reach = seconds(7).size();
        assertThat(seconds(7)).doesNotContain(7_000L);

        sail(8, stepS + 10_800, stepS + 21_600);
        assertThat(seconds(8)).hasSizeGreaterThan(reach / 2);
        sail(9, 21_600, 32_400);
        assertThat(seconds(9)).hasSizeGreaterThan(reach / 2);
        assertThat(node.history.bytes()).isLessThan(45_000);
    }

    @Test
    void aHorizonFromAFastClockHidesNothingWhenTimeReachesIt() {
        sail(7, 0, 9_000);
        sail(8, 2_400, 5_700);

        assertThat(node.history
                        .playback(Bbox.WORLD, List.of(), START + 2_400_000, START + 2_500_000, 1_000)
                        .join()
                        .tracks())
                .extracting(Chunk::id)
                .containsExactly(8L);
    }

    @ParameterizedTest
    @ValueSource(ints = {-10_800, -50, 50, 10_800})
    void theLeapOfAWrongClockHidesNoTimeThatWasRun(int errorS) {
        sail(7, 0, 600);
        sail(8, 600 + errorS, 603 + errorS);
        sail(9, 603, 900);

        assertShown(7, 570, 590);
        assertShown(9, 610, 630);
    }

    @Test
    void aFalseStallThatAnEarlierReleaseNotedIsDisregarded() {
        sail(7, 0, 600);
        sail(8, -10_200, -10_197);
        sail(9, 603, 900);
        byte[] checkpoint = shard.machine.checkpoint();
        Origin noted = shard.recorder.origin();
        var old = new ByteWriter().putBytes(checkpoint, checkpoint.length - ByteWriter.bytesOf(noted::write).length);
        noted.withStalls(List.of(new Period(START - 10_197_999, START + 602_999)))
                .write(old);

        shard.restartFrom(old.toBytes());

        assertShown(7, 570, 590);
    }

    @Test
    void aStallUnderAFastClockHidesNothingWhenTimeReachesIt() {
        sail(7, 0, 100);
        sail(8, 400, 410);
        sail(8, 450, 460);
        sail(9, 110, 600);

        assertShown(9, 420, 440);
    }

    private void assertShown(long id, int fromSecond, int toSecond) {
        var span = new Period(START + fromSecond * 1000L, START + toSecond * 1000L);
        Playback playback = node.history
                .playback(Bbox.WORLD, List.of(), span.from(), span.to(), 1_000)
                .join();
        assertThat(playback.shown()).containsEntry(id, List.of(span));
        assertThat(playback.frozen()).isEmpty();
    }

    private void sail(long id, int fromSecond, int toSecond) {
        for (int second = fromSecond; second < toSecond; second++) {
            TrackRows rows = shard.updates;
            int row = rows.add(id);
            rows.setHead(row, ++version, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
            rows.setPosition(
                    row, START + second * 1000L, 390_000_000, 230_000_000 + second % 10_000 * 1_000, 5, Float.NaN);
            rows.setVelocity(row, 8.6f, 0);
            node.commit(START + second * 1000L);
        }
    }

    private List<Long> seconds(long id) {
        return node.history.trail(id, OptionalLong.empty(), OptionalLong.empty()).join().stream()
                .flatMap(trail -> trail.track().points().stream())
                .map(point -> (point.time() - START) / 1000)
                .toList();
    }
}
