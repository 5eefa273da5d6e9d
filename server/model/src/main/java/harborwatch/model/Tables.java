package harborwatch.model;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a shard keeps beside its tracks, as its worker has them. What changes here goes into the next record, so it is
 * saved, fenced and handed over together with the tracks. All lists are in the order of their keys, or of arrival.
 */
public final class Tables {
    /** Of rows that have only followed their tracks, a record takes this much, and leaves the rest to the next. */
    private static final int MOST_FOLLOWING_BYTES = 4 << 20;

    /** A row for each track that has left ahead of some of its rows, with the shard that it went to. */
    private static final int DEPARTURES = 11;

    private final RowsByKey rows = new RowsByKey();
    private final Long2ObjectMap<SortedSet<TableRow.Key>> keysByTrack = new Long2ObjectOpenHashMap<>();

    /** The rows that have followed their tracks here, but are committed with their old anchors. */
    private final SortedSet<TableRow.Key> following = new TreeSet<>(TableRow.Key.BY_ID);

    private final Long2IntMap departures = new Long2IntOpenHashMap(0);

    // Since the last record.
    private final SortedMap<TableRow.Key, TableRow> puts = new TreeMap<>();
    private final SortedSet<TableRow.Key> deleted = new TreeSet<>();
    private final SortedSet<TableRow.Key> reanchored = new TreeSet<>();
    private final List<TableRow.Key> released = new ArrayList<>();
    private final List<TableRow> arrived = new ArrayList<>();
    private final List<TableRow> collided = new ArrayList<>();
    private final List<TableRow> moved = new ArrayList<>();

    public Tables(Collection<TableRow> committed) {
        committed.forEach(this::store);
        rows(DEPARTURES)
                .forEach(row -> departures.put(row.key().id(), (int) row.key().part()));
    }

    public @Nullable TableRow get(TableRow.Key key) {
        return rows.get(key);
    }

    /** A copy. */
    public Collection<TableRow> rows() {
        return matching(_ -> true);
    }

    public List<TableRow> matching(Predicate<TableRow> test) {
        return sorted(rows.all().filter(test));
    }

    /** A view of one table, which must not be walked while rows are put or deleted. Changes to that table cost more from now on. */
    public Collection<TableRow> rows(int table) {
        return rows.walked(table);
    }

    /** For a table that is large and busy, and read whole only by a new worker. */
    public List<TableRow> copyOf(int table) {
        return sorted(rows.all(table));
    }

    private static List<TableRow> sorted(Stream<TableRow> some) {
        return some.sorted(Comparator.comparing(TableRow::key)).toList();
    }

    public List<TableRow> onTrack(long track) {
        SortedSet<TableRow.Key> keys = keysByTrack.get(track);
        return keys == null
                ? List.of()
                : keys.stream()
                        .map(key -> Objects.requireNonNull(rows.get(key)))
                        .toList();
    }

    /** Adds a row, or replaces the one with its key. A track must be this shard's. A row anchored elsewhere is sent there. */
    public void put(TableRow given) {
        TableRow row = hasDeparted(given.track()) ? sentOn(given) : given;
        TableRow before = store(row);
        if (!row.equals(before)) {
            if (before == null || !Arrays.equals(before.payload(), row.payload())) {
                reanchored.remove(row.key());
            } else if (!puts.containsKey(row.key())) {
                reanchored.add(row.key());
            }
            puts.put(row.key(), row);
            deleted.remove(row.key());
        }
    }

    public void delete(TableRow.Key key) {
        if (remove(key) != null) {
            puts.remove(key);
            reanchored.remove(key);
            deleted.add(key);
        }
    }

    /** Whether a track has gone to another shard, and some of its rows have yet to. Any that is put on it goes there too. */
    public boolean hasDeparted(long track) {
        return departures.containsKey(track);
    }

    /** The rows that have come from other shards in this step. */
    public List<TableRow> arrived() {
        return arrived;
    }

    /** The rows that have come in this step and found their keys taken. They are kept only if they are put. */
    public List<TableRow> collided() {
        return collided;
    }

    /** The rows whose tracks have ended or been succeeded in this step, as they were before. */
    public List<TableRow> moved() {
        return moved;
    }

    // The rest is for the worker.

    public void adopt(TableRow row) {
        if (rows.get(row.key()) != null) {
            collided.add(row);
        } else {
            put(row);
            arrived.add(row);
        }
    }

    /** Anchors the rows of each track that is over to its successor if that is here, and else to its last place. */
    public void follow(TrackRows changes, List<Succession> successions) {
        if (keysByTrack.isEmpty()) {
            return;
        }
        var next = new Long2LongOpenHashMap(0);
        var lastPlaces = new Long2LongOpenHashMap(0);
        SortedSet<Long> orphaned = new TreeSet<>();
        for (int row = 0; row < changes.size(); row++) {
            if (changes.status(row) == Status.MERGED) {
                next.put(changes.id(row), changes.mergedInto(row));
            }
            if (changes.status(row).isFinal() && keysByTrack.containsKey(changes.id(row))) {
                orphaned.add(changes.id(row));
                lastPlaces.put(changes.id(row), Cells.leafAt(changes.latE7(row), changes.lonE7(row)));
            }
        }
        for (Succession succession : successions) {
            next.put(succession.from(), succession.to());
            if (keysByTrack.containsKey(succession.from())) {
                orphaned.add(succession.from());
            }
        }
        LongSet here = orphaned.isEmpty() ? LongSet.of() : goingOn(changes);
        for (long track : orphaned) {
            long heir = next.get(track);
            for (int left = next.size(); heir != 0 && !here.contains(heir); left--) {
                heir = left == 0 ? 0 : next.get(heir);
            }
            if (heir != 0 || lastPlaces.containsKey(track)) {
                for (TableRow row : onTrack(track)) {
                    move(
                            row,
                            heir == 0
                                    ? TableRow.inCell(row.key(), lastPlaces.get(track), row.payload())
                                    : TableRow.onTrack(row.key(), heir, row.payload()));
                }
            }
        }
    }

