package harborwatch.alerts.rules;

import com.google.common.geometry.S1Angle;
import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2Point;
import harborwatch.model.Degrees;
import java.util.List;
import org.locationtech.jts.geom.Envelope;

/** A position is the unit vector that stands upright there, so no pole or meridian is special. Distances are on WGS 84. */
public final class Globe {
    /** The least metres in a radian, anywhere. */
    public static final double LEAST_RADIUS_M = 6_335_000;

    private static final double MEAN_RADIUS_M = 6_371_009;
    private static final double EQUATOR_RADIUS_M = 6_378_137;
    private static final double ECCENTRICITY_SQUARED = 0.00669437999014;

    private Globe() {}

    public static S2Point at(double lat, double lon) {
        return S2LatLng.fromDegrees(lat, lon).toPoint();
    }

    public static S2Point atE7(int latE7, int lonE7) {
        return at(Degrees.fromE7(latE7), Degrees.fromE7(lonE7));
    }

    /** In metres from the Earth's centre. */
    public static S2Point inSpace(S2Point up) {
        double radiusM = EQUATOR_RADIUS_M / Math.sqrt(1 - ECCENTRICITY_SQUARED * up.getZ() * up.getZ());
        return new S2Point(radiusM * up.getX(), radiusM * up.getY(), radiusM * (1 - ECCENTRICITY_SQUARED) * up.getZ());
    }

    /** A level vector, such as a velocity, in the axes of {@link #inSpace}. */
    public static S2Point level(S2Point up, double east, double north) {
        S2Point eastward = S2Point.normalize(new S2Point(-up.getY(), up.getX(), 0));
        return S2Point.add(S2Point.mul(eastward, east), S2Point.mul(S2Point.crossProd(up, eastward), north));
    }

    public static double metres(S2Point from, S2Point to) {
        double chordM = inSpace(from).getDistance(inSpace(to));
        return chordM < 20_000 ? chordM : 2 * MEAN_RADIUS_M * Math.asin(Math.min(1, chordM / (2 * MEAN_RADIUS_M)));
    }

    static S2LatLngRect boxAround(S2Point centre, double radiusM) {
        return S2Cap.fromAxisAngle(centre, S1Angle.radians(Math.min(Math.PI, radiusM / LEAST_RADIUS_M)))
                .getRectBound();
    }

    /** In degrees, and in two parts if it crosses the antimeridian. */
    static List<Envelope> flatten(S2LatLngRect box) {
        double west = box.lngLo().degrees();
        double south = box.latLo().degrees();
        double east = box.lngHi().degrees();
        double north = box.latHi().degrees();
        return west > east
                ? List.of(new Envelope(west, 180, south, north), new Envelope(-180, east, south, north))
                : List.of(new Envelope(west, east, south, north));
    }
}
