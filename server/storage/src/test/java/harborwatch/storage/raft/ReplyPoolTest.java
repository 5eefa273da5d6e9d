package harborwatch.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ReplyPoolTest {
    private static final Duration LONG = Duration.ofSeconds(60);

    private final ReplyPool replies = new ReplyPool(Executors.newSingleThreadExecutor());

    @AfterEach
    void close() {
        replies.close();
    }

    @Test
    void theWaitingThreadMakesTheReplyOnceTheDiskIsDone() throws Exception {
        replies.join();
        var disk = new CompletableFuture<Void>();
        var maker = disk.thenApplyAsync(_ -> Thread.currentThread(), replies);
        assertThat(replies.workUntil(maker, Duration.ofMillis(1))).isFalse();

        Thread.ofPlatform().start(() -> disk.complete(null));

        assertThat(replies.workUntil(maker, LONG)).isTrue();
        assertThat(maker.get()).isSameAs(Thread.currentThread());
    }

    @Test
    void noTaskIsLeftBehindByAThreadThatGivesUp() {
        replies.join();
        var before = CompletableFuture.runAsync(() -> {}, replies);
        replies.leave();
        var after = CompletableFuture.supplyAsync(Thread::currentThread, replies);

        assertThat(before).isCompleted();
        assertThat(after).succeedsWithin(LONG).isNotSameAs(Thread.currentThread());
    }

    @Test
    void aClosedLogMakesNoMoreReplies() {
        replies.join();
        replies.shutdown();

        assertThatThrownBy(() -> replies.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
    }
}
