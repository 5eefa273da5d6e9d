package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlotsTest {
    @Test
    void itNumbersIdsAsAListDoesThatFillsGapsFromItsEnd() {
        var random = new Random(3);
        var slots = new Slots();
        var list = new LongArrayList();
        for (int step = 0; step < 20_000; step++) {
            long[] ids = random.longs(4, -20, 600).map(id -> id << 12).toArray();
            int[] found = new int[ids.length];
            slots.of(ids, ids.length, found);
            assertThat(found)
                    .isEqualTo(Arrays.stream(ids).mapToInt(list::indexOf).toArray());
            if (random.nextBoolean()) {
                assertThat(slots.add(ids[0])).isEqualTo(found[0] < 0 ? list.size() : found[0]);
                if (found[0] < 0) {
                    list.add(ids[0]);
                }
            } else {
                assertThat(slots.remove(ids[0])).isEqualTo(found[0]);
                if (found[0] >= 0) {
                    list.set(found[0], list.topLong());
                    list.popLong();
                }
            }
        }
    }
}
