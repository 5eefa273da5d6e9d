package harborwatch.api.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Levels;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupTableTest {
    /** These are the tables that 0.13.0 restores. */
    @ParameterizedTest
    @ValueSource(ints = {Levels.THIRD, Levels.FOURTH})
    void aReleaseThatTheClusterMayGoBackToSeesOnlyTablesThatItKnows(int level) {
        String known =
                "names sensors muted-sensors tokens alerts sectors notes orders audit audit-dropped endings old-alerts"
                        + " closures past-notes holds last-known";
        assertThat(Arrays.stream(BackupTable.values()).filter(table -> !table.isLaterThan(level)))
                .map(table -> table.table)
                .containsExactlyInAnyOrder(known.split(" ", -1));
    }
}
