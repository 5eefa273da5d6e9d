package harborwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One node that asks itself, and a controller that answers when the test says so. */
@Timeout(60)
final class ControllerClientTest implements Peers {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Map<String, Responder> responders = new ConcurrentHashMap<>();
    private final BlockingQueue<CompletableFuture<Long>> asked = new LinkedBlockingQueue<>();
    private final ControllerClient client;
    private final AtomicInteger looksOutOfTouch = new AtomicInteger();

    ControllerClientTest() {
        var topology = Placer.found(List.of(new Member(1, "", "", "")), 9, new Placer.Policy(1, 5, 60_000));
        var copy = new StateCopy(ClusterState.initial(topology), this, Runnable::run);
        client = new ControllerClient(this, copy, () -> 1, () -> looksOutOfTouch.getAndDecrement() <= 0, new Random(1));
        ControllerClient.serve(this, _ -> {
            var version = new CompletableFuture<Long>();
            asked.add(version);
            return version;
        });
    }

    @Test
    void callersShareASyncOnlyUntilItIsSent() throws InterruptedException {
        var _ = client.sync();
        CompletableFuture<Long> first = asked.take();
        List<CompletableFuture<Void>> later;
        synchronized (client) {
            later = Stream.generate(client::sync).limit(100).toList();
        }
        first.complete(0L);
        CompletableFuture<Long> second = asked.take();

        assertThat(later).noneMatch(sync -> sync.state() == Future.State.SUCCESS);
        assertThat(asked).isEmpty();
        second.complete(0L);
        assertThat(later).allSatisfy(sync -> assertThat(sync).succeedsWithin(PATIENCE));
    }

    @Test
    void aChangeIsNotSentAgainOnceItsNodeHasBeenOutOfTouch() throws InterruptedException {
        CompletableFuture<Void> change = client.update("sectors", Map.of("north", "old"), Set.of());
        looksOutOfTouch.set(1);

        asked.take().completeExceptionally(new TimeoutException());

        assertThat(change).failsWithin(PATIENCE).withThrowableThat().withCauseInstanceOf(IOException.class);
        assertThat(asked).isEmpty();
    }

    @Test
    void anAppendDoesNotWaitForANodeThatHasFrozen() throws InterruptedException {
        responders.put("state-news", (_, _) -> new CompletableFuture<>());
        CompletableFuture<Void> updated = client.update("sectors", Map.of("north", "new"), Set.of());
        asked.take().complete(0L);
        CompletableFuture<Void> appended = client.append("audit", Map.of("1", "put north"));
        assertThat(appended).isNotDone();
        asked.take().complete(0L);

        assertThat(appended).succeedsWithin(PATIENCE);
        assertThat(updated).isNotDone();
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {}

    @Override
    public void listen(String channel, Listener listener) {}

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        return Objects.requireNonNull(responders.get(channel)).onRequest(1, request.slice());
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }
}
