package harborwatch.simulator;

import harborwatch.client.HarborClient;
import harborwatch.model.Identity;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Identities;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Made-up names for the simulated vessels, so that the map has labels and its search something to find. */
public final class Roster {
    private static final List<String> FIRST = List.of(
            "AEGEAN", "AMBER", "BLUE", "CORAL", "GOLDEN", "IONIAN", "NORTHERN", "OLIVE", "PELION", "SILVER", "WHITE");
    private static final List<String> SECOND = List.of(
            "BREEZE", "COMET", "DAWN", "DOLPHIN", "GULL", "HERON", "HORIZON", "PEARL", "SPIRIT", "STAR", "TERN",
            "TRADER", "WAVE");
    private static final int NAMES_PER_REQUEST = 600;

    private Roster() {}

    /** Tells the cluster the names of the vessels that are there at the start. */
    public static void announce(Scenario scenario, HarborClient client) throws IOException {
        int objects = scenario.traffic().objects();
        for (int first = 0; first < objects; first += NAMES_PER_REQUEST) {
            List<Map<String, String>> names = IntStream.range(first, Math.min(objects, first + NAMES_PER_REQUEST))
                    .mapToObj(object -> entry(scenario, object))
                    .toList();
            client.post("/v1/names", JsonMapper.shared().writeValueAsBytes(Map.of("names", names)));
        }
    }

    private static Map<String, String> entry(Scenario scenario, int object) {
        String identity = Objects.requireNonNull(Identity.text(Identities.vessel(scenario, object), null));
        // The lists' lengths share no factor, so every pair comes up before the number rises.
        String name = "%s %s %d"
                .formatted(
                        FIRST.get(object % FIRST.size()),
                        SECOND.get(object % SECOND.size()),
                        object / (FIRST.size() * SECOND.size()) + 1);
        return Map.of("identity", identity, "name", name, "callsign", "SV" + object);
    }
}
