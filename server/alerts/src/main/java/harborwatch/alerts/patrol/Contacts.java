package harborwatch.alerts.patrol;

import harborwatch.alerts.Table;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard's contacts. One that rules must remember anything of has a row on its track. */
final class Contacts {
    private static final int BEARINGS_A_UNIT = 32;

    private final Tables tables;
    private final Budget budget;
    private final Supplier<TrackTable> committed;
    private final Long2ObjectMap<Contact> byTrack = new Long2ObjectOpenHashMap<>();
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
        byTrack.put(track, contact);
        return contact;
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
        byTrack.remove(track);
    }

    void delete(Contact contact) {
        byTrack.remove(contact.pose.track);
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

    private static TableRow.Key keyOf(long track) {
        return new TableRow.Key(Table.CONTACTS, track, 0);
    }
}
