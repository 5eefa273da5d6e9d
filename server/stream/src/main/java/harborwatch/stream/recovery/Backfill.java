package harborwatch.stream.recovery;

import harborwatch.stream.message.Message.SharedIds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The ids that new workers have missed, which can be many megabytes. They give way to the log when the links are narrow. */
public final class Backfill {
    private static final int NOTICES_AT_ONCE = 3;
    private static final long GAP_MS = 20;
    private static final long GAP_ON_FULL_LINKS_MS = 1_000;
    /** Some minutes' worth on full links, by when their ids have expired. */
    private static final int MOST_WAITING = 1_000;

    private final Deque<SharedIds> waiting = new ArrayDeque<>();
    private long sentAtMs = Long.MIN_VALUE / 2;

    public void add(List<SharedIds> notices) {
        waiting.addAll(notices);
        while (waiting.size() > MOST_WAITING) {
            waiting.remove();
        }
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    public void send(BooleanSupplier linksAreFull, long nowMs, Consumer<SharedIds> network) {
        if (waiting.isEmpty()) {
            return;
        }
        boolean areLinksFull = linksAreFull.getAsBoolean();
        if (nowMs - sentAtMs >= (areLinksFull ? GAP_ON_FULL_LINKS_MS : GAP_MS)) {
            sentAtMs = nowMs;
            for (int left = areLinksFull ? 1 : NOTICES_AT_ONCE; left > 0 && !waiting.isEmpty(); left--) {
                network.accept(waiting.remove());
            }
        }
    }
}
