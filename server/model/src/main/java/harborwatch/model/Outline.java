package harborwatch.model;

/**
 * Where a hull ends, in whole metres from the position that it reports, which is its antenna's. It is packed in 30 bits
 * as AIS sends it: to the bow (9), the stern (9), port (6) and starboard (6). Zero in any part means that it said nothing,
 * and a size with no distance to the bow or to port says nothing of where the antenna is.
 */
public final class Outline {
    public static final int NONE = 0;
    public static final int MAX_ALONG_M = 511;
    public static final int MAX_ACROSS_M = 63;
    public static final int BITS = 30;

    private Outline() {}

    /** A distance beyond its limit is given as the limit. */
    public static int of(int toBowM, int toSternM, int toPortM, int toStarboardM) {
        return Math.clamp(toBowM, 0, MAX_ALONG_M) << 21
                | Math.clamp(toSternM, 0, MAX_ALONG_M) << 12
                | Math.clamp(toPortM, 0, MAX_ACROSS_M) << 6
                | Math.clamp(toStarboardM, 0, MAX_ACROSS_M);
    }

    public static int toBowM(int outline) {
        return outline >> 21 & MAX_ALONG_M;
    }

    public static int toSternM(int outline) {
        return outline >> 12 & MAX_ALONG_M;
    }

    public static int toPortM(int outline) {
        return outline >> 6 & MAX_ACROSS_M;
    }

    public static int toStarboardM(int outline) {
        return outline & MAX_ACROSS_M;
    }

    public static int lengthM(int outline) {
        return toBowM(outline) + toSternM(outline);
    }

    public static int beamM(int outline) {
        return toPortM(outline) + toStarboardM(outline);
    }

    /** False if the antenna may be anywhere along the hull. */
    public static boolean placesAntenna(int outline) {
        return toBowM(outline) > 0;
    }

    /** How far the hull's middle is ahead of the antenna; 0 if that is not known. */
    public static double centreAheadM(int outline) {
        return placesAntenna(outline) ? (toBowM(outline) - toSternM(outline)) / 2.0 : 0;
    }
}
