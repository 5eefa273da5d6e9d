package harborwatch.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.asterix.RadarBlocks;
import harborwatch.feeds.decode.Site;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

final class CaptureDecoderTest {
    private static final long MIDNIGHT = 1_600_041_600_000L;
    private static final HexFormat HEX = HexFormat.of();

    private final RadarBlocks radar = new RadarBlocks(1, new Site(43.5, 16.4, 0));

    @Test
    void packetsDateTheirReportsAndEachFlowHasItsOwnFormat() {
        String sentence = AisSentences.sentences(AisSentences.position(1, MIDNIGHT, 43, 16, 0, 0), 'A', 0);
        Heard heard = Heard.in(
                pcapngStart(),
                packet(8600, radar.northMarker(MIDNIGHT - 4_000, 4_000)),
                packet(8601, radar.plot(MIDNIGHT - 1_000, 43.5, 16.2, Double.NaN, 0)),
                packet(53, new byte[30]),
                packet(10110, sentence.getBytes(UTF_8)));

        assertThat(heard.times()).containsExactly(MIDNIGHT - 1_000, MIDNIGHT);
        assertThat(heard.rows.sensor).startsWith("radar-0-1", "ais");
        assertThat(heard.assumptions).isEmpty();
    }

    @Test
    void aCaptureThatWasCutOffKeepsWhatCameBefore() {
        byte[] plot = packet(8600, Heard.join(radar.northMarker(MIDNIGHT, 4_000), radar.plot(MIDNIGHT, 44, 16, 0, 1)));
        Heard heard = Heard.in(pcapngStart(), plot, Arrays.copyOf(plot, 50));

        assertThat(heard.rows.size()).isEqualTo(1);
        assertThat(heard.damage()).singleElement().asString().contains("cut short");
    }

    @Test
    void anUnknownFormatIsExplainedAndAnEmptyFileIsEmpty() {
        assertThatThrownBy(() -> Heard.in("Dear harbor master,\n")).hasMessageContainingAll("--format", "ais, csv");
        assertThat(Heard.in(" \n").rows.size()).isZero();
    }

    /** Little-endian, with one Ethernet interface that counts nanoseconds. */
    private static byte[] pcapngStart() {
        return HEX.parseHex("0a0d0d0a1c0000004d3c2b1a01000000ffffffffffffffff1c000000"
                + "010000002000000001000000ffff0000090001000900000000000000" + "20000000");
    }

    /** UDP over IPv6 in a VLAN, a second after midnight. */
    private static byte[] packet(int port, byte[] payload) {
        int captured = 18 + 40 + 8 + payload.length;
        int length = 32 + (captured + 3) / 4 * 4;
        long nanos = (MIDNIGHT + 1_000) * 1_000_000;
        var block = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        block.putInt(6).putInt(length).putInt(0).putInt((int) (nanos >> 32)).putInt((int) nanos);
        block.putInt(captured).putInt(captured).putInt(length - 4, length).order(ByteOrder.BIG_ENDIAN);
        block.put(new byte[12])
                .put(HEX.parseHex("8100000586dd" + "6000000000001140"))
                .put(new byte[32]);
        return block.putInt(port)
                .putInt((8 + payload.length) << 16)
                .put(payload)
                .array();
    }
}
