package harborwatch.tracking.track;

import org.jspecify.annotations.Nullable;

/** Where a track has lain from one ship over time; see {@code Passages}. */
public final class Passage {
    /** A boat that has not drawn on in this time keeps station. */
    public static final long MEMORY_MS = 90_000;

    /** In radians a second, for a hull whose course says nothing of its heading. */
    private static final double SWING_RATE = 0.002;

    private static final int MOST_SHIPS = 6;

    private final long shipId;
    public final long sinceMs;
    private @Nullable Passage next;
    public Station station;
    public long drewOnMs = Long.MIN_VALUE;

    /** Where a track lay from the ship's, and the ship's course, which is NaN at rest. */
    public record Station(long timeMs, double eastM, double northM, double courseRad) {

        public double rangeM() {
            return Math.hypot(eastM, northM);
        }

        public boolean differsFrom(Station before, double slackM) {
            double steered = Math.abs(Math.IEEEremainder(courseRad - before.courseRad, 2 * Math.PI));
            double turn = SWING_RATE * (timeMs - before.timeMs) * 1e-3 + (Double.isNaN(steered) ? 0 : steered);
            return Math.abs(rangeM() - before.rangeM()) > slackM
                    || Math.hypot(eastM - before.eastM, northM - before.northM) > slackM + turn * rangeM();
        }
    }

    public Passage(long shipId, long sinceMs, Station station, @Nullable Passage next) {
        this.shipId = shipId;
        this.station = station;
        this.sinceMs = sinceMs;
        this.next = next;
    }

    /** Writes or reads a track's newest. */
    public static @Nullable Passage keep(Track track, Fields fields) {
        if (!fields.flag(track.passage != null && track.timeMs - track.passage.station.timeMs < 2 * MEMORY_MS)) {
            return fields.isReading() ? null : track.passage;
        }
        Passage own = fields.isReading() || track.passage == null
                ? new Passage(0, 0, new Station(0, 0, 0, 0), null)
                : track.passage;
        Station at = own.station;
        var kept = new Passage(
                fields.whole(own.shipId, 0),
                fields.whole(own.sinceMs, track.timeMs),
                new Station(
                        fields.whole(at.timeMs, track.timeMs),
                        fields.real((float) at.eastM, 0),
                        fields.real((float) at.northM, 0),
                        fields.flag(Double.isNaN(at.courseRad)) ? Double.NaN : fields.real((float) at.courseRad, 0)),
                null);
        kept.drewOnMs =
                fields.flag(own.drewOnMs != Long.MIN_VALUE) ? fields.whole(own.drewOnMs, track.timeMs) : Long.MIN_VALUE;
        return fields.isReading() ? kept : own;
    }

    public static @Nullable Passage find(Track track, Track ship, long timeMs) {
        int kept = 0;
        for (Passage passage = track.passage; passage != null; passage = passage.next) {
            if (passage.shipId == ship.id && Math.abs(timeMs - passage.station.timeMs) < 2 * MEMORY_MS) {
                return passage;
            }
            if (++kept == MOST_SHIPS) {
                passage.next = null;
            }
        }
        return null;
    }
}
