package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LocalClusterTest {
    private static final Duration PATIENCE = Duration.ofMillis(50);

    private final List<String> notices = new ArrayList<>();

    @Test
    void stoppingDoesNotWaitForWhateverNowHasANodesPid() {
        LocalCluster.stop(Map.of(1, new Child(1)), PATIENCE, notices::add);

        assertThat(notices).isEmpty();
    }

    @Test
    void aNodeThatDoesNotStopIsKilledAndNamed() {
        var stubborn = new Child(2);

        LocalCluster.stop(Map.of(1, new Child(1), 2, stubborn), PATIENCE, notices::add);

        assertThat(stubborn.isAlive()).isFalse();
        assertThat(notices).containsExactly("node 2 did not stop in time; killing it");
    }

    @Test
    void aNodeThatCannotBeKilledIsLeftBehind() {
        LocalCluster.stop(Map.of(3, new Child(3)), PATIENCE, notices::add);

        assertThat(notices).hasSize(2).last().isEqualTo("node 3 is still running, though it was killed");
    }

    /** Dies after so many signals. Its pid then passes to a process that never ends. */
    private static final class Child extends Process {
        private final CountDownLatch signals;

        Child(int signals) {
            this.signals = new CountDownLatch(signals);
        }

        @Override
        public void destroy() {
            signals.countDown();
        }

        @Override
        public CompletableFuture<Process> onExit() {
            return new CompletableFuture<>();
        }

        @Override
        public int waitFor() throws InterruptedException {
            signals.await();
            return 0;
        }

        @Override
        public int exitValue() {
            if (signals.getCount() > 0) {
                throw new IllegalThreadStateException();
            }
            return 0;
        }

        @Override
        public OutputStream getOutputStream() {
            return OutputStream.nullOutputStream();
        }

        @Override
        public InputStream getInputStream() {
            return InputStream.nullInputStream();
        }

        @Override
        public InputStream getErrorStream() {
            return InputStream.nullInputStream();
        }
    }
}
