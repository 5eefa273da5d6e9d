package harborwatch.feeds.asterix;

import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Units;

/** Converts between what a radar measures, slant range and azimuth, and positions on the WGS 84 ellipsoid. */
public final class SiteFrame {
    private static final double A = 6_378_137;
    private static final double FLATTENING = 1 / 298.257223563;
    private static final double E2 = FLATTENING * (2 - FLATTENING);

    public record Position(double lat, double lon) {}

    public record Polar(double rangeM, double azimuthDeg) {}

    private final Site site;
    private final double sinLat;
    private final double cosLat;
    private final double eastRadius;
    private final double northRadius;
    // Earth-centred axes are turned so that the site lies at longitude 0: x outwards, y east, z north.
    private final double siteX;
    private final double siteZ;

    public SiteFrame(Site site) {
        this.site = site;
        sinLat = Math.sin(Math.toRadians(site.lat()));
        cosLat = Math.cos(Math.toRadians(site.lat()));
        eastRadius = normalRadius(sinLat);
        northRadius = eastRadius * (1 - E2) / (1 - E2 * sinLat * sinLat);
        siteX = (eastRadius + site.heightM()) * cosLat;
        siteZ = (eastRadius * (1 - E2) + site.heightM()) * sinLat;
    }

    public Site site() {
        return site;
    }

    /** The point below a target at a height above the ellipsoid. */
    public Position locate(double rangeM, double azimuthDeg, double statedHeightM) {
        double heightM = Math.clamp(statedHeightM, site.heightM() - rangeM, site.heightM() + rangeM);
        double sinAzimuth = Math.sin(Math.toRadians(azimuthDeg));
        double cosAzimuth = Math.cos(Math.toRadians(azimuthDeg));
        // The triangle of antenna, target and the centre of the Earth's curvature along the beam.
        double radius = 1 / (cosAzimuth * cosAzimuth / northRadius + sinAzimuth * sinAzimuth / eastRadius);
        double antenna = radius + site.heightM();
        double target = radius + heightM;
        double up =
                Math.clamp((target * target - antenna * antenna - rangeM * rangeM) / (2 * antenna), -rangeM, rangeM);
        double level = Math.sqrt(rangeM * rangeM - up * up);
        double north = level * cosAzimuth;
        double x = siteX + up * cosLat - north * sinLat;
        double y = level * sinAzimuth;
        double z = siteZ + up * sinLat + north * cosLat;
        // With the height known, the latitude needs no iteration.
        double lat = Math.atan2(z, Math.sqrt(x * x + y * y) * (1 - E2 * eastRadius / (eastRadius + heightM)));
        return new Position(Math.toDegrees(lat), wrap(site.lon() + Math.toDegrees(Math.atan2(y, x))));
    }

    /** The point with these coordinates on the stereographic plane that touches the Earth at the site. */
    Position unproject(double eastM, double northM) {
        double planeM = Math.hypot(eastM, northM);
        double chordM = planeM / Math.hypot(1, planeM / (eastRadius + northRadius));
        return locate(chordM, Units.bearing(eastM, northM), site.heightM());
    }

    public Polar measure(double lat, double lon, double heightM) {
        double sin = Math.sin(Math.toRadians(lat));
        double normal = normalRadius(sin);
        double fromAxis = (normal + heightM) * Math.cos(Math.toRadians(lat));
        double x = fromAxis * Math.cos(Math.toRadians(lon - site.lon())) - siteX;
        double y = fromAxis * Math.sin(Math.toRadians(lon - site.lon()));
        double z = (normal * (1 - E2) + heightM) * sin - siteZ;
        return new Polar(Math.sqrt(x * x + y * y + z * z), Units.bearing(y, z * cosLat - x * sinLat));
    }

    /** What to add to a bearing from the site's north to have it from north at a longitude. */
    double convergenceDeg(double lon) {
        return wrap(lon - site.lon()) * sinLat;
    }

    private static double normalRadius(double sinLatitude) {
        return A / Math.sqrt(1 - E2 * sinLatitude * sinLatitude);
    }

    private static double wrap(double lon) {
        return lon - 360 * Math.rint(lon / 360);
    }
}
