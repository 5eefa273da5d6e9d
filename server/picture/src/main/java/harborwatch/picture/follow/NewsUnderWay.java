package harborwatch.picture.follow;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets a node's streams and its views share one question about a shard, so that its commits cross the link once. Thread-safe. */
public final class NewsUnderWay {
    private record Asked(long after, CompletableFuture<Page> answer) {}

    private final Map<Integer, Asked> byShard = new ConcurrentHashMap<>();

    /** The answer may begin earlier than was asked for. */
    CompletableFuture<Page> after(int shard, long sequence, Supplier<CompletableFuture<Page>> ask) {
        Asked open = byShard.get(shard);
        if (open != null && !open.answer.isDone() && open.after <= sequence) {
            return open.answer;
        }
        var asked = new Asked(sequence, ask.get());
        byShard.put(shard, asked);
        var _ = asked.answer.whenComplete((_, _) -> byShard.remove(shard, asked));
        return asked.answer;
    }
}
