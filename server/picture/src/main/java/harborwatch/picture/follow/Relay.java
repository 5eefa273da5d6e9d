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

/** Answers other nodes' {@link Question}s, and this node's own, from the replicas that it hosts. */
public final class Relay {
    /** How long a question for news is held before it gets an empty answer. */
    static final long HOLD_MS = 300;

    private static final int LOG_PAGE_BYTES = 512 << 10;
    private static final int NEWS_PAGE_BYTES = 4 << 20;

    private record Waiting(Question question, long untilMs, CompletableFuture<ByteBuffer> answer) {}

    private final Loop loop;
    private final Feeds feeds;
    private final List<Waiting> waiting = new ArrayList<>();

    public Relay(Loop loop, Feeds feeds) {
        this.loop = loop;
        this.feeds = feeds;
        loop.context().peers().respond(Question.CHANNEL, (_, request) -> answer(Question.decode(request)));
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
                local.snapshot(question.shard()).thenApply(snapshot -> {
                    var out = new ByteWriter();
                    snapshot.write(out);
                    return out.view();
                });
        };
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
        var entries = new ArrayList<LogReader.Entry>();
        int bytes = 0;
        Commit commit = tail.at(tail.hasDropped(after + 1) ? tail.sequence() : after + 1);
        long follows = commit == null ? after : commit.previous();
        while (commit != null && bytes < NEWS_PAGE_BYTES) {
            entries.add(new LogReader.Entry(commit.position().index(), commit.epoch(), commit.entry()));
            bytes += commit.entry().remaining();
            commit = tail.at(commit.position().sequence() + 1);
        }
        asker.answer().complete(new Page(false, follows, entries).encode());
        return true;
    }
}
