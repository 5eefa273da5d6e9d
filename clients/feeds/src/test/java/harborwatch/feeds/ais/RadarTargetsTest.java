package harborwatch.feeds.ais;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

    private static Heard in(String... bodies) {
        return Heard.in(Stream.of(bodies).map(RadarTargetsTest::line).collect(Collectors.joining()));
    }

    private static String line(String body) {
        return "$" + AisSentences.withChecksum(body) + "\r\n";
    }
}
