package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.track.Transponder.Credit;

/**
 * A track's {@link Transponder}, or for a nameless track the claim that a fix has on it. It changes only with a fix, so it
 * is in the notes. Other places and times are written as differences from the last fix.
 */
public final class TransponderNotes implements StatePiece {
    private static final Credit[] CREDITS = Credit.values();

    // The lowest bits hold the credit.
    private static final int CREDIT = 3;
    private static final int CLAIMED = 1 << 2;
    private static final int MOVES_AS_SAID = 1 << 3;
    private static final int OFF_ITS_TRACK = 1 << 4;
    private static final int TIME_WAS_CUT = 1 << 5;
    private static final int HAS_OPENING = 1 << 6;
    private static final int SHARED = 1 << 7;
    private static final int PARTED = 1 << 8;
    private static final int LED_AWAY = 1 << 9;
    private static final int IS_TROUBLED = 1 << 10;
    private static final int WAS_MISSED = 1 << 11;

    @Override
    public void write(Track track, ByteWriter out) {
        Transponder own = track.transponder;
        Course last = own.fix;
        if (last == null || !track.hasIdentity()) {
            if (track.claimedIdentity != Identity.NONE) {
                out.putVarint(CLAIMED).putLong(track.claimedIdentity).putVarint(track.claimTimeMs);
            }
            return;
        }
        boolean isTroubled = own.spokeMs != own.heardMs || (own.alias | own.stuckMs) != 0 || own.delayS != 0;
        out.putVarint(own.credit.ordinal()
                | (own.movesAsSaid ? MOVES_AS_SAID : 0)
                | (own.hasFitted ? 0 : OFF_ITS_TRACK)
                | (own.wasTimeCut ? TIME_WAS_CUT : 0)
                | (own.opening == null ? 0 : HAS_OPENING)
                | (own.isShared ? SHARED : 0)
                | (own.isParted ? PARTED : 0)
                | (own.wasLedAway ? LED_AWAY : 0)
                | (own.wasMissed ? WAS_MISSED : 0)
                | (isTroubled ? IS_TROUBLED : 0));
        last.write(Course.NOWHERE, out);
        out.putSignedVarint(own.heardMs - last.timeMs()).putSignedVarint(last.timeMs() - own.firstMs);
        out.putVarint(Math.round(10 * own.intervalS));
        if (own.opening != null) {
            own.opening.write(last, out);
        }
        if (isTroubled) {
            out.putSignedVarint(own.spokeMs - own.heardMs).putLong(own.alias).putVarint(own.stuckMs);
            out.putVarint(0).putFloat(own.delayS);
        }
        out.putVarint(own.route.legs.length);
        for (Course leg : own.route.legs) {
            leg.write(last, out);
        }
    }

    /** A row from before 0.10.0 has none of this, and is left with what its tracker state tells. */
    @Override
    public void read(Track track, ByteReader in) {
        boolean isKept = in.remaining() > 0;
        int flags = isKept ? in.getVarintAsInt() : 0;
        track.claimedIdentity = (flags & CLAIMED) == 0 ? Identity.NONE : in.getLong();
        track.claimTimeMs = (flags & CLAIMED) == 0 ? 0 : in.getVarint();
        Transponder own = track.transponder;
        own.credit = CREDITS[flags & CREDIT];
        own.movesAsSaid = (flags & MOVES_AS_SAID) != 0;
        own.hasFitted = (flags & OFF_ITS_TRACK) == 0;
        own.wasTimeCut = (flags & TIME_WAS_CUT) != 0;
        own.isShared = (flags & SHARED) != 0;
        own.isParted = (flags & PARTED) != 0;
        own.wasLedAway = (flags & LED_AWAY) != 0;
        own.wasMissed = (flags & WAS_MISSED) != 0;
        if (isKept && (flags & CLAIMED) == 0) {
            readFixes(own, flags, in);
        }
    }

    private static void readFixes(Transponder own, int flags, ByteReader in) {
        Course last = Course.read(Course.NOWHERE, in);
        own.fix = last;
        own.lastPrint = Report.fingerprint(last.latE7(), last.lonE7());
        own.heardMs = last.timeMs() + in.getSignedVarint();
        own.firstMs = last.timeMs() - in.getSignedVarint();
        own.intervalS = in.getVarint() / 10f;
        own.reachM = (float) (Report.REACH_SIGMAS * last.errM());
        own.opening = (flags & HAS_OPENING) == 0 ? null : Course.read(last, in);
        boolean isTroubled = (flags & IS_TROUBLED) != 0;
        own.spokeMs = own.heardMs + (isTroubled ? in.getSignedVarint() : 0);
        own.alias = isTroubled ? in.getLong() : Identity.NONE;
        own.stuckMs = isTroubled ? in.getVarint() : 0;
        // 0.10.0 has the id of a lost echo here. A search finds that again.
        var _ = isTroubled ? in.getVarint() : 0;
        own.delayS = isTroubled ? in.getFloat() : 0;
        own.route.legs = new Course[in.getCount()];
        for (int leg = 0; leg < own.route.legs.length; leg++) {
            own.route.legs[leg] = Course.read(last, in);
        }
    }
}
