package harborwatch.node.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that sleeps until one of its sockets is ready, or it is given a task. */
final class Loop implements Executor {
    private static final Logger log = LoggerFactory.getLogger(Loop.class);

    interface Handler {
        void onReady(SelectionKey key);
    }

    private final Selector selector;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Thread thread;
    private volatile boolean running = true;

    Loop(String name) throws IOException {
        selector = Selector.open();
        thread = Thread.ofPlatform().name(name).daemon().start(this::run);
    }

    SelectionKey register(SelectableChannel channel, int operations, Handler handler) throws IOException {
        SelectionKey key = channel.configureBlocking(false).register(selector, operations, handler);
        wake();
        return key;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        selector.wakeup();
    }

    /** A selector sees a change to its keys only when it next selects. */
    void wake() {
        if (!thread.equals(Thread.currentThread())) {
            selector.wakeup();
        }
    }

    private void run() {
        try (selector) {
            while (running) {
                try (var _ = ThreadsBurst.begin()) {
                    selector.select(key -> guard(() -> ((Handler) key.attachment()).onReady(key)));
                    for (int left = tasks.size(); left > 0; left--) {
                        guard(tasks.remove());
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void guard(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            log.error("link-task-failed", e);
        }
    }

    /** Sockets that have been closed are let go by the time this returns. */
    void stop() {
        running = false;
        selector.wakeup();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
