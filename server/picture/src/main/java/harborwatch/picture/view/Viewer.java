package harborwatch.picture.view;

import com.google.common.collect.Lists;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.view.ViewFormat.Header;
import harborwatch.picture.view.ViewFormat.OverloadedArea;
import harborwatch.picture.view.ViewFormat.StaleShard;
import harborwatch.picture.view.ViewFormat.State;
import harborwatch.stream.cluster.ClusterTime;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One open view. It remembers the stamp of its last frame and the ids on the screen, and nothing else, so a client
 * that reads slowly costs no memory: its next frame covers more.
 */
final class Viewer {
    private static final int LARGE_VIEW_TRACKS = 10_000;
    private static final long MAX_UNSENT_BYTES = 64 << 10;
    /** A smaller section is cheaper to copy than to send as a piece of its own. */
    private static final int LEAST_SHARED_BYTES = 1 << 10;

    /** A tile that the box touches. If it is on the box's edge, it comes with the slots whose tracks are shown. */
    private record Pane(Tile tile, @Nullable SlotSet shownSlots) {}

    private final ViewQuery query;
    private final Subscriber subscriber;
    private final ViewFormat format;
    private final TileTable table;
    private final Mirror mirror;
    private final StaleAreas staleAreas;
    private final Scope scope;
    private final long cameAtAwakeMs;
    private final LongOpenHashSet shown = new LongOpenHashSet();
    private final List<Pane> panes = new ArrayList<>();
    /** Tracks of the tile in hand that may have left the box. They are dropped after its records. */
    private final LongArrayList outside = new LongArrayList();

    private boolean isTileOpen;
    /** The stamp of the last frame that carried tracks, or 0 before the first. */
    private long since;

    private long keptBytes;
    private long logTime;
    private long sentAtMs = Long.MIN_VALUE / 2;
    private boolean hasWithheld;
    private int scopeEdition;
    private List<OverloadedArea> toldOverloaded = List.of();

    Viewer(
            ViewQuery query,
            Subscriber subscriber,
            ViewFormat format,
            TileTable table,
            Mirror mirror,
            StaleAreas staleAreas) {
        this.staleAreas = staleAreas;
        this.query = query;
        this.subscriber = subscriber;
        this.format = format;
        this.table = table;
        this.mirror = mirror;
        scope = new Scope(mirror, query.box());
        cameAtAwakeMs = mirror.feeds().loop().awakeMs();
    }

    ViewQuery query() {
        return query;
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
        flush();
    }

    /** Large views take only some frames, and all of one form take the same ones, so that they share sections. */
    boolean isLarge() {
        return query.coarse() || shown.size() > LARGE_VIEW_TRACKS;
    }

    /** Unless its changes are due, it sends a sign of life at most. */
    void onFrame(Frame frame, boolean isDue) {
        if (subscriber.unsentBytes() > MAX_UNSENT_BYTES) {
            return;
        }
        List<byte[]> pieces = hasStarted() && isDue ? changes(frame) : new ArrayList<>();
        boolean isSilent = mirror.feeds().loop().nowMs() - sentAtMs >= frame.signOfLifeMs;
        if (!pieces.isEmpty() || format.size() > 0 || (isSilent && (hasStarted() || query.binary()))) {
            send(pieces, hasStarted() ? State.CHANGES : State.WAITING, frame);
        }
    }

    void flush() {
        subscriber.flush();
    }

    private void send(List<byte[]> pieces, State state, Frame frame) {
        List<Integer> stale = state == State.WAITING ? List.of() : scope.staleShards();
        List<StaleShard> staleShards = Lists.transform(stale, shard -> new StaleShard(shard, mirror.logTime(shard)));
        if (query.tellsOverload() && state != State.WAITING) {
            List<OverloadedArea> areas = frame.overloadedAreas(query.box());
            if (!areas.equals(toldOverloaded)) {
                format.overload(areas);
                toldOverloaded = areas;
            }
        }
        format.enclose(pieces, new Header(state, logTime, frame.now, staleShards, staleAreas.of(stale, query.box())));
        tellMemory();
        subscriber.queue(pieces);
        sentAtMs = mirror.feeds().loop().nowMs();
    }

    private void tellMemory() {
        long bytes = (long) Long.BYTES * HashCommon.arraySize(shown.size(), Hash.DEFAULT_LOAD_FACTOR);
        if (bytes > keptBytes) {
            keptBytes = bytes;
            subscriber.onKept(bytes);
        }
    }

