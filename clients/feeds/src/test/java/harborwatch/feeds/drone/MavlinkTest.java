package harborwatch.feeds.drone;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.feeds.Heard.join;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Datagrams;
import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Emergency;
import harborwatch.model.Outline;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MavlinkTest {
    private static final byte[] UNREAD = {(byte) 0xfe, 1, 0, 1, 1, 30, 9, 9, 9};

    private final Heard heard = new Heard();
    private final Decoding decoding = heard.decoding(DecodeOptions.NONE);
    private final Datagrams datagrams = new Datagrams(decoding, null, _ -> {});

    @Test
    void vehiclesOfOneNumberAreToldByTheirLinksUnlessTheyAreOneThatIsRelayed() throws IOException {
        send(1, 0, UNREAD, position(1, 1, 39.5));
        send(2, 10, position(1, 1, 39.6));
        send(3, 20, position(1, 1, 39.5));

        assertThat(heard.identities())
                .containsExactly("uas:mavlink-127.0.0.1:1-1", "uas:mavlink-127.0.0.1:2-1", "uas:mavlink-127.0.0.1:1-1");
        assertThat(heard.times()).containsExactly(NOON, NOON + 10, NOON + 20);
        assertThat(heard.damage()).isEmpty();
    }

    @Test
    void aBareStreamIsJoinedAnywhereAndDatedByItsOwnClock() {
        byte[] clock = frame(2, 1, 1, payload(12).putLong(NOON * 1000).putInt(4_000));
        Heard stream = Heard.in(new byte[] {7, (byte) 0xfe, 99}, clock, UNREAD, position(1, 1, 39.5));

        assertThat(stream.times()).containsExactly(NOON + 1_000);
    }

    @Test
    void aLiveStreamThatIsJoinedInMidFrameIsReadAtOnce() throws IOException {
        byte[] start = Heard.join(new byte[] {7, 8, 9}, heartbeat(1, 1, 2, 3, 4), position(1, 1, 39.5));
        var silence = new ByteArrayInputStream(new byte[0]) {
            @Override
            public synchronized int read(byte[] into, int from, int most) {
                decoding.flush();
                assertThat(heard.times()).containsExactly(NOON);
                return -1;
            }
        };
        decoding.setArrival(NOON);

        AnyFormat.decode(new SequenceInputStream(new ByteArrayInputStream(start), silence), null, decoding, _ -> {});
    }

    @Test
    void groundStationsAreNotShownAndHideNoVehicleOfTheirNumber() throws IOException {
        send(1, 0, position(255, 0, 39.1), position(9, 190, 39.2));
        send(1, 0, heartbeat(7, 1, 6, 8, 4), position(7, 1, 39.3), heartbeat(8, 1, 5, 3, 4), position(8, 1, 39.4));
        send(1, 0, heartbeat(1, 1, 2, 3, 4), heartbeat(1, 25, 6, 8, 4), position(1, 25, 39.6), position(1, 1, 39.5));

        assertThat(heard.identities()).hasSize(1);
        assertThat(heard.lat(0)).isEqualTo(39.5);
    }

    @ParameterizedTest
    @CsvSource({"5, NONE", "6, DISTRESS", "8, DISTRESS"})
    void aStateMayBeDistress(int state, Emergency emergency) throws IOException {
        send(1, 0, heartbeat(1, 1, 2, 3, state), heartbeat(1, 100, 30, 8, 4), position(1, 1, 39.5));

        assertThat(heard.emergencies()).containsExactly(emergency);
    }

    @Test
    void rawFixesAndSatelliteReportsServeWhereNothingBetterComes() throws IOException {
        byte[] raw = frame(24, 1, 1, payload(30).putInt(8, 395_000_000).put(28, (byte) 3));
        for (int second = 0; second < 5; second++) {
            send(1, second * 1000L, raw);
            send(2, second * 1000L, raw, position(1, 1, 40));
        }
        send(3, 0, frame(235, 1, 1, payload(42).putInt(4, 410_000_000)));

        assertThat(heard.rows.size()).isEqualTo(2 + 5 + 1);
    }

    @Test
    void trafficThatAVehicleHearsKeepsItsOwnIdentityAndDistress() throws IOException {
        ByteBuffer aircraft = payload(38).putInt(0x4ca001).putInt(395_000_000);
        ByteBuffer ship = payload(58).putInt(970_000_001).putInt(395_000_000).putShort(18, (short) 9);
        send(
                1,
                0,
                frame(
                        246,
                        1,
                        1,
                        aircraft.putShort(22, (short) 33)
                                .putShort(24, (short) 7700)
                                .put(37, (byte) 2)),
                frame(301, 1, 1, ship.putShort(24, (short) 64).put(27, (byte) 14)));

        assertThat(heard.identities()).containsExactly("icao:4ca001", "mmsi:970000001");
        assertThat(heard.emergencies()).containsExactly(Emergency.SQUAWK_7700, Emergency.SART);
        assertThat(heard.times()).containsExactly(NOON - 2_000, NOON);
        assertThat(heard.rows.outline[1]).isEqualTo(Outline.of(9, 0, 0, 0));
    }

    @Test
    void aRemoteIdReceiverReportsEachDroneThatItHears() throws IOException {
        send(1, 2_000, basicId(7, "SN7"), basicId(8, "SN8"), location(8, 3), location(7, 2));

        assertThat(heard.identities()).containsExactly("uas:SN8", "uas:SN7");
        assertThat(heard.emergencies()).containsExactly(Emergency.DISTRESS, Emergency.NONE);
        assertThat(heard.times()).containsOnly(NOON + 1_500);
        assertThat(List.of(heard.rows.altM[0], heard.rows.speedMps[0], heard.rows.courseDeg[0]))
                .containsExactly(80f, 12.5f, Float.NaN);
    }

    @Test
    void aVehiclesOwnRemoteIdIsNoSecondDrone() throws IOException {
        send(1, 0, position(1, 1, 39.5), basicId(0, "SN1"), location(0, 3), position(1, 1, 39.5));

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE, Emergency.DISTRESS, Emergency.DISTRESS);
        assertThat(Set.copyOf(heard.identities())).hasSize(1);
    }

    @Test
    void noCalmWordFromAnotherSourceHidesAnEmergency() throws IOException {
        byte[] camera = heartbeat(1, 100, 30, 0, 4);
        byte[] airborne = frame(340, 1, 1, payload(70).put(68, (byte) 3));
        send(1, 0, position(1, 1, 39.5), heartbeat(1, 1, 2, 12, 6), camera, airborne, position(1, 1, 39.6));
        send(2, 0, position(1, 1, 38.5), location(0, 3), heartbeat(1, 1, 2, 12, 5), airborne, position(1, 1, 38.6));

        assertThat(heard.emergencies())
                .containsExactly(
                        Emergency.NONE,
                        Emergency.DISTRESS,
                        Emergency.DISTRESS,
                        Emergency.NONE,
                        Emergency.DISTRESS,
                        Emergency.DISTRESS);
    }

    @Test
    void aFrameMaySpanDatagrams() throws IOException {
        byte[] stream = join(IntStream.range(0, 40)
                .mapToObj(step -> position(1, 1, 39 + step * 0.01))
                .toArray(byte[][]::new));
        for (int at = 0; at < stream.length; at += 64) {
            send(1, at, Arrays.copyOfRange(stream, at, Math.min(stream.length, at + 64)));
        }

        assertThat(heard.rows.size()).isEqualTo(40);
        assertThat(heard.damage()).isEmpty();
    }

    @Test
    void anyPayloadIsAccountedFor() throws IOException {
        var random = new SplittableRandom(33);
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] fields = new byte[random.nextInt(256)];
            random.nextBytes(fields);
            MavlinkMessage message = MavlinkMessage.values()[random.nextInt(MavlinkMessage.values().length)];
            send(1, trial, frame(message.id, random.nextInt(256), 1, ByteBuffer.wrap(fields)));
        }

        int skipped = Arrays.stream(Skip.Cause.values())
                .mapToInt(cause -> heard.skipped(cause).size())
                .sum();
        assertThat(heard.rows.size() + skipped).isGreaterThanOrEqualTo(20_000);
    }

    private void send(int port, long afterNoonMs, byte[]... frames) throws IOException {
        byte[] datagram = join(frames);
        var sender = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        decoding.setArrival(NOON + afterNoonMs);
        datagrams.decode(port, () -> sender, datagram, 0, datagram.length, () -> "");
        decoding.flush();
    }

    private static byte[] basicId(int transmitter, String serial) {
        return frame(
                12_900,
                1,
                1,
                payload(44).put(2, (byte) transmitter).put(22, (byte) 1).put(24, serial.getBytes(US_ASCII)));
    }

    private static byte[] location(int transmitter, int status) {
        ByteBuffer fields = payload(59)
                .putInt(395_000_000)
                .putInt(1)
                .putFloat(80)
                .putFloat(-1000)
                .putFloat(0)
                .putFloat(1.5f);
        fields.putShort((short) 36_100).putShort((short) 1250);
        return frame(12_901, 1, 1, fields.put(32, (byte) transmitter).put(52, (byte) status));
    }

    private static byte[] heartbeat(int system, int component, int type, int autopilot, int state) {
        return frame(0, system, component, payload(9).put(4, new byte[] {(byte) type, (byte) autopilot, 0, (byte) state
        }));
    }

    private static byte[] position(int system, int component, double lat) {
        return frame(33, system, component, payload(28).putInt(5_000).putInt((int) (lat * 1e7)));
    }

    private static ByteBuffer payload(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }

    @SuppressWarnings("ByteBufferBackingArray") // They all wrap a whole array.
    private static byte[] frame(int message, int system, int component, ByteBuffer fields) {
        ByteBuffer frame = payload(12 + fields.limit())
                .put(new byte[] {(byte) 0xfd, (byte) fields.limit(), 0, 0, 0, (byte) system, (byte) component})
                .putShort((short) message)
                .put((byte) 0)
                .put(fields.array());
        return frame.putShort((short) MavlinkDecoder.checksum(message, frame.array(), 1, frame.position()))
                .array();
    }
}
