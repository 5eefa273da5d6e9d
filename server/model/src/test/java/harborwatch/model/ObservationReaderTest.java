package harborwatch.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ObservationReaderTest {
    private static final List<String> LINES = List.of(
            "{\"sensor\":\"radar-07\",\"seq\":9007199254740992,\"time\":1799100903120,\"lat\":-39.1041234,\"lon\":180.0,"
                    + "\"err_m\":38.5,\"err_minor_m\":9,\"err_axis_deg\":-0.0,\"scan\":0}",
            "{\"sensor\": \"ais\", \"seq\": 12, \"time\": \"2027-01-04T22:15:03.120Z\", \"lat\": 0.30000000000000004,"
                    + " \"lon\": 23.123456789012345, \"kind\": \"vessel\", \"identity\": \"mmsi:237000001\","
                    + " \"alt_m\": null, \"heading_deg\": 7, \"signal_age_ms\": 900, \"nav_status\": \"moored\"} \r",
            "{\"identity\":\"uas:{x}\",\"lon\":-1,\"lat\":12345678e-7,\"time\":12345678,\"seq\":0,\"sensor\":\"d\"}",
            "{ \"sensor\" : \"\316\261-a-name-that-is-longer-than-two-words\", \"rcs\": -3.25, \"ok\": true, \"no\": false,"
                    + " \"note\": \"x\", \"seq\": 7, \"time\": 1799100903120.4, \"lat\": 1, \"lon\": -2 }");
    private static final String STRAYS = "0123456789.-+eE\"\\,:{}[] \tnul/\0\177\200\377";

    private final Random random = new Random(25);
    private final ObservationReader reader = new ObservationReader();

    @Test
    void usualLinesArePlain() {
        assertThat(agreesIfPlain(LINES.get(0))).isTrue();
        assertThat(agreesIfPlain(LINES.get(1))).isTrue();
        assertThat(agreesIfPlain(LINES.get(3))).isTrue();
    }

    @Test
    void aLineThatGivesItsIdTwiceIsRefused() {
        byte[] line = "{'sensor':'a','seq':1,'time':12345678,'lat':1,'lon':1,'seq':2}"
                .replace('\'', '"')
                .getBytes(ISO_8859_1);

        assertThatThrownBy(() -> reader.read(line, 0, line.length, new Observations()))
                .hasMessage("seq is given twice");
    }

    @Test
    void whateverIsReadAsPlainIsReadAsTheFullParserReadsIt() {
        int plain = 0;
        for (int i = 0; i < 200_000; i++) {
            var line = new StringBuilder(LINES.get(random.nextInt(LINES.size())));
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                int at = random.nextInt(line.length());
                String stray = String.valueOf(STRAYS.charAt(random.nextInt(STRAYS.length())));
                line.replace(at, at + random.nextInt(3), stray.repeat(random.nextInt(20) == 0 ? 9 : random.nextInt(2)));
            }
            plain += agreesIfPlain(line.toString()) ? 1 : 0;
        }
        assertThat(plain).isGreaterThan(5_000);
    }

    private boolean agreesIfPlain(String line) {
        byte[] bytes = ("1\"" + line + "9\"}".repeat(random.nextInt(12))).getBytes(ISO_8859_1);
        if (!reader.scanPlain(bytes, 2, 2 + line.length())) {
            return false;
        }
        var quick = new Observations();
        String refusal = addScanned(quick);
        reader.scanAny(bytes, 2, 2 + line.length());
        var full = new Observations();
        assertThat(addScanned(full)).as(line).isEqualTo(refusal);
        assertThat(encoded(quick)).as(line).isEqualTo(encoded(full));
        assertThat(quick.size()).isEqualTo(refusal.isEmpty() ? 1 : 0);
        return refusal.isEmpty();
    }

    /** Returns the refusal, if any. */
    private String addScanned(Observations batch) {
        try {
            reader.addScanned(batch);
            return "";
        } catch (FormatException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private static byte[] encoded(Observations batch) {
        var out = new ByteWriter();
        ObservationCodec.write(out, batch);
        return out.toBytes();
    }
}
