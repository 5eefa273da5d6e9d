package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.List;

/** Small craft in a crowd can look like any hull, so a ship that does not say so is taken to be long only in clear water. */
public final class Room {
    private static final double RADIUS_M = 300;
    private static final long CROWD_LASTS_MS = 10_000;
    private static final int MOST_NEAR = 2;
    private static final long AFTER_OUTAGE_MS = 40_000;

    /** The neighbours of a track this young may have no tracks yet. */
    private static final long YOUNG_MS = 15_000;

    private static final double ROOM_IF_YOUNG = 0.3;
    private static final double ROOM_IN_COMPANY = 0.03;

    /** As a share of the squared speed. */
    private static final double SAME_COURSE_SQUARED = 0.15;

    private final Tracks tracks;
    private final AwakeClock clock;

    public Room(Tracks tracks) {
        clock = tracks.clock;
        this.tracks = tracks;
    }

    public static boolean mayBeLong(Track ship) {
        return Hull.reachM(ship) > 0 && ship.mooring == null;
    }

    /** From 1 down to 0: how far a crowd of more than so many, or company on the same course, speaks against a long hull. */
    public static double forLongHull(Track ship, List<Track> around, double usual) {
        double room = Math.min(1, square(usual / around.size())) * (ship.spanMs() < YOUNG_MS ? ROOM_IF_YOUNG : 1);
        for (Track other : around) {
            if (other != ship
                    && other.isLive()
                    && other.hits >= Pair.YOUNG_HITS
                    && !other.isLean
                    && square(Gaps.partingMps(ship, other)) < SAME_COURSE_SQUARED * ship.speedSquared()) {
                return room * ROOM_IN_COMPANY;
            }
        }
        return room;
    }

    /** While ships are being found again, old and new tracks take turns at the plots of several. */
    public boolean isAfterAnOutage() {
        return clock.downtimeSince(clock.awakeMs() - AFTER_OUTAGE_MS) > Tuning.OUTAGE_MS || clock.areScansMissing();
    }

    public boolean allowsLong(Track ship) {
        if (Hull.isKnownLong(ship)) {
            return true;
        }
        if (!wasCrowded(ship) && !isClearAround(ship, RADIUS_M, MOST_NEAR)) {
            ship.doubts.crowdedUntilAwakeMs = clock.awakeMs() + CROWD_LASTS_MS;
        }
        return !wasCrowded(ship);
    }

    public boolean wasCrowded(Track ship) {
        return clock.awakeMs() < ship.doubts.crowdedUntilAwakeMs;
    }

    /** Takes what a search for some other purpose has found. */
    public void note(Track ship, List<Track> around) {
        if (around.size() > MOST_NEAR + 1
                && !wasCrowded(ship)
                && count(ship, around, RADIUS_M, MOST_NEAR) > MOST_NEAR) {
            ship.doubts.crowdedUntilAwakeMs = clock.awakeMs() + CROWD_LASTS_MS;
        }
    }

    /** True if no more than a few other tracks lie within a distance. */
    public boolean isClearAround(Track ship, double radiusM, int mostNear) {
        return count(ship, tracks.vicinity.of(ship, radiusM), radiusM, mostNear) <= mostNear;
    }

    private int count(Track ship, List<Track> around, double radiusM, int mostNear) {
        int near = 0;
        for (Track other : around) {
            if (near <= mostNear
                    && other != ship
                    && other.hits > 1
                    && other.part == null
                    && Gaps.metres(ship, other) < radiusM) {
                near++;
            }
        }
        return near;
    }
}
