package harborwatch.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TimersTest {
    private final Semaphore runs = new Semaphore(0);

    @Test
    void aTaskOnDemandRunsOnlyWhenCalledAndAgainIfCalledWhileItRuns() throws InterruptedException {
        var mayEnd = new Semaphore(0);
        try (var timers = new Timers(_ -> {})) {
            Runnable call = timers.onDemand(1, "test", () -> {
                runs.release();
                mayEnd.acquireUninterruptibly();
            });
            call.run();
            runs.acquire();
            call.run();
            call.run();
            mayEnd.release(10);

            runs.acquire();
            assertThat(runs.tryAcquire(100, MILLISECONDS)).isFalse();
        }
    }

    @Test
    void closingEndsRepeatsAndIgnoresLaterCalls() throws InterruptedException {
        Runnable call;
        try (var timers = new Timers(_ -> {})) {
            call = timers.onDemand(1, "test", runs::release);
            timers.every(() -> 1, "test", runs::release);
            runs.acquire(3);
        }
        runs.drainPermits();
        call.run();

        assertThat(runs.tryAcquire(100, MILLISECONDS)).isFalse();
    }
}
