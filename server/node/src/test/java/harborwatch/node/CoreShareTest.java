package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreShareTest {
    @ParameterizedTest
    @CsvSource({"2, 32, 3, 2", "12, 12, 3, 4", "24, 30, 3, 10", "2, 2, 4, 0.5", "2, 32, 1, 2"})
    void coresThatANodeHasToItselfAreNotSharedOutAgain(int allowed, int machine, int nodes, double share) {
        assertThat(CoreShare.of(allowed, machine, nodes)).isEqualTo(share);
    }
}
