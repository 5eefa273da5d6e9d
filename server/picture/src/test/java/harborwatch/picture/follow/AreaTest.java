package harborwatch.picture.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AreaTest {
    private static final int SQUARE = 1 << 20;
    private static final int SIDE = 12;

    private final Random random = new Random(1);

    @Test
    void itsOperationsAgreeWithThoseOnSetsOfSquares() {
        for (int round = 0; round < 2_000; round++) {
            Area one = someBoxes();
            Area other = someBoxes();
            BitSet either = squaresOf(one);
            either.or(squaresOf(other));
            BitSet both = squaresOf(one);
            both.and(squaresOf(other));
            BitSet onlyOne = squaresOf(one);
            onlyOne.andNot(both);

            assertThat(squaresOf(one.with(other))).isEqualTo(either);
            assertThat(squaresOf(one.within(other))).isEqualTo(both);
            assertThat(squaresOf(one.without(other))).isEqualTo(onlyOne);
            assertThat(other.covers(one)).isEqualTo(onlyOne.isEmpty());
            assertThat(one.without(other).with(other.within(one))).isEqualTo(one);
            assertThat(sent(one)).isEqualTo(one);
        }
    }

    @Test
    void aBoxAcrossTheAntimeridianHasBothItsEnds() {
        Area area = Area.around(new Bbox(1_790_000_000, 0, -1_790_000_000, 10_000_000));

        assertThat(area.lookup().hasPlace(5_000_000, 1_800_000_000)).isTrue();
        assertThat(area.lookup().hasPlace(5_000_000, -1_800_000_000)).isTrue();
        assertThat(area.lookup().hasPlace(5_000_000, 0)).isFalse();
        assertThat(area.lookup().hasPlace(-5_000_000, 1_800_000_000)).isFalse();
        assertThat(sent(area.with(Area.ofTracks(Set.of(7L))))).isEqualTo(area.with(Area.ofTracks(Set.of(7L))));
    }

    @Test
    void itIsSentAsRunsOfNumberedSquares() {
        assertThat(numbersOf(Area.WORLD)).containsExactly(1, 0, 1718 * 3434, 0);
        assertThat(numbersOf(Area.around(new Bbox(0, 0, SQUARE, SQUARE))))
                .containsExactly(2, 859 * 3434 + 1717, 859 * 3434 + 1719, 860 * 3434 + 1717, 860 * 3434 + 1719, 0);
        assertThat(sent(Area.WORLD)).isEqualTo(Area.WORLD);
    }

    @Test
    void aTallBoxCostsNoMoreThanALowOne() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Area harbor = Area.around(new Bbox(0, 0, SQUARE, SQUARE));
        assertThat(harbor.with(harbor).covers(harbor)).isTrue();
        long before = threads.getCurrentThreadAllocatedBytes();

        Area ocean = Area.around(new Bbox(-1_500_000_000, -500_000_000, -200_000_000, 500_000_000));
        boolean isCovered = harbor.with(ocean).covers(ocean);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20_000);
        assertThat(isCovered).isTrue();
    }

    private Area someBoxes() {
        return Area.union(Stream.generate(() -> {
                    int west = random.nextInt(SIDE);
                    int south = random.nextInt(SIDE);
                    return Area.around(new Bbox(
                            west * SQUARE,
                            south * SQUARE,
                            random.nextInt(west, SIDE) * SQUARE + 1,
                            random.nextInt(south, SIDE) * SQUARE + 1));
                })
                .limit(random.nextInt(6))
                .toList());
    }

    private static BitSet squaresOf(Area area) {
        Area.Lookup lookup = area.lookup();
        var squares = new BitSet();
        for (int square = 0; square < SIDE * SIDE; square++) {
            squares.set(square, lookup.hasPlace(square / SIDE * SQUARE, square % SIDE * SQUARE));
        }
        return squares;
    }

    private static Area sent(Area area) {
        return Area.read(bytesOf(area));
    }

    private static List<Integer> numbersOf(Area area) {
        ByteReader in = bytesOf(area);
        return Stream.generate(() -> in)
                .takeWhile(rest -> rest.remaining() > 0)
                .map(ByteReader::getVarintAsInt)
                .toList();
    }

    private static ByteReader bytesOf(Area area) {
        var out = new ByteWriter();
        area.write(out);
        return new ByteReader(out.view());
    }
}
