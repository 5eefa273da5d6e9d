package harborwatch.cli.cluster;

import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.Names;
import harborwatch.model.Observations;
import harborwatch.services.Json;
import harborwatch.services.zones.OrderJson;
import harborwatch.simulator.RandomZones;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Zones amid a simulated coast's traffic, so that the code which judges by them is compiled too. */
record RehearsedZones(List<String> features) {
    private static final int ZONES = 150;
    private static final long START_MS = 1_800_000_000_000L;
    private static final long SAMPLED_MS = 1_000;

    static RehearsedZones on(Scenario coast) {
        var traffic = new Observations();
        new Simulation(coast, START_MS)
                .advanceTo(START_MS + SAMPLED_MS, packet -> traffic.addAll(packet.rows()), _ -> {});
        var random = new SplittableRandom(0);
        return new RehearsedZones(IntStream.range(0, ZONES)
                .mapToObj(id -> {
                    int row = random.nextInt(traffic.size());
                    return RandomZones.withId(id, RandomZones.near(traffic.latE7[row], traffic.lonE7[row], random));
                })
                .toList());
    }

    Rulebook rulebook() {
        return new Rulebook(
                IntStream.range(0, features.size())
                        .mapToObj(id -> OrderJson.zone("zone-" + id, Json.MAPPER.readTree(features.get(id))))
                        .toList(),
                Names.NONE);
    }

    String geoJson() {
        return features.stream()
                .collect(Collectors.joining(",", "{\"type\":\"FeatureCollection\",\"features\":[", "]}"));
    }
}
