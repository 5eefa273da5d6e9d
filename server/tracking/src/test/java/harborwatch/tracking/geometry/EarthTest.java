package harborwatch.tracking.geometry;

import static harborwatch.model.Degrees.toE7;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarthTest {
    /** The metres are pymap3d's geodetic2enu. */
    @ParameterizedTest
    @CsvSource({
        "39.1,23.2,39.11,23.23,2594.76,1110.60",
        "-33.9,179.99,-33.91,-179.98,2774.46,-1109.61",
        "78.2,15.6,78.21,15.75,3422.80,1120.85",
        "89.995,10,89.99,-160,-193.95,1658.44",
        "-89.5,0,-89.51,2,1910.03,-1150.28"
    })
    void measuresAndMovesAsWgs84Does(
            double fromLat, double fromLon, double toLat, double toLon, double east, double north) {
        Offset offset = new Offset().between(toE7(fromLat), toE7(fromLon), toE7(toLat), toE7(toLon));
        assertThat(offset.east).isCloseTo(east, within(0.2));
        assertThat(offset.north).isCloseTo(north, within(0.2));

        Position moved = new Position().set(toE7(fromLat), toE7(fromLon)).move(east, north);
        assertThat(offset.between(moved.latE7, moved.lonE7, toE7(toLat), toE7(toLon))
                        .length())
                .isLessThan(0.2);
    }
}
