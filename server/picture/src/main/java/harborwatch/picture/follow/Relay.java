package harborwatch.picture.follow;

import harborwatch.model.ByteWriter;
import harborwatch.picture.port.LocalShards;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.log.LogReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;

/** Answers other nodes' {@link Question}s, and this node's own, from the replicas that it hosts and the tails that it keeps. */
public final class Relay {
    /** How long a question for news is held before it gets an empty answer. */
    static final long HOLD_MS = 300;

    private static final int LOG_PAGE_BYTES = 512 << 10;
    private static final int NEWS_PAGE_BYTES = 4 << 20;

    private record Waiting(Question question, long untilMs, CompletableFuture<ByteBuffer> answer) {}

    private final Loop loop;
    private final Feeds feeds;
    private final Feeds viewFeeds;
    private final SharedSnapshots snapshots;
    private final List<Waiting> waiting = new ArrayList<>();

    public Relay(Feeds feeds, Feeds viewFeeds, SharedSnapshots snapshots) {
        this.snapshots = snapshots;
        loop = feeds.loop();
        this.feeds = feeds;
        this.viewFeeds = viewFeeds;
        loop.context().peers().respondToReaders(Question.CHANNEL, (_, request) -> answer(Question.decode(request)));
    }

    public void poll() {
        waiting.removeIf(this::answerIfDue);
    }

    public boolean isIdle() {
        return waiting.isEmpty();
    }

    private CompletableFuture<ByteBuffer> answer(Question question) {
        LocalShards local = loop.context().local();
        return switch (question.type()) {
            case NEWS -> {
                var answer = new CompletableFuture<ByteBuffer>();
                loop.post(() -> waiting.add(new Waiting(question, loop.nowMs() + HOLD_MS, answer)));
                yield answer;
            }
            case LOG ->
                local.read(question.shard(), question.after() + 1, LOG_PAGE_BYTES)
                        .thenApply(entries -> new Page(false, 0, entries))
                        .exceptionally(Relay::cutOrRethrow)
                        .thenApply(Page::encode);
            case SNAPSHOT ->
                snapshots.examine(question.shard(), snapshot -> {
                    var out = new ByteWriter();
                    (question.area() == null ? snapshot : question.area().partOf(snapshot)).write(out);
                    return out.view();
                });
            case KEPT ->
                fromEitherTail(question.shard(), _ -> question.after() + 1)
                        .thenApply(kept -> Page.of(kept, 0).encode());
            case NEWEST -> {
                long ledEpoch = local.ledEpoch(question.shard());
                yield fromEitherTail(question.shard(), Tail::sequence)
                        .thenApply(newest -> new Testimony(newest, ledEpoch).encode());
            }
        };
    }

    /** Streams and views each follow a shard only while they have readers, so either may have got further. */
    private CompletableFuture<List<Commit>> fromEitherTail(int shard, ToLongFunction<Tail> first) {
        return read(feeds, shard, first)
                .thenCombine(read(viewFeeds, shard, first), (one, other) -> endOf(one) >= endOf(other) ? one : other);
    }

    private static CompletableFuture<List<Commit>> read(Feeds feeds, int shard, ToLongFunction<Tail> first) {
        var commits = new CompletableFuture<List<Commit>>();
        feeds.loop().post(() -> {
            Tail tail = feeds.tail(shard);
            commits.complete(tail.from(first.applyAsLong(tail), NEWS_PAGE_BYTES));
        });
        return commits;
    }

    private static long endOf(List<Commit> commits) {
        return commits.isEmpty() ? 0 : commits.getLast().position().sequence();
    }

    private static Page cutOrRethrow(Throwable failure) {
        if (failure.getCause() instanceof LogReader.CutException) {
            return Page.CUT;
        }
        throw new CompletionException(failure.getCause());
    }

    private boolean answerIfDue(Waiting asker) {
        Tail tail = feeds.tail(asker.question().shard());
        long after = asker.question().after();
        if (tail.sequence() <= after && loop.nowMs() < asker.untilMs()) {
            return false;
        }
        List<Commit> news = tail.from(tail.hasDropped(after + 1) ? tail.sequence() : after + 1, NEWS_PAGE_BYTES);
        asker.answer().complete(Page.of(news, after).encode());
        return true;
    }
}
