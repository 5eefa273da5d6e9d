package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.stream.shard.ShardState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an outage, the first records raise versions and run no tracker. The outage must not pass for silence if the worker dies then. */
final class InterruptedRestartTest {
    @ParameterizedTest(name = "killed after {0} records")
    @ValueSource(ints = {1, 2, 3})
    void aSilentBeaconKeepsItsTrack(int records) {
        var rig = new ShardRig();
        rig.replica.onLeader(1);
        for (int seq = 0; seq < 30; seq++) {
            var fix = new Observations();
            int row = fix.add("ais", seq, rig.nowMs, 390_000_000, 230_000_000);
            fix.setIdentity(row, "mmsi:970000001");
            rig.submit(seq, fix);
            var _ = rig.verdicts(1, seq, 1);
            rig.nowMs += 1_000;
        }
        long id = tracksOf(rig).id(0);

        rig.nowMs += 5_400_000;
        rig.replica.onLeader(2);
        for (int until = rig.commits.size() + records; rig.commits.size() < until; ) {
            rig.tick();
            rig.commitAppended(2);
        }
        rig.replica.onFollower();
        rig.replica.restore(rig.replica.checkpoint());
        rig.replica.onLeader(3);
        for (int tick = 0; tick < 200; tick++) {
            rig.tick();
            rig.commitAppended(3);
        }

        assertThat(tracksOf(rig).size()).isOne();
        assertThat(tracksOf(rig).id(0)).isEqualTo(id);
    }

    private static TrackRows tracksOf(ShardRig rig) {
        return ShardState.restore(ShardRig.CELLS, rig.replica.checkpoint()).tracks();
    }
}
