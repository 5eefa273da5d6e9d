package harborwatch.checker.live;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.checker.promise.Breach;
import harborwatch.checker.run.Recorder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Threads that each do one round of watching after another, whatever becomes of their connections. */
final class Watchers implements AutoCloseable {
    private static final long RETRY_MS = 200;

    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean closed;

    interface Round {
        void run() throws IOException, InterruptedException;
    }

    void start(String name, Recorder recorder, Round round) {
        threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (!closed) {
                    attempt(round);
                }
            } catch (InterruptedException stopped) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                if (!closed) {
                    recorder.breach(Breach.NO_SERVICE, name + " could not make sense of a reply: " + e);
                }
            }
        }));
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, 5, TimeUnit.SECONDS));
    }

    private static void attempt(Round round) throws InterruptedException {
        try {
            round.run();
        } catch (IOException nodeIsAway) {
            Thread.sleep(RETRY_MS);
        }
    }
}
