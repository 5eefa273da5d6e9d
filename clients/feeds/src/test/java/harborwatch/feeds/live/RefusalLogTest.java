package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RefusalLogTest {
    @Test
    void anOutagesRefusalsDoNotPileUpInMemory(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("refused.jsonl");
        var refusals = new RefusalLog(file, Disk.of(folder), InstantSource.system());
        var plot = new Observations();
        plot.add("radar", 0, 0, 0, 0);

        for (int each = 0; each < 30_000; each++) {
            refusals.addObservation("late", "it waited through an outage", plot, 0);
        }
        long writtenBytes = Files.size(file);
        refusals.flush();

        assertThat(Files.size(file) - writtenBytes).isLessThanOrEqualTo(1 << 20);
        assertThat(Files.readAllLines(file)).hasSize(30_000);
    }
}
