package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class Rfc3339Test {
    private static final List<String> TIMES = List.of(
            "2027-01-04T22:15:03.120Z",
            "2028-02-29T23:59:59Z",
            "1969-12-31T20:00:50.5-03:30",
            "2027-10-30T00:00:00.1234567891234+17:00");
    private static final String STRAYS = "01234567890123456789.-+:TtZz ";

    @Test
    void anyTextIsReadAsTheLibraryReadsIt() {
        var random = new Random(3);
        int valid = 0;
        for (int i = 0; i < 50_000; i++) {
            var text = new StringBuilder(TIMES.get(random.nextInt(TIMES.size())));
            for (int edits = random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                String stray = String.valueOf(STRAYS.charAt(random.nextInt(STRAYS.length())));
                text.replace(at, at + (random.nextInt(5) == 0 ? random.nextInt(5) : 1), stray);
            }
            String expected = outcome(Rfc3339::parseAny, text.toString());
            assertThat(outcome(Rfc3339::toMillis, text.toString()))
                    .as("%s", text)
                    .isEqualTo(expected);
            valid += expected.isEmpty() ? 0 : 1;
        }
        assertThat(valid).isBetween(20_000, 40_000);
    }

    private static String outcome(ToLongFunction<String> parser, String text) {
        try {
            return Long.toString(parser.applyAsLong(text));
        } catch (DateTimeParseException e) {
            return "";
        }
    }
}
