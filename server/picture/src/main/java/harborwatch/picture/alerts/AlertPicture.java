package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.port.PictureContext;
import harborwatch.picture.port.Subscriber;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.CommitListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * The alerts that a node publishes, made from committed records alone. It shares nothing with the tracks' picture, so no load
 * there delays an alert, and no reader of alerts makes a node follow tracks. See journal/alert-stream.md.
 */
public final class AlertPicture implements AlertSource, CommitListener {
    public static final long POLL_INTERVAL_MS = 50;

    /** Long enough that a client who polls finds the copies warm. */
    private static final long WANTED_FOR_MS = 90_000;

    private static final long COUNT_EVERY_MS = 2_000;

    private final Loop loop;
    private final AlertRelay relay;
    private final List<ShardAlerts> shards = new ArrayList<>();
    private final List<AlertRead> reads = new ArrayList<>();
    private final List<AlertStream> streams = new ArrayList<>();
    private long wantedUntilAwakeMs = Long.MIN_VALUE;
    private long countAtMs = Long.MIN_VALUE;
    private volatile List<Alert> lastKnownOpen = List.of();

    /** The executor must queue its tasks and run them one at a time. */
    public AlertPicture(PictureContext context, Executor thread) {
        loop = new Loop(context, thread);
        relay = new AlertRelay(loop);
        loop.setWork(this::work);
    }

    /** Takes the commits of every replica on this node. */
    @Override
    public void onCommit(Commit commit) {
        int shard = commit.shard();
        long previous = commit.previous();
        Change change = Change.of(commit);
        loop.postNews(0, () -> relay.onCommit(shard, previous, change));
        if (!change.isEmpty()) {
            poll();
        }
    }

    /** Lets time pass. Alerts are sent on as they come, without waiting for it. */
    public void poll() {
        loop.post(() -> {});
    }

    /** For gauges. It does not wait, so it knows nothing new unless the node has had readers or such calls lately. */
    public List<Alert> lastKnownOpen() {
        loop.post(() -> {
            wantedUntilAwakeMs = loop.awakeMs() + WANTED_FOR_MS;
        });
        return lastKnownOpen;
    }

    @Override
    public CompletableFuture<AlertList> read(Predicate<Alert> isWanted) {
        var read = new AlertRead(loop, isWanted);
        loop.post(() -> reads.add(read));
        return read.result;
    }

    @Override
    public void subscribe(AlertCursor after, AlertLines lines, Subscriber subscriber) {
        loop.post(() -> streams.add(new AlertStream(loop, after, lines, subscriber)));
    }

    private Loop.Need work() {
        relay.poll();
        if (!reads.isEmpty() || !streams.isEmpty()) {
            wantedUntilAwakeMs = loop.awakeMs() + WANTED_FOR_MS;
        } else if (loop.awakeMs() > wantedUntilAwakeMs) {
            shards.clear();
            return Loop.Need.POLLS;
        }
        while (shards.size() < loop.context().directory().shardCount()) {
            shards.add(new ShardAlerts(loop, shards.size()));
        }
        for (ShardAlerts copy : shards) {
            copy.poll();
            copy.leaving.values().removeIf(alert -> shards.stream().anyMatch(other -> other.holdsAtLeast(alert)));
        }
        if (loop.nowMs() >= countAtMs) {
            countAtMs = loop.nowMs() + COUNT_EVERY_MS;
            lastKnownOpen = shards.stream()
                    .flatMap(copy -> copy.held.values().stream())
                    .filter(alert -> !alert.isClosed())
                    .toList();
        }
        reads.removeIf(read -> read.poll(shards));
        streams.removeIf(stream -> stream.poll(shards));
        return Loop.Need.POLLS;
    }
}
