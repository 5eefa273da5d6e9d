package harborwatch.tracking.geometry;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Divides the Earth into near-square tiles: bands of latitude, each cut into as many columns as fit. */
public final class Tiling {
    /** The bits of a piece below its hash; see {@link #cut}. */
    public static final int PIECE_BITS = 36;

    private static final long RUNS_WEST = 1L << 32;
    private static final long RUNS_SOUTH = 1L << 34;
    private static final int MARGIN_BITS = 7;
    private static final int MARGIN = (1 << MARGIN_BITS) - 1;
    private static final long PER_FULL_TURN = Long.divideUnsigned(-1, Earth.FULL_TURN_E7);

    private final int heightBits;
    private final int[] columnsOfBand;

    /** Tiles whose side is 2 to the power of {@code heightBits} times 1e-7 degrees of latitude. */
    public Tiling(int heightBits) {
        this.heightBits = heightBits;
        columnsOfBand = new int[band(Earth.POLE_E7) + 1];
        for (int band = 0; band < columnsOfBand.length; band++) {
            int poleward = Math.max(Math.abs(southEdge(band)), Math.abs(southEdge(band + 1)));
            columnsOfBand[band] = Math.max(1, (int) (Earth.FULL_TURN_E7 * Earth.metresPerLonE7(poleward) / sideM()));
        }
    }

    public double sideM() {
        return (1 << heightBits) * Earth.metresPerLatE7(Earth.POLE_E7 / 2);
    }

    public long tileAt(int latE7, int lonE7) {
        int band = band(latE7);
        return (long) band << 32 | wrap(columnsOfBand[band], column(columnsOfBand[band], lonE7));
    }

    /** Replaces the contents of {@code tiles} with those that a box around a position touches. */
    public void cover(int latE7, int lonE7, double halfWidthM, double halfHeightM, LongArrayList tiles) {
        cover(new Box().around(latE7, lonE7, halfWidthM, halfHeightM), tiles);
    }

    public void cover(Box box, LongArrayList tiles) {
        tiles.clear();
        for (int band = band(box.southE7); band <= band(box.northE7); band++) {
            int columns = columnsOfBand[band];
            int first = column(columns, box.westE7);
            int last = Math.min(column(columns, box.eastE7), first + columns - 1);
            for (int column = first; column <= last; column++) {
                tiles.add((long) band << 32 | wrap(columns, column));
            }
        }
    }

    /**
     * Appends a piece for each tile that a box touches. From the top, a piece is: a hash of its tile, which neighbours in a
     * band have in sequence; two bits each, 1 if the box runs on to the south and to the west; and a byte each for the
     * margins that it leaves free to the north, east, south and west, in 128ths of the tile.
     */
    public void cut(Box box, int salt, int mask, LongArrayList pieces) {
        int south = (box.southE7 + Earth.POLE_E7) >> (heightBits - MARGIN_BITS);
        int north = (box.northE7 + Earth.POLE_E7) >> (heightBits - MARGIN_BITS);
        long southern = (long) (south & MARGIN) << 8;
        for (int band = south >> MARGIN_BITS; band <= north >> MARGIN_BITS; band++) {
            int columns = columnsOfBand[band];
            int west = column(columns << MARGIN_BITS, box.westE7);
            int east = column(columns << MARGIN_BITS, box.eastE7);
            if ((east >> MARGIN_BITS) - (west >> MARGIN_BITS) >= columns) {
                west = 0;
                east = (columns << MARGIN_BITS) - 1;
            }
            long ofBand = southern | Math.max((band << MARGIN_BITS) + MARGIN - north, 0) << 24;
            long western = west & MARGIN;
            int start = HashCommon.mix(band << 6 | heightBits << 1 | salt);
            for (int column = west >> MARGIN_BITS; column <= east >> MARGIN_BITS; column++) {
                int hash = (start + wrap(columns, column)) & mask;
                int eastern = Math.max((column << MARGIN_BITS) + MARGIN - east, 0) << 16;
                pieces.add((long) hash << PIECE_BITS | ofBand | eastern | western);
                western = RUNS_WEST;
            }
            southern = RUNS_SOUTH;
        }
    }

    /** The latitude at a fraction of the way up a tile. */
    public int latE7(long tile, double fraction) {
        return Earth.clampLatitude(southEdge((int) (tile >> 32)) + (long) (fraction * (1 << heightBits)));
    }

    /** The longitude at a fraction of the way across a tile. */
    public int lonE7(long tile, double fraction) {
        return Earth.wrap((long) (((int) tile + fraction) * Earth.FULL_TURN_E7 / columnsOfBand[(int) (tile >> 32)])
                - Earth.FULL_TURN_E7 / 2);
    }

    private int band(int latE7) {
        return (latE7 + Earth.POLE_E7) >> heightBits;
    }

    private int southEdge(int band) {
        return Earth.clampLatitude(((long) band << heightBits) - Earth.POLE_E7);
    }

    /** Multiplies by the inverse of a full turn, in fixed point. */
    private static int column(int columns, long lonE7) {
        return (int) Math.multiplyHigh((lonE7 + Earth.FULL_TURN_E7 / 2) * columns, PER_FULL_TURN);
    }

    private static int wrap(int columns, int column) {
        return column >= 0 && column < columns ? column : Math.floorMod(column, columns);
    }
}
