package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.tracking.Tracker;
import harborwatch.tracking.Tracking;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** Distress and refusals wait for the step that is running, so no amount of upkeep may make that long. */
class StarvedStepTest {
    private static final long TERM = 1;
    private static final int PLOTS = 400;

    private long starvedMs;
    private final ShardRig rig = new ShardRig((territory, ids) -> starved(new Tracker(territory, ids)));

    @Test
    void reviewsThatDoNotFitAStepAreMadeInTheNextOnes() {
        rig.replica.onLeader(TERM);
        rig.submit(1, rig.reports("radar", 0, PLOTS, 0));
        rig.verdicts(TERM, 1, PLOTS);
        assertThat(rig.replica.snapshot().tracks().size()).isEqualTo(PLOTS);
        rig.commits.clear();

        starvedMs = 600;
        for (int step = 0; step < 200; step++) {
            rig.tick();
            rig.commitAppended(TERM);
        }

        assertThat(rig.replica.snapshot().tracks().size()).isZero();
        assertThat(rig.commits).allMatch(commit -> commit.tracks().size() <= PLOTS / 10);
    }

    private Tracking starved(Tracking real) {
        return (Tracking) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tracking.class}, (_, method, arguments) -> {
                    rig.nowMs += method.getName().equals("finishStep") ? starvedMs : 0;
                    return method.invoke(real, arguments);
                });
    }
}
