package harborwatch.api.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackupTableTest {
    /** These are the tables that 0.10.0 and 0.12.0 restore. */
    @ParameterizedTest
    @CsvSource({
        "1, names sensors muted-sensors tokens alerts",
        "2, names sensors muted-sensors tokens alerts sectors notes orders",
        "3, names sensors muted-sensors tokens alerts sectors notes orders"
    })
    void aReleaseThatTheClusterMayGoBackToSeesOnlyTablesThatItKnows(int level, String known) {
        assertThat(Arrays.stream(BackupTable.values()).filter(table -> !table.isLaterThan(level)))
                .map(table -> table.table)
                .containsExactlyInAnyOrder(known.split(" ", -1));
    }
}
