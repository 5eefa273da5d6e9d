package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UpdateFormatsTest {
    private final TrackRows rows = new TrackRows();
    private final Lineage lineage = new Lineage();

    UpdateFormatsTest() {
        int live = rows.add(0x7f3a01c2);
        rows.setHead(live, 412, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_COASTING);
        rows.setPosition(live, 1799100903120L, 391041100, -232, 4.2f, Float.NaN);
        rows.setVelocity(live, -3, -4);
        rows.setIdentity(live, Identity.mmsi(240000123), null);
        int merged = rows.add(0);
        rows.setHead(merged, 1, Status.MERGED, Kind.UNKNOWN, 0);
        rows.setPosition(merged, 5, -900000000, 1800000000, 0, -12.5f);
        rows.setVelocity(merged, -0.0001f, 9);
        rows.setMergedInto(merged, -1);
        lineage.add(live, "radar-07", 88121);
        lineage.add(live, "ais \"3\"", 4410);
        lineage.add(live, "radar-07", 88125);
    }

    @Test
    void writesUpdatesAsTheInterfaceSpellsThem() {
        var out = new JsonBytes();

        UpdateJson.writeLines(out, rows, lineage, 5, 9, _ -> new Name("", "Ἀργώ\n\\", null));

        assertThat(new String(out.take(), UTF_8)).isEqualTo("""
                {"track":"7f3a01c2","version":412,"status":"live","time":1799100903120,"lat":39.1041100,\
                "lon":-0.0000232,"speed_mps":5.00,"course_deg":216.9,"err_m":4.2,"kind":"vessel",\
                "identity":"mmsi:240000123","name":"Ἀργώ\\n\\\\","coasting":true,"shard":5,"epoch":9,\
                "applied":{"radar-07":[88121,88125],"ais \\"3\\"":[4410]}}
                {"track":"0","version":1,"status":"merged","into":"ffffffffffffffff","time":5,"lat":-90.0000000,\
                "lon":180.0000000,"alt_m":-12.5,"speed_mps":9.00,"course_deg":0.0,"err_m":0.0,"shard":5,"epoch":9,\
                "applied":{}}
                """);
    }

    @Test
    void anUnconfirmedTrackSaysSo() {
        rows.setHead(0, 412, Status.TENTATIVE, Kind.VESSEL, TrackRows.FLAG_UNCONFIRMED);
        var out = new JsonBytes();

        UpdateJson.writeLines(out, rows, null, 5, 9, _ -> null);

        assertThat(new String(out.take(), UTF_8)).containsOnlyOnce("\"status\":\"tentative\",\"unconfirmed\":true,");
    }

    @Test
    void numbersAndIdsAgreeWithTheLibrarys() {
        var random = new Random(1);
        var out = new JsonBytes();
        for (int i = 0; i < 10_000; i++) {
            long value = random.nextLong() >> random.nextInt(1, Long.SIZE);
            int decimals = random.nextInt(1, 8);

            assertThat(new String(out.putFixed(value, decimals).putId(value).take(), UTF_8))
                    .isEqualTo(
                            BigDecimal.valueOf(value, decimals).toPlainString() + '"' + TrackRows.idText(value) + '"');
        }
    }

    @Test
    void aBinaryFrameIsReadBackWholeOrNotAtAll() throws IOException {
        byte[] bytes = new UpdateFrame.Updates(5, 9, rows, lineage).toBytes();
        var cutShort = new ByteArrayInputStream(Arrays.copyOf(bytes, bytes.length - 1));

        var read = (UpdateFrame.Updates) UpdateFrame.read(new ByteArrayInputStream(bytes));

        assertThat(read.tracks().version(0)).isEqualTo(412);
        assertThat(read.toBytes()).isEqualTo(bytes);
        assertThatThrownBy(() -> UpdateFrame.read(cutShort)).isInstanceOf(EOFException.class);
    }
}
