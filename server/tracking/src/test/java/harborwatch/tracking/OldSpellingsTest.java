package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Releases up to 0.13.0 keep an identity as it is spelt, in their tracks and in the reports that they pass on. */
final class OldSpellingsTest {
    private final Desk desk = new Desk();

    @ParameterizedTest
    @CsvSource({"MMSI:240000123,mmsi:240000123", "240000123,mmsi:240000123", "UAS:Kite,uas:Kite"})
    void aCraftKeepsItsOneTrackThroughAnUpgrade(String spelt, String form) {
        desk.play(0, 20, second -> desk.fix("ais", form, 3 * second, 0, 3, 90));
        TrackRows rows = desk.picture.rows();
        long id = rows.id(0);
        rows.setIdentity(0, Identity.keyOf(spelt), spelt);
        desk.failOver(0);

        desk.play(20, 60, second -> {
            Observations batch = desk.report("ais", 3 * second, 0);
            desk.name(form);
            if (second % 10 >= 5) {
                batch.identity[batch.size() - 1] = Identity.keyOf(spelt);
                batch.identityText[batch.size() - 1] = spelt;
            }
        });

        assertThat(desk.everLive).containsExactly(id);
        assertThat(desk.picture.rows().identity(desk.picture.rowOf(id))).isEqualTo(Identity.keyOf(form));
    }
}
