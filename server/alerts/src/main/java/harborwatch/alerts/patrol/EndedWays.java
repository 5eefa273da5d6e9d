package harborwatch.alerts.patrol;

import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Keeps what rules have yet to judge of tracks that have ended, each in a row on the shard. */
final class EndedWays {
    private static final int BYTES_A_STEP = 2 << 20;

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
    private final SequencedMap<Long, Ended> unsaved = new LinkedHashMap<>();

    EndedWays(int shard, Tables tables) {
        this.shard = shard;
        this.tables = tables;
    }

    List<Ended> load() {
        return tables.rows(Table.ENDED_WAYS).stream()
                .map(row -> read(new ByteReader(row.payload())))
                .toList();
    }

    void put(Ended over) {
        unsaved.put(over.contact.pose.track, over);
    }

    void delete(Ended over) {
        unsaved.remove(over.contact.pose.track);
        tables.delete(keyOf(over));
    }

    /** Ends the step. Most have been judged by then, and never get a row. */
    void save() {
        for (long bytes = 0; bytes < BYTES_A_STEP && !unsaved.isEmpty(); ) {
            Ended over = unsaved.pollFirstEntry().getValue();
            var row = TableRow.onShard(keyOf(over), shard, ByteWriter.bytesOf(out -> write(over, out)));
            tables.put(row);
            bytes += row.bytes();
        }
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
        return Stream.generate(() -> Pose.readWhole(in)).limit(in.getCount()).toList();
    }

    private static TableRow.Key keyOf(Ended over) {
        return new TableRow.Key(Table.ENDED_WAYS, over.contact.pose.track, 0);
    }
}
