package harborwatch.feeds;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.feeds.ais.AisSentences.header;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.adsb.ModeSDecoder;
import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.drone.MavlinkDecoder;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Hull;
import harborwatch.model.Kind;
import harborwatch.model.NavStatus;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What sources say of their own reports: their times, their doubts, their errors and their distress. */
final class SourceQualityTest {
    private static final DecodeOptions AT_SITE =
            new DecodeOptions(null, null, null, null, Map.of(DecodeOptions.ANY_RADAR, new Site(-34, 151, 0)));
    private static final String SBS = "%s,3,1,1,4CA001,1,2024/03/15,12:00:00,,,,%s,,,52.0,4.0,,%s,,,,0%s\n";
    private static final String COT =
            "<event uid='b' type='a-u-S' time='2024-03-15T12:00:20Z' %s><point lat='%s' lon='1'/></event>";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1710504002123;N;%s", "1710504002123,NMEA0183,AIVDM,serial,\"%s\"",
                        "rx7 240000123 2024-03-15 12:00:02 ch A: %s",
                "1710504002123456 %s", "12:00:02 (serial) %s",
                        "%s ( MSG: 1, MMSI: 240000123, ppm: 1.0, timestamp: 20240315120002)"
            })
    void aLoggersTimeIsFoundAmongItsOtherFields(String wrapping) {
        assertThat(Heard.in(wrapping.formatted(fixAt(NOON).strip())).times()).containsExactly(NOON);
    }

    @Test
    void aBareLogIsDatedByOneBaseStationAlsoBeforeItsFirstReport() {
        Heard heard = Heard.in(fixAt(NOON - 40_000)
                + fixAt(NOON - 10_000)
                + baseStation(2_190_001, 2024, 0)
                + baseStation(2_190_002, 2004, 0)
                + fixAt(NOON + 5_000)
                + baseStation(2_190_001, 2024, 7)
                + fixAt(NOON + 425_000));

        assertThat(heard.times()).containsExactly(NOON - 40_000, NOON - 10_000, NOON + 5_000, NOON + 425_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GPRMC,120001.50,A,3900.0,N,02300.0,E,0,0,150324,,", "GNZDA,120001,15,03,2024,,"})
    void aBareLogIsDatedByItsSatelliteReceiver(String sentence) {
        assertThat(Heard.in("$" + AisSentences.withChecksum(sentence) + "\n" + fixAt(NOON))
                        .times())
                .containsExactly(NOON);
    }

    @Test
    void aBeaconIsInDistressUnlessItIsTested() {
        Heard heard = Heard.in(
                classA(970_010_001, 14) + classA(972_010_001, 14) + classA(974_010_001, 15) + classA(240_000_123, 5));

        assertThat(heard.emergencies())
                .containsExactly(Emergency.SART, Emergency.MAN_OVERBOARD, Emergency.NONE, Emergency.NONE);
        assertThat(Condition.navStatus(heard.rows.condition[2])).isEqualTo(NavStatus.BEACON_TEST);
        assertThat(heard.rows.condition[3]).isEqualTo(Condition.of(Emergency.NONE, NavStatus.MOORED, 271));
    }

    @Test
    void aTableGivesStatusAndHullAndNoFixedStations() {
        Heard heard = Heard.in("""
                MMSI,Time,Lat,Lon,SOG,Heading,Navigational status,Ship type,Length,Width
                992196001,2024-03-15 12:00,54,11,0,,,,,
                002190001,2024-03-15 12:00,54,11,0,,,,,
                002190002,2024-03-15 12:00,54,11,9,511,,,,
                219000001,2024-03-15 12:00,54,11,0,90,At anchor,Tanker,183,32
                """);

        assertThat(heard.identities()).containsExactly("mmsi:002190002", "mmsi:219000001");
        assertThat(heard.rows.condition)
                .startsWith(Condition.NONE, Condition.of(Emergency.NONE, NavStatus.AT_ANCHOR, 90));
        assertThat(heard.names.getFirst().hull()).isEqualTo(new Hull(80, 183, 32));
    }

    /** Each record is a source, a time, a position and the flags. */
    @ParameterizedTest
    @CsvSource({
        "30, f1014000, 20 0a004000 02, reflection",
        "30, f1014000, 20 0a004000 1b08, reflection",
        "30, f1014000, 20 0a004000 26, birds",
        "30, f10200, 20 0a004000 0140, reflection",
        "30, f000, 2140 0a004000, beyond 256",
        "3e, 990400, 0100000001000000 01010180, extrapolated",
        "3e, 990400, 0100000001000000 0101010104, reflection",
        "3e, 9901010200, 0100000001000000 04 10, simulated",
        "3e, 9901010200, 0100000001000000 04 08, simulated",
        "3e, 9901010200, 0100000001000000 04 04, simulated",
        "0a, 991000, 2000000010000000 10, extrapolated",
    })
    void aTargetThatItsSourceDoubtsIsCountedAndGivesNothing(
            String category, String fspec, String items, String reason) {
        Heard heard = Heard.in(AT_SITE, block(category, fspec + "01546000" + items));

        assertThat(heard.rows.size()).isZero();
        assertThat(heard.skipped(Skip.Cause.NO_POSITION))
                .singleElement()
                .asString()
                .contains(reason);
    }

    @Test
    void asterixGivesSquawksErrorsAndPlanePositions() {
        Heard heard = Heard.in(
                AT_SITE,
                block("30", "f8 0001 546000 40 0a004000 0fc0"),
                block("30", "f8 0001 546000 40 0b004000 4fc0"),
                block("3e", "94 0001 546000 000000 0361dc"),
                // NACp 5, and I021/271 as edition 2.1 has it.
                block("15", "cd0121010140 0001 00 546000 24fa5002d82e 010a 0103"),
                block("15", "cc 0001 010108 546000 24fa5002d82e"));

        assertThat(heard.emergencies())
                .containsExactly(Emergency.SQUAWK_7700, Emergency.NONE, Emergency.NONE, Emergency.NONE);
        assertThat(heard.lat(2)).isCloseTo(-33.0005, within(1e-3));
        assertThat(heard.rows.errM[3]).isEqualTo(378);
        assertThat(heard.skipped(Skip.Cause.NO_POSITION))
                .singleElement()
                .asString()
                .contains("failed");
    }

    @ParameterizedTest
    @CsvSource({
        "3e, 9910, 0100000001000000 0110 0001, DISTRESS",
        "3e, 99010102, 0100000001000000 08 0fc0, SQUAWK_7700",
        "3e, 99010102, 0100000001000000 08 4fc0, NONE",
        "0a, 990102, 2000000010000000 80, DISTRESS",
    })
    void asterixSignalsDistressInMoreThanItsSquawk(String category, String fspec, String items, Emergency emergency) {
        assertThat(Heard.in(block(category, fspec + "0001 546000" + items)).emergencies())
                .containsExactly(emergency);
    }

    @Test
    void aCorrectedModeSPlotKeepsItsLevelAndSquawkAndOneWithNoLevelDoubtsItsRange() {
        Heard heard = Heard.in(
                AT_SITE,
                block("30", "fc 0001 546000 a0 0a004000 4fc0 44b0"),
                block("30", "f8 0001 546100 a0 0a004000 0001"));

        assertThat(heard.rows.altM[0]).isEqualTo(9_144);
        assertThat(heard.emergencies()).containsExactly(Emergency.SQUAWK_7700, Emergency.NONE);
        assertThat(heard.rows.errM[1]).isGreaterThan(1_000);
        assertThat(heard.rows.errAxisDeg[1]).isEqualTo(90);
    }

    @Test
    void aSystemTracksVelocityIsByTrueNorthWhereItIs() {
        assertThat(Heard.in(AT_SITE, block("3e", "96 0001 546000 0927c0 000000 0000 0320")).rows.courseDeg[0])
                .isZero();
    }

    @Test
    void theMarkForAHeightOffTheScaleIsNoHeight() {
        Heard heard = Heard.in(block("15", "cd0140 0001 00 546000 24fa5002d82e 7fff"));

        assertThat(heard.rows.size()).isEqualTo(1);
        assertThat(heard.rows.altM[0]).isNaN();
    }

    @Test
    void anExtrapolatedTrackStillSignalsDistress() {
        String track = "0001 546000 0100000001000000";
        Heard heard = Heard.in(
                block("3e", "9910" + track + "80 4ca001"), block("3e", "9954" + track + "0fc0 80 4ca001 01010180"));

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE, Emergency.SQUAWK_7700);
    }

    @Test
    void aCountOfReceiversMarksMultilateration() {
        Heard heard = Heard.in("MSG,3,1,1,4CA001,1,2024/03/15,12:00:00,,,,9000,400,90,52.0,4.0,,,5,424,,0\n");

        assertThat(heard.rows.sensor[0]).isEqualTo("adsb-mlat");
        assertThat(heard.rows.errM[0]).isEqualTo(424);
        assertThat(heard.rows.speedMps[0]).isNaN();
    }

    @ParameterizedTest
    @CsvSource({"MMSI-992371001, a-u-S, 0", "MMSI-2371001, a-u-S, 0", "depot, a-f-G-I, 0", "MMSI-237100100, a-u-S, 1"})
    void aFixedStationThatAGatewayRelaysIsNoCraft(String uid, String type, int observations) {
        Heard heard = Heard.in("<event uid='%s' type='%s' time='2024-03-15T12:00:20Z'><point lat='1' lon='1'/></event>"
                .formatted(uid, type));

        assertThat(heard.rows.size()).isEqualTo(observations);
    }

    @Test
    void aSystemTrackIsToldByItsEmitterAndNotByAGuessedHeight() {
        String track = "0001 546000 0100000001000000";
        Heard heard = Heard.in(
                block("3e", "9910" + track + "010102 0d"),
                block("3e", "9910" + track + "010102 16"),
                block("3e", "990510" + track + "18 0400"));

        assertThat(heard.rows.size()).isEqualTo(2);
        assertThat(heard.rows.kind).startsWith(Kind.DRONE.code(), Kind.UNKNOWN.code());
        assertThat(heard.rows.altM[1]).isNaN();
    }

    @Test
    void baseStationLinesGiveSatelliteAltitudesSquawksAndMultilaterationErrors() {
        Heard heard = Heard.in(SBS.formatted("MSG", "3050H", "7600", "")
                + SBS.formatted("MLAT", "9000", "", ",4,,450")
                + SBS.formatted("MSG", "high", "1000", ""));

        assertThat(heard.rows.altM[0]).isCloseTo(929.64f, within(0.01f));
        assertThat(heard.rows.errM).startsWith(30f, 450f, 30f);
        assertThat(heard.rows.sensor).startsWith("adsb", "adsb-mlat");
        assertThat(heard.emergencies()).containsExactly(Emergency.SQUAWK_7600, Emergency.SQUAWK_7600, Emergency.NONE);
        assertThat(heard.assumptions).anyMatch(note -> note.contains("altitude"));
    }

    @Test
    void aPositionOnTheGroundNeedsSomewhereNearby() {
        String frames = squitter(0x8d, 7 << 15 | 39 << 8 | 1 << 7 | 32, 0, 90)
                + squitter(0x8d, 7 << 15 | 39 << 8 | 1 << 7 | 32, 1, 90);
        Heard heard = Heard.in(AT_SITE, frames);

        assertThat(heard.lat(0)).isCloseTo(-33.95, within(1e-4));
        assertThat(heard.lon(0)).isCloseTo(151.18, within(1e-4));
        assertThat(heard.rows.speedMps[0]).isCloseTo(7.72f, within(0.01f));
        assertThat(heard.rows.courseDeg[0]).isEqualTo(90);
        assertThat(Heard.in(frames).skipped(Skip.Cause.NEEDS_OPTION)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "0x8d, 11, 0, icao:4ca001, 30",
        "0x8d, 15, 0, icao:4ca001, 616",
        "0x96, 11, 0, icao:4ca001, 30",
        "0x92, 18, 1, icao:~4ca001, 300"
    })
    void aSquitterStatesItsOriginAndItsError(int first, int type, int madeUp, String identity, float errM) {
        int seaLevelInGillhamsCode = 0b001000001010;
        int head = type << 15 | madeUp << 12 | seaLevelInGillhamsCode;
        Heard heard = Heard.in(squitter(first, head, 0, 360) + squitter(first, head, 1, 360));

        assertThat(heard.identities()).containsExactly(identity);
        assertThat(heard.lat(0)).isCloseTo(-33.95, within(1e-4));
        assertThat(heard.rows.errM).startsWith(errM);
        assertThat(heard.rows.altM).startsWith(0f);
    }

    @Test
    void anEventIsDatedByItsStartUnlessThatNeverChangesAndSimulationsAreLeftOut() {
        String start = "start='2024-03-15T12:00:00Z'";
        Heard heard = Heard.in(COT.formatted(start, 1)
                + COT.formatted(start, 1.1)
                + COT.formatted("opex='s-drill'", 1)
                + COT.formatted("how='m-s'", 1)
                + COT.formatted("start='2024-03-15T13:00:00Z'", 1));

        assertThat(heard.times()).containsExactly(NOON, NOON + 20_000);
        assertThat(heard.skipped(Skip.Cause.NO_POSITION)).hasSize(3);
    }

    @Test
    void aHeartbeatMakesAVehicleABoatOrASimulation() {
        byte[] position = mavlink(33, "00000000 c0398b17 00e1f505");
        Heard heard =
                Heard.in(mavlink(0, "00000000 0b 03 80 04"), position, mavlink(0, "00000000 02 03 a0 04"), position);

        assertThat(heard.rows.size()).isEqualTo(1);
        assertThat(heard.rows.kind).startsWith(Kind.VESSEL.code());
        assertThat(heard.skipped(Skip.Cause.NO_POSITION)).contains(Skip.NOT_REAL.reason());
    }

    private static String fixAt(long timeMs) {
        return AisSentences.sentences(AisSentences.position(240_000_123, timeMs, 39.1, 23.2, 6, 200), 'A', 0);
    }

    private static String baseStation(int mmsi, int year, int minute) {
        return AisSentences.sentences(
                header(4, mmsi)
                        .append(year, 14)
                        .append(3, 4)
                        .append(15, 5)
                        .append(12, 5)
                        .append(minute, 6)
                        .append(0, 60),
                'A',
                0);
    }

    private static String classA(int mmsi, int status) {
        Bits report = header(1, mmsi)
                .append(status, 4)
                .append(0, 19)
                .append(600_000, 28)
                .append(600_000, 27);
        return AisSentences.sentences(report.append(0, 12).append(271, 9).append(0, 31), 'A', 0);
    }

    private static byte[] block(String category, String record) {
        String digits = record.replace(" ", "");
        return HexFormat.of().parseHex("%s%04x%s".formatted(category, 3 + digits.length() / 2, digits));
    }

    /** At 33.95 south, 151.18 east, where there are 49 zones of longitude. */
    private static String squitter(int firstByte, int head, int parity, int span) {
        Bits frame = new Bits()
                .append(firstByte, 8)
                .append(0x4ca001, 24)
                .append(head, 20)
                .append(parity, 2)
                .append(Math.round(-33.95 / span * (60 - parity) * 131_072), 17)
                .append(Math.round(151.18 / span * (49 - parity) * 131_072), 17);
        frame.append(ModeSDecoder.parity(frame), 24);
        return "1710504000 *%07X%07X%07X%07X;\n"
                .formatted(
                        frame.unsigned(0, 28), frame.unsigned(28, 28), frame.unsigned(56, 28), frame.unsigned(84, 28));
    }

    private static byte[] mavlink(int message, String payloadHex) {
        byte[] payload = HexFormat.of().parseHex(payloadHex.replace(" ", ""));
        var entry =
                ByteBuffer.allocate(20 + payload.length).putLong(NOON * 1000).order(ByteOrder.LITTLE_ENDIAN);
        entry.put(new byte[] {(byte) 0xfd, (byte) payload.length, 0, 0, 7, 1, 1, (byte) message, 0, 0})
                .put(payload);
        return entry.putShort((short) MavlinkDecoder.checksum(message, entry.array(), 9, entry.position()))
                .array();
    }
}
