package harborwatch.tracking;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Divides the Earth into near-square tiles: bands of latitude, each cut into as many columns as fit. */
final class Tiling {
    private final int heightBits;
    private final int[] columnsOfBand;

    /** Tiles whose side is 2 to the power of {@code heightBits} times 1e-7 degrees of latitude. */
    Tiling(int heightBits) {
        this.heightBits = heightBits;
        columnsOfBand = new int[band(Earth.POLE_E7) + 1];
        for (int band = 0; band < columnsOfBand.length; band++) {
            int poleward = Math.max(Math.abs(southEdge(band)), Math.abs(southEdge(band + 1)));
            columnsOfBand[band] = Math.max(1, (int) (Earth.FULL_TURN_E7 * Earth.metresPerLonE7(poleward) / sideM()));
        }
    }

    double sideM() {
        return (1 << heightBits) * Earth.metresPerLatE7(Earth.POLE_E7 / 2);
    }

    long tileAt(int latE7, int lonE7) {
        int band = band(latE7);
        return tile(band, column(columnsOfBand[band], lonE7));
    }

    /** Replaces the contents of {@code tiles} with those that a box around a position touches. */
    void cover(int latE7, int lonE7, double halfWidthM, double halfHeightM, LongArrayList tiles) {
        tiles.clear();
        boolean polar = Earth.isPolar(latE7);
        double radiusM = polar ? Math.hypot(halfWidthM, halfHeightM) : halfWidthM;
        long halfHeightE7 = (long) ((polar ? radiusM : halfHeightM) / Earth.metresPerLatE7(latE7));
        int south = Earth.clampLatitude(latE7 - halfHeightE7);
        int north = Earth.clampLatitude(latE7 + halfHeightE7);
        double narrowest = Earth.metresPerLonE7(Math.max(-south, north));
        long halfWidthE7 = (long) Numbers.clamp(radiusM / (narrowest + 1e-12), 0, Earth.FULL_TURN_E7);
        for (int band = band(south); band <= band(north); band++) {
            int columns = columnsOfBand[band];
            int first = column(columns, lonE7 - halfWidthE7);
            int last = Math.min(column(columns, lonE7 + halfWidthE7), first + columns - 1);
            for (int column = first; column <= last; column++) {
                tiles.add(tile(band, column));
            }
        }
    }

    /** The latitude at a fraction of the way up a tile. */
    int latE7(long tile, double fraction) {
        return Earth.clampLatitude(southEdge((int) (tile >> 32)) + (long) (fraction * (1 << heightBits)));
    }

    /** The longitude at a fraction of the way across a tile. */
    int lonE7(long tile, double fraction) {
        return Earth.wrap((long) (((int) tile + fraction) * Earth.FULL_TURN_E7 / columnsOfBand[(int) (tile >> 32)])
                - Earth.FULL_TURN_E7 / 2);
    }

    private int band(int latE7) {
        return (latE7 + Earth.POLE_E7) >> heightBits;
    }

    private int southEdge(int band) {
        return Earth.clampLatitude(((long) band << heightBits) - Earth.POLE_E7);
    }

    private static int column(int columns, long lonE7) {
        return (int) Math.floor((lonE7 * (1.0 / Earth.FULL_TURN_E7) + 0.5) * columns);
    }

    private long tile(int band, int column) {
        int columns = columnsOfBand[band];
        return (long) band << 32 | (column >= 0 && column < columns ? column : Math.floorMod(column, columns));
    }
}
