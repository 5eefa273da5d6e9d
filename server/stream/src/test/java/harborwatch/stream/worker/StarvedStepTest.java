package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.tracking.Step;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** Distress and refusals wait for the step that is running, so no amount of upkeep may make that long. */
class StarvedStepTest {
    private static final long TERM = 1;
    private static final int PLOTS = 400;

    /** A core on which the reviews of all plots take over two seconds. */
    private static final int WORK_A_MS = 400;

    private boolean isStarved;
    private long longestStepMs;
    private final ShardRig rig = new ShardRig((territory, ids) -> starved(new Tracker(territory, ids)));

    @Test
    void reviewsThatDoNotFitAStepAreMadeSoonAfter() {
        rig.replica.onLeader(TERM);
        rig.submit(1, rig.reports("radar", 0, PLOTS, 0));
        rig.verdicts(TERM, 1, PLOTS);
        assertThat(rig.replica.snapshot().tracks().size()).isEqualTo(PLOTS);

        isStarved = true;
        while (ended() == 0) {
            step();
        }

        longestStepMs = 0;
        rig.nowMs += 1_000;
        int before = ended();
        step();
        assertThat(ended() - before).isBetween(1, PLOTS / 10);
        assertThat(ended()).isLessThan(PLOTS / 2);

        long untilMs = rig.nowMs + 2_000;
        while (rig.nowMs < untilMs) {
            step();
        }
        assertThat(ended()).isEqualTo(PLOTS);
        assertThat(longestStepMs).isLessThan(600);
    }

    private void step() {
        rig.tick();
        rig.commitAppended(TERM);
    }

    private int ended() {
        return PLOTS - rig.replica.snapshot().tracks().size();
    }

    private Tracking starved(Tracking real) {
        return (Tracking) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tracking.class}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    if (isStarved && result instanceof Step step) {
                        rig.nowMs += step.work().spent() / WORK_A_MS;
                        longestStepMs = Math.max(longestStepMs, step.work().spent() / WORK_A_MS);
                    }
                    return result;
                });
    }
}
