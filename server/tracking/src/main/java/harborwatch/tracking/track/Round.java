package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.sensor.Report;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The places at which one sensor has lately heard an identity, and how regularly; see {@code Stations}. */
public final class Round {
    private static final int MOST_PLACES = 64;
    private static final double JITTER_SHARE = 0.25;

    /** As in a turn of 80 degrees. */
    private static final double JERK_SHARE = 1.3;

    private static final long LONGEST_GAP_MS = 400_000;
    private static final int PROVEN = 1;
    private static final int HAS_HOP = 2;

    public static final double SIGMAS = 4.5;

    final int sensorKey;

    /** How many fixes in a row a track has expected. */
    public int foreseen;

    /** The one last visited comes last. */
    private final List<Place> places = new ArrayList<>();

    /** The last hop from place to place, and the time of the last that one craft would hardly have made after another. */
    private @Nullable Course hop;

    private long jerkMs;
    private boolean isProven;

    /**
     * @param gapMs the time between its last two visits, or zero
     * @param isInRhythm that gap was like the one before, as a transponder's are
     */
    private record Place(Course fix, long gapMs, boolean isInRhythm) {
        Place revisited(Course here, boolean wasAway) {
            long sinceMs = here.timeMs() - fix.timeMs();
            if (wasAway && sinceMs > Transponder.ECHO_MS) {
                return new Place(here, sinceMs, Math.abs(sinceMs - gapMs) < JITTER_SHARE * sinceMs);
            }
            return sinceMs > Transponder.ECHO_MS / 4 ? new Place(here, gapMs, isInRhythm) : this;
        }
    }

    Round(int sensorKey) {
        this.sensorKey = sensorKey;
    }

    /** Notes a fix. If its place is known to be a station, returns the time between that one's fixes, and else zero. */
    public long visit(Report fix) {
        var here = new Course(fix.timeMs, fix.position.latE7, fix.position.lonE7, 0, 0, fix.errorM);
        Course last = places.isEmpty() ? null : places.getLast().fix;
        places.removeIf(place -> fix.timeMs - place.fix.timeMs() > LONGEST_GAP_MS);
        int index = indexOf(here);
        boolean wasAway = index < 0 || index < places.size() - 1;
        Place place =
                index < 0 ? new Place(here, 0, false) : places.remove(index).revisited(here, wasAway);
        if (places.size() == MOST_PLACES) {
            places.removeFirst();
        }
        places.add(place);
        if (last != null && wasAway) {
            Course next = Dissent.madeGood(last, here);
            jerkMs = hop != null && isJerk(hop, next) ? fix.timeMs : jerkMs;
            hop = next;
        }
        isProven |= place.isInRhythm
                && fix.timeMs - jerkMs < place.gapMs
                && places.stream().filter(Place::isInRhythm).count() > 1;
        return isProven ? place.gapMs : 0;
    }

    public boolean includes(Course fix) {
        return indexOf(fix) >= 0;
    }

    boolean hasLapsedBy(long timeMs) {
        return places.isEmpty() || timeMs - places.getLast().fix.timeMs() > LONGEST_GAP_MS;
    }

    /** A craft that circles also comes back to its places, but smoothly. */
    private static boolean isJerk(Course hop, Course next) {
        return Math.hypot(next.eastMps() - hop.eastMps(), next.northMps() - hop.northMps())
                > JERK_SHARE * Math.min(hop.speedMps(), next.speedMps());
    }

    private int indexOf(Course fix) {
        for (int index = 0; index < places.size(); index++) {
            if (places.get(index).fix.distanceTo(fix.timeMs(), fix.latE7(), fix.lonE7()) < SIGMAS * fix.errM()) {
                return index;
            }
        }
        return -1;
    }

    void write(ByteWriter out) {
        out.putInt(sensorKey).putVarint((isProven ? PROVEN : 0) | (hop == null ? 0 : HAS_HOP));
        out.putVarint(foreseen).putVarint(jerkMs).putVarint(places.size());
        Course before = Course.NOWHERE;
        for (Place place : places) {
            place.fix.write(before, out);
            out.putVarint(place.gapMs << 1 | (place.isInRhythm ? 1 : 0));
            before = place.fix;
        }
        if (hop != null) {
            hop.write(before, out);
        }
    }

    static Round read(ByteReader in) {
        var round = new Round(in.getInt());
        int flags = in.getVarintAsInt();
        round.isProven = (flags & PROVEN) != 0;
        round.foreseen = in.getVarintAsInt();
        round.jerkMs = in.getVarint();
        Course fix = Course.NOWHERE;
        for (int left = in.getCount(); left > 0; left--) {
            fix = Course.read(fix, in);
            long gap = in.getVarint();
            round.places.add(new Place(fix, gap >> 1, (gap & 1) != 0));
        }
        round.hop = (flags & HAS_HOP) == 0 ? null : Course.read(fix, in);
        return round;
    }
}
