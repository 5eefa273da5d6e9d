package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.geometry.S2CellId;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet.Range;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellMapTest {
    @ParameterizedTest
    @CsvSource({"39.1, 23.2", "-89.9, 0", "-16.5, 179.9", "35.264, -135"})
    void agreesWithAListOfEveryMove(double lat, double lon) {
        var random = new SplittableRandom(7);
        long[] leaves = LongStream.range(0, 2_000)
                .map(_ -> Cells.leafAt(
                        Degrees.toE7(lat + random.nextDouble(-0.1, 0.1)),
                        Degrees.toE7(lon + random.nextDouble(-0.1, 0.1))))
                .toArray();
        var map = new CellMap(9, 3);
        int[] expected = LongStream.of(leaves).mapToInt(map::ownerOf).toArray();

        for (int move = 0; move < 300; move++) {
            long cell = Cells.parent(leaves[random.nextInt(leaves.length)], random.nextInt(7, 13));
            int owner = random.nextInt(4);
            map = map.assign(cell, owner);
            for (int i = 0; i < leaves.length; i++) {
                expected[i] = new S2CellId(cell).contains(new S2CellId(leaves[i])) ? owner : expected[i];
            }
            assertThat(LongStream.of(leaves).mapToInt(map::ownerOf).toArray()).isEqualTo(expected);
            assertThat(map.ownersOf(leaves)).isEqualTo(expected);
            assertThat(map.ownerOfWhole(cell)).isEqualTo(owner);
        }
        var out = new ByteWriter();
        map.write(out);
        assertThat(CellMap.read(new ByteReader(out.toBytes()))).isEqualTo(map);
    }

    @Test
    void joinsFourSiblingsWithOneOwner() {
        var parent = new S2CellId(Cells.parent(Cells.leafAt(391_000_000, 232_000_000), 10));
        var map = new CellMap(9, 2);
        for (S2CellId child : parent.children()) {
            assertThat(map.ownerOfWhole(parent.id())).isNotEqualTo(5);
            map = map.assign(child.id(), 5);
        }
        assertThat(map.assigned()).containsExactly(new Run(Range.of(parent.id()), 5));
        assertThat(map.ownerOfWhole(parent.parent().id())).isEqualTo(CellMap.MIXED);
    }

    @Test
    void anyRangeIsWrittenAsTheCellsThatMakeItUp() {
        var random = new SplittableRandom(8);
        for (int round = 0; round < 200; round++) {
            long first = random.nextLong(CellSet.END) & -1L << random.nextInt(62);
            var range = new Range(first, round == 0 ? CellSet.END : random.nextLong(first, CellSet.END) + 1);
            assertThat(CellSet.of(LongStream.of(range.cells())
                            .filter(cell -> new S2CellId(cell).isValid())
                            .mapToObj(Range::of)
                            .toList()))
                    .isEqualTo(CellSet.of(List.of(range)));
        }
    }
}
