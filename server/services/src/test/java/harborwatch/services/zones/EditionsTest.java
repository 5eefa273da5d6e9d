package harborwatch.services.zones;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.services.Json;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What is stored for a zone before an upgrade is finalized. */
final class EditionsTest {
    private static final String UPGRADED = "1 3 0.13.0";

    private String secondNode = UPGRADED;
    private final Editions editions = new Editions(this::state, _ -> {}, _ -> null);

    @Test
    void aRuleKeepsItsAlertsThroughANewExceptionOnceEveryNodeCan() {
        String first = pack("", null);
        assertThat(keyOf(pack("\"mmsi:240000999\"", first))).isEqualTo(keyOf(first));

        secondNode = "1 2 0.12.0";
        assertThat(keyOf(pack("\"mmsi:240000999\"", first))).isEqualTo(keyOf(pack("\"mmsi:240000999\"", null)));
    }

    @Test
    void aBackupCanSeeThatAZoneWasPutAgain() {
        String first = pack("", null);

        assertThat(pack("", first)).isNotEqualTo(first);
    }

    private ClusterState state() {
        Topology two = Topology.empty(new CellMap(0, 1))
                .with(new Member(1, "", "", ""))
                .with(new Member(2, "", "", ""));
        return new ClusterState(1, two, Map.of(Tables.LEVELS, Map.of("cluster", "2", "1", UPGRADED, "2", secondNode)));
    }

    private String pack(String except, @Nullable String former) {
        String json = """
                {"type":"Feature","geometry":{"type":"Point","coordinates":[23,39]},
                "properties":{"radius_m":500,"rules":[{"on":"enter","except":[%s]}]}}""".formatted(except);
        return editions.pack(Shelf.ZONES, "z", Json.MAPPER.readTree(json), former);
    }

    private static long keyOf(String value) {
        return Shelf.orderOf("zone/z", value).rules().iterator().next().key();
    }
}
