package harborwatch.api.people;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.FakeNode;
import harborwatch.api.http.Deed;
import harborwatch.history.archive.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditLogTest {
    private static final long DAY_MS = 86_400_000;
    private static final long START_MS = 1_800_000_000_000L;

    private final FakeNode node = new FakeNode();
    private final AtomicLong nowMs = new AtomicLong(START_MS);
    private final InstantSource clock = () -> Instant.ofEpochMilli(nowMs.get());

    @Test
    void deedsMoveToTheArchiveAndExpireThereButNotByALeapOfTheClock(@TempDir Path folder) {
        var shelf =
                new AuditLog.Shelf(ObjectStore.at(folder.toUri().toString(), Map.of()), "audit/", Duration.ofDays(5));
        var log = new AuditLog(node, Optional.of(shelf), clock);
        Runnable aDay = () -> {
            log.add(deed(null)).join();
            log.add(deed(200)).join();
            nowMs.addAndGet(DAY_MS);
            log.tidy().join();
        };
        IntStream.range(0, 3).forEach(_ -> aDay.run());
        nowMs.addAndGet(1000 * DAY_MS);
        log.tidy().join();
        nowMs.addAndGet(-1000 * DAY_MS);
        assertThat(node.table("audit")).isEmpty();
        assertThat(log.read(START_MS, nowMs.get()).deeds()).map(Deed::status).containsExactly(200, 200, 200);

        IntStream.range(3, 10).forEach(_ -> aDay.run());
        assertThat(log.read(START_MS, nowMs.get()).deeds())
                .map(deed -> (deed.time() - START_MS) / DAY_MS)
                .containsExactly(4L, 5L, 6L, 7L, 8L, 9L);
    }

    @Test
    void withNoArchiveTheOldestGoAndThatIsSaid() {
        var log = new AuditLog(node, Optional.empty(), clock);
        for (int each = 0; each < 1_000; each++) {
            nowMs.incrementAndGet();
            log.add(deed(200)).join();
        }
        AuditLog.Page page = log.read(START_MS, nowMs.get());

        assertThat(page.deeds()).hasSizeBetween(500, 750);
        assertThat(page.droppedUntil()).isEqualTo(nowMs.get() - page.deeds().size());
    }

    private Deed deed(@Nullable Integer status) {
        return new Deed(
                Deed.firstIdAt(nowMs.get()) + "-1", nowMs.get(), "t", "n", "f", "POST /", "x".repeat(3_000), status);
    }
}
