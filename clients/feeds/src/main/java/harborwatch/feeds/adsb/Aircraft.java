package harborwatch.feeds.adsb;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Repeats;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.function.Supplier;

/** One transponder. ADS-B sends position, velocity, squawk and callsign apart, and they are joined by address alone. */
final class Aircraft {
    static final int MAX_REMEMBERED = 50_000;
    /** For a position that ground stations worked out, and that states no error. */
    static final float MULTILATERATION_ERROR_M = 300;

    static final Skip NO_POSITION = Skip.noPosition("a message without a position");

    private static final long VELOCITY_LIFE_MS = 5_000;
    /** A receiver hears a squawk only when a radar asks for it. */
    private static final long EMERGENCY_LIFE_MS = 60_000;

    /** A few turns of a radar, and a few of ADS-B's status messages. */
    private static final long DOUBT_LIFE_MS = 30_000;

    /** {@code feet} may be NaN. */
    record Fix(long timeMs, double lat, double lon, double feet, float errM) {}

    Kind kind = Kind.AIRCRAFT;
    boolean isObstacle;

    /** Of ADS-B, once the transponder has stated it. */
    int version;
    /** Whether its angle on the ground is where its nose points, which is no course in a pushback. */
    boolean givesHeading;

    private final int address;
    private final Repeats repeats = new Repeats();
    private long velocityMs;
    private float speedMps = Float.NaN;
    private float courseDeg = Float.NaN;
    private Emergency emergency = Emergency.NONE;
    private long emergencyMs;
    private boolean bySquawk;
    private long checkedMs = -DOUBT_LIFE_MS - 1;
    private Emergency doubted = Emergency.NONE;
    private long doubtedMs;

    Aircraft(int address) {
        this.address = address;
    }

    /** The course may be NaN. */
    void setVelocity(long timeMs, double knots, double degrees) {
        if (knots >= 0 && knots < 5000 && !(degrees < 0 || degrees > 360)) {
            velocityMs = timeMs;
            speedMps = (float) (knots * Units.KNOT);
            courseDeg = (float) degrees;
        }
    }

    void setEmergency(long timeMs, Emergency stated) {
        bySquawk = false;
        emergency = stated;
        emergencyMs = timeMs;
    }

    /** For a reply that has only the squawk. An ordinary one ends no distress that was signalled in another way. */
    void setSquawk(long timeMs, Emergency stated) {
        if (stated != Emergency.NONE || bySquawk) {
            setEmergency(timeMs, stated);
            bySquawk = true;
        }
    }

    /** ADS-B has stated its state, under a checksum. */
    void onCheckedState(long timeMs) {
        checkedMs = timeMs;
        doubted = Emergency.NONE;
    }

    /**
     * A reply's address is laid over its parity, so one wrong bit makes it another aircraft's. An emergency for which there is
     * that suspicion counts only when the next reply repeats it.
     */
    void onReply(long timeMs, Emergency stated, boolean neighbourHasIt) {
        boolean isSuspect = stated != Emergency.NONE
                && stated != emergencyAt(timeMs)
                && (neighbourHasIt || Math.abs(timeMs - checkedMs) <= DOUBT_LIFE_MS);
        boolean isRepeat = stated == doubted && Math.abs(timeMs - doubtedMs) <= DOUBT_LIFE_MS;
        doubted = stated;
        doubtedMs = timeMs;
        if (!isSuspect || isRepeat) {
            setSquawk(timeMs, stated);
        }
    }

    /** A flag that says that there is an emergency, but not which. */
    void raiseAlert(long timeMs) {
        if (emergencyAt(timeMs) == Emergency.NONE) {
            setEmergency(timeMs, Emergency.DISTRESS);
        }
        emergencyMs = timeMs;
    }

    void reportCallsign(Decoding out, String callsign, long timeMs) {
        if (!isObstacle) {
            out.name(Transponders.identity(address), "", callsign, timeMs);
        }
    }

    void reportPosition(Decoding out, Sensor sensor, Fix fix, Supplier<String> place) {
        if (isObstacle) {
            out.skip(Skip.OBSTACLE, place);
            return;
        }
        int row = out.begin(sensor, fix.timeMs, fix.lat, fix.lon, kind, place);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        batch.errM[row] = fix.errM;
        batch.altM[row] = (float) (fix.feet * Units.FOOT);
        if (Math.abs(fix.timeMs - velocityMs) <= VELOCITY_LIFE_MS) {
            batch.speedMps[row] = speedMps;
            batch.courseDeg[row] = courseDeg;
        }
        batch.condition[row] = Condition.with(Condition.NONE, emergencyAt(fix.timeMs));
        repeats.onPassedOn(emergencyAt(fix.timeMs), fix.timeMs);
        Transponders.setIdentity(batch, row, address);
        out.commit(place);
    }

    /** For a message that gave no position. An aircraft in trouble may never give another. */
    void reportState(Decoding out, Sensor sensor, long timeMs, Skip otherwise, Supplier<String> place) {
        if (!isObstacle && address != 0 && emergencyMs == timeMs && repeats.isDue(emergency, timeMs)) {
            out.signals().report(sensor, Transponders.identity(address), emergency, timeMs, place);
        } else {
            out.skip(otherwise, place);
        }
    }

    Emergency emergencyAt(long timeMs) {
        return Math.abs(timeMs - emergencyMs) <= EMERGENCY_LIFE_MS ? emergency : Emergency.NONE;
    }
}
