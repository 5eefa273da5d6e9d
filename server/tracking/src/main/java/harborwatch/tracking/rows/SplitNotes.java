package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.LostEcho;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;

/** What tells that a track was once one with another: its second identity, and its {@link LostEcho}. */
public final class SplitNotes implements StatePiece {
    private static final int HAS_PARTNER = 1;
    private static final int HAS_LOST_ECHO = 1 << 1;
    private static final int ECHO_WAS_LIVE = 1 << 2;
    private static final int ECHO_KEPT_COURSE = 1 << 3;

    @Override
    public void write(Track track, ByteWriter out) {
        Transponder own = track.transponder;
        LostEcho lost = own.lostEcho;
        if (!track.hasIdentity() || (lost == null && own.partner == Identity.NONE)) {
            return;
        }
        out.putVarint((own.partner == Identity.NONE ? 0 : HAS_PARTNER)
                | (lost == null
                        ? 0
                        : HAS_LOST_ECHO
                                | (lost.wasLive ? ECHO_WAS_LIVE : 0)
                                | (lost.hasKeptCourse ? ECHO_KEPT_COURSE : 0)));
        if (own.partner != Identity.NONE) {
            out.putLong(own.partner).putVarint(own.partnerMs).putVarint(own.ownMs);
        }
        if (lost != null) {
            lost.course.write(Course.NOWHERE, out);
            out.putVarint(lost.trackId).putVarint(lost.missedMs);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        Transponder own = track.transponder;
        int flags = in.remaining() > 0 ? in.getVarintAsInt() : 0;
        boolean hasPartner = (flags & HAS_PARTNER) != 0;
        own.partner = hasPartner ? in.getLong() : Identity.NONE;
        own.partnerMs = hasPartner ? in.getVarint() : 0;
        own.ownMs = hasPartner ? in.getVarint() : own.heardMs;
        LostEcho lost = (flags & HAS_LOST_ECHO) == 0 ? null : new LostEcho(Course.read(Course.NOWHERE, in));
        own.lostEcho = lost;
        if (lost != null) {
            lost.trackId = in.getVarint();
            lost.missedMs = in.getVarint();
            lost.wasLive = (flags & ECHO_WAS_LIVE) != 0;
            lost.hasKeptCourse = (flags & ECHO_KEPT_COURSE) != 0;
        }
    }
}
