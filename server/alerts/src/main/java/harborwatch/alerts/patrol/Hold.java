package harborwatch.alerts.patrol;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import org.jspecify.annotations.Nullable;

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

    /** Since when its way has been measured, or the other of a pair has been missed. */
    long quietMs;

    /** Its occurrence has an alert, or was counted in a storm's. */
    boolean isRaised;

    /** The anchor is down, or the side of the line that the track came from is sure. */
    boolean isArmed;

    boolean isAcross;

    /** The print of the shape that the track was in or beside. */
    long shape;

    /** Where it anchored, or was at {@link #quietMs}. */
    int latE7;

    int lonE7;

    /** Once it is raised. Null if an earlier release has kept it. */
    @Nullable
    Parties parties;

    @Nullable
    Haunt haunt;

    /** It was made for an alert that came without its hold, and gives way to that. */
    boolean isStandIn;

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
        return pose.isFurtherThan(metres, latE7, lonE7);
    }

    void write(ByteWriter out) {
        out.putLong(rule).putVarint(other).putVarint(edition);
        out.putVarint(sinceMs).putVarint(doubtMs).putVarint(quietMs);
        out.putByte((isRaised ? 1 : 0) | (isArmed ? 2 : 0) | (isAcross ? 4 : 0));
        out.putSignedVarint(shape).putSignedVarint(latE7).putSignedVarint(lonE7);
    }

    boolean hasParticulars() {
        return parties != null || haunt != null;
    }

    void writeParticulars(ByteWriter out) {
        out.putByte((parties == null ? 0 : 1) | (haunt == null ? 0 : 2));
        if (parties != null) {
            parties.write(out);
        }
        if (haunt != null) {
            haunt.write(out);
        }
    }

    void readParticulars(ByteReader in) {
        int present = in.getByte();
        parties = (present & 1) == 0 ? null : Parties.read(in);
        haunt = (present & 2) == 0 ? null : Haunt.read(in);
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
