package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private static final URI FIRST = URI.create("http://first");
    private static final URI SECOND = URI.create("http://second");

    private long nowMs;
    private final Watchdog watchdog = new Watchdog(() -> TimeUnit.MILLISECONDS.toNanos(nowMs));

    @Test
    void leavesASilentNodeQuicklyForOneThatIsPrompt() {
        assertThat(msUntilAbandoned(request(FIRST))).isBetween(700L, 710L);
    }

    @Test
    void staysWhileEveryNodeIsSilent() {
        var _ = request(SECOND);
        assertThat(msUntilAbandoned(request(FIRST))).isBetween(5_000L, 5_010L);
    }

    @Test
    void waitsLongerForANodeThatHasJustComeOutOfASilenceButNotForEver() {
        CompletableFuture<Boolean> slow = request(FIRST);
        pass(600);
        slow.complete(true);
        assertThat(msUntilAbandoned(request(FIRST))).isBetween(2_000L, 2_010L);
        pass(5_000);
        assertThat(msUntilAbandoned(request(FIRST))).isBetween(700L, 710L);
    }

    private CompletableFuture<Boolean> request(URI node) {
        var request = new CompletableFuture<Boolean>();
        watchdog.watch(node, request, 0);
        return request;
    }

    private long msUntilAbandoned(CompletableFuture<?> request) {
        long start = nowMs;
        while (!request.isCancelled()) {
            pass(5);
        }
        return nowMs - start;
    }

    private void pass(long ms) {
        for (long end = nowMs + ms; nowMs < end; ) {
            nowMs += 5;
            watchdog.abandonSilent(List.of(FIRST, SECOND));
        }
    }
}
