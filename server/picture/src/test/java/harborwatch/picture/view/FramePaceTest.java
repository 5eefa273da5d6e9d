package harborwatch.picture.view;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FramePaceTest {
    @Test
    void framesThinOutOnlyWhenTheirThreadWaitsForACore() {
        assertThat(framesASecond(0.1, 0)).isEqualTo(20);
        assertThat(framesASecond(0.2, 0.1)).isEqualTo(4);
    }

    /** A frame's work grows with the time that it covers, so a rule on its cost alone would run away. */
    private static int framesASecond(double busyShare, double waitingShare) {
        var pace = new FramePace();
        int frames = 0;
        for (long now = 0, last = 0; now < 60_000; now += 25) {
            if (pace.isDue(now)) {
                pace.onFrame(now, busyShare * (now - last), waitingShare * (now - last));
                last = now;
                frames += now >= 59_000 ? 1 : 0;
            }
        }
        return frames;
    }
}
