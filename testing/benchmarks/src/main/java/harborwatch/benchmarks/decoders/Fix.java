package harborwatch.benchmarks.decoders;

import java.util.SplittableRandom;

/** A made-up report. {@code craft} is a small number from which each format makes an identity. */
record Fix(int craft, long timeMs, double lat, double lon, double altM, double speedMps, double courseDeg) {
    static final long START_MS = 1_799_100_000_000L;
    /** Within 0.6 degrees of this lies no edge of an ADS-B longitude zone, where a pair of frames gives no position. */
    static final double CENTRE_LAT = -34.2;

    static final double CENTRE_LON = 151.2;

    private static final int CRAFT = 3_000;

    /** Times are whole seconds and rise with the index. A few craft report far more often than the rest. */
    static Fix number(int index, SplittableRandom random) {
        int craft = 1 + (int) (CRAFT * Math.pow(random.nextDouble(), 3));
        var home = new SplittableRandom(craft);
        return new Fix(
                craft,
                START_MS + index / 500 * 1000L,
                CENTRE_LAT + home.nextDouble(-0.6, 0.6) + random.nextDouble(0.002),
                CENTRE_LON + home.nextDouble(0.2, 1) + random.nextDouble(0.002),
                random.nextInt(4, 1200) * 7.62,
                random.nextDouble(30),
                random.nextDouble(359));
    }
}
