package harborwatch.feeds.ais;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.DecodeOptions.DateOrder;
import harborwatch.model.Emergency;
import harborwatch.model.Name;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AisCsvDecoderTest {
    private static final String HEADER = "MMSI,BaseDateTime,LAT,LON,SOG,COG,VesselName\n";
    private static final String ROW = "240000123,2024-03-15T12:00:00,39.5,-23.25,10.0,90.0,SEA LARK\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + ROW,
                """
                \ufeffVessel report\r
                \r
                mmsi;timestamp;Latitude;Longitude;sog;cog;Ship name\r
                ;;;;;;\r
                240000123;15.03.2024 12:00;39,5;-23,25;10;90;SEA LARK\r
                """,
                "Name\tLon (deg)\tLat (deg)\tDate\tTime\tMMSI\tSpeed [km/h]\tCourse\r"
                        + "SEA LARK\t-23.25\t39.5\t3/15/2024\t12:00:00 PM\t240000123.0\t18.52\t90\r",
                HEADER + "\"240000123\", \"1710504000\", \"39.5\", \"-2.325E1\", \"10\", \"90\", \"SEA LARK\",,",
                HEADER + "240000123,45366.5,39.5,-23.25,10.0,90.0,\"SEA\nLARK\"\n" + HEADER,
            })
    void aTableGivesTheSameHoweverItWasSaved(String file) {
        Heard heard = Heard.in(file);

        assertThat(heard.identities()).containsExactly("mmsi:240000123");
        assertThat(heard.times()).containsExactly(NOON);
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(39.5, -23.25);
        assertThat(heard.rows.speedMps[0]).isCloseTo(5.144f, within(0.001f));
        assertThat(heard.rows.courseDeg[0]).isEqualTo(90);
        assertThat(heard.names).containsExactly(new Name("mmsi:240000123", "SEA LARK", null));
        assertThat(heard.damage()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"14,SART TEST,0", "14,'',0", "'',SART TEST,0", "14,SART ACTIVE,1", "1,'',1", "'','',1"})
    void aBeaconsRowWithNeitherPlaceNorStatusIsJudgedByItsTypeAndText(String type, String text, int calls) {
        Heard heard = Heard.in("timestamp,mmsi,msg_type,latitude,longitude,status,text\n1710504000,970010123,%s,,,,%s\n"
                .formatted(type, text));

        assertThat(heard.calls).hasSize(calls);
    }

    @Test
    void aSpeedWithAUnitIsLeftOutWithANoteAndAnUnknownOneWithout() {
        Heard heard = Heard.in(HEADER + ROW.replace("10.0,90.0", "10 kn,n/a").repeat(2));

        assertThat(heard.rows.speedMps[0]).isNaN();
        assertThat(heard.assumptions).singleElement().asString().containsIgnoringCase("under SOG");
    }

    @Test
    void aCourseThatWasExportedAsSignedIsUnwrapped() {
        Heard heard = Heard.in(HEADER + ROW.replace("90.0", "-60.6") + ROW.replace("10.0,90.0", "102.3,-49.6"));

        assertThat(heard.rows.courseDeg[0]).isCloseTo(349f, within(0.001f));
        assertThat(heard.rows.courseDeg[1]).isNaN();
        assertThat(heard.rows.speedMps[1]).isNaN();
    }

    @Test
    void theDanishExportIsDayFirstAndItsBaseStationsAreNoShips() {
        Heard heard = Heard.in("""
                # Timestamp,Type of mobile,MMSI,Latitude,Longitude
                05/03/2024 12:00:00,Base Station,2190064,56.7,11.5
                05/03/2024 12:00:00,Class A,219000001,56.1,11.1
                """);

        assertThat(heard.times()).containsExactly(NOON - 10 * 86_400_000);
    }

    @Test
    void anAmbiguousDateStopsWithTheLineAndTheOption() {
        String file = HEADER + ROW.replace("2024-03-15T", "03/05/2024 ");
        var monthFirstInOslo = new DecodeOptions(null, null, ZoneId.of("Europe/Oslo"), DateOrder.MDY, Map.of());

        assertThatThrownBy(() -> Heard.in(file)).hasMessageContainingAll("03/05/2024", "--date-order", "line 2");
        assertThat(Heard.in(monthFirstInOslo, file).times()).containsExactly(NOON - 10 * 86_400_000 - 3_600_000);
    }

    @Test
    void aMissingTimeColumnIsNamed() {
        assertThatThrownBy(() -> Heard.in("MMSI,LAT,LON\n1,2,3\n")).hasMessageContaining("no time column");
    }

    @Test
    void eachDamagedRowCostsOnlyItself() {
        Heard heard = Heard.in(HEADER
                + ROW.replace("SEA", "\"SEA")
                + ROW
                + ROW.replace("39.5", "n/a")
                + ROW.replace("39.5", "39,5")
                + ROW.replace("240000123", "2.4E+08")
                + ROW.replace("03-15", "02-30")
                + ROW.replace("240000123", "24000012x")
                + ROW
                + ROW.substring(0, ROW.indexOf("3.25")));

        assertThat(heard.rows.size()).isEqualTo(2);
        assertThat(heard.damage()).hasSize(7).doesNotHaveDuplicates();
    }

    @Test
    void distressNeedsNoPosition() {
        Heard flight = Heard.in("""
                time,icao24,lat,lon,squawk,lastposupdate,emergency
                1710504000,4b1805,39.1,23.2,1000,1710504000,none
                1710504010,4b1805,,,7700,,none
                1710504020,4b1805,,,1000,1710504000,general
                """);
        Heard beacon =
                Heard.in("time,mmsi,lat,lon,status\n1710504000,970000001,91,181,14\n1710504000,970000002,91,181,15\n");

        assertThat(flight.emergencies()).containsExactly(Emergency.NONE, Emergency.SQUAWK_7700, Emergency.DISTRESS);
        assertThat(flight.times()).containsExactly(Heard.NOON, Heard.NOON + 10_000, Heard.NOON + 20_000);
        assertThat(beacon.calls).singleElement().matches(call -> call.emergency() == Emergency.SART);
    }

    @Test
    void marksBetweenThousandsAreNoDecimals() {
        Heard heard = Heard.in("""
                time;icao;lat;lon;Altitude (ft)
                1710504000;4b1805;39.1;23.2;12,500
                1710504000;4b1805;39,1;23,2;12.500
                1710504000;4b1805;39.1;23.2;12,500.0
                1710504000;4b1805;39,1;23,2;12 500
                1710504000;4b1805;39.1;23.2;12.500
                """);

        assertThat(heard.rows.altM).startsWith(3810, 3810, 3810, 3810, 3.81f);
    }

    @Test
    void aHeightThatMayBeThousandsOrDecimalsIsLeftOut() {
        Heard heard = Heard.in("""
                time,icao,lat,lon,Altitude (ft)
                1710504000,4b1805,39,23,"12,500"
                1710504000,4b1805,39,23,12.500
                """);

        assertThat(heard.rows.altM).startsWith(Float.NaN, 3.81f);
        assertThat(heard.assumptions).anyMatch(said -> said.contains("decimal mark"));
    }

    @Test
    void theHourThatIsRepeatedKeepsItsOrderWithPackedTimes() {
        var athens = new DecodeOptions(null, null, ZoneId.of("Europe/Athens"), null, Map.of());
        long[] times = Heard.in(athens, """
                Date,Time,mmsi,lat,lon
                2026-10-25,025950,1,39,23
                2026-10-25,030000,1,39,23
                2026-10-25,035950,1,39,23
                2026-10-25,030000,1,39,23
                """).times();

        assertThat(times[3] - times[2]).isEqualTo(10_000);
        assertThat(times[1] - times[0]).isEqualTo(10_000);
    }

    @Test
    void aTestedBeaconsTextIsNoCall() {
        Heard heard = Heard.in(
                "time,mmsi,lat,lon,status,text\n1710504000,970000001,,,,SART TEST\n1710504002,970000001,39,23,15,\n");

        assertThat(heard.calls).isEmpty();
        assertThat(heard.emergencies()).containsExactly(Emergency.NONE);
    }

    @Test
    void aCallIsPutAtItsShipsFixThoughTheOneBeforeWasHoursAway() {
        Heard heard = Heard.in("""
                time,mmsi,lat,lon,sog,status
                1710482400,241000001,39,25,12,0
                1710504000,241000001,40.2,25,12,0
                1710504060,241000001,91,181,,14
                """);

        assertThat(heard.calls).isEmpty();
        assertThat(heard.lat(2)).isEqualTo(heard.lat(1));
    }
}
