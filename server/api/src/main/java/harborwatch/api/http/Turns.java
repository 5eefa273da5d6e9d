package harborwatch.api.http;

import harborwatch.services.ApiException;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Shares some threads among tokens. Each has only a few tasks in the threads' queue, so none waits behind another's many. */
public final class Turns {
    private static final int QUEUED_FOR_A_TOKEN =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    private static final int MOST_WAITING = 512;

    private static final class Line {
        final Queue<Runnable> waiting = new ArrayDeque<>();
        int queued;
    }

    private final Executor threads;
    private final Map<String, Line> byToken = new HashMap<>();

    public Turns(Executor threads) {
        this.threads = threads;
    }

    /** Refuses a request whose token has too much waiting, unless its reply has begun. */
    public synchronized Executor of(RoutingContext request) {
        String token = Routes.caller(request).hash();
        Line line = byToken.get(token);
        if (line != null
                && line.waiting.size() >= MOST_WAITING
                && !request.response().headWritten()) {
            throw new ApiException(429, "this token has too many reads waiting here; ask again, on any node");
        }
        return task -> add(token, task);
    }

    private synchronized void add(String token, Runnable task) {
        Line line = byToken.computeIfAbsent(token, _ -> new Line());
        if (line.queued < QUEUED_FOR_A_TOKEN) {
            queue(token, line, task);
        } else {
            line.waiting.add(task);
        }
    }

    private void queue(String token, Line line, Runnable task) {
        threads.execute(() -> {
            try {
                task.run();
            } finally {
                onDone(token, line);
            }
        });
        line.queued++;
    }

    private synchronized void onDone(String token, Line line) {
        line.queued--;
        if (!line.waiting.isEmpty()) {
            queue(token, line, line.waiting.remove());
        } else if (line.queued == 0) {
            byToken.remove(token);
        }
    }
}
