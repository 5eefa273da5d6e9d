package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;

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
    private final Measurement reach = new Measurement();
    private final Position centre = new Position();
    private final Offset offset = new Offset();
    private final IntArrayList slots = new IntArrayList();
    private final int[] ends = new int[2];

    public Room(Tracks tracks) {
        clock = tracks.clock;
        this.tracks = tracks;
    }

    public static boolean mayBeLong(Track ship) {
        return Hull.reachM(ship) > 0 && ship.mooring == null;
    }

    /** From 1 down to 0: how far a crowd of more than so many, or company on the same course, speaks against a long hull. */
    public static double forLongHull(Track ship, IntArrayList around, double usual, Tracks tracks) {
        double room = Math.min(1, square(usual / around.size())) * (ship.spanMs() < YOUNG_MS ? ROOM_IF_YOUNG : 1);
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null
                    && other != ship
                    && other.isLive()
                    && other.hits >= Pair.YOUNG_HITS
                    && !other.isLean
                    && square(other.eastMps - ship.eastMps) + square(other.northMps - ship.northMps)
                            < SAME_COURSE_SQUARED * ship.speedSquared()) {
                return room * ROOM_IN_COMPANY;
            }
        }
        return room;
    }

    /** While ships are being found again, old and new tracks take turns at the plots of several. */
    public boolean isAfterAnOutage() {
        return clock.downtimeSince(clock.awakeMs() - AFTER_OUTAGE_MS) > Tuning.OUTAGE_MS || clock.areScansMissing();
    }

    /** It leaves the result of the index's last search as it is. */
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
    public void note(Track ship, IntArrayList around) {
        if (around.size() > MOST_NEAR + 1
                && !wasCrowded(ship)
                && count(ship, around, RADIUS_M, MOST_NEAR) > MOST_NEAR) {
            ship.doubts.crowdedUntilAwakeMs = clock.awakeMs() + CROWD_LASTS_MS;
        }
    }

    /** True if no more than a few other tracks lie within a distance. */
    public boolean isClearAround(Track ship, double radiusM, int mostNear) {
        return count(ship, around(ship, radiusM), radiusM, mostNear) <= mostNear;
    }

    /** Valid until the next call. */
    public IntArrayList around(Track ship, double radiusM) {
        return around(centre.set(ship.latE7, ship.lonE7), ship.timeMs, radiusM);
    }

    public IntArrayList around(Position place, long timeMs, double radiusM) {
        reach.spread(square(radiusM), 0, square(radiusM));
        tracks.index.aim(place, timeMs, reach, 1);
        tracks.index.run(1, slots, ends);
        return slots;
    }

    private int count(Track ship, IntArrayList slots, double radiusM, int mostNear) {
        int near = 0;
        for (int i = 0; i < slots.size() && near <= mostNear; i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other != null && other != ship && other.hits > 1 && other.part == null) {
                near += offset.between(ship.latE7, ship.lonE7, other.latE7, other.lonE7)
                                        .length()
                                < radiusM
                        ? 1
                        : 0;
            }
        }
        return near;
    }
}
