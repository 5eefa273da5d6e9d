package harborwatch.simulator.wire;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.recording.Recording;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WireSimulationTest {
    private static final LocalDate DAY = LocalDate.of(2027, 1, 5);
    private static final long START_MS = DAY.toEpochDay() * 86_400_000 + 3_600_000;
    private static final long END_MS = START_MS + 20_000;
    /** About ten metres: ASTERIX counts range in steps of seven. */
    private static final int TOLERANCE_E7 = 1_000;

    private final Scenario scenario = Scenarios.named("tessaly", 200).withSeed(3);
    private final Observations simulated = new Observations();
    private final Set<String> named = new HashSet<>();
    private final List<byte[]> ais = new ArrayList<>();
    private final List<byte[]> asterix = new ArrayList<>();
    private final Path file;

    WireSimulationTest(@TempDir Path folder) {
        file = folder.resolve("wire");
        new Simulation(scenario, START_MS)
                .advanceTo(
                        END_MS,
                        packet -> simulated.addAll(packet.repeat() ? new Observations() : packet.rows()),
                        _ -> {});
        var wire = new WireSimulation(scenario, START_MS);
        for (long timeMs = START_MS; timeMs <= END_MS; timeMs += 100) {
            WireSimulation.Output output = wire.advanceTo(timeMs);
            ais.addAll(output.ais());
            asterix.addAll(output.asterix());
        }
    }

    @Test
    void everyShipsReportAndNameComesThroughAis() throws IOException {
        Observations heard = decode(ais);

        assertAllHeard(
                row -> String.valueOf(Identity.text(simulated.identity[row], null))
                        .startsWith("mmsi:"),
                heard,
                1_000);
        assertThat(IntStream.range(0, heard.size()).mapToObj(row -> Identity.text(heard.identity[row], null)))
                .hasSameElementsAs(named);
    }

    @Test
    void everyPlotComesThroughAsterixAndNearlyAllWithTheirScan() throws IOException {
        Observations heard = decode(asterix);

        assertAllHeard(row -> simulated.sensor[row].startsWith("radar"), heard, 8);
        assertThat(IntStream.range(0, heard.size())
                        .filter(row -> heard.scan[row] == Observations.NO_SCAN)
                        .count())
                .isLessThan(heard.size() / 20);
    }

    private void assertAllHeard(IntPredicate isSent, Observations heard, long toleranceMs) {
        int[] sent = IntStream.range(0, simulated.size()).filter(isSent).toArray();

        assertThat(heard.size()).isEqualTo(sent.length).isGreaterThan(100);
        assertThat(IntStream.of(sent).boxed())
                .allMatch(original -> IntStream.range(0, heard.size())
                        .anyMatch(row -> Math.abs(heard.time[row] - simulated.time[original]) < toleranceMs
                                && Math.abs(heard.latE7[row] - simulated.latE7[original]) < TOLERANCE_E7
                                && Math.abs(heard.lonE7[row] - simulated.lonE7[original]) < TOLERANCE_E7));
    }

    private Observations decode(List<byte[]> datagrams) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            for (byte[] datagram : datagrams) {
                out.write(datagram);
            }
        }
        var heard = new Observations();
        new Recording(file, null, new DecodeOptions(null, DAY, null, null, Map.of()))
                .decode(heard::addAll, name -> named.add(name.identity()), _ -> {});
        return heard;
    }
}
