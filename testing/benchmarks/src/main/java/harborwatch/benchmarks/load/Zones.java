package harborwatch.benchmarks.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.model.Observations;
import harborwatch.simulator.RandomZones;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** Lays zones where a tape's traffic is, on all coasts in turn. */
final class Zones {
    /** Well under what a request may have. */
    private static final int CHARS_AT_ONCE = 4 << 20;

    private Zones() {}

    static void put(HarborClient client, Tape tape, int coasts, int count, long seed)
            throws IOException, InterruptedException {
        var random = new SplittableRandom(seed);
        for (int id = 0; id < count; ) {
            var features = new StringJoiner(",", "{\"type\":\"FeatureCollection\",\"features\":[", "]}");
            for (; id < count && features.length() < CHARS_AT_ONCE; id++) {
                Observations rows = Tape.play(tape.entries.get(random.nextInt(tape.entries.size())), id % coasts, 0);
                int row = random.nextInt(rows.size());
                String feature = RandomZones.near(rows.latE7[row], rows.lonE7[row], random);
                features.add(RandomZones.withId(id, feature));
            }
            var _ = Retries.patiently(
                    () -> client.post("/v1/zones", features.toString().getBytes(UTF_8)));
        }
    }
}
