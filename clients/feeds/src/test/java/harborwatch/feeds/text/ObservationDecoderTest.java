package harborwatch.feeds.text;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Skip;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ObservationDecoderTest {
    @Test
    void anExportedLatePositionBecomesNoShipUnlessItIsInDistress() {
        String late = line(NOON).replace("}", ",\"received\":" + NOON + ",\"identity\":\"mmsi:992401234\"}");
        Heard heard = Heard.in(late + late + line(NOON + 1) + late.replace("992401234", "970000001"));

        assertThat(heard.times()).containsExactly(NOON + 1, NOON);
        assertThat(heard.assumptions).isEmpty();
        assertThat(heard.damage()).isEmpty();
    }

    @Test
    void timesThatLookLikeSecondsAreKeptWithOneNote() {
        Heard seconds = Heard.in(line(NOON / 1000) + line(NOON / 1000 + 1));

        assertThat(seconds.times()).containsExactly(NOON / 1000, NOON / 1000 + 1);
        assertThat(seconds.assumptions).singleElement().asString().contains("if these are seconds");
        assertThat(Heard.in(line(NOON) + line(60_000)).assumptions).isEmpty();
    }

    @Test
    void anUnknownKeyIsNamedOnceAndAnIdentityTakesItsOneForm() {
        String odd = line(NOON).replace("}", ",\"emergancy\":\"sart\",\"track\":\"1f\",\"identity\":\"ICAO:4CA7B3\"}");
        Heard heard = Heard.in(odd + odd.replace("\"seq\":1", "\"seq\":2"));

        assertThat(heard.assumptions).singleElement().asString().contains("emergancy");
        assertThat(heard.identities()).containsExactly("icao:4ca7b3", "icao:4ca7b3");
    }

    @Test
    void anExportedCorrectionIsNoDamage() {
        Heard heard = Heard.in(line(NOON) + line(NOON + 1).replace("\"a\"", "\"correction:15e1:Day lead\""));

        assertThat(heard.times()).containsExactly(NOON);
        assertThat(heard.damage()).isEmpty();
        assertThat(heard.skipped(Skip.Cause.NO_POSITION))
                .singleElement()
                .asString()
                .contains("correction");
    }

    private static String line(long time) {
        return "{\"sensor\":\"a\",\"seq\":1,\"time\":" + time + ",\"lat\":39.1,\"lon\":23.2}\n";
    }

    @ParameterizedTest
    @CsvSource({"ais-03, drill-ais-03", "drill-radar, drill-radar"})
    void eachSensorBeginsWithThePrefix(String stated, String sent) {
        Heard heard = Heard.in(
                new DecodeOptions("drill", null, null, null, Map.of()),
                "{\"sensor\":\"%s\",\"seq\":7,\"time\":%d,\"lat\":39,\"lon\":23}\n".formatted(stated, Heard.NOON));

        assertThat(heard.rows.sensor[0]).isEqualTo(sent);
        assertThat(heard.rows.seq[0]).isEqualTo(7);
    }
}
