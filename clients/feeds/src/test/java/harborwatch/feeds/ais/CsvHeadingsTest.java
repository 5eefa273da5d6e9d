package harborwatch.feeds.ais;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Outline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CsvHeadingsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "icao24,velocity,heading,baroaltitude,squawk | 3c00a1,100,80,3048,7700",
                "hex,gs,track,alt_baro,squawk | 3C00A1,194.4,80,10000,7700",
                "ICAO address,Speed (km/h),Course,Altitude (ft),Squawk | 0x3c00a1,360,80,10000,7700",
                "ICAO code,Groundspeed (knots),Track (deg true),Altitude (ft MSL),Squawk code | 3C00A1,194.4,80,10000,7700",
                "Mode-S hex,GS (kt),Track,Pressure altitude (ft),Mode 3/A | 3C00A1,194.4,80,10000,7700",
                "ICAO 24-bit address,Aircraft speed (m/s),Course,alt_m_amsl,SSR code | 3c00a1,100,80,3048,7700",
                "AircraftAddress,Speed,Track,GPS altitude [feet],Transponder code | 3c00a1,194.4,80,10000,7700",
                "Hex code,Speed（kn）,track_deg,Altitude（ft）,Sqk | 3c00a1,194.4,80,10000,7700",
                "MMSI,ICAO,SOG,COG,Altitude (m),Squawk | ,3c00a1,194.4,80,3048,7700"
            })
    void aTableOfAircraftGivesAircraft(String headings, String cells) {
        Heard heard = Heard.in("time,lat,lon," + headings + "\n" + NOON + ",54,7," + cells + "\n");

        assertThat(heard.identities()).containsExactly("icao:3c00a1");
        assertThat(heard.rows.kind[0]).isEqualTo(Kind.AIRCRAFT.code());
        assertThat(heard.rows.speedMps[0]).isCloseTo(100, within(0.1f));
        assertThat(heard.rows.courseDeg[0]).isEqualTo(80);
        assertThat(heard.rows.altM[0]).isCloseTo(3048, within(0.1f));
        assertThat(heard.emergencies()).containsExactly(Emergency.SQUAWK_7700);
    }

    @ParameterizedTest
    @CsvSource({"MMSI No.,Nav. status code", "Source MMSI,Navigation state", "Numéro MMSI,status_id"})
    void aShipsCodesAreReadUnderLongerHeadings(String mmsi, String status) {
        Heard heard = Heard.in("time,lat,lon," + mmsi + "," + status + "\n" + NOON + ",54,7,240000001,14\n");

        assertThat(heard.identities()).containsExactly("mmsi:240000001");
        assertThat(heard.emergencies()).doesNotContain(Emergency.NONE);
    }

    @ParameterizedTest
    @CsvSource({"Target status", "GPS status", "Position status", "Transponder status code", "source_status"})
    void theStatusOfSomethingElseIsNoDistressAndIsNamed(String heading) {
        Heard heard = table(heading, "14");

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE);
        assertThat(heard.assumptions).singleElement().asString().contains(heading);
    }

    @ParameterizedTest
    @CsvSource({
        "GPS status,Nav. status code",
        "Status,Navigation state",
        "Status,AIS nav status",
        "GPS status,Ship status"
    })
    void anotherStatusHidesNoDistress(String other, String status) {
        assertThat(table(other + "," + status, "1,14").emergencies()).containsExactly(Emergency.SART);
    }

    @ParameterizedTest
    @CsvSource({"Vessel ID, 240000001", "Kennung, 3C00A1", "addr, 0x4b1a01"})
    void identitiesUnderAnUnknownHeadingAreNotDropped(String heading, String cell) {
        assertThatThrownBy(() -> Heard.in("time,lat,lon," + heading + "\n" + NOON + ",54,7," + cell + "\n"))
                .hasMessageContaining("the column " + heading + " seems to hold identities");
    }

    @ParameterizedTest
    @CsvSource({"altitude", "GPS altitude", "Pressure altitude"})
    void anAircraftsHeightOfUnknownUnitIsLeftOutAndNamed(String heading) {
        Heard heard = Heard.in("time,lat,lon,icao24," + heading + "\n" + NOON + ",54,7,3c00a1,9000\n");

        assertThat(heard.rows.altM[0]).isNaN();
        assertThat(heard.assumptions).singleElement().asString().contains("feet or metres");
    }

    @ParameterizedTest
    @CsvSource({
        "SOG_knots, 19.44, COG_degrees, 90",
        "speed_mps, 10, course_deg, 90",
        "Speed (kph), 36, Course [°T], 90",
        "speedKmH, 36, cog_rad, 1.5708",
        "Speed in m/s, 10, COG (0.1 deg), 900",
        "SOG [mph], 22.37, Course over ground (COG), 90",
        "SPEED_KNOTSX10, 194.4, COG x10, 900",
        "ais.sog (1/10 kn), 194.4, vessel_course, 90",
        "Ground speed cm/s, 1000, COG°, 90"
    })
    void valuesAreReadInTheUnitsOfTheirHeadings(String speed, String speedCell, String course, String courseCell) {
        Heard heard = table(speed + "," + course, speedCell + "," + courseCell);

        assertThat(heard.rows.speedMps[0]).isCloseTo(10, within(0.01f));
        assertThat(heard.rows.courseDeg[0]).isCloseTo(90, within(0.01f));
        assertThat(heard.assumptions).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"Speed (furlongs), 9", "speed_mach, 9", "avg_speed, 9", "COG (magnetic), 9", "SOG, 185", "COG, 2562"})
    void whatIsNotUnderstoodIsLeftOutAndNamed(String heading, String cell) {
        Heard heard = table(heading, cell);

        assertThat(heard.rows.speedMps[0]).isNaN();
        assertThat(heard.rows.courseDeg[0]).isNaN();
        assertThat(heard.assumptions).singleElement().asString().contains(heading);
    }

    @ParameterizedTest
    @CsvSource({"Time (UTC+2), 14:00", "Time [Europe/Oslo], 13:00", "timestamp_utc, 12:00", "Time (GMT-3:30), 08:30"})
    void aHeadingMayNameTheZone(String heading, String time) {
        assertThat(Heard.in("lat,lon," + heading + "\n54,11,2024-03-15 " + time + "\n")
                        .times())
                .containsExactly(NOON);
    }

    @Test
    void aRescueAircraftMayBeFastAndHigh() {
        Heard heard = table("Type of mobile,SOG,Altitude (ft)", "SAR Airborne,140,1000");

        assertThat(heard.rows.speedMps[0]).isCloseTo(72.02f, within(0.01f));
        assertThat(heard.rows.altM[0]).isEqualTo(304.8f);
    }

    @Test
    void dimensionsGiveTheOutlineAndALengthAloneNoAntenna() {
        assertThat(table("A,B,C,D", "330,70,20,39").rows.outline).startsWith(Outline.of(330, 70, 20, 39));
        assertThat(table("Length (ft),Beam", "328,12").rows.outline).startsWith(Outline.of(0, 100, 0, 12));
    }

    @Test
    void distressMayBeSpeltOut() {
        assertThat(table("Status", "AIS-SART (active)").emergencies()).containsExactly(Emergency.SART);
        assertThat(table("Type of mobile", "Man Overboard Device").emergencies())
                .containsExactly(Emergency.MAN_OVERBOARD);
    }

    @ParameterizedTest
    @CsvSource({"target", "vessel", "AIS"})
    void aLogOfWhatAShipHearsGivesEachCraftItsOwnPlace(String whose) {
        Heard heard =
                Heard.in("time,lat,lon,sog,cog,status,name,%1$s_mmsi,%1$s_lat,%1$s_lon,%1$s_cog\n".formatted(whose)
                        + NOON + ",54,7,5,10,14,OBSERVER,240000001,55,8,200\n");

        assertThat(heard.identities()).containsExactly("mmsi:240000001");
        assertThat(heard.rows.latE7[0]).isEqualTo(550_000_000);
        assertThat(heard.rows.lonE7[0]).isEqualTo(80_000_000);
        assertThat(heard.rows.courseDeg[0]).isEqualTo(200);
        assertThat(heard.rows.speedMps[0]).isNaN();
        assertThat(heard.emergencies()).containsExactly(Emergency.NONE);
        assertThat(String.join("\n", heard.assumptions)).contains("lat, lon, sog, cog, name", "status");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "user_id,vessel_mmsi | 42,240000001 | mmsi:240000001 | user_id",
                "UserID,MMSI No. | 42,240000001 | mmsi:240000001 | UserID",
                "icao,hex | B738,3c00a1 | icao:3c00a1 | icao",
                "ICAO,Mode S code | A320,3C00A1 | icao:3c00a1 | ICAO",
                "mmsi,receiver_lat | 240000001,50 | mmsi:240000001 | receiver_lat",
                "mmsi,gps_lat | 240000001,54.00004 | mmsi:240000001 | gps_lat"
            })
    void aVagueOrRepeatedColumnGivesWayAndIsNamed(String headings, String cells, String identity, String named) {
        Heard heard = Heard.in("time,lat,lon," + headings + "\n" + NOON + ",54,7," + cells + "\n");

        assertThat(heard.identities()).containsExactly(identity);
        assertThat(heard.assumptions).singleElement().asString().endsWith(named);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "mmsi,target_lat,target_lon | 240000001,54.2,7.1 | lat and target_lat",
                "mmsi,latitude | 240000001,54.2 | lat and latitude",
                "mmsi,target_mmsi | 240000001,972000002 | mmsi and target_mmsi",
                "icao code,hex code | B738,3c00a1 | icao code and hex code"
            })
    void twoColumnsThatCouldEachBeTheCraftsAreRefusedIfTheyDisagree(String headings, String cells, String named) {
        assertThatThrownBy(() -> Heard.in("time,lat,lon," + headings + "\n" + NOON + ",54,7," + cells + "\n"))
                .hasMessageContainingAll(named, "line 2");
    }

    @ParameterizedTest
    @CsvSource({
        "-1, DISTRESS",
        "1.0, DISTRESS",
        "True, DISTRESS",
        "general, DISTRESS",
        "4, SQUAWK_7600",
        "0, NONE",
        "False, NONE"
    })
    void anEmergencyMayBeAFlagOrAState(String cell, Emergency emergency) {
        Heard flight = Heard.in("time,lat,lon,hex,emergency\n" + NOON + ",54,7,3c00a1," + cell + "\n");

        assertThat(flight.emergencies()).containsExactly(emergency);
        assertThat(flight.assumptions).isEmpty();
        assertThat(table("emergency", cell).emergencies()).containsExactly(emergency);
    }

    @ParameterizedTest
    @CsvSource({"hex, 3c00a1, emergency", "hex, 3c00a1, squawk", "mmsi, 240000001, emergency", "mmsi, 240000001, status"
    })
    void aCellThatMightMeanDistressIsNamed(String identity, String cell, String heading) {
        Heard heard = Heard.in("time,lat,lon,%s,%s\n%d,54,7,%s,SOS 77\n".formatted(identity, heading, NOON, cell));

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE);
        assertThat(heard.assumptions).singleElement().asString().contains(heading);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "target_mmsi,lat,lon,nav_status,target_x,target_y | 240000001,54,7,14,12.5,30.2",
                "ship_mmsi,ship_lat,ship_lon,nav_status,lat,lon | 240000001,54,7,14,54,7",
                "target_hex,target_lat,target_lon,squawk,lat,lon | 3c00a1,54,7,7700,53,6",
                "icao,lat,lon,squawk,aircraft_icao | 3c00a1,54,7,7700,A320",
                "mmsi,lat,lon,nav_status,gps_lat,gps_lon | 240000001,54,7,14,0,0",
                "ais_mmsi,lat,lon,nav_status,ais_time | 240000001,54,7,14,37"
            })
    void aColumnThatIsNoRivalCostsNeitherThePlaceNorTheDistress(String headings, String cells) {
        Heard heard = Heard.in("timestamp," + headings + "\n" + NOON + "," + cells + "\n");

        assertThat(heard.times()).containsExactly(NOON);
        assertThat(heard.rows.latE7[0]).isEqualTo(540_000_000);
        assertThat(heard.identities()).singleElement().asString().containsAnyOf("240000001", "3c00a1");
        assertThat(heard.emergencies()).doesNotContain(Emergency.NONE);
    }

    private static Heard table(String headings, String cells) {
        return Heard.in(
                "MMSI,Time,Lat_deg,Lon (WGS84)," + headings + "\n219000001,2024-03-15 12:00,54,11," + cells + "\n");
    }
}
