package harborwatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Site;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Grid;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Truth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
    private static final long START_MS = 1_800_000_000_000L;

    static List<String> names() {
        return Scenarios.names();
    }

    @ParameterizedTest
    @MethodSource("names")
    void sendsValidReportsWithUniqueIdsInOrderAndSeesEachObjectOnceAScan(String name) {
        List<Packet> packets = packets(Scenarios.named(name, 300), 45, 1_000);

        assertThat(packets).isNotEmpty();
        assertThat(packets.stream().map(Packet::sendMs).toList()).isSorted();
        var seen = new HashSet<String>();
        var repeated = new ArrayList<String>();
        Consumer<String> once = key -> repeated.addAll(seen.add(key) ? List.of() : List.of(key));
        for (Packet packet : packets) {
            Observations rows = packet.rows();
            for (int row = 0; row < rows.size() && !packet.repeat(); row++) {
                ObservationRules.enforce(rows, row);
                once.accept(packet.sensor() + " seq " + rows.seq[row]);
                if (rows.scan[row] != Observations.NO_SCAN && packet.objects()[row] != Truth.NOBODY) {
                    once.accept(packet.sensor() + " scan " + rows.scan[row] + " object " + packet.objects()[row]);
                }
            }
        }
        // With real effects, a long hull gives two plots now and then.
        boolean splits = Scenarios.named(name).hasRealEffects();
        assertThat(repeated.removeIf(key -> splits && key.contains(" scan "))).isEqualTo(splits);
        assertThat(repeated).isEmpty();
    }

    @Test
    void theSeedAloneDecidesWhatIsSent() {
        Scenario scenario = Scenarios.named("tessaly", 500);

        assertThat(digest(packets(scenario, 10, 10_000))).isEqualTo(digest(packets(scenario, 10, 7)));
        assertThat(digest(packets(scenario.withSeed(2), 10, 7))).isNotEqualTo(digest(packets(scenario, 10, 7)));
    }

    @Test
    void tessalyGivesItsUsualRateAndAStormItsPeak() {
        long[] bySecond = new long[91];
        new Simulation(Scenarios.named("tessaly-storm"), START_MS)
                .advanceTo(
                        START_MS + 90_000,
                        packet -> bySecond[(int) (packet.sendMs() - START_MS) / 1000] +=
                                packet.rows().size(),
                        _ -> {});

        assertThat(Arrays.stream(bySecond, 28, 40).average().orElseThrow()).isBetween(145_000.0, 165_000.0);
        assertThat(Arrays.stream(bySecond, 75, 80).average().orElseThrow()).isLessThan(75_000.0);
        assertThat(Arrays.stream(bySecond, 81, 88).average().orElseThrow()).isBetween(330_000.0, 440_000.0);
    }

    @Test
    void aHotSpotHasHalfTheLoadAndJumps() {
        Scenario scenario = Scenarios.named("hot-spot-jumps", 6_000);
        Plane plane = Simulation.planeOf(scenario);
        long[] surveyed = new long[2];
        long all = 0;
        for (Packet packet : packets(scenario, 60, 1_000)) {
            all += packet.rows().size();
            double x =
                    plane.point(packet.rows().latE7[0], packet.rows().lonE7[0]).x();
            if (packet.sensor().startsWith("survey")) {
                assertThat(Math.abs(x)).isCloseTo(200_000, within(5_100.0));
                surveyed[x < 0 ? 0 : 1] += packet.rows().size();
            }
        }

        assertThat((double) surveyed[0] / all).isCloseTo(0.25, within(0.06));
        assertThat((double) surveyed[1] / all).isCloseTo(0.25, within(0.06));
    }

    @Test
    void harborVesselsAreCrowdedButKeepClearOfEachOther() {
        var truths = new ArrayList<Truth>();
        new Simulation(Scenarios.named("harbor"), START_MS).advanceTo(START_MS + 30_000, _ -> {}, truths::add);

        assertThat(vesselsWithANeighbourWithin(truths.getLast(), 50)).isGreaterThan(1_500);
        assertThat(vesselsWithANeighbourWithin(truths.getLast(), 25)).isLessThan(10);
    }

    @Test
    void thePlaneAgreesWithTheEllipsoid() {
        var plane = new Plane(new Site(45, 10, 90));

        // At 45 degrees, a degree is 111,132 m of latitude and 78,847 m of longitude.
        assertThat(Degrees.fromE7(plane.latE7(0, 11_113.2))).isCloseTo(45.1, within(1e-5));
        assertThat(Degrees.fromE7(plane.lonE7(7_884.7, 0))).isCloseTo(10.1, within(1e-5));
        assertThat(plane.bearingDeg(0, 0, 1, -1)).isEqualTo(135);
    }

    @Test
    void thePlaneMapsBackExactlyAnywhere() {
        for (Site site : List.of(Site.TESSALY, Site.ANTIMERIDIAN, Site.NORTH_POLE)) {
            var plane = new Plane(site);

            Plane.Point back = plane.point(plane.latE7(-90_000, 9_000), plane.lonE7(-90_000, 9_000));

            assertThat(back.x()).isCloseTo(-90_000, within(0.02));
            assertThat(back.y()).isCloseTo(9_000, within(0.02));
        }
    }

    private static long vesselsWithANeighbourWithin(Truth truth, double distanceM) {
        var grid = new Grid(12_000);
        grid.fill(truth.x(), truth.y(), truth.ids().length);
        var crowded = new HashSet<Integer>();
        IntStream.range(0, truth.ids().length)
                .forEach(one -> grid.forEachNear(truth.x()[one], truth.y()[one], distanceM, other -> {
                    double apartM = Math.hypot(truth.x()[one] - truth.x()[other], truth.y()[one] - truth.y()[other]);
                    boolean vessels = truth.kinds()[one] == Kind.VESSEL && truth.kinds()[other] == Kind.VESSEL;
                    if (one != other && vessels && apartM < distanceM) {
                        crowded.add(one);
                    }
                }));
        return crowded.size();
    }

    private static List<Packet> packets(Scenario scenario, int seconds, long stepMs) {
        var simulation = new Simulation(scenario, START_MS);
        var packets = new ArrayList<Packet>();
        for (long elapsedMs = 0; elapsedMs < seconds * 1000L; ) {
            elapsedMs = Math.min(elapsedMs + stepMs, seconds * 1000L);
            simulation.advanceTo(START_MS + elapsedMs, packets::add, _ -> {});
        }
        return packets;
    }

    private static long digest(List<Packet> packets) {
        return packets.stream()
                .mapToLong(
                        packet -> Objects.hash(packet.sendMs(), packet.sensor(), Arrays.hashCode(packet.rows().latE7)))
                .sum();
    }
}