    /** Returns the pieces that other viewers share. The rest is left in the format's buffer. */
    private List<byte[]> changes(Frame frame) {
        var pieces = new ArrayList<byte[]>();
        if (!table.remembersDeparturesAfter(since)) {
            for (long id : shown.toLongArray()) {
                dropIfOutOfView(id);
            }
        }
        // What was withheld must be sent once it is confirmed, whether or not it has changed.
        boolean looksAtAll = (hasWithheld || !scope.isConfirmed()) && scopeEdition != scope.edition();
        if (table.hasSweptAfter(since)) {
            panes.removeIf(pane -> pane.tile.isRetired);
        }
        table.forEachNewTile(
                query.box(),
                query.layers(),
                since,
                tile -> panes.add(new Pane(tile, tile.liesWithin(query.box()) ? null : new SlotSet())));
        if (!hasStarted()) {
            shown.ensureCapacity(panes.stream()
                    .filter(pane -> pane.shownSlots == null)
                    .mapToInt(pane -> pane.tile.rows.size())
                    .sum());
        }
        // Above, tracks may have been dropped for changes that are no news. Their slots must hear of it too.
        boolean isCoarse = query.coarse() && table.remembersDeparturesAfter(since);
        Function<Tile, Section> sections = frame.sections(new Frame.Form(since, query.binary(), isCoarse));
        for (Pane pane : panes) {
            if (looksAtAll && hasStarted()) {
                addOneByOne(pane, frame);
            } else if (pane.tile.changedAt > since) {
                add(pane, sections.apply(pane.tile), frame, pieces);
            }
        }
        scopeEdition = scope.edition();
        hasWithheld = !scope.isConfirmed();
        since = frame.stamp;
        // A JSON client may know of no other sign that tracks are missing, so its time stands still until all are in.
        if (query.binary() || scope.isConfirmed()) {
            boolean disproved = logTime - frame.now > ClusterTime.LONGEST_WAIT_MS;
            logTime = disproved ? scope.logTime() : Math.max(logTime, scope.logTime());
        } else if (logTime == 0) {
            logTime = Math.min(scope.logTime(), scope.logTimeOfMissing());
        }
        return pieces;
    }

    private void add(Pane pane, Section section, Frame frame, List<byte[]> pieces) {
        if (!scope.isConfirmed() && !scope.vouchesFor(section.shards())) {
            addOneByOne(pane, frame);
            return;
        }
        for (int i = 0; i < section.departed.size(); i++) {
            dropIfOutOfView(section.departed.getLong(i));
        }
        if (pane.shownSlots == null) {
            addWhole(section, pieces);
        } else {
            addPart(pane.tile, pane.shownSlots, section, frame);
        }
    }

    private void addWhole(Section section, List<byte[]> pieces) {
        shown.addAll(section.introduced);
        if (section.bytes.length >= LEAST_SHARED_BYTES) {
            pieces.add(section.bytes);
        } else if (section.size() > 0) {
            format.copy(section.bytes, 0, section.bytes.length);
        }
    }

    /** For a tile on the box's edge. A track that stays inside, or outside, needs no look-up. */
    private void addPart(Tile tile, SlotSet slots, Section section, Frame frame) {
        int[] changes = frame.scratch(tile);
        for (int i = 0, count = section.select(query.box(), slots, changes); i < count; i++) {
            int change = changes[i];
            int slot = section.slot(change);
            boolean isInside = section.isIn(change, query.box());
            boolean isAsBefore = !section.isIntroduced(change) && isInside == slots.has(slot);
            if (isInside) {
                open(tile);
                if (isAsBefore || section.isIntroduced(change)) {
                    section.copy(change, format);
                } else {
                    format.track(tile, slot, true, frame.now);
                }
            }
            if (!isAsBefore) {
                slots.set(slot, isInside);
                LongCollection goesTo = isInside ? shown : outside;
                goesTo.add(tile.rows.id(slot));
            }
        }
        close();
    }

    /** While some shard is unconfirmed, what this viewer may have differs from what others may. */
    private void addOneByOne(Pane pane, Frame frame) {
        Tile tile = pane.tile;
        tile.departuresAfter(since).forEach(this::dropIfOutOfView);
        SlotSet changed = tile.changes.after(since, new SlotSet());
        SlotSet introduced = tile.introductions.after(since, new SlotSet());
        for (Entry entry : tile.entries) {
            if (entry == null) {
                continue;
            }
            boolean isInside = entry.isIn(query.box());
            boolean isShown = shown.contains(entry.id);
            if (isShown && !isInside) {
                outside.add(entry.id);
            } else if (isShown ? changed.has(entry.slot) : isInside && !scope.withholds(entry)) {
                boolean isNew = shown.add(entry.id);
                open(tile);
                format.track(tile, entry.slot, isNew || introduced.has(entry.slot), frame.now);
            }
            if (pane.shownSlots != null) {
                pane.shownSlots.set(entry.slot, isInside && shown.contains(entry.id));
            }
        }
        close();
    }

    private void open(Tile tile) {
        if (!isTileOpen) {
            isTileOpen = true;
            format.openTile(tile);
        }
    }

    private void close() {
        if (isTileOpen) {
            isTileOpen = false;
            format.closeTile();
        }
        while (!outside.isEmpty()) {
            dropIfOutOfView(outside.popLong());
        }
    }

    private void dropIfOutOfView(long id) {
        Entry entry = table.find(id);
        boolean isInView = entry != null
                && entry.tile != table.overdue()
                && entry.isIn(query.box())
                && query.layers().contains(entry.tile.layer());
        if (!isInView && shown.remove(id)) {
            format.gone(id, table.tombstone(id));
        }
    }
}
