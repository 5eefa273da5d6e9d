package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class BootClockTest {
    @Test
    void aNodeGoesByTheUptimeWhichCountsASuspension() throws IOException {
        long before = Timers.monotonicMs();
        double uptimeS =
                Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);

        assertThat(Math.round(1000 * uptimeS)).isBetween(before - 10, Timers.monotonicMs() + 10);
    }
}
