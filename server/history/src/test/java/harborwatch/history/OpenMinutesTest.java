package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThatNoException;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class OpenMinutesTest {
    private static final int MINUTES = 2_000;

    /** The two threads meet only by chance, so it has many minutes and many rounds. */
    @Test
    void aCheckpointIsReadableThoughMinutesAreRemovedAsItIsWritten() {
        var saved = new ByteWriter().putVarint(0).putLong(0).putVarint(MINUTES);
        for (int number = 0; number < MINUTES; number++) {
            new Minute(0, number, null).write(saved);
        }
        new EarlyReports().write(saved);

        for (int round = 0; round < 100; round++) {
            OpenMinutes open = OpenMinutes.read(0, new ByteReader(saved.view()));
            var begun = new CompletableFuture<Void>();
            var removing = CompletableFuture.runAsync(() -> {
                begun.complete(null);
                for (int left = MINUTES; left > 0; left--) {
                    open.removeOldest();
                    Thread.onSpinWait();
                }
            });
            begun.join();
            byte[] checkpoint = ByteWriter.bytesOf(open::write);
            removing.join();

            assertThatNoException().isThrownBy(() -> OpenMinutes.read(0, new ByteReader(checkpoint)));
        }
    }
}
