package harborwatch.feeds.drone;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DroneTest {
    private static final String EVENT = """
            <?xml version='1.0'?><event version="2.0" uid="F5TB7" type="a-f-A-M-H-Q" time="2024-03-15T12:00:00Z">
              <point lat="39.5" lon="-23.25" hae="120.5" ce="9999999.0" le="9999999.0"/>
              <detail><contact callsign="KITE &amp; CO"/><track speed="12" course="90"/></detail></event>""";

    @Test
    void aStreamOfEventsNeedsNoRootAndUnknownValuesAreLeftOut() {
        Heard heard = Heard.in(EVENT + EVENT.replace("F5TB7", "MMSI-240000123").replace("A-M-H-Q", "S-X"));

        assertThat(heard.identities()).containsExactly("uas:F5TB7", "mmsi:240000123");
        assertThat(heard.rows.kind).startsWith(Kind.DRONE.code(), Kind.VESSEL.code());
        assertThat(heard.times()).containsOnly(NOON);
        assertThat(List.of(heard.rows.altM[0], heard.rows.speedMps[0])).containsExactly(120.5f, 12f);
        assertThat(heard.rows.errM[0]).isNaN();
        assertThat(heard.names.getFirst()).isEqualTo(new Name("uas:F5TB7", null, "KITE & CO"));
    }

    @Test
    void removalsShapesAndOurOwnTracksAreNoObservations() {
        Heard heard = Heard.in(EVENT.replace("a-f-A-M-H-Q", "t-x-d-d")
                + EVENT.replace("a-f-A-M-H-Q", "u-d-c-c")
                + EVENT.replace("F5TB7", "harbor-watch.7f3a"));

        assertThat(heard.rows.size()).isZero();
        assertThat(heard.skipped(Skip.Cause.NO_POSITION)).hasSize(3);
    }

    @Test
    void entitiesAreNeverExpanded(@TempDir Path folder) throws IOException {
        Path secret = Files.writeString(folder.resolve("secret"), "hidden");
        String declarations = "<!DOCTYPE event [<!ENTITY inner 'x'><!ENTITY outer SYSTEM '" + secret.toUri() + "'>]>";
        Heard heard = Heard.in(declarations
                + EVENT.replace("&amp;", "&inner;")
                + EVENT.replace("<detail>", "<detail>&outer;")
                + EVENT.replace("<detail>", declarations + "<detail>")
                + EVENT);

        assertThat(heard.names).map(Name::callsign).containsExactly("KITE & CO");
        assertThat(heard.damage()).hasSize(3);
    }

    @Test
    void anEventThatIsCutShortOrHugeCostsOnlyItself() {
        Heard heard = Heard.in(EVENT.substring(0, 150) + EVENT + EVENT.replace("KITE", "K".repeat(70_000)) + EVENT);

        assertThat(heard.rows.size()).isEqualTo(2);
        assertThat(heard.damage()).hasSize(2);
    }

    @Test
    void telemetryGivesNothingAtOrNearZeroBeforeAFix() {
        Heard heard = Heard.in(telemetry(0, 0), telemetry(37, -112), telemetry(395_000_000, -232_500_000));

        assertThat(heard.identities()).containsExactly("uas:mavlink-1");
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(39.5, -23.25);
        assertThat(heard.times()).containsExactly(NOON);
    }

    /** In version 2, with the zeros at the payload's end left out. */
    private static byte[] telemetry(int latE7, int lonE7) {
        var entry = ByteBuffer.allocate(32).putLong(NOON * 1000).order(ByteOrder.LITTLE_ENDIAN);
        entry.put(new byte[] {(byte) 0xfd, 12, 0, 0, 7, 1, 1, 33, 0, 0})
                .putInt(5)
                .putInt(latE7)
                .putInt(lonE7);
        return entry.putShort((short) MavlinkDecoder.checksum(33, entry.array(), 9, 30))
                .array();
    }
}
