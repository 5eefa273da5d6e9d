package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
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
    void numbersAndIdsAreSpelledAsTheLibrarySpellsThem() {
        var random = new Random(6);
        var out = new JsonBytes();
        for (int i = 0; i < 200_000; i++) {
            long value = i < 57 ? Math.powExact(10L, i / 3) + i % 3 - 1 : random.nextLong() >> random.nextInt(1, 64);
            int decimals = 1 + i % 7;
            int mmsi = (int) Math.abs(value % 1_000_000_000);
            out.putNumber(value).put(' ').putFixed(value, decimals).putId(value);
            out.extendTo(JsonBytes.putNineDigits(out.room(9), out.size(), mmsi));
            assertThat(new String(out.take(), UTF_8))
                    .isEqualTo(
                            "%d %s\"%x\"%09d",
                            value, BigDecimal.valueOf(value, decimals).toPlainString(), value, mmsi);
        }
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
    void theCompactFormSaysAllThatJsonDoesInUnderThirtyBytesAnUpdate() throws IOException {
        var random = new Random(1);
        rows.setVelocity(1, 0, 9);
        for (int i = 0; i < 1_000; i++) {
            int row = rows.add((1L << 50) + (random.nextLong(60_000) << 12));
            rows.setHead(
                    row,
                    random.nextInt(5_000),
                    Status.of(random.nextInt(2)),
                    Kind.of(random.nextInt(4)),
                    random.nextInt(40) < 4 ? 11 : 0);
            rows.setPosition(
                    row,
                    1799100903120L - random.nextInt(2_000),
                    390_000_000 + random.nextInt(1_000_000),
                    230_000_000 + random.nextInt(10_000_000),
                    random.nextInt(3_840) / 128f,
                    i % 10 == 0 ? random.nextInt(9_000) : Float.NaN);
            rows.setVelocity(row, random.nextInt(-1_152, 1_152) / 128f, random.nextInt(-1_152, 1_152) / 128f);
            String identity = i % 50 == 0 ? "uas:é" + i : i % 10 == 0 ? "icao:ffffff" : "mmsi:999999999";
            rows.setIdentity(row, Identity.keyOf(identity), i % 50 == 0 ? identity : null);
            rows.setCondition(
                    row,
                    i % 3 == 0
                            ? Condition.of(Emergency.values()[i % 4], NavStatus.values()[i % 5], i)
                            : Condition.NONE);
        }
        byte[] bytes = new UpdateFrame.Updates(5, 9, rows, lineage).toBytes(UpdateFrame.COMPACT);

        var read = (UpdateFrame.Updates) UpdateFrame.read(new ByteArrayInputStream(bytes));

        assertThat(json(read.tracks(), read.lineage())).isEqualTo(json(rows, lineage));
        assertThat(bytes.length).isLessThan(30 * rows.size());
    }

    @Test
    void rowsThatWereHeldBackNameTheEpochThatCommittedThem() throws IOException {
        var rows = new TrackRows();
        rows.setHead(rows.add(7), 1, Status.LIVE, Kind.VESSEL, 0);
        var out = new JsonBytes();
        UpdateJson.writeLines(out, rows, null, 5, 9, 8, Names.NONE);

        assertThat(out.take()).asString(UTF_8).endsWith("\"epoch\":9,\"committed_epoch\":8}\n");
        for (int version : new int[] {UpdateFrame.COMPACT, UpdateFrame.WITH_SOURCES}) {
            byte[] bytes = new UpdateFrame.Updates(5, 9, rows, new Lineage(), 8).toBytes(version);
            var read = (UpdateFrame.Updates) UpdateFrame.read(new ByteArrayInputStream(bytes));
            assertThat(new long[] {read.epoch(), read.committedEpoch(), Sources.seenMs(read.tracks(), 0)})
                    .containsExactly(9, 8, Sources.NEVER);
        }
    }

    @Test
    void whenATrackWasHeardAndSeenReachesRecordsAndBothStreams() {
        long timeMs = 1_800_000_000_750L;
        long[][] agesMs = {{0, 0}, {9_400, 700}, {-40_000, 3_000}, {129_000_000, 14_000_000}};
        var rows = new TrackRows();
        for (int row = 0; row < 200; row++) {
            rows.setHead(rows.add(row + 1), 1, Status.LIVE, Kind.VESSEL, 0);
            rows.setPosition(row, timeMs, 0, 0, 5, Float.NaN);
            rows.setSentIdentity(row, row % 7);
            if (row % 5 < agesMs.length) {
                Sources.set(rows, row, timeMs - agesMs[row % 5][0], timeMs - agesMs[row % 5][1], row % 5 == 2);
            }
        }
        Sources.set(rows, 8, timeMs - 140_000_000, timeMs - 17_000_000, false);
        var lineage = new Lineage();
        lineage.add(3, "radar", 7);
        var updates = new UpdateFrame.Updates(5, 9, rows, lineage);

        List<String> lines = json(rows, lineage).lines().toList();

        assertThat(lines.get(1)).contains("\"heard\":1799999991000,\"seen\":1800000000000,\"shard");
        assertThat(lines.get(2)).contains("\"heard\":1800000040000,\"seen\":1799999997000,\"parted\":true");
        assertThat(lines.get(3)).contains("\"heard\":1799871000000,\"seen\":1799986000000");
        assertThat(lines.get(4) + lines.get(8)).doesNotContain("heard", "seen");
        assertThat(json(PackedRows.of(rows).unpacked(), lineage)).isEqualTo(json(rows, lineage));
        assertThat(json(decode(updates, UpdateFrame.WITH_SOURCES), lineage)).isEqualTo(json(rows, lineage));
        assertThat(json(decode(updates, UpdateFrame.COMPACT), lineage)).doesNotContain("heard");
    }

    private static TrackRows decode(UpdateFrame.Updates updates, int version) {
        byte[] bytes = updates.toBytes(version);
        return ((UpdateFrame.Updates) UpdateFrame.decode(ByteBuffer.wrap(bytes, 4, bytes.length - 4))).tracks();
    }

    @Test
    void coursesAgreeWithTheLibrarys() {
        var random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            double east = random.nextInt(3) == 0 ? random.nextInt(-1, 2) : random.nextGaussian();
            double north = random.nextInt(3) == 0 ? random.nextInt(-1, 2) : random.nextGaussian();

            assertThat(Degrees.course(east, north)).isCloseTo(Math.toDegrees(Math.atan2(east, north)), within(0.001));
        }
    }

    private static String json(TrackRows tracks, Lineage applied) {
        var out = new JsonBytes();
        UpdateJson.writeLines(out, tracks, applied, 5, 9, _ -> null);
        return new String(out.take(), UTF_8);
    }

    @Test
    void aBinaryFrameIsReadBackWholeOrNotAtAll() throws IOException {
        byte[] bytes = new UpdateFrame.Updates(5, 9, rows, lineage).toBytes(UpdateFrame.FIXED_ROWS);
        var cutShort = new ByteArrayInputStream(Arrays.copyOf(bytes, bytes.length - 1));

        var read = (UpdateFrame.Updates) UpdateFrame.read(new ByteArrayInputStream(bytes));

        assertThat(read.tracks().version(0)).isEqualTo(412);
        assertThat(read.toBytes(UpdateFrame.FIXED_ROWS)).isEqualTo(bytes);
        assertThatThrownBy(() -> UpdateFrame.read(cutShort)).isInstanceOf(EOFException.class);
    }

    @Test
    void theDefaultBinaryFormCarriesDistressWhereOlderReadersIgnoreIt() throws IOException {
        char sart = Condition.with(Condition.NONE, Emergency.SART);
        rows.setCondition(0, sart);
        byte[] bytes = new UpdateFrame.Updates(5, 9, rows, lineage).toBytes(UpdateFrame.FIXED_ROWS);
        ByteBuffer row = ByteBuffer.wrap(bytes).slice(9, 88).order(ByteOrder.LITTLE_ENDIAN);

        var read = (UpdateFrame.Updates) UpdateFrame.read(new ByteArrayInputStream(bytes));

        assertThat(row.get(8)).isEqualTo((byte) (TrackRows.FLAG_COASTING | 4));
        assertThat(row.getLong(16)).isEqualTo(1799100903120L);
        assertThat(List.of(row.getInt(24), row.getInt(28))).containsExactly(-232, 391041100);
        assertThat(List.of(row.getFloat(32), row.getFloat(36), row.getFloat(44)))
                .containsExactly(-4f, -3f, 4.2f);
        assertThat(row.getChar(64)).isEqualTo(sart);
        assertThat(json(read.tracks(), read.lineage())).isEqualTo(json(rows, lineage));
    }
}
