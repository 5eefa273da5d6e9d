package harborwatch.alerts.patrol;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Keeps what rules have yet to judge of tracks that have ended, each in a row on the shard. One that finds no room in the
 * step's record keeps its track's own rows until its turn, and a short row says so.
 */
final class EndedWays {
    private static final int BYTES_A_STEP = 2 << 20;

    // The parts of the rows' keys.
    private static final long WHOLE = 0;
    private static final long SHORT = 1;

    /** A track that has ended while it waited for its turn, or was in doubt. */
    record Ended(Contact contact, List<Pose> way, Doubt doubt) {}

    /** What must be ruled out before it is judged. The ordinals are stored. */
    enum Doubt {
        NONE,
        DOUBLE,
        /** Its few fixes may be wild ones of a ship that has a track elsewhere. */
        STRAY
    }

    private final int shard;
    private final Tables tables;
    private final Contacts contacts;
    private final Ways ways;
    private final SequencedMap<Long, Ended> unsaved = new LinkedHashMap<>();
    /** Of those that have been put since all were saved, at most. */
    private long bytesPut;

    EndedWays(int shard, Tables tables, Contacts contacts, Ways ways) {
        this.contacts = contacts;
        this.ways = ways;
        this.shard = shard;
        this.tables = tables;
    }

    List<Ended> load() {
        var loaded = new ArrayList<Ended>();
        ListMultimap<Long, TableRow> waypoints =
                Multimaps.index(tables.copyOf(Table.WAYS), row -> row.key().id());
        for (TableRow row : tables.copyOf(Table.ENDED_WAYS)) {
            var in = new ByteReader(row.payload());
            loaded.add(
                    row.key().part() == WHOLE
                            ? read(in)
                            : readShort(in, waypoints.get(row.key().id())));
        }
        return loaded;
    }

    /** Whether a track has ended, and its own rows still hold its way. */
    boolean keepsRowsOf(long track) {
        return tables.get(new TableRow.Key(Table.ENDED_WAYS, track, SHORT)) != null;
    }

    boolean hasRoom() {
        return bytesPut < BYTES_A_STEP;
    }

    void put(Ended over) {
        unsaved.put(over.contact.pose.track, over);
        bytesPut += (over.way.size() + 2L) * Ways.BYTES_OF_A_ROW + (long) Hold.BYTES * over.contact.holds.size();
        if (keepsOwnRows(over)) {
            var out = new ByteWriter().putByte(over.doubt.ordinal());
            over.contact.pose.writeWhole(out);
            tables.put(TableRow.onShard(keyOf(over, SHORT), shard, out.toBytes()));
        }
    }

    /** For the rest of one that has been judged in part, which no row says yet. */
    void putFirst(Ended over) {
        unsaved.putFirst(over.contact.pose.track, over);
    }

    void delete(Ended over) {
        unsaved.remove(over.contact.pose.track);
        tables.delete(keyOf(over, WHOLE));
        deleteOwnRows(over);
    }

    /** Ends the step. Most have been judged by then, and never get a row. */
    void save() {
        for (long bytes = 0; bytes < BYTES_A_STEP && !unsaved.isEmpty(); ) {
            Ended over = unsaved.pollFirstEntry().getValue();
            var row = TableRow.onShard(keyOf(over, WHOLE), shard, ByteWriter.bytesOf(out -> write(over, out)));
            tables.put(row);
            bytes += row.bytes();
            deleteOwnRows(over);
        }
        bytesPut = unsaved.isEmpty() ? 0 : bytesPut;
    }

    private static boolean keepsOwnRows(Ended over) {
        return !over.contact.way.isEmpty();
    }

    private void deleteOwnRows(Ended over) {
        if (keepsOwnRows(over)) {
            var _ = ways.take(over.contact);
            contacts.delete(over.contact);
        }
        tables.delete(keyOf(over, SHORT));
    }

    private Ended readShort(ByteReader in, List<TableRow> waypoints) {
        Doubt doubt = Doubt.values()[in.getByte()];
        Pose last = Pose.readWhole(in);
        Contact contact = contacts.of(last.track);
        contacts.release(last.track);
        contact.pose.set(last);
        var _ = ways.load(waypoints, _ -> contact);
        // Its rows may have gone to another shard with their cell.
        return new Ended(contact, contact.way.isEmpty() ? List.of(last) : Ways.of(contact), doubt);
    }

    private static void write(Ended over, ByteWriter out) {
        Contact contact = over.contact;
        contact.pose.writeWhole(out);
        contact.progress.write(out.putBlob(contact.encode()));
        for (List<Pose> poses :
                List.of(Stream.ofNullable(contact.whereabouts.lastJudged()).toList(), over.way)) {
            out.putVarint(poses.size());
            poses.forEach(pose -> pose.writeWhole(out));
        }
        out.putByte(over.doubt.ordinal());
    }

    private static Ended read(ByteReader in) {
        Pose last = Pose.readWhole(in);
        var contact = new Contact(last.track);
        contact.pose.set(last);
        contact.decode(in.getBlob());
        contact.progress = Progress.read(in);
        readPoses(in).forEach(contact.whereabouts::beginAt);
        return new Ended(contact, readPoses(in), Doubt.values()[in.getByte()]);
    }

    private static List<Pose> readPoses(ByteReader in) {
        return in.getList(Pose::readWhole);
    }

    private static TableRow.Key keyOf(Ended over, long part) {
        return new TableRow.Key(Table.ENDED_WAYS, over.contact.pose.track, part);
    }
}
