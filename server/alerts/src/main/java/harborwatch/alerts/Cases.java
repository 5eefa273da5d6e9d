package harborwatch.alerts;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertRows;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's cases, each of which is two rows with one anchor: the alert, and the rest. However often a case changes in a step,
 * its alert gets at most one new version.
 */
final class Cases {
    /** In one record, of what can wait. An alert is written whole, with all its notes. */
    private static final int BYTES_A_STEP = 2 << 20;

    private final int shard;
    private final Tables tables;
    private final int table;
    private final Map<Long, Case> byId = new LinkedHashMap<>();
    // These three may have more than is so.
    private final SetMultimap<Long, Case> byIdentity = LinkedHashMultimap.create();
    private final SetMultimap<Long, Case> byTrack = LinkedHashMultimap.create();
    private final SetMultimap<Long, Case> byKey = LinkedHashMultimap.create();

    private final SequencedSet<Case> changed = new LinkedHashSet<>();
    /** Those of the changed that this step's record must have, and what their alerts took before. */
    private final Set<Case> pressing = new HashSet<>();

    private long pressingBytes;
    /** Those that are ahead of their rows, the longest waiting first. */
    private final SequencedSet<Case> unsaved = new LinkedHashSet<>();

    private final Set<Case> unpublished = new LinkedHashSet<>();
    private final Map<Case, Integer> leaving = new LinkedHashMap<>();

    Cases(int shard, Tables tables, int table) {
        this.shard = shard;
        this.tables = tables;
        this.table = table;
        tables.copyOf(table).stream().filter(this::isWhole).forEach(row -> load(row.key()));
    }

    /** Loads the cases that have come, or have a new anchor. */
    List<Case> takeArrivals() {
        return Stream.concat(tables.arrived().stream(), tables.moved().stream())
                .map(TableRow::key)
                .filter(key -> key.table() == table)
                .distinct()
                .map(this::load)
                .toList();
    }

    /** False for a row whose alert has left ahead of it. */
    private boolean isWhole(TableRow row) {
        return tables.get(AlertRows.keyOf(row.key().id())) != null || Case.isHeld(row.payload());
    }

    private Case load(TableRow.Key key) {
        TableRow row = Objects.requireNonNull(tables.get(key));
        TableRow alert = tables.get(AlertRows.keyOf(key.id()));
        Case loaded = Case.decode(row.payload(), alert == null ? null : AlertRows.decode(alert));
        Case known = byId.get(key.id());
        if (known != null && unsaved.contains(known) && Objects.equals(known.published, loaded.published)) {
            loaded = known;
        }
        loaded.track = row.shard() >= 0 && tables.hasDeparted(loaded.alert.track) ? loaded.alert.track : row.track();
        byId.put(key.id(), loaded);
        index(loaded);
        return loaded;
    }

    void add(Case raised) {
        byId.put(raised.alert.id, raised);
        touch(raised);
    }

    /** Call it after each change. */
    void touch(Case which) {
        touchLazily(which);
        if (pressing.add(which)) {
            pressingBytes += bytesOf(which);
        }
    }

    /**
     * The same for a change that may wait for a record with room, since it can befall any number of cases at once. It must be one
     * that the next worker or shard would make again.
     */
    void touchLazily(Case which) {
        changed.add(which);
        index(which);
    }

    /** Whether whoever can ask again should be told to. */
    boolean isStepFull() {
        return pressingBytes >= BYTES_A_STEP;
    }

    boolean hasUnsaved() {
        return !unsaved.isEmpty();
    }

    void send(Case which, int toShard) {
        leaving.put(which, toShard);
        touch(which);
    }

    /** Closes an alert into another, which gets its notes. */
    void merge(Case younger, Case older, long nowMs) {
        older.notes.inherit(younger.notes);
        touch(older);
        if (younger.published == null) {
            delete(younger);
        } else {
            younger.alert.isActive = false;
            younger.alert.closed = new Alert.Mark(Alert.SYSTEM, nowMs);
            younger.alert.into = older.alert.id;
            touch(younger);
        }
    }

    /** One that may not be dropped yet is asked about again the next time. What a backup brought stays. */
    void trimClosed(int most, Predicate<Alert> mayDrop) {
        List<Case> crowdedOut = all().stream()
                .filter(one -> !one.isOpen() && !unsaved.contains(one))
                .sorted(Comparator.comparingLong(Cases::closedMs).reversed())
                .skip(most)
                .filter(one -> !one.wasRestoredClosed)
                .toList();
        for (Case closed : crowdedOut) {
            if (mayDrop.test(closed.alert.toAlert())) {
                delete(closed);
            }
        }
    }

