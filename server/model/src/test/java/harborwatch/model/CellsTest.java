package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CellsTest {
    @Test
    void leavesAreTheLibrarys() {
        var random = new Random(7);
        for (int i = 0; i < 300_000; i++) {
            int latE7 = random.nextInt(-900_000_000, 900_000_001);
            int lonE7 = random.nextInt(-1_800_000_000, 1_800_000_001);

            assertThat(Cells.leafAt(latE7, lonE7))
                    .isEqualTo(
                            S2CellId.fromLatLng(S2LatLng.fromE7(latE7, lonE7)).id());
        }
    }

    @Test
    void aPositionOnAnEdgeOrAPoleGetsALeafThatTouchesIt() {
        for (int lat = -90; lat <= 90; lat += 15) {
            for (int lon = -180; lon <= 180; lon += 15) {
                var leaf = new S2CellId(Cells.leafAt(Degrees.toE7(lat), Degrees.toE7(lon)));

                assertThat(leaf.isValid() && leaf.isLeaf()).isTrue();
                assertThat(leaf.toLatLng()
                                .getDistance(S2LatLng.fromDegrees(lat, lon))
                                .degrees())
                        .isLessThan(1e-7);
            }
        }
    }
}
