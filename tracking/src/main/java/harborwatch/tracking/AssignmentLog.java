package harborwatch.tracking;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * A changelog of assignments: what went into each filter, for a standby to run again. A track that changed in any
 * other way in a step is sent as a row.
 */
public final class AssignmentLog {
    private final ByteWriter updates = new ByteWriter();
    private final LongSet needRows = new LongOpenHashSet();

    void noteUpdate(Track track, long timeMs, Measurement place, Measurement velocity) {
        updates.putVarint(track.id).putSignedVarint(timeMs - track.timeMs);
        updates.putInt(halves(place.east, place.north))
                .putInt(halves(Math.sqrt(place.ee), Math.sqrt(place.nn)))
                .putInt(halves(place.en / Math.sqrt(place.ee * place.nn), track.score))
                .putByte((int) (track.anchorage * 127) << 1 | (velocity.ee > 0 ? 1 : 0));
        if (velocity.ee > 0) {
            updates.putInt(halves(velocity.east, velocity.north)).putFloat((float) velocity.ee);
        }
    }

    void noteOtherChange(Track track) {
        needRows.add(track.id);
    }

    /** The step's entry: its assignments, then the rows that they do not account for. */
    public byte[] seal(TrackRows changes) {
        var rows = new TrackRows();
        for (int row = 0; row < changes.size(); row++) {
            if (changes.status(row) != Status.LIVE || changes.version(row) % 64 == 0 || needRows.contains(changes.id(row))) {
                rows.add(changes, row);
            }
        }
        var out = new ByteWriter().putBlob(updates.toBytes());
        rows.write(out);
        updates.clear();
        needRows.clear();
        return out.toBytes();
    }

    /** Filters again, and so makes the rows that the picture and the history need. */
    public static final class Standby {
        private final AwakeClock clock = new AwakeClock();
        private final Tracks tracks = new Tracks(clock);
        private final RowCodec codec = new RowCodec(tracks);
        private final Measurement place = new Measurement();
        private final Measurement velocity = new Measurement();
        private final TrackRows published = new TrackRows();

        public TrackRows apply(byte[] entry, long nowMs) {
            clock.advanceTo(nowMs);
            published.clear();
            var in = new ByteReader(entry);
            var updates = new ByteReader(in.take(in.getCount()));
            while (updates.remaining() > 0) {
                replay(updates);
            }
            TrackRows rows = TrackRows.read(in);
            for (int row = 0; row < rows.size(); row++) {
                Track known = tracks.withId(rows.id(row));
                if (!rows.status(row).isFinal()) {
                    codec.read(rows, row, clock);
                } else if (known != null) {
                    tracks.remove(known);
                }
            }
            return published;
        }

        private void replay(ByteReader in) {
            Track track = tracks.withId(in.getVarint());
            long laterMs = in.getSignedVarint();
            int at = in.getInt();
            int spread = in.getInt();
            int rest = in.getInt();
            int flags = in.getByte();
            double east = high(spread);
            double north = low(spread);
            place.at(high(at), low(at)).spread(east * east, 0.999 * high(rest) * east * north, north * north);
            velocity.spread(0, 0, 0);
            if ((flags & 1) != 0) {
                int measured = in.getInt();
                float variance = in.getFloat();
                velocity.at(high(measured), low(measured)).spread(variance, 0, variance);
            }
            if (track != null) {
                track.score = low(rest);
                track.anchorage = (flags >> 1) / 127f;
                track.version++;
                tracks.filters.update(track, track.timeMs + laterMs, place, velocity);
                codec.write(track, published, published.add(track.id));
            }
        }
    }

    private static int halves(double high, double low) {
        return (Float.floatToFloat16((float) high) << 16) | (Float.floatToFloat16((float) low) & 0xffff);
    }

    private static float high(int halves) {
        return Float.float16ToFloat((short) (halves >> 16));
    }

    private static float low(int halves) {
        return Float.float16ToFloat((short) halves);
    }
}
