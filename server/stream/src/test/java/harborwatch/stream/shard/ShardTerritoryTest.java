package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardTerritoryTest {
    private final Random random = new Random(1);

    @Test
    void eachPlaceThatChangesOwnerIsAmongThoseThatMovedAndFarOnesAreNot() {
        var hint = new CellMap(9, 4);
        var territory = new ShardTerritory(0, hint, _ -> true, () -> {
            throw new AssertionError();
        });
        int[] latsE7 = random.ints(2_000, 390_000_000, 395_000_000).toArray();
        int[] lonsE7 = random.ints(2_000, 230_000_000, 235_000_000).toArray();
        int[] owners = new int[latsE7.length];
        int changed = 0;
        for (int move = 0; move < 50; move++) {
            for (int place = 0; place < owners.length; place++) {
                owners[place] = territory.ownerAt(latsE7[place], lonsE7[place]);
            }
            long cell = Cells.parent(Cells.leafAt(latsE7[move], lonsE7[move]), random.nextInt(9, 13));
            if (random.nextBoolean()) {
                territory.assign(CellSet.of(cell), random.nextInt(4));
            } else {
                hint = hint.assign(cell, random.nextInt(4));
                territory.useHint(hint);
            }

            List<Bbox> moved = territory.takeMoved();

            for (int place = 0; place < owners.length; place++) {
                int latE7 = latsE7[place];
                int lonE7 = lonsE7[place];
                if (owners[place] != territory.ownerAt(latE7, lonE7)) {
                    changed++;
                    assertThat(moved).anyMatch(box -> box.contains(latE7, lonE7));
                }
            }
            assertThat(moved).allMatch(Cells.boundsOf(cell).widened(0.01)::encloses);
            assertThat(territory.takeMoved()).isEmpty();
        }
        assertThat(changed).isPositive();
    }
}
