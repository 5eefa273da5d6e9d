package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.tracking.Tracker;
import harborwatch.tracking.Tracking;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
