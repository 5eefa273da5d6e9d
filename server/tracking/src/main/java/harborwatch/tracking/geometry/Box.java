package harborwatch.tracking.geometry;

/** Bounds of latitude and longitude around a position. Longitudes do not wrap. Reused, to save garbage. */
public final class Box {
    public int southE7;
    public int northE7;
    public long westE7;
    public long eastE7;

    public Box around(int latE7, int lonE7, double halfWidthM, double halfHeightM) {
        boolean polar = Earth.isPolar(latE7);
        double radiusM = polar ? Math.hypot(halfWidthM, halfHeightM) : halfWidthM;
        long halfHeightE7 = (long) ((polar ? radiusM : halfHeightM) * Earth.MOST_LAT_E7_PER_M);
        southE7 = Earth.clampLatitude(latE7 - halfHeightE7);
        northE7 = Earth.clampLatitude(latE7 + halfHeightE7);
        long halfWidthE7 =
                Math.min((long) (radiusM * Earth.mostLonE7PerM(Math.max(-southE7, northE7))), Earth.FULL_TURN_E7 / 2);
        westE7 = lonE7 - halfWidthE7;
        eastE7 = lonE7 + halfWidthE7;
        return this;
    }
}
