package harborwatch.feeds.adsb;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.model.Emergency;
import harborwatch.model.Name;
import java.time.ZoneId;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class AdsbTest {
    private static final String POSITION = ",850,,,-34.9,138.5,,,,,,0";

    @Test
    void aVelocityJoinsTheNextPositionsOfItsAddressUntilItIsStale() {
        Heard heard = Heard.in(message(4, "7C77F4", "12:00:00", ",,360,47,,,960,,,,,0")
                + message(3, "7C77F4", "12:00:01", POSITION)
                + message(3, "7C77F5", "12:00:01", POSITION)
                + message(3, "7C77F4", "12:00:09", ",,,,-34.9,138.5,,,,,,0"));

        assertThat(heard.rows.speedMps[0]).isCloseTo(185.2f, within(0.01f));
        assertThat(heard.rows.altM[0]).isCloseTo(259.08f, within(0.01f));
        assertThat(heard.rows.speedMps[1]).isNaN();
        assertThat(heard.rows.speedMps[2]).isNaN();
        assertThat(heard.rows.altM[2]).as("blank is not zero").isNaN();
    }

    @Test
    void addressesOneBitApartStayApartThoughTheyShareACallsign() {
        Heard heard = Heard.in(message(1, "7C77F4", "12:00:00", "QFA7  ,,,,,,,,,,,")
                + message(1, "7C77F5", "12:00:00", "QFA7  ,,,,,,,,,,,")
                + message(3, "7C77F4", "12:00:01", POSITION)
                + message(3, "7C77F5", "12:00:01", POSITION)
                + message(3, "~7C77F5", "12:00:01", POSITION));

        assertThat(heard.identities()).containsExactly("icao:7c77f4", "icao:7c77f5", "icao:~7c77f5");
        assertThat(heard.names).map(Name::identity).containsExactly("icao:7c77f4", "icao:7c77f5");
    }

    @Test
    void theZoneComesFromALoggersTimeOrTheUserOrIsSaidToBeUtc() {
        String local = message(3, "7C77F4", "22:30:00", POSITION);
        var adelaide = new DecodeOptions(null, null, ZoneId.of("Australia/Adelaide"), null, Map.of());

        assertThat(Heard.in("2024-03-15T12:00:00.453+00:00," + local).times()).containsExactly(NOON);
        assertThat(Heard.in(adelaide, local).times()).containsExactly(NOON);
        assertThat(Heard.in(local).assumptions).singleElement().asString().contains("--zone");
    }

    @Test
    void aLineThatWasCutInsideItsLongitudeIsNoPosition() {
        Heard heard = Heard.in(message(3, "7C77F4", "12:00:01", ",850,,,-34.9,13"));

        assertThat(heard.rows.size()).isZero();
        assertThat(heard.damage()).hasSize(1);
    }

    @Test
    void compactPositionsComeBackAnywhereAndCanBeFollowedByOneParity() {
        var random = new SplittableRandom(1090);
        for (int trial = 0; trial < 5_000; trial++) {
            double lat = random.nextDouble(-86, 86);
            double lon = random.nextDouble(-179.9, 179.9);
            var position = new CompactPosition();
            if (zones(lat - 1e-4) != zones(lat + 1e-4)) {
                continue;
            }

            assertThat(add(position, NOON, 0, lat, lon)).isFalse();
            assertThat(add(position, NOON + 500, 1, lat, lon)).isTrue();
            assertThat(position.lat()).isCloseTo(lat, within(1e-4));
            assertThat(add(position, NOON + 20_000, 1, lat, lon + 0.05)).isTrue();
            assertThat(position.lon()).isCloseTo(lon + 0.05, within(2e-3));
            assertThat(add(position, NOON + 200_000, 1, lat, lon)).isFalse();
        }
    }

    @Test
    void madeUpAddressesAreAGroundStationsAndMayHoldTheSquawk() {
        Heard heard = Heard.in(message(3, "@FF1234", "12:00:01", POSITION)
                + message(3, "@FF7700", "12:00:01", POSITION)
                + message(3, "~2B0001", "12:00:01", POSITION));

        assertThat(heard.identities()).containsExactly("icao:~ff1234", "icao:~ff7700", "icao:~2b0001");
        assertThat(heard.rows.sensor).startsWith("adsb-mlat", "adsb-mlat", "adsb-mlat");
        assertThat(heard.emergencies()).containsExactly(Emergency.NONE, Emergency.SQUAWK_7700, Emergency.NONE);
    }

    @Test
    void aRawFrameWithOneWrongBitIsRefused() {
        Heard heard = Heard.in("1710504000 *8D" + "0".repeat(25) + "1;");

        assertThat(heard.damage()).containsExactly("the frame's parity is wrong");
    }

    private static boolean add(CompactPosition position, long timeMs, int parity, double lat, double lon) {
        int latBits = (int) Math.round(lat / 360 * (60 - parity) * 131_072) & 131_071;
        int lonBits = (int) Math.round(lon / 360 * (zones(lat) - parity) * 131_072) & 131_071;
        var frame = new CompactPosition.Frame(timeMs, parity, latBits, lonBits, false);
        return position.follow(frame) || position.pair(frame, 0, 0);
    }

    private static int zones(double lat) {
        return (int) (2
                * Math.PI
                / Math.acos(1 - (1 - Math.cos(Math.PI / 30)) / Math.pow(Math.cos(Math.toRadians(lat)), 2)));
    }

    private static String message(int type, String address, String time, String rest) {
        return "MSG,%d,1,1,%s,1,2024/03/15,%s.000,2024/03/15,%3$s.020,%s\r\n".formatted(type, address, time, rest);
    }
}
