package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Place;
import org.jspecify.annotations.Nullable;

/**
 * A cancellation, and the rules for whose it is. An identity may be shared, and a call may give a wrong place.
 *
 * @param track its sender's, or 0
 * @param speedMps NaN unless a transponder has placed its sender
 * @param statesAge if not, another clock may have dated the call that it ends a little later
 */
record Cancellation(
        long identity,
        String sensor,
        long saidMs,
        long heardMs,
        long track,
        float speedMps,
        boolean statesAge,
        @Nullable Place place) {
    private static final long CLOCKS_DIFFER_MS = 5_000;

    /** A position in a call may be typed in, or rounded to the minute. */
    private static final double CALL_M = 1_852;

    private static final double ERRORS = 3;
    private static final double FAST_SHIP_MPS = 15;

    /** Two transponders that are heard within this time of each other, and this far apart, are two ships'. */
    private static final long AT_ONCE_MS = 20_000;

    private static final double RESOLUTION_M = 150;

    private static final int HEAD = 1;
    private static final int PLACE = 2;

    /** Of a call and a cancellation that were made at one moment, the call counts. */
    boolean follows(Case called) {
        return (statesAge ? saidMs > called.saidMs : saidMs >= called.saidMs - CLOCKS_DIFFER_MS)
                || called.witnesses.areAllBefore(sensor, saidMs);
    }

    /** Whether a caller with this identity, or on this track, is the one that cancels. */
    boolean isFrom(@Nullable Craft caller) {
        if (place == null || caller == null || caller.track() == track) {
            return true;
        }
        boolean isOnlyGiven = caller.sentIdentity() != identity && caller.sentIdentity() != Identity.NONE;
        boolean isNameless = caller.sentIdentity() == Identity.NONE && caller.identity() != null;
        if ((isOnlyGiven || isNameless) && gapM(place, caller.place()) > CALL_M + sailedM(caller)) {
            return false;
        }
        if (Float.isNaN(speedMps) || caller.isOnlyCalled()) {
            return true;
        }
        boolean areBothHeard = track != 0 && caller.namedMs() > heardMs - AT_ONCE_MS;
        return gapM(place, caller.place()) < (areBothHeard ? RESOLUTION_M : Craft.ONE_CRAFT_M) + sailedM(caller);
    }

    /** False if a call that is heard at a place and a time is too far off to be surely its sender's. */
    boolean isNear(@Nullable Place call, long callMs) {
        return place == null
                || call == null
                || gapM(place, call) < CALL_M + FAST_SHIP_MPS * Math.abs(callMs - heardMs) / 1e3;
    }

    private double sailedM(Craft caller) {
        double fastestMps = 1.5 * Math.max(caller.speedMps(), Float.isNaN(speedMps) ? 0 : speedMps) + 1;
        return fastestMps * Math.abs(heardMs - caller.timeMs()) / 1e3;
    }

    private static double gapM(Place one, Place other) {
        return one.metresTo(other) - ERRORS * (one.errM() + other.errM());
    }

    void write(ByteWriter out) {
        var sections = new ByteWriter();
        sections.putSection(HEAD, head -> {
            head.putLong(identity).putString(sensor).putLong(saidMs).putLong(heardMs);
            head.putVarint(track).putFloat(speedMps).putByte(statesAge ? 1 : 0);
        });
        AlertCodec.putPlace(sections, PLACE, place);
        out.putBlob(sections.toBytes());
    }

    static Cancellation read(ByteReader in) {
        Sections sections = Sections.read("a cancellation", new ByteReader(in.getBlob()), PLACE);
        ByteReader head = sections.reader(HEAD);
        return new Cancellation(
                head.getLong(),
                head.getString(),
                head.getLong(),
                head.getLong(),
                head.getVarint(),
                head.getFloat(),
                head.getByte() != 0,
                AlertCodec.place(sections, PLACE));
    }
}
