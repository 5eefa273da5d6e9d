package harborwatch.picture.view;

import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.view.ViewFormat.Header;
import harborwatch.picture.view.ViewFormat.StaleShard;
import harborwatch.picture.view.ViewFormat.State;
import harborwatch.stream.cluster.ClusterTime;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One open view. It remembers the stamp of its last frame and the ids on the screen, and nothing else, so a client
 * that reads slowly costs no memory: its next frame covers more.
 */
final class Viewer {
    private static final int LARGE_VIEW_TRACKS = 10_000;
    private static final long MAX_UNSENT_BYTES = 64 << 10;

    private final ViewQuery query;
    private final Subscriber subscriber;
    private final ViewFormat format;
    private final TileTable table;
    private final Mirror mirror;
    private final Scope scope;
    private final long cameAtAwakeMs;
    private final LongOpenHashSet shown = new LongOpenHashSet();
    /** By the key of a tile on the box's edge: which slots hold a track that is shown. */
    private final Long2ObjectOpenHashMap<BitSet> shownSlots = new Long2ObjectOpenHashMap<>();
    /** The stamp of the last frame that carried tracks, or 0 before the first. */
    private long since;

    private long logTime;
    private boolean hasWithheld;

    Viewer(ViewQuery query, Subscriber subscriber, ViewFormat format, TileTable table, Mirror mirror) {
        this.query = query;
        this.subscriber = subscriber;
        this.format = format;
        this.table = table;
        this.mirror = mirror;
        scope = new Scope(mirror, query.box());
        cameAtAwakeMs = mirror.feeds().loop().awakeMs();
    }

    boolean hasStarted() {
        return since > 0;
    }

    /** Returns false when the view is over. */
    boolean poll(long nowMs) {
        if (subscriber.isClosed()) {
            return false;
        }
        scope.poll(nowMs);
        if (mirror.feeds().isCutOff(cameAtAwakeMs)) {
            subscriber.end(PictureException.cutOff());
            return false;
        }
        if (!hasStarted() && !canStart(nowMs) && scope.isOverdue(nowMs)) {
            subscriber.end(PictureException.unconfirmed(scope.unconfirmed()));
            return false;
        }
        return true;
    }

    boolean canStart(long nowMs) {
        return scope.isConfirmed() || scope.isPartlyConfirmedForGood(nowMs);
    }

    void start(Frame frame) {
        send(changes(frame), State.WHOLE, frame);
    }

    /** Large views take only some frames, and all take the same ones, so that they share sections. */
    void onFrame(Frame frame, boolean isForLargeViews) {
        if (subscriber.unsentBytes() > MAX_UNSENT_BYTES) {
            return;
        }
        if (hasStarted()) {
            boolean isDue = isForLargeViews || shown.size() <= LARGE_VIEW_TRACKS;
            send(isDue ? changes(frame) : new ArrayList<>(), State.CHANGES, frame);
        } else if (query.binary()) {
            send(new ArrayList<>(), State.WAITING, frame);
        }
    }

    private void send(List<byte[]> pieces, State state, Frame frame) {
        List<Integer> stale = state == State.WAITING ? List.of() : scope.staleShards();
        List<StaleShard> staleShards = stale.stream()
                .map(shard -> new StaleShard(shard, mirror.logTime(shard)))
                .toList();
        format.enclose(pieces, new Header(state, logTime, frame.now, staleShards, frame.areas(stale, query.box())));
        subscriber.send(pieces);
    }

    private List<byte[]> changes(Frame frame) {
        var pieces = new ArrayList<byte[]>();
        if (!table.remembersDeparturesAfter(since)) {
            for (long id : shown.toLongArray()) {
                dropIfOutOfView(id, pieces);
            }
        }
        // What was withheld must be sent once it is confirmed, whether or not it has changed.
        boolean looksAtAll = hasWithheld || !scope.isConfirmed();
        for (Tile tile : table.tilesIn(query.box(), query.layers())) {
            tile.forEachDeparture(hasStarted() ? since : frame.stamp, id -> dropIfOutOfView(id, pieces));
            if (looksAtAll) {
                addOneByOne(tile, frame, pieces);
            } else if (tile.changedAt > since && tile.liesWithin(query.box())) {
                addWhole(frame.section(tile, since, format), pieces);
            } else if (tile.changedAt > since) {
                addPart(tile, frame, pieces);
            }
        }
        hasWithheld = !scope.isConfirmed();
        since = frame.stamp;
        // A JSON client may know of no other sign that tracks are missing, so its time stands still until all are in.
        if (query.binary() || scope.isConfirmed()) {
            boolean disproved = logTime - frame.now > ClusterTime.LONGEST_WAIT_MS;
            logTime = disproved ? scope.logTime() : Math.max(logTime, scope.logTime());
        }
        return pieces;
    }

    private void addWhole(Section section, List<byte[]> pieces) {
        if (!section.changes.isEmpty()) {
            section.introduced.forEach(entry -> shown.add(entry.id));
            pieces.add(section.whole());
        }
    }

    /** For a tile on the box's edge. A track that stays inside, or outside, needs no look-up. */
    private void addPart(Tile tile, Frame frame, List<byte[]> pieces) {
        BitSet slots = shownSlots.computeIfAbsent(tile.key, _ -> new BitSet());
        var records = new ArrayList<byte[]>();
        for (Section.Change change : frame.section(tile, since, format).changes) {
            boolean isInside = query.box().contains(change.latE7(), change.lonE7());
            if (!change.isIntroduced() && isInside == slots.get(change.slot())) {
                if (isInside) {
                    records.add(change.bytes());
                }
            } else if (isInside) {
                slots.set(change.slot());
                shown.add(change.entry().id);
                records.add(change.isIntroduced() ? change.bytes() : format.track(change.entry(), true, frame.now));
            } else {
                slots.clear(change.slot());
                dropIfOutOfView(change.entry().id, pieces);
            }
        }
        addRecords(tile, records, pieces);
    }

    /** While some shard is unconfirmed, what this viewer may have differs from what others may. */
    private void addOneByOne(Tile tile, Frame frame, List<byte[]> pieces) {
        BitSet slots = shownSlots.computeIfAbsent(tile.key, _ -> new BitSet());
        var records = new ArrayList<byte[]>();
        for (Entry entry : tile.entries) {
            if (entry == null) {
                continue;
            }
            if (!entry.isIn(query.box())) {
                dropIfOutOfView(entry.id, pieces);
            } else if (shown.contains(entry.id) ? entry.changedAt > since : !scope.withholds(entry)) {
                boolean isNew = shown.add(entry.id);
                records.add(format.track(entry, isNew || entry.introducedAt > since, frame.now));
            }
            slots.set(entry.slot, shown.contains(entry.id));
        }
        addRecords(tile, records, pieces);
    }

    private void addRecords(Tile tile, List<byte[]> records, List<byte[]> pieces) {
        if (!records.isEmpty()) {
            pieces.add(format.tile(tile, records));
        }
    }

    private void dropIfOutOfView(long id, List<byte[]> pieces) {
        Entry entry = table.find(id);
        boolean isInView = entry != null
                && entry.tile != table.overdue()
                && entry.isIn(query.box())
                && query.layers().contains(entry.tile.layer());
        if (!isInView && shown.remove(id)) {
            pieces.add(format.gone(id, table.tombstone(id)));
        }
    }
}
