package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.Cells;
import harborwatch.model.OverloadedAreas;
import harborwatch.model.Thinning;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.follow.SharedSnapshots;
import harborwatch.picture.port.PictureContext;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.view.ViewFormat.OverloadedArea;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A node's copy of the picture, and all the views and reads that it serves. */
public final class Views {
    private static final long OVERLOADED_EVERY_MS = 1_000;
    /** A crowd of new views starts in turns of this much work, the smallest first, with frames for the others between them. */
    private static final long STARTING_MS = 100;
    /** Boxes of a like size go by their place, so that those of one turn share their sections. */
    private static final Comparator<Bbox> STARTING_ORDER = Comparator.<Bbox>comparingInt(
                    box -> Math.getExponent(Reads.areaOf(box)) / 4)
            .thenComparingInt(Bbox::westE7);

    private final Feeds feeds;
    private final TileTable table;
    private final Mirror mirror;
    private final Reads reads;
    private final ViewFormat json;
    private final ViewFormat binary;
    private final StaleAreas staleAreas;
    private final List<Viewer> starting = new ArrayList<>();
    private final List<Viewer> started = new ArrayList<>();
    private final FramePace pace = new FramePace();
    private final Map<OverloadedArea, Bbox> overloaded = new LinkedHashMap<>();
    private long overloadedAtMs;

    public Views(Feeds feeds, SharedSnapshots snapshots) {
        this.feeds = feeds;
        table = new TileTable(feeds.loop().context().names());
        mirror = new Mirror(feeds, table);
        reads = new Reads(table, mirror, new Locator(feeds, snapshots));
        json = new JsonView(table);
        binary = new BinaryView(table);
        staleAreas = new StaleAreas(table, feeds.loop());
        feeds.loop().context().names().watch(identities -> feeds.loop().post(() -> table.onRenamed(identities)));
    }

    /** Its public methods may be called from any thread. */
    public Reads reads() {
        return reads;
    }

    public void open(ViewQuery query, Subscriber subscriber) {
        starting.add(new Viewer(query, subscriber, query.binary() ? binary : json, table, mirror, staleAreas));
    }

    /** A read keeps its shards in the mirror. A frame waits for its commits, and has only the last of them still to apply. */
    public Loop.Need need() {
        if (!started.isEmpty() || !starting.isEmpty() || reads.isWaiting()) {
            return Loop.Need.EACH_COMMIT;
        }
        return mirror.isIdle() ? Loop.Need.NOTHING : Loop.Need.POLLS;
    }

    public void poll() {
        long now = feeds.loop().nowMs();
        long clusterTime = feeds.loop().context().wallTimeMs().getAsLong();
        boolean isFrameDue = pace.isDue(clusterTime, mirror.newestLogTimes());
        if (isFrameDue || need() == Loop.Need.EACH_COMMIT) {
            mirror.poll(now);
            if (reads.isWaiting()) {
                reads.poll(now);
            }
            starting.removeIf(viewer -> !viewer.poll(now));
            if (isFrameDue) {
                sendFrame(now, clusterTime);
            }
            if (!starting.isEmpty()) {
                startViewers(now);
            }
        }
        boolean isAnyWaiting = !starting.isEmpty() || reads.isWaiting();
        feeds.loop().awaitCommits(isAnyWaiting ? 1 : pace.awaitedCommits(mirror.newestLogTimes()));
    }

    private void sendFrame(long nowMs, long clusterTimeMs) {
        PictureContext context = feeds.loop().context();
        long fromNanos = context.nanoTime().getAsLong();
        long waitedBefore = context.waitedNanos().getAsLong();
        boolean isForLargeBinary = pace.takeForLargeBinary(nowMs);
        boolean isForLargeJson = pace.takeForLargeJson(nowMs);
        started.removeIf(viewer -> !viewer.poll(nowMs));
        Frame frame = cut();
        // The small views' frames are on their way before the large ones' are begun.
        var large = new ArrayList<Viewer>();
        for (Viewer viewer : started) {
            if (viewer.isLarge()) {
                large.add(viewer);
            } else {
                viewer.onFrame(frame, true);
            }
        }
        if (isForLargeBinary || isForLargeJson) {
            long flushFromNanos = context.waitedNanos().getAsLong();
            started.forEach(Viewer::flush);
            // The threads that write them may take this one's core, which is no sign of a shortage.
            waitedBefore += context.waitedNanos().getAsLong() - flushFromNanos;
        }
        large.forEach(viewer -> viewer.onFrame(frame, viewer.query().binary() ? isForLargeBinary : isForLargeJson));
        starting.forEach(viewer -> viewer.onFrame(frame, false));
        pace.share(started.size(), nowMs, context.usedMs());
        pace.onFrame(
                clusterTimeMs,
                (context.nanoTime().getAsLong() - fromNanos) / 1e6,
                (context.waitedNanos().getAsLong() - waitedBefore) / 1e6);
        started.forEach(Viewer::flush);
        starting.forEach(Viewer::flush);
    }

    private void startViewers(long nowMs) {
        List<Viewer> ready = starting.stream()
                .filter(viewer -> viewer.canStart(nowMs))
                .sorted(Comparator.comparing(viewer -> viewer.query().box(), STARTING_ORDER))
                .toList();
        if (!ready.isEmpty()) {
            long fromMs = workedMs();
            Frame frame = cut();
            for (int i = 0; i < ready.size() && (i == 0 || workedMs() - fromMs < STARTING_MS); i++) {
                ready.get(i).start(frame);
                started.add(ready.get(i));
            }
            starting.removeIf(Viewer::hasStarted);
        }
    }

    /** A clock that runs only while this thread does. */
    private long workedMs() {
        PictureContext context = feeds.loop().context();
        return TimeUnit.NANOSECONDS.toMillis(
                context.nanoTime().getAsLong() - context.waitedNanos().getAsLong());
    }

    private Frame cut() {
        PictureContext context = feeds.loop().context();
        long now = context.wallTimeMs().getAsLong();
        if (Math.abs(now - overloadedAtMs) >= OVERLOADED_EVERY_MS) {
            overloadedAtMs = now;
            overloaded.clear();
            for (int shard = 0; shard < context.directory().shardCount(); shard++) {
                OverloadedAreas areas = context.directory().overloadedAreas(shard);
                areas.thinned().forEach(area -> noteOverloaded(area, false));
                areas.closed().forEach(area -> noteOverloaded(area, true));
            }
        }
        return new Frame(table, overloaded, now, pace.signOfLifeMs());
    }

    private void noteOverloaded(int area, boolean isClosed) {
        overloaded.put(new OverloadedArea(Thinning.cellOf(area), isClosed), Cells.boundsOf(Thinning.cellOf(area)));
    }
}
