package harborwatch.feeds.drone;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.feeds.Heard.join;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.model.Emergency;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RemoteIdTest {
    /** In an emergency, 1.5 s into the hour, at 71.25 m/s on a course of 270. */
    private static final byte[] LOCATION = ByteBuffer.allocate(25)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(new byte[] {0x12, 0x33, 90, 10, 0})
            .putInt(-339_500_000)
            .putInt(1_511_800_000)
            .putShort(15, (short) 2241)
            .put(19, (byte) 9)
            .putShort(21, (short) 15)
            .array();

    /** Each header has %s for the transmitter's address. */
    @ParameterizedTest
    @CsvSource({
        "105, 80000000ffffffffffff %s 0000000000000000 dd1efa0bbc0d00",
        "127, 000009000200000010 d0000000516f9a010000 %s 0409506f9a13 8869199d92090100101a00",
        "251, d6be898e 0225 %s 1e16faff0d00",
        "256, 0000000000000000 008c d6be898e 00 07280909 %s 0000 1e16faff0d00",
        "272, 030000030000020a 01 0000000000000000 d6be898e 0225 %s 1e16faff0d00",
        "201, 00000001 043e2b02010301 %s 1f1e16faff0d00"
    })
    void broadcastsAreFoundInCapturesAndJoinedByTransmitter(int linkType, String header) {
        byte[] first = hex(header.formatted("0a0000000001"));
        byte[] second = hex(header.formatted("0a0000000002"));
        Heard heard = capture(
                linkType,
                join(first, basicId(0x12, "SN1")),
                join(second, basicId(0x12, "SN2")),
                join(first, LOCATION),
                join(second, LOCATION));

        assertThat(heard.identities()).containsExactly("uas:SN1", "uas:SN2");
        assertThat(heard.times()).containsOnly(NOON + 1_500);
        assertThat(heard.emergencies()).containsOnly(Emergency.DISTRESS);
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(-33.95, 151.18);
        assertThat(List.of(heard.rows.speedMps[0], heard.rows.courseDeg[0], heard.rows.altM[0], heard.rows.errM[0]))
                .containsExactly(71.25f, 270f, 120.5f, 12f);
    }

    @Test
    void aPacketThatFailedItsChecksumGivesNothing() {
        Heard heard = capture(127, join(hex("000009000200000050" + "00".repeat(16) + "fa0bbc0d00"), LOCATION));

        assertThat(heard.rows.size()).isZero();
        assertThat(heard.damage()).hasSize(1);
    }

    @Test
    void packsStandAloneAndTheSerialNumberIsPreferred() {
        Heard heard = Heard.in(
                join(hex("f21903"), LOCATION, basicId(0x22, "REG1"), basicId(0x12, "SN1")),
                join(hex("f21902"), basicId(0x1e, "CRANE"), LOCATION),
                join(hex("f21902"), basicId(0x22, "REG2"), LOCATION));

        assertThat(heard.identities()).containsExactly("uas:SN1", "uas:REG2");
        assertThat(heard.assumptions).singleElement().asString().contains("--date");
    }

    @Test
    void aDroneThatHasLostItsFixIsMarkedWhereItWasLast() {
        byte[] calm = LOCATION.clone();
        calm[1] = 0x23;
        byte[] lost = LOCATION.clone();
        Arrays.fill(lost, 5, 13, (byte) 0);
        Heard heard = Heard.in(
                join(hex("f21902"), basicId(0x12, "SN1"), calm), join(hex("f21902"), basicId(0x12, "SN1"), lost));

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE, Emergency.DISTRESS);
        assertThat(heard.lat(1)).isEqualTo(heard.lat(0));
    }

    private static byte[] basicId(int types, String id) {
        return ByteBuffer.allocate(25)
                .put((byte) 2)
                .put((byte) types)
                .put(id.getBytes(US_ASCII))
                .array();
    }

    private static Heard capture(int linkType, byte[]... packets) {
        ByteBuffer file = ByteBuffer.allocate(24 + 16 * packets.length + join(packets).length)
                .putInt(0xa1b2c3d4)
                .position(20)
                .putInt(linkType);
        for (byte[] packet : packets) {
            file.putInt((int) (NOON / 1000) + 2)
                    .putInt(0)
                    .putInt(packet.length)
                    .putInt(packet.length)
                    .put(packet);
        }
        return Heard.in(file.array());
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits.replace(" ", ""));
    }
}
