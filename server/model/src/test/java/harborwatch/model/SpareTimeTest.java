package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
    /** Each read waits 20 ms for a core, and a minute of them is queued. */
    @Test
    @KnownBug("reads-queue-beyond-their-callers")
    void aReadIsBegunSoonOrRefused() throws InterruptedException {
        ExecutorService pool = SpareTime.pool("reads");
        var answered = new CountDownLatch(1);
        try {
            for (int read = 0; read < 3_000; read++) {
                pool.execute(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20)));
            }
            pool.execute(answered::countDown);
        } catch (RejectedExecutionException refused) {
            answered.countDown();
        }
        boolean isAnswered = answered.await(2, TimeUnit.SECONDS);
        pool.shutdownNow();

        assertThat(isAnswered).isTrue();
    }
}
