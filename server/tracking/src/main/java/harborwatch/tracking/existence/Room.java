package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Small craft in a crowd can look like any hull, so a ship that does not say so is taken to be long only in clear water. */
public final class Room {
    private static final double RADIUS_M = 300;
    private static final long CROWD_LASTS_MS = 10_000;
    private static final int MOST_NEAR = 2;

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

    /** A quick test, which rules out most ships in a crowd. */
    public boolean mayAllowLong(Track ship) {
        return Hull.isKnownLong(ship) || (mayBeLong(ship) && !wasCrowded(ship));
    }

    public static boolean mayBeLong(Track ship) {
        return Hull.reachM(ship) > 0 && ship.mooring == null;
    }

    /** It leaves the result of the index's last search as it is. */
    public boolean allowsLong(Track ship) {
        if (Hull.isKnownLong(ship)) {
            return true;
        }
        if (!wasCrowded(ship) && !isClearAround(ship, RADIUS_M, MOST_NEAR)) {
            ship.crowdedUntilAwakeMs = clock.awakeMs() + CROWD_LASTS_MS;
        }
        return !wasCrowded(ship);
    }

    public boolean wasCrowded(Track ship) {
        return clock.awakeMs() < ship.crowdedUntilAwakeMs;
    }

    /** Takes what a search for some other purpose has found. */
    void note(Track ship, IntArrayList around) {
        if (around.size() > MOST_NEAR + 1
                && !wasCrowded(ship)
                && count(ship, around, RADIUS_M, MOST_NEAR) > MOST_NEAR) {
            ship.crowdedUntilAwakeMs = clock.awakeMs() + CROWD_LASTS_MS;
        }
    }

    /** True if no more than a few other tracks lie within a distance. */
    boolean isClearAround(Track ship, double radiusM, int mostNear) {
        return count(ship, around(ship, radiusM), radiusM, mostNear) <= mostNear;
    }

    /** Valid until the next call. */
    IntArrayList around(Track ship, double radiusM) {
        return around(centre.set(ship.latE7, ship.lonE7), ship.timeMs, radiusM);
    }

    IntArrayList around(Position place, long timeMs, double radiusM) {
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
