package harborwatch.feeds.ais;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Format;
import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Shared;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RadarTargetsTest {
    private static final String FIX = "GPRMC,120000,A,3900.000,N,02300.000,E,0.0,0.0,150324,,";
    private static final String EAST = "RATTM,07,1.0,90.0,T,10.0,45.0,T,,,N,,T,,120001.50,A";

    /** A mile east at 39° north, where a degree is 86,626 m. */
    private static final double EAST_LON = 23 + 1852 / 86_626.0;

    @Test
    void aTargetIsPlacedFromTheRadarsOwnFixInAnyUnitAndByEitherBearing() {
        Heard heard = in(
                FIX,
                "HEHDT,60.0,T",
                EAST,
                "RATTM,08,1.852,30.0,R,18.52,45.0,T,,,K,,T,,120001.50,M",
                "RATLL,09,3900.000,N,02301.28276,E,,120001.50,T,");

        assertThat(heard.times()).hasSize(3).containsOnly(Heard.NOON + 1_500);
        for (int row = 0; row < 3; row++) {
            assertThat(heard.lat(row)).isCloseTo(39, within(1e-5));
            assertThat(heard.lon(row)).isCloseTo(EAST_LON, within(1e-5));
        }
        assertThat(heard.rows.speedMps[1]).isCloseTo(5.144f, within(0.001f)).isEqualTo(heard.rows.speedMps[0]);
        assertThat(heard.rows.courseDeg[1]).isEqualTo(45);
        assertThat(heard.rows.speedMps[2]).isNaN();
    }

    @Test
    void aTargetCountsOnceATurnAndItsNumberBeginsTheNextScan() {
        Heard heard = in(
                FIX,
                EAST,
                "RATLL,07,3900.000,N,02301.283,E,,120001.50,T,",
                EAST.replace(",07,", ",08,"),
                EAST,
                "RATLL,07,3900.000,N,02301.283,E,,120004.00,T,");

        assertThat(Arrays.copyOf(heard.rows.scan, heard.rows.size())).containsExactly(0, 0, 1);
        assertThat(heard.rows.courseDeg[2]).isEqualTo(45);
    }

    @ParameterizedTest
    @ValueSource(strings = {",L,,120001,A", ",T,R,120001,M", ",T,,120001,R", "MARIA/HW,T,,120001,A"})
    void whatTheRadarDoesNotSeeGivesNoReport(String ending) {
        Heard heard = in(FIX, "RATTM,07,1.0,90.0,T,10.0,45.0,T,,,N," + ending);

        assertThat(heard.times()).isEmpty();
        assertThat(heard.damage()).isEmpty();
    }

    @Test
    void aVelocityThatIsRelativeOrUnsettledIsLeftOut() {
        for (String target : List.of(EAST.replace("45.0,T", "45.0,R"), EAST.replace(",T,,12", ",Q,,12"))) {
            Heard heard = in(FIX, target);
            assertThat(heard.times()).hasSize(1);
            assertThat(heard.rows.speedMps[0]).isNaN();
        }
    }

    @Test
    void aMissingOrStalePlaceOrHeadingIsNamed() {
        assertThat(in(EAST).skipped(Skip.Cause.NEEDS_OPTION))
                .singleElement()
                .asString()
                .contains("--site");
        assertThat(in(FIX, EAST.replace("120001", "120101")).skipped(Skip.Cause.NEEDS_OPTION))
                .hasSize(1);
        assertThat(in(FIX, EAST.replace("90.0,T", "90.0,R")).damage())
                .singleElement()
                .asString()
                .contains("heading");

        var ashore = new DecodeOptions(null, null, null, null, Map.of(DecodeOptions.ANY_RADAR, new Site(39, 23, 0)));
        assertThat(Heard.in(ashore, line(EAST)).lon(0)).isCloseTo(EAST_LON, within(1e-5));
    }

    @Test
    void aSimulatedHeadingIsNotBelieved() {
        String relative = EAST.replace("90.0,T", "30.0,R");

        assertThat(in(FIX, "HETHS,60.0,A", relative).times()).hasSize(1);
        assertThat(in(FIX, "HETHS,60.0,S", relative).damage())
                .singleElement()
                .asString()
                .contains("heading");
    }

    @Test
    void sentencesWithAnyFieldsCostOnlyThemselves() {
        var random = new Random(1);
        List<String> junk = List.of("", "-1", "1e99", "99999999999999999999", "NaN", "R", "\"", "0.0.", "359.99");
        var lines = new ArrayList<String>();
        for (int each = 0; each < 20_000; each++) {
            String[] fields = List.of(FIX, EAST, "HEHDT,60.0,T", "RATLL,09,3900.0,N,02301.2,E,,120001,T,")
                    .get(each % 4)
                    .split(",", -1);
            fields[random.nextInt(1, fields.length)] = junk.get(random.nextInt(junk.size()));
            lines.add(String.join(",", Arrays.copyOf(fields, Math.min(fields.length, random.nextInt(1, 60)))));
        }
        lines.addAll(List.of(FIX, EAST.replace(",07,", ",77,")));
        Heard heard = in(lines.toArray(String[]::new));

        assertThat(heard.lon(heard.rows.size() - 1)).isCloseTo(EAST_LON, within(1e-5));
    }

    @Test
    void aRadarBehindTagBlocksIsRecognisedAndPlacedByAnotherSourcesFix() {
        Heard heard = Heard.in(
                AisSentences.tagBlock("s:GP0001") + line(FIX) + AisSentences.tagBlock("s:RA0001") + line(EAST));

        assertThat(heard.times()).hasSize(1);
        assertThat(heard.lon(0)).isCloseTo(EAST_LON, within(1e-5));
    }

    @Test
    void aSpareDeviceThatKnowsNothingBlindsNoRadar() {
        assertThat(in(FIX, "IIGLL,,,,,,V", "HEHDT,60.0,T", "IIHDT,,T", EAST.replace("90.0,T", "30.0,R"))
                        .times())
                .hasSize(1);
    }

    @Test
    void twoRadarsOnOneLinkAreTwoSensorsWithNumbersOfTheirOwn() {
        Heard heard = in(FIX, EAST, EAST.replace("RATTM,07,1.0", "IITTM,07,3.0"));

        assertThat(Arrays.copyOf(heard.rows.sensor, heard.rows.size())).containsExactly("radar", "radar-2");
    }

    @Test
    void twoRadarsBehindOneAddressKeepTheirOwnPlaces() throws IOException {
        var heard = new Heard();
        Heard.Port port = heard.new Port();
        port.receive(1, Heard.NOON, line(FIX));
        port.receive(2, Heard.NOON, line(FIX.replace("3900.", "3930.")));
        port.receive(1, Heard.NOON + 1_500, line(EAST));
        port.receive(2, Heard.NOON + 1_500, line(EAST));
        port.receive(3, Heard.NOON + 1_500, line(EAST));

        assertThat(heard.times()).hasSize(2);
        assertThat(heard.lat(0)).isCloseTo(39, within(1e-4));
        assertThat(heard.lat(1)).isCloseTo(39.5, within(1e-4));
    }

    @Test
    void anAngleThatMarksAnUnknownOneIsLeftOut() {
        Heard heard = in(FIX, EAST.replace(",07,1.0,90.0", ",08,1.0,999.9"), EAST.replace("45.0", "999.9"));

        assertThat(heard.times()).hasSize(1);
        assertThat(heard.rows.courseDeg[0]).isNaN();
    }

    @Test
    void inALogTheSatellitesTimeOutranksASlowRadarClock() {
        assertThat(in(FIX, target("115830", 0), FIX.replace("120000", "120003"), target("115833", 1))
                        .times())
                .containsExactly(Heard.NOON, Heard.NOON + 3_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "09"})
    void aBacklogKeepsItsTimesWhateverTheRadarsClockShows(String hour) throws IOException {
        var heard = new Heard();
        Heard.Port port = heard.new Port();
        port.receive(1, Heard.NOON, line(target(hour + "0000", 0)));
        port.receive(
                1,
                Heard.NOON + 60_000,
                line(target(hour + "0003", 1)) + line(target(hour + "0030", 2)) + line(target(hour + "0100", 3)));

        assertThat(Arrays.stream(heard.times()).map(time -> time - Heard.NOON))
                .containsExactly(0L, 3_000L, 30_000L, 60_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 12, 20, 24})
    void aClockThatIsSteadilyALittleSlowIsCorrected(int slowS) throws IOException {
        Heard heard = afterAMinute(_ -> slowS, _ -> "");

        assertThat(heard.times()).endsWith(Heard.NOON + 60_000 + 1000L * slowS);
        assertThat(heard.assumptions).singleElement().asString().contains("clock");
    }

    @ParameterizedTest
    @ValueSource(strings = {FIX, "GPZDA,120000,15,03,2024,00,00"})
    void butNotIfASatelliteReceiverOnItsLinkIsAsLate(String sentence) throws IOException {
        for (String tag : List.of("", AisSentences.tagBlock("s:GP0001"))) {
            Heard heard = afterAMinute(_ -> 20, time -> tag + line(sentence.replace("120000", time)));

            assertThat(heard.times()).as(tag).endsWith(Heard.NOON + 60_000);
        }
    }

    @Test
    void norIfItsLinkHasFallenBehind() throws IOException {
        assertThat(afterAMinute(second -> Math.clamp(second - 18, 0, 20), _ -> "")
                        .times())
                .endsWith(Heard.NOON + 60_000);
    }

    /** {@code lagS} gives how long after the second that it states a target comes. */
    private static Heard afterAMinute(IntUnaryOperator lagS, UnaryOperator<String> beside) throws IOException {
        var heard = new Heard();
        Heard.Port port = heard.new Port();
        for (int second = 0; second <= 60; second += 2) {
            String time = String.valueOf(120_000 + second / 60 * 100 + second % 60);
            port.receive(
                    1,
                    Heard.NOON + 1000L * (second + lagS.applyAsInt(second)),
                    beside.apply(time) + line(target(time, 0)));
        }
        return heard;
    }

    @Test
    void aClockThatIsSetBackIsNoBacklog() throws IOException {
        var heard = new Heard();
        Heard.Port port = heard.new Port();
        port.receive(1, Heard.NOON, line(target("120000", 0)));
        for (int second = 10; second <= 30; second += 4) {
            port.receive(1, Heard.NOON + 120_000 + 1000L * second, line(target("1201" + second, 0)));
        }

        assertThat(heard.times()).endsWith(Heard.NOON + 150_000);
    }

    @Test
    void ofABacklogWithoutTimesOnlyTheLastRoundIsNew() throws IOException {
        var heard = new Heard();
        heard.new Port().receive(1, Heard.NOON, line(target("", 9)) + line(target("", 5)) + line(target("", 0)));

        assertThat(heard.times()).hasSize(1);
        assertThat(heard.lat(0)).isEqualTo(39);
        assertThat(heard.damage()).hasSize(2);
    }

    @Test
    void aFastClockInALogIsCorrectedByFixesThatAreHalfAMinuteApart() {
        Heard heard = in(
                FIX.replace("120000", "115930"),
                FIX,
                target("120500", 0),
                target("120520", 1),
                FIX.replace("120000", "120030"),
                target("120555", 2));

        assertThat(heard.times()).containsExactly(Heard.NOON, Heard.NOON + 20_000, Heard.NOON + 55_000);
    }

    @Test
    void aRadarsOwnFixDoesNotVouchForItsClock() {
        Heard heard =
                in(FIX.replace("120000", "115959"), FIX, "RAGGA,120500,3900.0,N,02300.0,E,1", target("120500", 0));

        assertThat(heard.times()).containsExactly(Heard.NOON);
    }

    @Test
    void aTargetBeforeALogsFirstFixHasItsDate() {
        String fix = "GPRMC,%s,A,3900.000,N,02300.000,E,0,0,140324,,,A";
        Heard heard = in(target("115959", 0), fix.formatted("120000"), fix.formatted("120002"));

        assertThat(heard.times()).containsExactly(Heard.NOON - 86_401_000);
    }

    @Test
    void aFastClockIsCorrectedBeforeALogsSecondFix() {
        Heard heard = in(FIX, target("120500", 0), FIX.replace("120000", "120030"), target("120530", 1));

        assertThat(heard.times()).containsExactly(Heard.NOON, Heard.NOON + 30_000);
    }

    @Test
    void aGpsOnAnotherConnectionDoesNotOutrankTheGivenSite() throws IOException {
        var options = new DecodeOptions(null, null, null, null, Map.of(DecodeOptions.ANY_RADAR, new Site(39, 23, 0)));
        var heard = new Heard();
        var shared = new Shared();
        for (String body : List.of(FIX.replace("3900.000", "3910.800"), EAST)) {
            var connection = new Decoding(options, LocalDate.EPOCH, shared, "listener", heard);
            connection.setLink("127.0.0.1:" + (body.equals(EAST) ? 1 : 2));
            connection.setArrival(Heard.NOON + 2_000);
            AnyFormat.decode(
                    new ByteArrayInputStream(line(body).getBytes(StandardCharsets.UTF_8)),
                    Format.AIS,
                    connection,
                    _ -> {});
        }

        assertThat(heard.lat(0)).isCloseTo(39, within(1e-5));
    }

    private static String target(String time, int step) {
        return "RATLL,01,3900.0" + step + ",N,02301.0,E,," + time + ",T,";
    }

    private static Heard in(String... bodies) {
        return Heard.in(Stream.of(bodies).map(RadarTargetsTest::line).collect(Collectors.joining()));
    }

    private static String line(String body) {
        return "$" + AisSentences.withChecksum(body) + "\r\n";
    }
}
