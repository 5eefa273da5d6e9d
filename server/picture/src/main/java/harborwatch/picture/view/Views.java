package harborwatch.picture.view;

import harborwatch.picture.follow.Feeds;
import harborwatch.picture.port.PictureContext;
import harborwatch.picture.port.Subscriber;
import java.util.ArrayList;
import java.util.List;

/** A node's copy of the picture, and all the views and reads that it serves. */
public final class Views {
    private static final long FRAME_INTERVAL_MS = 250;
    private static final int FRAMES_PER_LARGE_FRAME = 4;

    private final Feeds feeds;
    private final TileTable table;
    private final Mirror mirror;
    private final Reads reads;
    private final ViewFormat json = new JsonView();
    private final ViewFormat binary = new BinaryView();
    private final List<Viewer> starting = new ArrayList<>();
    private final List<Viewer> started = new ArrayList<>();
    private long frameNumber = Long.MIN_VALUE;
    private long largeFrameNumber = Long.MIN_VALUE;

    public Views(Feeds feeds) {
        this.feeds = feeds;
        table = new TileTable(feeds.loop().context().names());
        mirror = new Mirror(feeds, table);
        reads = new Reads(table, mirror);
    }

    /** Its public methods may be called from any thread. */
    public Reads reads() {
        return reads;
    }

    public void open(ViewQuery query, Subscriber subscriber) {
        starting.add(new Viewer(query, subscriber, query.binary() ? binary : json, table, mirror));
    }

    /** A read keeps its shards in the mirror. */
    public boolean isIdle() {
        return starting.isEmpty() && started.isEmpty() && mirror.isIdle();
    }

    public void poll() {
        long now = feeds.loop().nowMs();
        mirror.poll(now);
        reads.poll(now);
        starting.removeIf(viewer -> !viewer.poll(now));
        long due = Math.floorDiv(now, FRAME_INTERVAL_MS);
        if (due > frameNumber) {
            frameNumber = due;
            sendFrame(now);
        }
        startViewers(now);
    }

    private void sendFrame(long nowMs) {
        long large = Math.floorDiv(frameNumber, FRAMES_PER_LARGE_FRAME);
        boolean isForLargeViews = large > largeFrameNumber;
        largeFrameNumber = large;
        started.removeIf(viewer -> !viewer.poll(nowMs));
        Frame frame = cut();
        started.forEach(viewer -> viewer.onFrame(frame, isForLargeViews));
        starting.forEach(viewer -> viewer.onFrame(frame, isForLargeViews));
    }

    private void startViewers(long nowMs) {
        List<Viewer> ready =
                starting.stream().filter(viewer -> viewer.canStart(nowMs)).toList();
        if (!ready.isEmpty()) {
            Frame frame = cut();
            ready.forEach(viewer -> viewer.start(frame));
            started.addAll(ready);
            starting.removeIf(Viewer::hasStarted);
        }
    }

    private Frame cut() {
        PictureContext context = feeds.loop().context();
        return new Frame(
                table, context.directory().cells(), context.wallTimeMs().getAsLong());
    }
}
