package harborwatch.feeds.text;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Skip;
import org.junit.jupiter.api.Test;

final class ObservationDecoderTest {
    @Test
    void timesThatLookLikeSecondsAreKeptWithOneNote() {
        Heard seconds = Heard.in(line(NOON / 1000) + line(NOON / 1000 + 1));

        assertThat(seconds.times()).containsExactly(NOON / 1000, NOON / 1000 + 1);
        assertThat(seconds.assumptions).singleElement().asString().contains("if these are seconds");
        assertThat(Heard.in(line(NOON) + line(60_000)).assumptions).isEmpty();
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
}
