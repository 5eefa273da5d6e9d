package harborwatch.picture;

import com.google.common.primitives.Longs;
import harborwatch.model.Bbox;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.follow.NewsUnderWay;
import harborwatch.picture.follow.Relay;
import harborwatch.picture.follow.SharedSnapshots;
import harborwatch.picture.port.Delivery;
import harborwatch.picture.port.PictureContext;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.picture.updates.UpdateStreams;
import harborwatch.picture.view.Fate;
import harborwatch.picture.view.TrackList;
import harborwatch.picture.view.ViewQuery;
import harborwatch.picture.view.Views;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.CommitListener;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * All that a node publishes, made from committed records alone. Thread-safe, and no call blocks.
 *
 * <p>Reads are never older than anything that any client has seen. Their futures fail with {@link
 * PictureException}, and complete on the views' thread, so take long work elsewhere. Cancelling one drops the read.
 */
public final class Picture implements CommitListener {
    /** How often {@link #poll} should be called while there are readers. */
    public static final long POLL_INTERVAL_MS = 25;

    /** A version that is made this long after a name has changed bears that name, on every node and in every view. */
    public static final long NEW_NAME_MS = 3_000;

    private final Feeds updateFeeds;
    private final Feeds viewFeeds;
    private final UpdateStreams updates;
    private final Views views;
    private volatile Delivery delivery = Delivery.IMMEDIATE;

    /**
     * Each executor must queue its tasks and run them one at a time. With a thread for each, no number of officers
     * delays the update stream. A simulation passes its one event queue twice.
     */
    public Picture(PictureContext context, Executor updatesThread, Executor viewsThread) {
        var news = new NewsUnderWay();
        updateFeeds = new Feeds(new Loop(context, updatesThread), news);
        viewFeeds = new Feeds(new Loop(context, viewsThread), news);
        updates = new UpdateStreams(updateFeeds);
        var snapshots = new SharedSnapshots(updateFeeds.loop());
        views = new Views(viewFeeds, snapshots);
        var relay = new Relay(updateFeeds, viewFeeds, snapshots);
        updateFeeds.loop().setWork(() -> {
            relay.poll();
            updates.poll();
            updateFeeds.poll();
            return snapshots.poll() && relay.isIdle() && updates.isIdle() ? Loop.Need.NOTHING : Loop.Need.EACH_COMMIT;
        });
        viewFeeds.loop().setWork(() -> {
            views.poll();
            viewFeeds.poll();
            return views.need();
        });
    }

    /** Takes the commits of every replica on this node. */
    @Override
    public void onCommit(Commit commit) {
        updateFeeds.loop().postNews(commit.rows().size(), () -> updateFeeds.onLocalCommit(commit));
        viewFeeds.loop().postNews(commit.rows().size(), () -> viewFeeds.onLocalCommit(commit));
    }

    /** For how long the oldest commit has been waiting to be encoded for update streams. No reader's pace counts. */
    public long publishingLagMs() {
        return updateFeeds.loop().lagMs();
    }

    /** How old the commits are when they reach this node, in its worst shard. A shard that is silent does not count. */
    public long latenessMs() {
        return updateFeeds.latenessMs();
    }

    /** How far behind the worst update stream is, of those that have ever kept up. The cause may be its reader. */
    public long stragglersMs() {
        return updates.stragglersMs();
    }

    /** Its lag then counts as the readers'. */
    public void deliverThrough(Delivery delivery) {
        this.delivery = delivery;
    }

    /** As {@link #publishingLagMs}, for the views and for the {@link Delivery}. */
    public long deliveryLagMs() {
        return Math.max(viewFeeds.loop().lagMs(), delivery.lagMs());
    }

    /**
     * How far this node is behind with its live readers. A stream that waits for its delivery is given no more, so that queue stays
     * short while the stream falls behind. If the delivery has had time to spare, the reader itself is slow.
     */
    public long readersLagMs() {
        return Longs.max(publishingLagMs(), deliveryLagMs(), Math.min(delivery.busyForMs(), stragglersMs()));
    }

    /** Lets time pass. Commits are sent on as they come, without waiting for this. */
    public void poll() {
        updateFeeds.loop().post(() -> {});
        viewFeeds.loop().post(() -> {});
    }

    /** How soon {@link #poll} is needed again. With no readers it only keeps the loops' clocks going. */
    public long pollIntervalMs() {
        return updateFeeds.loop().isIdle() && viewFeeds.loop().isIdle()
                ? Loop.LONGEST_COUNTED_GAP_MS
                : POLL_INTERVAL_MS;
    }

    public void subscribe(UpdateQuery query, Subscriber subscriber) {
        updateFeeds.loop().post(() -> updates.open(query, subscriber));
    }

    public void subscribe(ViewQuery query, Subscriber subscriber) {
        viewFeeds.loop().post(() -> views.open(query, subscriber));
    }

    /**
     * The live tracks in a box, in no order.
     *
     * @param mayBePartial leave out a shard that has no quorum, where the read would otherwise fail
     */
    public CompletableFuture<TrackList> tracks(Bbox box, boolean mayBePartial) {
        return views.reads().tracks(box, false, mayBePartial);
    }

    /** As {@link #tracks}, with the unconfirmed ones too. */
    public CompletableFuture<TrackList> tracksWithUnconfirmed(Bbox box, boolean mayBePartial) {
        return views.reads().tracks(box, true, mayBePartial);
    }

    /** Some live and unconfirmed tracks, which include the best matches of a search. May be partial. */
    public CompletableFuture<TrackList> matching(String text, int limit) {
        return views.reads().matching(text, limit);
    }

    /** What has become of one track. May be partial. */
    public CompletableFuture<Fate> fate(long id) {
        return views.reads().fate(id);
    }
}
