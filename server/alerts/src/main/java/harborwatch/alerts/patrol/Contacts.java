package harborwatch.alerts.patrol;

import harborwatch.alerts.Table;
import harborwatch.model.ById;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard's contacts. One that rules must remember anything of has a row on its track. */
final class Contacts {
    static final int FETCHED_AT_ONCE = 64;

    private static final int BEARINGS_A_UNIT = 32;

    private final Tables tables;
    private final Budget budget;
    private final Supplier<TrackTable> committed;
    private final ById<Contact> byTrack = new ById<>();
    private final @Nullable Object[] fetched = new Object[FETCHED_AT_ONCE];
    private final Lineup lineup = new Lineup();
    private final Set<Contact> changed = new LinkedHashSet<>();

    Contacts(Tables tables, Supplier<TrackTable> committed, Budget budget) {
        this.budget = budget;
        this.tables = tables;
        this.committed = committed;
    }

    Collection<Contact> all() {
        return byTrack.values();
    }

    @Nullable
    Contact find(long track) {
        return byTrack.get(track);
    }

    /**
     * Brings the contacts of the next few of some rows into the processor's cache. A routine update costs little but its cache misses,
     * and in short loops they overlap.
     */
    void fetch(TrackRows rows, IntArrayList some, int from) {
        int count = Math.min(FETCHED_AT_ONCE, some.size() - from);
        byTrack.find(rows, some.elements(), from, count, fetched);
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += fetched[i] instanceof Contact contact ? contact.judgedIdentity + (contact.isBelieved ? 1 : 0) : 0;
        }
        for (int i = 0; i < count; i++) {
            if (fetched[i] instanceof Contact contact) {
                read += contact.pose.fetch() + contact.whereabouts.fetch() + contact.way.size();
            }
        }
        byTrack.fetched += read;
    }

    /** False once its track has ended or left. */
    boolean has(Contact contact) {
        return byTrack.get(contact.pose.track) == contact;
    }

    /** A new one begins where its track was last committed. */
    Contact of(long track) {
        Contact contact = byTrack.get(track);
        if (contact == null) {
            TrackTable known = committed.get();
            contact = add(track, known.rows(), known.rowOf(track));
        }
        return contact;
    }

    /** The row, unless it is {@link TrackTable#ABSENT}, is an update that has been judged, or the end of a way that is loaded next. */
    Contact add(long track, TrackRows rows, int row) {
        var contact = new Contact(track);
        if (row != TrackTable.ABSENT) {
            contact.pose.set(rows, row);
            if (rows.wasEverShown(row)) {
                contact.whereabouts.beginAt(contact.pose);
            }
        }
        TableRow kept = tables.get(keyOf(track));
        if (kept != null) {
            contact.decode(kept.payload());
        }
        leaveLineup(byTrack.put(track, contact));
        lineup.add(contact);
        return contact;
    }

    void update(Contact contact, TrackRows rows, int row) {
        contact.update(rows, row);
        lineup.follow(contact);
    }

    /** Whether any may be the object of an ended track's last update. */
    boolean anyMayHaveBeen(Pose then) {
        return lineup.anyMayHaveBeen(then, budget);
    }

    /** Takes in those of some rows that are contacts'. */
    void load(Collection<TableRow> rows) {
        for (TableRow row : rows) {
            if (row.key().table() == Table.CONTACTS) {
                var _ = of(row.key().id());
            }
        }
    }

    void touch(Contact contact) {
        budget.write(Hold.BYTES * (changed.add(contact) ? contact.holds.size() + 1L : 1));
        budget.spend(contact.whereabouts.bearingCount() / BEARINGS_A_UNIT);
        contact.whereabouts.unsettle();
        contact.mayLapse = true;
    }

    /** Its row has left with it, or is deleted later. */
    void release(long track) {
        leaveLineup(byTrack.remove(track));
    }

    void delete(Contact contact) {
        release(contact.pose.track);
        changed.remove(contact);
        tables.delete(keyOf(contact.pose.track));
    }

    /** Ends the step. */
    void save() {
        for (Contact contact : changed) {
            byte[] payload = contact.encode();
            long track = contact.pose.track;
            // A track's last updates can be judged after its end.
            if (payload.length == 0 || !has(contact)) {
                tables.delete(keyOf(track));
            } else {
                tables.put(TableRow.onTrack(keyOf(track), track, payload));
            }
        }
        changed.clear();
    }

    private void leaveLineup(@Nullable Contact contact) {
        if (contact != null) {
            lineup.remove(contact);
        }
    }

    private static TableRow.Key keyOf(long track) {
        return new TableRow.Key(Table.CONTACTS, track, 0);
    }
}
