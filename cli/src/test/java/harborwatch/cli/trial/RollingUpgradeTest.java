package harborwatch.cli.trial;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harborwatch.checker.fault.FaultCase;
import harborwatch.client.Format;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingUpgradeTest {
    @Test
    void nodesOfTheReleaseBeforeAreReplacedUnderLoadAndNoAnswerIsWrong(@TempDir Path folder) throws Exception {
        var command = new FaultsCommand();
        command.earlier = Path.of("../target/earlier-release/harbor-watch");
        assumeTrue(Files.exists(command.earlier), "run-tests builds that release");

        FaultSuiteTest.playSmall(command, FaultCase.UPGRADE_AMID_KILLS, Format.BINARY, folder);
    }
}
