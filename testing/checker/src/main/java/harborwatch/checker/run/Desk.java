package harborwatch.checker.run;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a single-threaded object a thread, on which calls from any other run in order. */
final class Desk<T> implements AutoCloseable {
    private final T owner;
    private final ThreadPoolExecutor thread;
    private @Nullable RuntimeException failure;

    Desk(String name, T owner) {
        this.owner = owner;
        thread = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Does nothing once the desk is closed. If the call fails, so does every later {@link #ask}. */
    void post(Consumer<T> call) {
        thread.execute(() -> {
            try {
                call.accept(owner);
            } catch (RuntimeException e) {
                failure = e;
            }
        });
    }

    /** Waits for the answer. Not for a closed desk. */
    <R> R ask(Function<T, R> question) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            if (failure != null) {
                                throw failure;
                            }
                            return question.apply(owner);
                        },
                        thread)
                .join();
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
