package harborwatch.control.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import harborwatch.control.Request;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableTest {
    @Test
    void anEditLeavesTheOldTableAloneAndTellsWhatItChanged() {
        var random = new Random(1);
        Map<String, String> expected = Map.of();
        Table table = Table.EMPTY;
        for (int round = 0; round < 200; round++) {
            Map<String, String> puts = random.ints(30, 0, 3_000)
                    .distinct()
                    .boxed()
                    .collect(Collectors.toMap(key -> "k" + key, _ -> "v".repeat(random.nextInt(3))));
            Set<String> removals =
                    random.ints(30, 0, 3_000).mapToObj(key -> "k" + key).collect(Collectors.toSet());
            var next = new HashMap<>(expected);
            next.keySet().removeAll(removals);
            next.putAll(puts);

            Table after = table.after(puts, removals);

            var changed = new ArrayList<String>();
            after.forEachChangeSince(table, changed::add);
            Set<String> unchanged =
                    Maps.difference(expected, next).entriesInCommon().keySet();
            assertThat(changed)
                    .containsExactlyInAnyOrderElementsOf(
                            Sets.difference(Sets.union(expected.keySet(), next.keySet()), unchanged));
            assertThat(new HashMap<>(table)).isEqualTo(expected);
            assertThat(after).isEqualTo(next);
            assertThat(after.chars())
                    .isEqualTo(String.join("", next.keySet()).length()
                            + String.join("", next.values()).length());
            table = after;
            expected = next;
        }
    }

    @Test
    void decidingAndApplyingAChangeCostsLittleHoweverLargeTheTable() {
        Map<String, String> many =
                IntStream.range(0, 200_000).boxed().collect(Collectors.toMap(key -> "k" + key, _ -> "v"));
        ClusterState state = ClusterState.initial(Topology.empty(new CellMap(9, 1)))
                .after(new Entry(0, new Change.TableEdit("names", many, Set.of())));
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        for (int i = 0; i < 100; i++) {
            var request = new Request.EditTable(new Change.TableEdit("names", Map.of("new" + i, "v"), Set.of()));
            state = state.after(new Entry(state.version(), request.decide(state)));
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20_000_000);
        assertThat(state.table("names")).hasSize(200_100);
    }
}
