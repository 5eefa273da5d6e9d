package harborwatch.tracking.association;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceptionsTest {
    /** The second mask makes hashes share their slots and tags. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0xffff_000fL})
    void findsEachPlotThatWasAddedAndNoOther(long mask) {
        long[] hashes = new SplittableRandom(1)
                .longs()
                .map(hash -> hash & mask)
                .distinct()
                .limit(6_000)
                .toArray();
        var receptions = new Receptions();
        Arrays.stream(hashes, 0, 3_000).forEach(hash -> receptions.add(hash, ~hash));

        assertThat(Arrays.stream(hashes, 0, 3_000)).allMatch(hash -> receptions.id(receptions.find(hash)) == ~hash);
        assertThat(Arrays.stream(hashes, 3_000, 6_000)).allMatch(hash -> receptions.find(hash) == Receptions.ABSENT);
        receptions.clear();
        assertThat(Arrays.stream(hashes)).allMatch(hash -> receptions.find(hash) == Receptions.ABSENT);
    }
}
