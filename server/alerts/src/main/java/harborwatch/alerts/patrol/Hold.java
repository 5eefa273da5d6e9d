package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Globe;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/** What one rule must remember of one track, or of one pair. Times are the track's own, and 0 for none. */
final class Hold {
    /** About what one takes in a row. */
    static final int BYTES = 40;

    final long rule;
    /** One that has the rule. A node with an older one leaves the hold alone. */
    final long edition;

    /** The other track of a pair, or 0. */
    long other;

    /** When the condition began, and since when it has been in doubt. */
    long sinceMs;

    long doubtMs;

    /** Since when an anchored ship has rested, or the other of a pair has been missed. */
    long quietMs;

    /** Its occurrence has an alert, or was counted in a storm's. */
    boolean isRaised;

    /** The anchor is down, or the side of the line that the track came from is sure. */
    boolean isArmed;

    boolean isAcross;

    /** The print of the shape that the track was in or beside. */
    long shape;

    /** Where it anchored, or began to loiter. */
    int latE7;

    int lonE7;

    Hold(long rule, long other, long edition) {
        this.rule = rule;
        this.other = other;
        this.edition = edition;
    }

    void anchorAt(Pose pose) {
        latE7 = pose.latE7;
        lonE7 = pose.lonE7;
    }

    boolean isFurtherThan(double metres, Pose pose) {
        return pose.mostMetresFrom(latE7, lonE7) > metres
                && Globe.metres(Globe.atE7(latE7, lonE7), pose.position()) > metres;
    }

    void write(ByteWriter out) {
        out.putLong(rule).putVarint(other).putVarint(edition);
        out.putVarint(sinceMs).putVarint(doubtMs).putVarint(quietMs);
        out.putByte((isRaised ? 1 : 0) | (isArmed ? 2 : 0) | (isAcross ? 4 : 0));
        out.putSignedVarint(shape).putSignedVarint(latE7).putSignedVarint(lonE7);
    }

    static Hold read(ByteReader in) {
        var hold = new Hold(in.getLong(), in.getVarint(), in.getVarint());
        hold.sinceMs = in.getVarint();
        hold.doubtMs = in.getVarint();
        hold.quietMs = in.getVarint();
        int flags = in.getByte();
        hold.isRaised = (flags & 1) != 0;
        hold.isArmed = (flags & 2) != 0;
        hold.isAcross = (flags & 4) != 0;
        hold.shape = in.getSignedVarint();
        hold.latE7 = (int) in.getSignedVarint();
        hold.lonE7 = (int) in.getSignedVarint();
        return hold;
    }
}
