package harborwatch.tracking.jipda;

import java.util.ArrayList;
import java.util.List;

/**
 * A square of the Earth, and the radars that watch it. Every look is charged to every track here as a miss, and a plot
 * pays that back, so no track needs to know which looks missed it.
 */
final class Tile {
    static final int BITS = 17;
    private static final float COVER_LOOKS = 8;
    private static final float LEAST_CLUTTER = 3e-07f;

    final List<Patch> patches = new ArrayList<>();
    private final float areaM2;
    /** Of the last second. */
    float looks;
    /** False plots for each square metre and look. */
    float clutter = LEAST_CLUTTER;

    float strays;
    float stillShare = 0.3f;
    private float pastLooks = 10;

    Tile(int latE7) {
        areaM2 = (1 << BITS) * Plot.METRES_PER_LAT * (1 << BITS) * Fast.metresPerLon(latE7);
    }

    static long keyOf(int latE7, int lonE7) {
        return (long) (latE7 >> BITS) << 32 | Integer.toUnsignedLong(lonE7 >> BITS);
    }

    void review() {
        looks = 0;
        for (Patch patch : patches) {
            looks += patch.sensor.looks - patch.lookedAt < COVER_LOOKS ? patch.sensor.newLooks : 0;
        }
        float kept = 1 / (1 + looks / 60);
        pastLooks = (pastLooks + looks) * kept;
        strays *= kept;
        clutter = Math.max(LEAST_CLUTTER, strays / pastLooks / areaM2);
    }
}
