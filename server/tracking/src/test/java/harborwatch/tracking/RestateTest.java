package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import org.junit.jupiter.api.Test;

class RestateTest {
    private static final String SHIP = "mmsi:240000001";

    @Test
    void aQuietShipGetsOneNewVersionFromItsOwnerAndStaysAsItWas() {
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 < 232_000_000 ? 0 : 1);
        desk.play(0, 30, second -> {
            if (second < 20) {
                desk.fix("ais", SHIP, 30, 0, 0, 0);
            }
        });
        int row = desk.liveRows().getFirst();
        TrackRows before = desk.picture.rows().copy();

        desk.restate(Identity.keyOf(SHIP));
        desk.restate(Identity.mmsi(7));
        desk.step();

        TrackRows after = desk.picture.rows();
        assertThat(desk.liveRows()).containsExactly(row);
        assertThat(after.version(row)).isEqualTo(before.version(row) + 1);
        assertThat(after.time(row)).isEqualTo(before.time(row));
        assertThat(after.lonE7(row)).isEqualTo(before.lonE7(row));
    }
}
