package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Origin;
import harborwatch.history.observations.ObservationStore;
import harborwatch.history.observations.OldCheckpoint;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import java.util.List;

/** Converts what releases before 0.9.0 stored of history into today's bytes, so that no other reader knows a version but its own. */
final class OldFormats {
    /** The numbers of a minute's slot, up to its epoch. Before version 5, one or two others followed. */
    private static final int LASTING_INTS = 5;

    private OldFormats() {}

    /**
     * From after its version. Version 1 has no sensors, and one identity for all of a chunk's points. Version 2 has no phases, and 3
     * only firm points. Each later version added to the end of a chunk.
     */
    static ByteReader block(int version, ByteReader in) {
        var out = new ByteWriter(in.remaining() + 256);
        int sensors = version == 1 ? 0 : in.getCount();
        out.putVarint(sensors);
        for (int left = sensors; left > 0; left--) {
            out.putBlob(in.getBlob());
        }
        int chunks = in.getCount();
        out.putVarint(chunks);
        for (int left = chunks; left > 0; left--) {
            out.putLong(in.getLong());
            byte[] old = in.getBlob();
            var head = new ByteReader(old);
            head.getVarint();
            head.getVarint();
            TrackRows.read(head);
            var body = new ByteWriter(old.length + 32).putBytes(old, old.length);
            body.putBytes(new byte[3], version == 1 ? 3 : version == 2 ? 1 : 0);
            out.putBlob(body.putVarint(Chunk.lastTimeOf(Point.read(head, null))).toBytes());
        }
        return new ByteReader(out.view());
    }

    /** From after its version. Before version 5, the list of segments must be made from the store. */
    static ByteReader checkpoint(int version, ByteReader in, ObservationStore observations) {
        var out = new ByteWriter(in.remaining() + 256);
        int ofReplica = version < 4 ? in.getCount() : in.getInt();
        in.copyTo(out.putInt(ofReplica), ofReplica);
        out.putVarint(in.getVarint());
        long logTime = in.getLong();
        // The ids of the tracks that had been live.
        in.take(version == 1 ? (long) in.getCount() * Long.BYTES : 0);
        int minutes = in.getCount();
        out.putLong(logTime).putVarint(minutes);
        for (int left = minutes; left > 0; left--) {
            copyMinute(version, in, out);
        }
        var unshown = new EarlyReports();
        if (version > 1) {
            unshown.read(in);
        }
        unshown.write(out);
        if (version < 5) {
            var old = new OldCheckpoint(in, version, logTime);
            Timeline timeline = in.remaining() > 0 ? Timeline.read(in, logTime) : new Timeline(logTime);
            observations.migrate(old, timeline).write(out);
            timeline.write(out);
            new Origin(new Gaps(old.holes(), List.of()), 0).write(out);
        }
        return new ByteReader(out.putBytes(in.take(in.remaining())).view());
    }

    private static void copyMinute(int version, ByteReader in, ByteWriter out) {
        out.putLong(in.getLong());
        TrackRows rows = TrackRows.read(in);
        rows.write(out);
        int[] slots = new int[in.getCount()];
        in.getInts(slots, slots.length);
        int width = version >= 5 ? Minute.EMPTY_SLOT.length : LASTING_INTS + (version == 1 ? 1 : 2);
        out.putVarint((long) slots.length / width * Minute.EMPTY_SLOT.length);
        for (int at = 0; at < slots.length; at += width) {
            for (int i = 0; i < Minute.EMPTY_SLOT.length; i++) {
                out.putInt(i < LASTING_INTS || version >= 5 ? slots[at + i] : Minute.EMPTY_SLOT[i]);
            }
        }
        int points = in.getCount();
        in.copyTo(out.putVarint(points), points * Integer.BYTES);
        var contributors = new Contributors(0);
        var formerIdentities = new FormerIdentities();
        var phases = new MinutePhases();
        if (version > 1) {
            contributors.read(in, rows.size());
            formerIdentities.read(in);
        }
        if (version >= 5) {
            phases.read(in, slot -> slot);
        }
        contributors.write(out, rows.size());
        formerIdentities.write(out);
        phases.write(out);
        // It is from an earlier release.
        out.putByte(1);
    }
}
