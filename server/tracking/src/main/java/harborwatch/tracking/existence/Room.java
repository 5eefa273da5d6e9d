package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Small craft in a crowd can look like any hull, so a ship that does not say so is taken to be long only in clear water. */
public final class Room {
    private static final double RADIUS_M = 300;
    private static final int MOST_NEAR = 2;

    private final Tracks tracks;
    private final Measurement reach = new Measurement();
    private final Position centre = new Position();
    private final Offset offset = new Offset();
    private final IntArrayList slots = new IntArrayList();
    private final int[] ends = new int[2];

    public Room(Tracks tracks) {
        this.tracks = tracks;
    }

    /** A quick test, which rules out most ships in a crowd. */
    public static boolean mayAllowLong(Track ship) {
        return Hull.isStatedLong(ship) || (Hull.reachM(ship) > 0 && ship.mooring == null);
    }

    /** It leaves the result of the index's last search as it is. */
    public boolean allowsLong(Track ship) {
        return Hull.isStatedLong(ship) || isClearAround(ship, RADIUS_M, MOST_NEAR);
    }

    /** True if no more than a few other tracks lie within a distance. */
    boolean isClearAround(Track ship, double radiusM, int mostNear) {
        reach.spread(square(radiusM), 0, square(radiusM));
        tracks.index.aim(centre.set(ship.latE7, ship.lonE7), ship.timeMs, reach, 1);
        tracks.index.run(1, slots, ends);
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
        return near <= mostNear;
    }
}
