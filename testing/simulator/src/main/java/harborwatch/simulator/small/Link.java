package harborwatch.simulator.small;

import harborwatch.model.Observations;
import harborwatch.simulator.small.Sighting.Quality;
import harborwatch.simulator.small.Sighting.Worth;
import org.jspecify.annotations.Nullable;

/** A sensor's way to the tracker: it stamps and rounds reports, and decides when they arrive. */
final class Link {
    private static final long LATEST_MS = 28_000;
    private static final double METRES_PER_E7 = 0.0111;

    final Dice dice;

    private final Scene scene;
    private final String sensor;
    private final long delayMs;
    private final double stragglerShare;
    private final long silentFromMs;
    private final long silentUntilMs;
    private final int roundingE7;

    Link(Dice dice, String sensor, Scene scene) {
        this.dice = dice;
        this.sensor = sensor;
        this.scene = scene;
        Dice own = dice.of("link");
        long quickMs = own.nextLong(20, 900);
        long slowMs = own.nextLong(2_000, 20_000);
        double share = own.nextDouble(0.02, 0.2);
        long silenceMs = own.nextLong(5_000, LATEST_MS);
        int grainE7 = own.chance(0.8) ? 100 : 1_000;
        silentFromMs = own.nextLong(scene.durationMs());
        delayMs = dice.suffers(Effect.SLOW_LINK) ? slowMs : quickMs;
        stragglerShare = dice.suffers(Effect.STRAGGLERS) ? share : 0;
        silentUntilMs = silentFromMs + (dice.suffers(Effect.BACKLOG) ? silenceMs : 0);
        roundingE7 = dice.suffers(Effect.ROUNDING) ? grainE7 : 1;
    }

    long delayMs() {
        return delayMs;
    }

    double roundingM() {
        return roundingE7 * METRES_PER_E7;
    }

    Observations rows() {
        return scene.rows();
    }

    /** Adds a report of something seen at {@code at}, and returns its row, for the sensor to fill in. */
    int report(long seenMs, long statedMs, Pose at, @Nullable Body body, Worth worth, Quality quality) {
        // The fraction of a noisy position serves as a draw that no other report disturbs.
        double luck = Math.abs(at.x() * 1_000 + seenMs * Math.E) % 1;
        long sentMs = seenMs
                + (luck < stragglerShare ? Math.max(delayMs, (long) (LATEST_MS * luck / stragglerShare)) : delayMs);
        if (sentMs >= silentFromMs && sentMs < silentUntilMs) {
            sentMs = Math.min(silentUntilMs, seenMs + LATEST_MS);
        }
        int row = scene.addRow(
                sensor,
                statedMs,
                round(scene.plane().latE7(at.x(), at.y())),
                round(scene.plane().lonE7(at.x(), at.y())));
        scene.add(new Sighting(row, seenMs, sentMs, delayMs, body, worth, quality));
        return row;
    }

    private int round(int degreesE7) {
        return (int) (Math.round((double) degreesE7 / roundingE7) * roundingE7);
    }
}
