package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
    private final Map<Object, Object> toldIds = new HashMap<>();
    private final ShardRig rig = new ShardRig((territory, ids) -> notingNewIds(new Tracker(territory, ids)));

    @Test
    void aVouchRenumbersAShipUnderWayButNeitherACasualtyNorAShipAtRest() {
        Observations ships = rig.reports("ais", 0, 3, 0);
        for (int row = 0; row < 3; row++) {
            ships.setIdentity(row, "mmsi:24000000" + row);
            ships.speedMps[row] = row == 2 ? 0 : 5;
            ships.courseDeg[row] = 90;
        }
        ships.condition[1] = Condition.with(Condition.NONE, Emergency.DISTRESS);
        rig.replica.onLeader(1);
        rig.submit(1, ships);
        rig.verdicts(1, 1, 3);
        Map<Long, Long> before = idsByIdentity();

        rig.nowMs += 5_000;
        long term = ReplicatedLog.TERMS_IN_AN_ERA + 1;
        rig.replica.onLeader(term);
        rig.submit(2, new Observations());
        rig.verdicts(term, 2, 0);

        Map<Long, Long> after = idsByIdentity();
        assertThat(after.keySet()).hasSize(3).isEqualTo(before.keySet());
        assertThat(IntStream.range(0, 3)
                        .mapToObj(row -> ships.identity[row])
                        .map(ship -> Objects.equals(after.get(ship), before.get(ship))))
                .containsExactly(false, true, true);
        assertThat(toldIds)
                .as("what the tracker can tell a shard that has merged a track into one of these")
                .isEqualTo(Map.of(before.get(ships.identity[0]), after.get(ships.identity[0])));
    }

    @ParameterizedTest(name = "from a checkpoint: {0}")
    @ValueSource(booleans = {false, true})
    void laterWorkersLearnTheNewIdsForAsLongAsAMergeHolds(boolean fromCheckpoint) {
        Observations ship = rig.reports("ais", 0, 1, 0);
        ship.setIdentity(0, "mmsi:240000000");
        ship.speedMps[0] = 5;
        ship.courseDeg[0] = 90;
        rig.replica.onLeader(1);
        rig.submit(1, ship);
        rig.verdicts(1, 1, 1);
        Long before = idsByIdentity().get(ship.identity[0]);
        rig.nowMs += 5_000;
        takeOver(ReplicatedLog.TERMS_IN_AN_ERA + 1);
        Long after = idsByIdentity().get(ship.identity[0]);
        if (fromCheckpoint) {
            rig.replica.restore(rig.replica.checkpoint());
        }

        takeOver(ReplicatedLog.TERMS_IN_AN_ERA + 2);
        assertThat(toldIds).isEqualTo(Map.of(before, after));

        rig.nowMs += Tracking.CORRECTION_MS + 1_000;
        takeOver(ReplicatedLog.TERMS_IN_AN_ERA + 3);
        takeOver(ReplicatedLog.TERMS_IN_AN_ERA + 4);
        assertThat(toldIds).isEmpty();
    }

    private void takeOver(long term) {
        toldIds.clear();
        rig.appended.clear();
        rig.replica.onLeader(term);
        rig.submit(term, new Observations());
        rig.verdicts(term, term, 0);
    }

    private Tracking notingNewIds(Tracking real) {
        return (Tracking) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tracking.class}, (_, method, arguments) -> {
                    if (method.getName().equals("noteNewId")) {
                        toldIds.put(arguments[0], arguments[1]);
                    }
                    return method.invoke(real, arguments);
                });
    }

    private Map<Long, Long> idsByIdentity() {
        TrackRows rows = rig.replica.snapshot().tracks();
        return IntStream.range(0, rows.size()).boxed().collect(Collectors.toMap(rows::identity, rows::id));
    }
}
