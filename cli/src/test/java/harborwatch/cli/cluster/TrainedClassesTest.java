package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainedClassesTest {
    private static boolean isInitialised;

    @Test
    void whatAnotherJvmInitialisedIsInitialisedHere(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("classes.log");
        Process training = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        TrainedClasses.loggedTo(log),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Trained.class.getName())
                .start();
        assertThat(training.waitFor()).isZero();
        var classes = TrainedClasses.beside(folder.resolve("node.aot"));
        classes.saveFrom(log);
        assertThat(isInitialised).isFalse();

        classes.initialise();

        assertThat(isInitialised).isTrue();
    }

    static final class Trained {
        static {
            isInitialised = true;
        }

        private Trained() {}

        static void main() {}
    }
}
