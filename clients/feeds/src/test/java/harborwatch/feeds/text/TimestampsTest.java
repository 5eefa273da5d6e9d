package harborwatch.feeds.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimestampsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-03-15T12:00:00Z",
                "2024-03-15 12:00:00.000000000 UTC",
                "2024/03/15,12:00",
                "2024-03-15T22:30:00+10:30",
                "2024-03-15T07:00-0500",
                "20240315T120000Z",
                "15-Mar-24 12:00",
                "Friday, March 15th, 2024 12:00 PM",
                "15/03/2024 12.00.00",
                "3/15/24 12:00:00 pm",
                "1710504000.0",
                "1.710504E+12",
                "1.710504e9",
            })
    void readsEachSpellingOfNoon(String text) {
        assertThat(parse(text)).isEqualTo(Heard.NOON);
    }

    @Test
    void keepsMillisecondsAndKnowsMidnight() {
        assertThat(parse("2024-03-15T12:00:00.0709")).isEqualTo(Heard.NOON + 70);
        assertThat(parse("2024-03-15 12:00:00,29")).isEqualTo(Heard.NOON + 290);
        assertThat(parse("3/15/2024 12:00 AM")).isEqualTo(Heard.NOON - 12 * 3_600_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "240314091510",
                "202403140915",
                "",
                "2024-03-15",
                "12:00:00",
                "2024-13-15 12:00",
                "2024-03-15 25:00",
                "2024-03-15 12:00 EST",
                "17"
            })
    void guessesAtNothingElse(String text) {
        assertThat(parse(text)).isEqualTo(Decoding.NO_TIME);
    }

    private static long parse(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return new Timestamps(new Heard().decoding(DecodeOptions.NONE), () -> "here").parse(bytes, 0, bytes.length);
    }
}
