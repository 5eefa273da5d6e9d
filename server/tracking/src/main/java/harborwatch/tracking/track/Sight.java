package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.sensor.Report;

/** A track's newest plot, and how steadily plots have come. Fixes do not count, so it says where scans have the object. */
public final class Sight {
    private static final long LONGEST_SCAN_MS = 13_000;
    private static final int STEADY = 5;
    private static final int MOST_COUNTED = 20;
    private static final double GAP_MEMORY = 0.8;

    /** Zero if it has had none. */
    public long timeMs;

    public int latE7;
    public int lonE7;
    public float errorM;

    /** About the largest variance of that plot, in any direction. It is not in the row. */
    public float widestM2;
    /** The longest recent time between two plots. */
    public float gapMs;
    /** How many it has had without a long gap, up to a few. */
    public int count;

    public void note(Report plot) {
        long sinceMs = plot.timeMs - timeMs;
        count = Math.min(
                1 + (sinceMs > 2 * LONGEST_SCAN_MS ? 0 : sinceMs > LONGEST_SCAN_MS ? count / 2 : count), MOST_COUNTED);
        if (sinceMs > 0) {
            gapMs = (float) Math.max(GAP_MEMORY * gapMs, count == 1 ? 0 : (double) Math.min(sinceMs, LONGEST_SCAN_MS));
            timeMs = plot.timeMs;
            latE7 = plot.position.latE7;
            lonE7 = plot.position.lonE7;
            errorM = plot.errorM;
            widestM2 = (float) (Math.max(plot.error.ee, plot.error.nn) + Math.abs(plot.error.en));
        }
    }

    /** True if scans were seeing it steadily, as of a time. */
    public boolean holdsAt(long atMs) {
        return count >= STEADY && atMs - timeMs < Math.max(LONGEST_SCAN_MS, 2.5 * gapMs);
    }

    /** It moves on with its track, so it is kept by how it differs from that. Only a named track needs the plot itself. */
    public static final class TrackerState implements StatePiece {
        private final Fields fields = new Fields();

        @Override
        public void write(Track track, ByteWriter out) {
            if (track.sight.count > 0) {
                fields.beginWriting(0);
                keep(track, track.sight);
                fields.endWriting(out);
            }
        }

        @Override
        public void read(Track track, ByteReader in) {
            track.sight = new Sight();
            if (in.remaining() > 0) {
                fields.beginReading(in, 0);
                keep(track, track.sight);
            }
        }

        private void keep(Track track, Sight sight) {
            sight.timeMs = fields.whole(sight.timeMs, track.timeMs);
            sight.count = (int) fields.whole(sight.count, MOST_COUNTED);
            if (fields.flag(track.hasIdentity())) {
                sight.gapMs = fields.real(sight.gapMs, 0);
                sight.errorM = fields.real(sight.errorM, 0);
                sight.latE7 = Math.clamp(fields.whole(sight.latE7, track.latE7), -Earth.POLE_E7, Earth.POLE_E7);
                sight.lonE7 = (int) fields.whole(sight.lonE7, track.lonE7);
            }
        }
    }

    /** For the survivor of a merge, with the other's. */
    public Sight joined(Sight other) {
        Sight newer = other.timeMs > timeMs ? other : this;
        Sight older = newer == this ? other : this;
        newer.count = Math.max(newer.count, older.holdsAt(newer.timeMs) ? older.count : 0);
        return newer;
    }
}
