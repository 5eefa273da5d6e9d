package harborwatch.picture.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FramePaceTest {
    @Test
    void framesThinOutOnlyWhenTheirThreadWaitsForACore() {
        assertThat(framesASecond(0.1, 0)).isEqualTo(40);
        assertThat(framesASecond(0.2, 0.1)).isEqualTo(4);
    }

    @Test
    void manyScreensShareANodesFramesAndGetFewerAsItsCpuRunsOut() {
        assertThat(framesToEachOf(100, 0.3)).isEqualTo(40);
        assertThat(framesToEachOf(500, 0.3)).isEqualTo(10);
        assertThat(framesToEachOf(100, 0.9)).isEqualTo(10);
        assertThat(framesToEachOf(500, 0.9)).isEqualTo(4);
        assertThat(framesToEachOf(10, 1.0)).isEqualTo(40);
    }

    @Test
    void aFrameWaitsForTheCommitsOfItsBeatButNotForLong() {
        var pace = new FramePace();
        pace.onFrame(1_035, 1, 0);
        assertThat(pace.isDue(1_040, LongStream.of(1_025, 1_000))).isFalse();
        assertThat(pace.isDue(1_060, LongStream.of(1_050, 1_000))).isFalse();
        assertThat(pace.isDue(1_060, LongStream.of(1_050, 1_049))).isTrue();
        assertThat(pace.isDue(1_060, LongStream.of(1_050, 800)))
                .as("an idle shard")
                .isTrue();
        assertThat(pace.isDue(1_068, LongStream.of(1_050, 1_000)))
                .as("a late shard")
                .isTrue();
    }

    @Test
    void framesGoOnWhenTheClockIsSetBack() {
        var pace = new FramePace();
        pace.onFrame(3_600_000, 1, 0);
        assertThat(pace.isDue(1_010, LongStream.empty())).isTrue();
        pace.onFrame(1_010, 1, 0);
        assertThat(pace.isDue(1_020, LongStream.empty())).isFalse();
        assertThat(pace.isDue(1_025, LongStream.empty())).isTrue();
    }

    private static int framesToEachOf(int screens, double usedShare) {
        var pace = new FramePace();
        int frames = 0;
        for (long now = 0; now < 10_000; now += 25) {
            long usedMs = Math.round(now * usedShare);
            if (pace.isDue(now, LongStream.empty())) {
                pace.share(screens, now, () -> usedMs);
                pace.onFrame(now, 0, 0);
                frames += now >= 9_000 ? 1 : 0;
            }
        }
        return frames;
    }

    /** A frame's work grows with the time that it covers, so a rule on its cost alone would run away. */
    private static int framesASecond(double busyShare, double waitingShare) {
        var pace = new FramePace();
        int frames = 0;
        for (long now = 0, last = 0; now < 60_000; now += 25) {
            if (pace.isDue(now, LongStream.empty())) {
                pace.onFrame(now, busyShare * (now - last), waitingShare * (now - last));
                last = now;
                frames += now >= 59_000 ? 1 : 0;
            }
        }
        return frames;
    }
}
