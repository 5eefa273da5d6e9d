package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObservationLinesTest {
    private static final String PLAIN = "{\"sensor\":\"r\",\"seq\":1,\"time\":1799100903120,\"lat\":39.1,\"lon\":23.2}";
    private static final String FULL = """
            {"sensor":"räd \\"7\\"","seq":9007199254740992,"time":1799100903120,"lat":-39.1041234,"lon":180.0,\
            "err_m":38.5,"err_minor_m":9.0,"err_axis_deg":112.0,"alt_m":-3.0,"err_alt_m":20.0,"speed_mps":6.1,\
            "course_deg":201.0,"scan":0,"kind":"drone","identity":"uas:<b>"}
            """;

    private final Observations batch = new Observations();
    private final List<String> events = new ArrayList<>();
    private final ObservationLines.Listener listener = new ObservationLines.Listener() {
        @Override
        public void onObservation(int line) {
            events.add(line + " ok");
        }

        @Override
        public void onInvalid(int line, String sensor, String detail) {
            events.add(line + " " + detail);
        }
    };
    private final ObservationLines lines = new ObservationLines(batch, listener, new UnknownKeys());

    @Test
    void writesWhatItRead() {
        read(FULL + PLAIN);
        assertThat(written()).isEqualTo(FULL + PLAIN + "\n");
    }

    @Test
    void numbersLinesAsAnEditorDoes() {
        read("\uFEFF" + PLAIN + "\r\n\r\n  \n" + "x".repeat(20_000) + "\n{\n" + PLAIN);
        assertThat(events)
                .containsExactly(
                        "1 ok",
                        "4 the line has 20000 bytes; the limit is 16384",
                        "5 the line ends in the middle of its JSON; each observation must be on one line",
                        "6 ok");
        assertThat(batch.size()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"time\":\"2027-01-04T22:15:03.120Z\"",
                "\"time\":\"2027-01-05t00:15:03.120456789012+02:00\"",
                "\"time\":\"2027-01-04 22:15:03.12z\"",
                "\"time\":1799100903120.4",
                "\"seq\":1.0",
                "\"alt_m\":null,\"bearing_deg\":null,\"identity\":\"\",\"kind\":\"Unknown\"",
                "\"extra\":{\"lat\":[95,{\"seq\":-1}]}",
                "\"err_minor_m\":3"
            })
    void readsOtherSpellingsAsThePlainLine(String fields) {
        read(with(fields));
        assertThat(written()).isEqualTo(PLAIN + "\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "lat":91 | lat 91 is outside -90..90
            "lon":-1e999 | lon -Infinity is outside -180..180
            "lat":"39.1" | lat must be a number, not the string "39.1"
            "seq":-1 | seq -1 is outside 0..9007199254740992
            "seq":9007199254740993 | seq 9007199254740993 is outside
            "seq":99999999999999999999999 | seq must be a whole number
            "seq":1.5 | seq must be a whole number from 0 to 2^53, not 1.5
            "time":"2027-01-04T22:15:03" | time must be milliseconds since 1970, or RFC 3339
            "time":{} | not an object
            "time":1e30 | is outside 0..
            "sensor":7 | sensor must be a string, not 7
            "sensor":"" | sensor has 0 characters
            "sensor":"a\\ud800" | sensor holds U+D800
            "identity":"a\\u0000" | identity holds U+0000
            "err_m":-0.5 | err_m -0.5 is outside
            "speed_mps":1e39 | speed_mps Infinity is outside
            "kind":"whale" | kind must be vessel, aircraft or drone, not the string "whale"
            "lat":NaN | lat must be a number, not NaN
            "time":NaN | time must be a number, not NaN
            "seq":Infinity | seq must be a whole number
            "lat":1.2.3 | not valid JSON
            "bearing_deg":71.5,"err_deg":91 | err_deg 91 is outside 0..90
            "bearing_deg":361 | bearing_deg 361 is outside
            "bearing_deg":71.5,"emergency":"sart" | a bearing does not place a call
            "bearing_deg":"71","note":1 | bearing_deg must be a number
            "scan":-1 | scan -1 is outside
            "x":1}{"y":2 | more follows the object
            """)
    void saysWhatIsWrongAndKeepsTheNextLine(String fields, String detail) {
        read(with(fields) + "\n" + PLAIN);
        assertThat(events.getFirst()).startsWith("1 ").contains(detail);
        assertThat(written()).isEqualTo(PLAIN + "\n");
    }

    @Test
    void aPlainLineHasTheSameLimitAndTheSameUnknownKeysAsAnyOther() {
        var unknown = new UnknownKeys();
        var manyKeys = new StringBuilder();
        for (int key = 0; key < 100; key++) {
            manyKeys.append(with("\"key" + key + "\":1")).append('\n');
        }
        String tooLong = PLAIN.replace("}", " ".repeat(20_000) + "}");

        new ObservationLines(batch, listener, unknown).readAll((manyKeys + tooLong + "\n" + PLAIN).getBytes(UTF_8));

        assertThat(batch.size()).isEqualTo(101);
        assertThat(events.get(100)).isEqualTo("101 the line has " + tooLong.length() + " bytes; the limit is 16384");
        assertThat(unknown.list()).startsWith("key0", "key1");
    }

    @Test
    void namesAMissingFieldAndAnArray() {
        read(PLAIN.replace("\"lat\"", "\"latitude\"") + "\n[" + PLAIN + "]");
        assertThat(events)
                .containsExactly(
                        "1 lat is missing", "2 the line holds a JSON array; send JSON Lines, one object a line");
    }

    @Test
    void aDamagedLineIsRefusedOrValidAndNeverCostsAnother() {
        var random = new Random(1);
        for (int round = 0; round < 30_000; round++) {
            byte[] line = FULL.strip().getBytes(UTF_8);
            for (int damage = random.nextInt(3); damage >= 0; damage--) {
                byte value = random.nextBoolean() ? line[random.nextInt(line.length)] : (byte) random.nextInt();
                line[random.nextInt(line.length)] = value == '\n' ? 0 : value;
            }
            batch.clear();
            events.clear();
            lines.readAll(Bytes.concat(line, ("\n" + PLAIN + "\n").getBytes(UTF_8)));
            assertThat(events).hasSize(2);
            assertThat(written()).endsWith(PLAIN + "\n").doesNotContain("NaN", "Infinity");
        }
    }

    private static String with(String fields) {
        // These two may not be given twice.
        String rest = fields.startsWith("\"seq\":")
                ? PLAIN.replace("\"seq\":1,", "")
                : fields.startsWith("\"sensor\":") ? PLAIN.replace("\"sensor\":\"r\",", "") : PLAIN;
        return rest.replace("}", "," + fields + "}");
    }

    private void read(String text) {
        lines.readAll(text.getBytes(UTF_8));
    }

    private String written() {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(batch, out);
        return out.toString(UTF_8);
    }
}
