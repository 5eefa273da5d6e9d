package harborwatch.feeds.decode;

import harborwatch.model.Degrees;

/** Where a radar's antenna stands, in WGS 84 degrees and metres. */
public record Site(double lat, double lon, double heightM) {
    public boolean isOnEarth() {
        return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 && heightM >= -500 && heightM <= 10_000;
    }

    public double metresTo(Site other) {
        return Degrees.metresBetween(
                Degrees.toE7(lat), Degrees.toE7(lon), Degrees.toE7(other.lat), Degrees.toE7(other.lon));
    }
}
