package harborwatch.cli.trial;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harborwatch.checker.fault.FaultCase;
import harborwatch.client.Format;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingUpgradeTest {
    /** The last release of each earlier level. */
    @ParameterizedTest
    @ValueSource(strings = {"0.10.0", "0.12.0"})
    void nodesOfAnEarlierReleaseAreReplacedUnderLoadAndNoAnswerIsWrong(String release, @TempDir Path folder)
            throws Exception {
        var command = new FaultsCommand();
        command.earlier = Path.of("../target/release-" + release, "harbor-watch");
        assumeTrue(Files.exists(command.earlier), "run-tests builds that release");

        FaultSuiteTest.playSmall(command, FaultCase.UPGRADE_AMID_KILLS, Format.BINARY, folder);
    }
}
