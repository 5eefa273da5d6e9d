package harborwatch.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.fault.FaultCase;
import harborwatch.client.Format;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingUpgradeTest {
    /** Each release from which an upgrade needs no stop. */
    @ParameterizedTest
    @ValueSource(strings = {"0.13.0", "0.14.0"})
    void nodesOfAnEarlierReleaseAreReplacedUnderLoadAndNoAnswerIsWrong(String release, @TempDir Path folder)
            throws Exception {
        var command = new FaultsCommand();
        command.earlier = Path.of("../target/release-" + release, "harbor-watch");
        assertThat(command.earlier)
                .as("release %s, which ./run-tests builds", release)
                .exists();

        FaultSuiteTest.playSmall(command, FaultCase.UPGRADE_AMID_KILLS, Format.BINARY, folder);
    }
}
