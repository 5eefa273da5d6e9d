package harborwatch.feeds.asterix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.decode.Site;
import java.util.SplittableRandom;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.junit.jupiter.api.Test;

final class SiteFrameTest {
    @Test
    void agreesWithGeodesicsAnywhereOnEarth() {
        var random = new SplittableRandom(48);
        for (int trial = 0; trial < 5_000; trial++) {
            var site = new Site(random.nextDouble(-89, 89), random.nextDouble(-180, 180), random.nextDouble(2_000));
            double azimuth = random.nextDouble(1, 359);
            double height = random.nextDouble(13_000);
            GeodesicData target =
                    Geodesic.WGS84.Direct(site.lat(), site.lon(), azimuth, random.nextDouble(3_000, 450_000));
            double range = distance(site, new Site(target.lat2, target.lon2, height));
            var frame = new SiteFrame(site);

            SiteFrame.Position found = frame.locate(range, azimuth, height);
            SiteFrame.Polar measured = frame.measure(target.lat2, target.lon2, height);

            // A beam runs in a plane and a geodesic does not, which parts them by metres at the longest ranges.
            assertThat(Geodesic.WGS84.Inverse(found.lat(), found.lon(), target.lat2, target.lon2).s12)
                    .isLessThan(6);
            assertThat(measured.rangeM()).isCloseTo(range, within(0.01));
            assertThat(measured.azimuthDeg()).isCloseTo(azimuth, within(0.002));
        }
    }

    @Test
    void aRangeShorterThanTheHeightIsOverhead() {
        SiteFrame.Position found = new SiteFrame(new Site(45, 15, 0)).locate(9_000, 70, 10_000);

        assertThat(Geodesic.WGS84.Inverse(found.lat(), found.lon(), 45, 15).s12).isLessThan(1);
    }

    private static double distance(Site a, Site b) {
        double[] from = earthCentred(a);
        double[] to = earthCentred(b);
        return Math.hypot(Math.hypot(to[0] - from[0], to[1] - from[1]), to[2] - from[2]);
    }

    private static double[] earthCentred(Site place) {
        double lat = Math.toRadians(place.lat());
        double lon = Math.toRadians(place.lon());
        double axisRatio = 1 - Geodesic.WGS84.Flattening();
        double reduced = Math.atan(axisRatio * Math.tan(lat));
        double fromAxis = Geodesic.WGS84.EquatorialRadius() * Math.cos(reduced) + place.heightM() * Math.cos(lat);
        double z = Geodesic.WGS84.EquatorialRadius() * axisRatio * Math.sin(reduced) + place.heightM() * Math.sin(lat);
        return new double[] {fromAxis * Math.cos(lon), fromAxis * Math.sin(lon), z};
    }
}
