package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
    private final List<Runnable> queue = new ArrayList<>();
    private final AtomicInteger reads = new AtomicInteger();

    @Test
    void aReadIsBegunSoonOrRefused() {
        CompletableFuture<Integer> read = SpareTime.beginWithin(1, queue::add, reads::incrementAndGet);

        assertThatThrownBy(() -> read.get(1, TimeUnit.MINUTES)).hasCauseInstanceOf(RejectedExecutionException.class);
        queue.forEach(Runnable::run);
        assertThat(reads).hasValue(0);
    }

    @Test
    void soIsOneBehindALongQueueInTheRealPool() {
        var isFree = new CompletableFuture<Void>();
        try (ExecutorService pool = SpareTime.pool("reads")) {
            try {
                IntStream.range(0, 3_000).forEach(_ -> pool.execute(isFree::join));
                CompletableFuture<Integer> read = SpareTime.beginWithin(1, pool, reads::incrementAndGet);

                assertThatThrownBy(() -> read.get(1, TimeUnit.MINUTES))
                        .hasCauseInstanceOf(RejectedExecutionException.class);
            } finally {
                isFree.complete(null);
            }
        }
        assertThat(reads).hasValue(0);
    }

    @Test
    void oneThatIsBegunInTimeIsAnswered() {
        CompletableFuture<Integer> read = SpareTime.beginWithin(600_000, queue::add, reads::incrementAndGet);
        queue.forEach(Runnable::run);

        assertThat(read).isCompletedWithValue(1);
    }
}
