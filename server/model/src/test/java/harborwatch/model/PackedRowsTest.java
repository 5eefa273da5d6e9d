package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
    private final Random random = new Random(19);

    @Test
    void rowsOfAnyValuesComeBackExactlyOnceTheirFloatsAreRounded() {
        var rows = new TrackRows();
        for (int i = 0; i < 2_000; i++) {
            int row = rows.add(random.nextLong() >>> random.nextInt(64));
            rows.setHead(
                    row,
                    random.nextLong(1L << 40),
                    Status.of(random.nextInt(4)),
                    Kind.of(random.nextInt(4)),
                    random.nextInt(256));
            rows.setPosition(row, random.nextLong(1L << 48), random.nextInt(), random.nextInt(), rounded(), rounded());
            rows.setVelocity(row, rounded(), rounded());
            rows.setCondition(row, (char) (random.nextInt(2) * random.nextInt()));
            String text = random.nextBoolean() ? "uas:Δ" + i : null;
            rows.setIdentity(row, text == null ? random.nextInt(2) * Identity.mmsi(i) : Identity.keyOf(text), text);
            rows.setMergedInto(row, random.nextInt(2) * random.nextLong());
            if (random.nextInt(4) == 0) {
                rows.setRemoval(row, random.nextLong(), random.nextBoolean());
                rows.setSentIdentity(row, random.nextLong());
                rows.setOnlyCalled(row, random.nextBoolean());
            }
            rows.setTrackerState(row, new ByteWriter().putBytes(ByteBuffer.wrap(anyBytes())));
            if (random.nextBoolean()) {
                rows.setNotes(row, anyBytes());
            }
        }

        assertThat(plain(repacked(rows))).isEqualTo(plain(rows));
        assertThat(plain(TrackRows.readWhole(new ByteReader(plain(rows))))).isEqualTo(plain(rows));
    }

    @Test
    void aRowThatIsPackedAgainOnItsWayToAnotherShardStaysTheSame() {
        var rows = new TrackRows();
        for (int i = 0; i < 2_000; i++) {
            rows.setVelocity(rows.add(i), random.nextFloat(-300, 300), Float.intBitsToFloat(random.nextInt()));
        }
        TrackRows once = repacked(rows);

        assertThat(plain(repacked(once))).isEqualTo(plain(once));
        for (int row = 0; row < rows.size(); row++) {
            assertThat(Math.abs(once.eastMps(row) - rows.eastMps(row))).isLessThan(0.004f);
        }
    }

    @Test
    void anEarlierReleasesRowsAreNotRounded() {
        var rows = new TrackRows();
        for (int i = 0; i < 200; i++) {
            rows.setVelocity(rows.add(i), random.nextFloat(-300, 300), i % 3 == 0 ? Float.NaN : random.nextFloat());
        }

        assertThat(plain(PackedRows.unrounded(rows).unpacked())).isEqualTo(plain(rows));
    }

    @Test
    void aTableKeepsTheLastTrackerStateOfATrack() {
        var changes = new TrackRows();
        changes.setTrackerState(changes.add(7), new ByteWriter().putByte(99));
        changes.setNotes(0, new byte[] {5});
        changes.setHead(changes.add(7), 2, Status.LIVE, Kind.VESSEL, 0);
        var table = new TrackTable();
        table.apply(repacked(changes));

        assertThat(table.rows().version(0)).isEqualTo(2);
        assertThat(table.rows().trackerState(0).getRest()).containsExactly(99);
        assertThat(table.rows().notes(0)).containsExactly(5);
    }

    private byte[] anyBytes() {
        byte[] bytes = new byte[random.nextInt(2) * random.nextInt(400)];
        random.nextBytes(bytes);
        return bytes;
    }

    private float rounded() {
        return random.nextInt(5) == 0 ? Float.NaN : (random.nextInt() >> random.nextInt(8, 32)) / 128f;
    }

    private static TrackRows repacked(TrackRows rows) {
        var out = new ByteWriter();
        PackedRows.write(out, rows);
        return PackedRows.read(new ByteReader(out.view()));
    }

    private static byte[] plain(TrackRows rows) {
        var out = new ByteWriter();
        rows.writeWhole(out);
        return out.toBytes();
    }
}
