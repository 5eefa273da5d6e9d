package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.ById;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.picture.follow.Area;
import harborwatch.picture.view.Tombstones.Tombstone;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest version of each track in an {@link Area}, by tile. Shards may be applied in any order. Each change bears the current
 * stamp, and {@link #cut} starts a new one, so "what changed after stamp S" serves a first picture, a frame and a
 * client that skipped frames alike.
 */
final class TileTable {
    /** A track that is in transit for this much log time leaves the screens, as nobody keeps it up. */
    private static final long TRANSIT_OVERDUE_MS = 5_000;
    /** By now its new shard is one that this node does not follow. Log time would not do: it leaps after an outage. */
    private static final int TRANSIT_LIMIT_SWEEPS = 120;

    private static final int SWEEPS_OF_DEPARTURES = 5;
    private static final int FETCHED_ROWS = 96;

    private final Names names;
    private final ById<Entry> entries = new ById<>();
    private final Long2ObjectOpenHashMap<Tile> tiles = new Long2ObjectOpenHashMap<>();
    /** Holds the overdue tracks, wherever they are. They are still live, so reads list them. */
    private final Tile overdue = new Tile(Long.MIN_VALUE, 0);
    /** The tiles that were born after {@link #forgottenStamp}, the youngest last. */
    private final List<Tile> young = new ArrayList<>();
    /** The identities whose names have changed since the last sweep. */
    private final LongOpenHashSet renamed = new LongOpenHashSet();

    private final Set<Entry> inTransit = new LinkedHashSet<>();
    private final WatchedRows watched = new WatchedRows(entries);
    private final Tombstones tombstones = new Tombstones();
    private final LongArrayFIFOQueue sweepStamps = new LongArrayFIFOQueue();
    private final Map<Integer, ShardCounters> received = new HashMap<>();
    /** By shard. What they say of {@link #received} is decoded only when a snapshot is loaded. */
    private final Int2ObjectOpenHashMap<Commit> lastCommits = new Int2ObjectOpenHashMap<>();

    private ShardCounters snapshotsDependOn = ShardCounters.ZERO;
    /** Null once any track may have changed. */
    private @Nullable ShardsByTile shardsByTile;

    private Area area = Area.NOTHING;
    private Area.Lookup lookup = area.lookup();
    private long stamp = 1;
    private long forgottenStamp;

    TileTable(Names names) {
        this.names = names;
    }

    Area area() {
        return area;
    }

    /** What is new to the area gets only the tracks that change, until each shard's are {@link #fill filled in}. */
    void confineTo(Area next) {
        shardsByTile = null;
        boolean shrinks = !next.covers(area);
        area = next;
        lookup = next.lookup();
        if (shrinks) {
            matching(entry -> !lookup.has(entry.tile.rows, entry.slot))
                    .forEach(entry -> leave(entry, entry.tile.rows, entry.slot));
        }
    }

    /** Returns the stamp of all changes so far. Later changes get higher ones. */
    long cut() {
        return stamp++;
    }

    /** True if the tiles still list every departure after that stamp. */
    boolean remembersDeparturesAfter(long earlierStamp) {
        return earlierStamp >= forgottenStamp;
    }

    /** Only a sweep retires tiles. */
    boolean hasSweptAfter(long earlierStamp) {
        return !sweepStamps.isEmpty() && sweepStamps.lastLong() > earlierStamp;
    }

    @Nullable
    Entry find(long id) {
        return entries.get(id);
    }

    @Nullable
    Tombstone tombstone(long id) {
        return tombstones.find(id);
    }

    Collection<Entry> entries() {
        return entries.values();
    }

    Tile overdue() {
        return overdue;
    }

    List<Tile> tilesIn(Bbox box, Set<Layer> layers) {
        int south = box.southE7() >> Tile.SIZE_BITS;
        int north = box.northE7() >> Tile.SIZE_BITS;
        int west = box.westE7() >> Tile.SIZE_BITS;
        int east = box.eastE7() >> Tile.SIZE_BITS;
        var found = new ArrayList<Tile>();
        if (box.crossesAntimeridian() || (long) (north - south + 1) * (east - west + 1) > tiles.size()) {
            tiles.values().stream()
                    .filter(tile -> layers.contains(tile.layer()) && box.intersects(tile.bounds))
                    .forEach(found::add);
            return found;
        }
        for (int y = south; y <= north; y++) {
            for (int x = west; x <= east; x++) {
                for (Layer layer : layers) {
                    addIfPresent(found, Tile.key(y, x, layer));
                }
            }
        }
        return found;
    }

    /** Those of {@link #tilesIn} that were born after a stamp. */
    void forEachNewTile(Bbox box, Set<Layer> layers, long afterStamp, Consumer<Tile> visitor) {
        if (!remembersDeparturesAfter(afterStamp)) {
            tilesIn(box, layers).stream()
                    .filter(tile -> tile.bornAt > afterStamp)
                    .forEach(visitor);
            return;
        }
        for (int i = young.size() - 1; i >= 0 && young.get(i).bornAt > afterStamp; i--) {
            Tile tile = young.get(i);
            if (box.intersects(tile.bounds) && layers.contains(tile.layer())) {
                visitor.accept(tile);
            }
        }
    }

    Set<Integer> shardsOfTracksIn(Bbox box) {
        if (shardsByTile == null) {
            shardsByTile = new ShardsByTile();
        }
        return shardsByTile.in(box, tilesIn(box, EnumSet.allOf(Layer.class)), overdue).stream()
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Those that have one of the tracks, or have been sent it. */
    Set<Integer> shardsOf(Set<Long> tracks) {
        return tracks.stream()
                .map(this::find)
                .filter(Objects::nonNull)
                .flatMap(entry -> Stream.of(entry.shard, entry.receiver()))
                .filter(shard -> shard != Transit.UNKNOWN_SHARD)
                .collect(Collectors.toSet());
    }

    void apply(Commit commit) {
        shardsByTile = null;
        watched.pick(commit, lookup, (rows, picked) -> putAll(rows, picked, commit.shard(), commit.epoch()));
        lastCommits.put(commit.shard(), commit);
        Transit transit = Transit.of(commit);
        for (long id : commit.released()) {
            release(id, Long.MAX_VALUE, transit);
        }
        if (commit.position().sequence() <= snapshotsDependOn.get(commit.shard())) {
            dropArrived(transit);
        }
    }

    /** Replaces what is known from one shard. */
    void load(ShardSnapshot snapshot) {
        var present = new LongOpenHashSet(idsOf(snapshot.tracks()));
        snapshot.inTransit().forEach(transfer -> present.addAll(LongList.of(idsOf(transfer.tracks()))));
        matching(entry -> entry.shard == snapshot.shard() && !present.contains(entry.id))
                .forEach(this::lose);
        fill(snapshot, area);
    }

    /** Adds a shard's tracks in a part of the area. The commits after the snapshot must follow, even those that were applied before. */
    void fill(ShardSnapshot snapshot, Area part) {
        shardsByTile = null;
        int shard = snapshot.shard();
        Area.Lookup inPart = part.lookup();
        Consumer<TrackRows> add = rows -> putAll(
                rows,
                IntArrayList.toList(IntStream.range(0, rows.size()).filter(row -> inPart.has(rows, row))),
                shard,
                snapshot.epoch());
        add.accept(snapshot.tracks());
        Transit transit = Transit.of(snapshot);
        for (ShardSnapshot.InTransit transfer : snapshot.inTransit()) {
            TrackRows sent = transfer.tracks();
            add.accept(sent);
            for (int row = 0; row < sent.size(); row++) {
                release(sent.id(row), sent.version(row), transit);
            }
        }
        // A shard that was away can still list a transfer whose track has arrived, ended and been forgotten.
        lastCommits
                .values()
                .forEach(last ->
                        received.put(last.shard(), last.ledgerWithoutIds().received()));
        lastCommits.clear();
        received.put(shard, snapshot.received());
        snapshotsDependOn = snapshotsDependOn.raise(snapshot.dependencies());
        inTransit.stream()
                .map(entry -> entry.transit)
                .filter(Objects::nonNull)
                .distinct()
                .toList()
                .forEach(this::dropArrived);
    }

    /** Drops a shard's tracks, so that a later {@link #load} brings them back. */
    void unload(int shard) {
        shardsByTile = null;
        lastCommits.remove(shard);
        matching(entry -> entry.shard == shard).forEach(this::remove);
    }

    /** Due about once a second. */
    void sweep(long logTime) {
        shardsByTile = null;
        sweepTransits(logTime);
        markRenamed();
        tombstones.expire(logTime);
        sweepStamps.enqueue(cut());
        if (sweepStamps.size() > SWEEPS_OF_DEPARTURES) {
            forgottenStamp = sweepStamps.dequeueLong();
            tiles.values().removeIf(tile -> tile.forgetDepartures(forgottenStamp));
            young.removeIf(tile -> tile.bornAt <= forgottenStamp);
            overdue.forgetDepartures(forgottenStamp);
        }
    }

    @Nullable
    Name nameOf(TrackRows rows, int row) {
        return rows.identity(row) == Identity.NONE ? null : names.find(rows.identity(row));
    }

    void onRenamed(LongList identities) {
        if (!entries.isEmpty()) {
            renamed.addAll(identities);
        }
    }

    /** An open view is never sent a version twice, so it learns of a name with the next. */
    private void markRenamed() {
        if (renamed.isEmpty()) {
            return;
        }
        for (Tile tile : tiles.values()) {
            for (int slot = 0; slot < tile.rows.size(); slot++) {
                if (renamed.contains(tile.rows.identity(slot)) && tile.occupied.has(slot)) {
                    tile.entry(slot).isNameUntold = true;
                }
            }
        }
        renamed.clear();
    }

    private void sweepTransits(long logTime) {
        var decoded = new HashMap<Transit, Transit>();
        for (Entry entry : List.copyOf(inTransit)) {
            Transit transit = Objects.requireNonNull(entry.transit);
            if (++entry.sweepsInTransit > TRANSIT_LIMIT_SWEEPS) {
                lose(entry);
            } else if (logTime - transit.logTime() > TRANSIT_OVERDUE_MS && entry.tile != overdue) {
                TrackRows rows = entry.tile.rows;
                int row = entry.slot;
                overdue.rows.set(place(entry, entry.id, overdue).slot, rows, row);
                entry.transit = decoded.computeIfAbsent(transit, Transit::decoded);
            }
        }
    }

    /** Takes rows of distinct tracks. The time goes to cache misses, so short loops first make them overlap. */
    private void putAll(TrackRows rows, IntArrayList picked, int shard, long epoch) {
        int[] numbers = picked.elements();
        @Nullable Object[] known = new Object[FETCHED_ROWS];
        @Nullable TrackRows[] homes = new TrackRows[FETCHED_ROWS];
        int[] slots = new int[FETCHED_ROWS];
        for (int from = 0; from < picked.size(); from += FETCHED_ROWS) {
            int count = Math.min(FETCHED_ROWS, picked.size() - from);
            entries.find(rows, numbers, from, count, known);
            for (int i = 0; i < count; i++) {
                Entry entry = (Entry) known[i];
                homes[i] = entry == null ? null : entry.tile.rows;
                slots[i] = entry == null ? 0 : entry.slot;
            }
            for (int i = 0; i < count; i++) {
                TrackRows home = homes[i];
                entries.fetched +=
                        home == null ? 0 : home.id(slots[i]) + home.identity(slots[i]) + home.sentIdentity(slots[i]);
            }
            for (int i = 0; i < count; i++) {
                Entry entry = (Entry) known[i];
                int row = numbers[from + i];
                long newest = entry == null ? buriedVersion(rows.id(row)) : entry.version();
                if (rows.version(row) > newest) {
                    put(entry, rows, row, shard, epoch);
                } else if (rows.version(row) == newest && entry != null && entry.tile != overdue) {
                    // Commits that are applied again have passed the one that released it before it came back.
                    endTransit(entry);
                }
            }
        }
    }

    private void put(@Nullable Entry entry, TrackRows rows, int row, int shard, long epoch) {
        long id = rows.id(row);
        Status status = rows.status(row);
        if (status.isFinal()) {
            tombstones.put(id, new Tombstone(rows.version(row), status, rows.mergedInto(row)));
            if (entry != null) {
                remove(entry);
            }
            return;
        }
        long key = Tile.keyOf(rows, row);
        boolean isNews = true;
        if (entry == null || entry.tile.key != key) {
            if (!lookup.has(rows, row)) {
                leave(entry, rows, row);
                return;
            }
            entry = place(entry, id, tiles.computeIfAbsent(key, this::newTile));
        } else if (entry.shard != shard || needsIntroducing(entry, rows, row)) {
            introduce(entry);
        } else {
            isNews = entry.isNews(rows, row, entry.tile, entry.slot);
        }
        if (isNews) {
            entry.reckonFrom(rows, row);
            entry.tile.news.add(entry.slot, stamp);
        }
        entry.tile.rows.update(entry.slot, rows, row);
        entry.shard = shard;
        entry.epoch = epoch;
        endTransit(entry);
        entry.tile.markChanged(entry.slot, stamp);
    }

    private void endTransit(Entry entry) {
        if (entry.transit != null) {
            entry.transit = null;
            inTransit.remove(entry);
        }
    }

    /** For a row outside the area. No older one may bring the track back, but this one may when the area grows. */
    private void leave(@Nullable Entry entry, TrackRows rows, int row) {
        tombstones.put(rows.id(row), new Tombstone(rows.version(row) - 1, rows.status(row), 0));
        if (entry != null) {
            remove(entry);
        }
    }

    private static long[] idsOf(TrackRows rows) {
        return IntStream.range(0, rows.size()).mapToLong(rows::id).toArray();
    }

    private static boolean needsIntroducing(Entry entry, TrackRows rows, int row) {
        TrackRows before = entry.tile.rows;
        return entry.isNameUntold
                || entry.transit != null
                || before.identity(entry.slot) != rows.identity(row)
                || before.kind(entry.slot) != rows.kind(row)
                || entry.version() >>> BinaryView.SHORT_VERSION_BITS
                        != rows.version(row) >>> BinaryView.SHORT_VERSION_BITS;
    }

    private void introduce(Entry entry) {
        entry.isNameUntold = false;
        entry.tile.introductions.add(entry.slot, stamp);
    }

    private Tile newTile(long key) {
        young.add(new Tile(key, stamp));
        return young.getLast();
    }

    private Entry place(@Nullable Entry known, long id, Tile tile) {
        Entry entry = known == null ? new Entry(id, tile) : known;
        if (known == null) {
            entries.put(id, entry);
        } else {
            known.tile.dismiss(known, stamp);
        }
        entry.tile = tile;
        entry.slot = tile.admit(entry);
        introduce(entry);
        return entry;
    }

    /** One of a later version has come back before the transfer was known to have arrived. */
    private void release(long id, long version, Transit transit) {
        Entry entry = entries.get(id);
        if (entry != null && entry.shard == transit.fromShard() && entry.version() <= version) {
            entry.transit = transit;
            entry.sweepsInTransit = 0;
            inTransit.add(entry);
        }
    }

    /** A track that reached its new shard and has no newer version here has ended or moved on. */
    private void dropArrived(Transit transit) {
        for (ShardSnapshot.InTransit transfer : transit.transfers()) {
            ShardCounters consumed = received.getOrDefault(transfer.toShard(), ShardCounters.ZERO);
            if (consumed.get(transit.fromShard()) >= transfer.transferNumber()) {
                TrackRows sent = transfer.tracks();
                for (int row = 0; row < sent.size(); row++) {
                    Entry entry = entries.get(sent.id(row));
                    if (entry != null && entry.version() <= sent.version(row)) {
                        lose(entry);
                    }
                }
            }
        }
    }

    private long buriedVersion(long id) {
        Tombstone tombstone = tombstones.find(id);
        return tombstone == null ? -1 : tombstone.version();
    }

    private void lose(Entry entry) {
        tombstones.put(entry.id, new Tombstone(entry.version(), entry.tile.rows.status(entry.slot), 0));
        remove(entry);
    }

    private void remove(Entry entry) {
        entries.remove(entry.id);
        inTransit.remove(entry);
        entry.tile.dismiss(entry, stamp);
    }

    private List<Entry> matching(Predicate<Entry> test) {
        return entries.values().stream().filter(test).toList();
    }

    private void addIfPresent(List<Tile> found, long key) {
        Tile tile = tiles.get(key);
        if (tile != null) {
            found.add(tile);
        }
    }
}
