package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private long nowMs;
    private final Watchdog watchdog = new Watchdog(() -> nowMs);

    @Test
    void nodesThatFallSilentTogetherAreGivenUpTogetherAndCountOnce() {
        CompletableFuture<?> first = ask("a");
        passUntil(20);
        CompletableFuture<?> second = ask("b");
        passUntil(260);
        assertThat(first).isCompletedExceptionally();
        assertThat(second).isNotDone();
        passUntil(280);
        assertThat(second).isCompletedExceptionally();

        CompletableFuture<?> third = ask("c");
        passUntil(770);
        assertThat(third).isNotDone();
        passUntil(790);
        assertThat(third).isCompletedExceptionally();
    }

    private CompletableFuture<?> ask(String host) {
        return watchdog.watch(URI.create("http://" + host), new CompletableFuture<>(), 0);
    }

    private void passUntil(long timeMs) {
        for (; nowMs < timeMs; nowMs += 5) {
            watchdog.abandonSilent();
        }
    }
}
