package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertRows;
import harborwatch.picture.follow.Loop;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.shard.ShardSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers each {@link Inquiry} from this node's replicas, so that nothing but alerts crosses the network. */
final class AlertRelay {
    static final long HOLD_MS = 500;

    private static final int LOG_PAGE_BYTES = 4 << 20;

    private record Waiting(Inquiry inquiry, long untilMs, CompletableFuture<Stretch> answer) {}

    private final Loop loop;
    private final Map<Integer, Journal> journals = new HashMap<>();
    private final List<Waiting> waiting = new ArrayList<>();

    AlertRelay(Loop loop) {
        this.loop = loop;
        loop.context().peers().respondToReaders(Inquiry.CHANNEL, (_, request) -> {
            var answer = new CompletableFuture<Stretch>();
            Inquiry inquiry = Inquiry.decode(request);
            loop.post(() -> waiting.add(new Waiting(inquiry, loop.nowMs() + HOLD_MS, answer)));
            return answer.thenApply(Stretch::encode);
        });
    }

    /** Where sequences are skipped, a place before the commit may be one that the log has lost, which only the log can tell. */
    void onCommit(int shard, long previous, Change change) {
        Journal journal = journals.get(shard);
        if (journal != null
                && journal.end().sequence() == previous
                && change.position().sequence() == previous + 1) {
            journal.add(change);
        } else {
            journals.put(shard, new Journal(change.position()));
        }
    }

    void poll() {
        waiting.removeIf(this::answerIfDue);
    }

    private boolean answerIfDue(Waiting asker) {
        int shard = asker.inquiry.shard();
        LogPosition after = asker.inquiry.after();
        Journal journal = journals.get(shard);
        if (after == null) {
            pass(loop.context().local().snapshot(shard).thenApply(AlertRelay::tableOf), asker);
        } else if (journal == null) {
            if (asker.inquiry.enough() > after.sequence() && loop.nowMs() < asker.untilMs) {
                return false;
            }
            pass(readLog(shard, after, LogPosition.START), asker);
        } else if (!journal.reachesBackTo(after)) {
            pass(readLog(shard, after, journal.end()), asker);
        } else {
            Stretch news = journal.after(after);
            boolean isEnough = !news.changes().isEmpty() || journal.end().sequence() >= asker.inquiry.enough();
            return (isEnough || loop.nowMs() >= asker.untilMs) && asker.answer.complete(news);
        }
        return true;
    }

    private static void pass(CompletableFuture<Stretch> result, Waiting asker) {
        var _ = result.whenComplete((stretch, failure) -> {
            if (failure == null) {
                asker.answer.complete(stretch);
            } else if (failure.getCause() instanceof LogReader.CutException) {
                asker.answer.complete(Stretch.GONE);
            } else {
                asker.answer.completeExceptionally(failure);
            }
        });
    }

    private CompletableFuture<Stretch> readLog(int shard, LogPosition after, LogPosition newest) {
        return loop.context()
                .local()
                .read(shard, after.index() + 1, LOG_PAGE_BYTES)
                .thenApply(entries -> {
                    var changes = new ArrayList<Change>();
                    LogPosition end = after;
                    for (LogReader.Entry entry : entries) {
                        Commit commit = Commit.accept(shard, end, entry.index(), entry.term(), entry.bytes());
                        end = commit == null ? new LogPosition(entry.index(), end.sequence()) : commit.position();
                        if (commit != null) {
                            changes.add(Change.of(commit));
                        }
                    }
                    changes.removeIf(Change::isEmpty);
                    // Only a place in another log can pass the newest commit without meeting its successor.
                    boolean isElsewhere = end.index() >= newest.index() && end.sequence() < newest.sequence();
                    return isElsewhere ? Stretch.GONE : new Stretch(changes, end);
                });
    }

    private static Stretch tableOf(ShardSnapshot snapshot) {
        List<Alert> leaving = snapshot.inTransit().stream()
                .flatMap(transfer -> AlertRows.in(transfer.rows()).stream())
                .toList();
        LogPosition at = snapshot.position();
        var released = new Change(
                at, leaving, List.of(), leaving.stream().map(Alert::id).toList());
        var held = new Change(at, AlertRows.in(snapshot.tables()), List.of(), List.of());
        return new Stretch(List.of(released, held), at);
    }
}