    /**
     * Before the first step, for the rows that an earlier worker had yet to commit with their new anchors.
     *
     * @param heirOf gives the id under which a track goes on in this shard, or 0
     */
    public void followOn(int shard, LongUnaryOperator heirOf) {
        for (long track : new TreeSet<>(keysByTrack.keySet())) {
            long heir = heirOf.applyAsLong(track);
            for (TableRow row : heir == track ? List.<TableRow>of() : onTrack(track)) {
                move(
                        row,
                        hasDeparted(track)
                                ? sentOn(row)
                                : heir == 0
                                        ? TableRow.onShard(row.key(), shard, row.payload())
                                        : TableRow.onTrack(row.key(), heir, row.payload()));
            }
        }
    }

    /** The rows that differ from the last record's. */
    public Collection<TableRow> changed() {
        return following.isEmpty()
                ? puts.values()
                : Stream.concat(
                                puts.values().stream(),
                                following.stream().map(rows::get).filter(Objects::nonNull))
                        .toList();
    }

    /** Gives up a row to another shard. */
    public void release(TableRow.Key key) {
        TableRow row = remove(key);
        if (row != null) {
            released.add(key);
            // It must leave as it is committed.
            if (following.remove(key) && puts.putIfAbsent(key, row) == null) {
                reanchored.add(key);
            }
        }
    }

    /** For a track that leaves this shard in a record with no room for the rows that are still on it. */
    public void sendAfter(long track, int shard, int receiver) {
        departures.put(track, receiver);
        put(TableRow.onShard(new TableRow.Key(DEPARTURES, track, receiver), shard, new byte[0]));
        onTrack(track).forEach(row -> move(row, sentOn(row)));
    }

    /** For a track that has come back. */
    public void forgetDeparture(long track) {
        if (hasDeparted(track)) {
            delete(new TableRow.Key(DEPARTURES, track, departures.remove(track)));
        }
    }

    /** Once all their rows have left. */
    public void forgetDepartures() {
        Arrays.stream(departures.keySet().toLongArray()).forEach(this::forgetDeparture);
    }

    /** Leaves a row as it is committed, and out of sight. */
    public void withhold(TableRow.Key key) {
        remove(key);
        moved.removeIf(row -> row.key().equals(key));
    }

    /** Ends the step. */
    public TableChanges takeChanges() {
        putFollowing();
        var changes = new TableChanges(
                List.copyOf(puts.values()), List.copyOf(deleted), List.copyOf(released), List.copyOf(reanchored));
        reanchored.clear();
        puts.clear();
        deleted.clear();
        released.clear();
        arrived.clear();
        collided.clear();
        moved.clear();
        return changes;
    }

    private TableRow sentOn(TableRow row) {
        return TableRow.onShard(row.key(), departures.get(row.track()), row.payload());
    }

    private void move(TableRow from, TableRow to) {
        moved.add(from);
        store(to);
        if (puts.replace(to.key(), to) == null) {
            following.add(to.key());
        }
    }

    /** Rows with one id belong together, so no record parts them. */
    private void putFollowing() {
        if (following.isEmpty()) {
            return;
        }
        var ids = new LongOpenHashSet();
        puts.keySet().forEach(key -> ids.add(key.id()));
        long bytes = 0;
        for (Iterator<TableRow.Key> each = following.iterator(); each.hasNext(); ) {
            TableRow row = rows.get(each.next());
            if (row == null || puts.containsKey(row.key())) {
                each.remove();
            } else if (bytes < MOST_FOLLOWING_BYTES || ids.contains(row.key().id())) {
                each.remove();
                ids.add(row.key().id());
                bytes += row.bytes();
                puts.put(row.key(), row);
                reanchored.add(row.key());
            }
        }
    }

    /** A successor that is here has always changed in the same step. */
    private static LongSet goingOn(TrackRows changes) {
        var ids = new LongOpenHashSet(changes.size());
        for (int row = 0; row < changes.size(); row++) {
            if (changes.status(row).isFinal()) {
                ids.remove(changes.id(row));
            } else {
                ids.add(changes.id(row));
            }
        }
        return ids;
    }

    private @Nullable TableRow store(TableRow row) {
        TableRow before = rows.put(row);
        if (before == null || before.track() != row.track()) {
            takeOffItsTrack(before);
            if (row.isOnTrack()) {
                keysByTrack.computeIfAbsent(row.track(), _ -> new TreeSet<>()).add(row.key());
            }
        }
        return before;
    }

    private @Nullable TableRow remove(TableRow.Key key) {
        TableRow row = rows.remove(key);
        takeOffItsTrack(row);
        return row;
    }

    private void takeOffItsTrack(@Nullable TableRow row) {
        if (row != null && row.isOnTrack()) {
            SortedSet<TableRow.Key> keys = keysByTrack.get(row.track());
            keys.remove(row.key());
            if (keys.isEmpty()) {
                keysByTrack.remove(row.track());
            }
        }
    }
}