    private static long closedMs(Case closed) {
        return Objects.requireNonNull(closed.alert.closed).timeMs();
    }

    void skipVersions(List<Case> some, long skip) {
        for (Case one : some) {
            if (one.published != null && !one.published.isClosed()) {
                one.alert.version += skip;
                touchLazily(one);
            }
        }
    }

    private void delete(Case which) {
        byId.remove(which.alert.id);
        changed.remove(which);
        tables.delete(keyOf(which));
        tables.delete(AlertRows.keyOf(which.alert.id));
    }

    @Nullable
    Case withId(long id) {
        Case found = byId.get(id);
        return found != null && isHere(found) ? found : null;
    }

    List<Case> answeringTo(long identity) {
        return byIdentity.get(identity).stream()
                .filter(one -> isHere(one) && one.answersTo(identity))
                .toList();
    }

    List<Case> onTrack(long track) {
        return byTrack.get(track).stream()
                .filter(one -> isHere(one) && one.track == track)
                .toList();
    }

    /** Those with this call, if it is an officer's or they have neither a track nor an identity. */
    List<Case> withKey(long key) {
        return byKey.get(key).stream()
                .filter(one -> isHere(one) && one.made.has(key))
                .toList();
    }

    List<Case> matching(Predicate<Case> test) {
        return byId.values().stream().filter(test).filter(this::isHere).toList();
    }

    /** Also forgets those that have left. */
    List<Case> all() {
        byId.values().removeIf(one -> !isHere(one));
        byIdentity.values().removeIf(one -> !isHere(one));
        byTrack.entries().removeIf(entry -> !isHere(entry.getValue()) || entry.getValue().track != entry.getKey());
        byKey.entries()
                .removeIf(entry ->
                        !isHere(entry.getValue()) || !entry.getValue().made.has(entry.getKey()));
        return List.copyOf(byId.values());
    }

    /** Those that are new in this step, or held back. */
    List<Case> unpublished() {
        unpublished.removeIf(one -> one.published != null || !isHere(one));
        return List.copyOf(unpublished);
    }

    /** Those that have changed in this step. */
    Set<Case> changed() {
        return changed;
    }

    /** Ends the step. */
    void save(Origin origin) {
        for (Case one : changed) {
            if (pressing.contains(one) || one.published == null) {
                unsaved.remove(one);
                save(one, origin);
            } else {
                unsaved.add(one);
            }
        }
        changed.clear();
        unsaved.removeIf(one -> !isHere(one));
        for (long bytes = 0; bytes < BYTES_A_STEP && !unsaved.isEmpty(); ) {
            Case one = unsaved.removeFirst();
            save(one, origin);
            bytes += bytesOf(one);
        }
        pressing.clear();
        pressingBytes = 0;
        leaving.clear();
    }

    private void save(Case one, Origin origin) {
        Alert published = one.published;
        if (published == null ? origin.timeMs() >= one.heldUntilMs : !published.equals(one.alert.toAlert())) {
            one.alert.version += published == null ? 0 : 1;
            one.alert.previous = published == null ? null : published.origin();
            one.alert.origin = origin;
            one.published = one.alert.toAlert();
        }
        if (one.published != null) {
            put(one, AlertRows.keyOf(one.alert.id), AlertCodec.encode(one.published));
        }
        put(one, keyOf(one), one.encode());
    }

    private int bytesOf(Case one) {
        TableRow row = tables.get(AlertRows.keyOf(one.alert.id));
        return row == null ? 0 : row.bytes();
    }

    private void put(Case one, TableRow.Key key, byte[] payload) {
        tables.put(
                one.track == 0
                        ? TableRow.onShard(key, leaving.getOrDefault(one, shard), payload)
                        : TableRow.onTrack(key, one.track, payload));
    }

    private void index(Case one) {
        if (one.published == null) {
            unpublished.add(one);
        }
        for (long identity : new long[] {one.calledAs, one.sends, one.given}) {
            if (one.answersTo(identity)) {
                byIdentity.put(identity, one);
            }
        }
        if (one.track != 0) {
            byTrack.put(one.track, one);
        }
        (one.isKnownOnlyByKey() ? one.made.keys() : one.made.officersKeys()).forEach(key -> byKey.put(key, one));
    }

    /** Rows that are sent to a shard leave in the order of their keys, and a full record may take the alert alone. */
    private boolean isHere(Case one) {
        TableRow.Key first = one.published == null ? keyOf(one) : AlertRows.keyOf(one.alert.id);
        return byId.get(one.alert.id) == one && (changed.contains(one) || tables.get(first) != null);
    }

    private TableRow.Key keyOf(Case one) {
        return new TableRow.Key(table, one.alert.id, 0);
    }
}
