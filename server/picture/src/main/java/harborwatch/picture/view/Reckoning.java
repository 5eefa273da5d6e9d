package harborwatch.picture.view;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A track as coarse views were last told it. A screen carries the symbol on along that course, so an update is news to it only if it
 * departs from that. See journal/encoding-once.md.
 */
sealed class Reckoning permits Entry {
    private static final float OFF_M = 25;
    private static final float OFF_MPS = 2.5f;
    /** With {@link #SLOW_MS}, it stays within the 10 s from which the console shows a position's age. */
    private static final int REFRESH_MS = 7_000;
    /** An update after so long a gap is always news. */
    private static final int SLOW_MS = 3_000;

    private int timeMs;
    private int latE7;
    private int lonE7;
    // Half floats, so that an entry is no larger than a cache line.
    private short eastMps;
    private short northMps;
    private short altM;

    final void reckonFrom(TrackRows rows, int row) {
        timeMs = (int) rows.time(row);
        latE7 = rows.latE7(row);
        lonE7 = rows.lonE7(row);
        eastMps = Float.floatToFloat16(rows.eastMps(row));
        northMps = Float.floatToFloat16(rows.northMps(row));
        altM = Float.floatToFloat16(rows.altM(row));
    }

    /** For an update of the track in a tile's slot, which stays there. */
    final boolean isNews(TrackRows rows, int row, Tile tile, int slot) {
        long gapMs = rows.time(row) - tile.rows.time(slot);
        // The id spreads the tracks' turns over the period.
        long sinceTurnMs = (rows.time(row) + (HashCommon.mix(rows.id(row)) >>> Integer.SIZE)) % REFRESH_MS;
        return sinceTurnMs < gapMs
                || gapMs >= SLOW_MS
                || ((rows.flags(row) ^ tile.rows.flags(slot)) & BinaryView.SHOWN_FLAGS) != 0
                || isInDistress(rows, row)
                || isInDistress(tile.rows, slot)
                || departs(rows, row, tile);
    }

    private boolean departs(TrackRows rows, int row, Tile tile) {
        float seconds = ((int) rows.time(row) - timeMs) * 1e-3f;
        float east = Float.float16ToFloat(eastMps);
        float north = Float.float16ToFloat(northMps);
        float altitude = Float.float16ToFloat(altM);
        float offEastM = (rows.lonE7(row) - lonE7) * tile.metresPerLonE7 - east * seconds;
        float offNorthM = (rows.latE7(row) - latE7) * Tile.METRES_PER_LAT_E7 - north * seconds;
        return !isWithin(offEastM, offNorthM, OFF_M)
                || !isWithin(rows.eastMps(row) - east, rows.northMps(row) - north, OFF_MPS)
                || Math.abs(rows.altM(row) - altitude) > OFF_M
                || Float.isNaN(rows.altM(row)) != Float.isNaN(altitude);
    }

    private static boolean isInDistress(TrackRows rows, int row) {
        return Condition.emergency(rows.condition(row)) != Emergency.NONE;
    }

    private static boolean isWithin(float east, float north, float limit) {
        return east * east + north * north <= limit * limit;
    }
}
