package harborwatch.checker.offline;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.sensor.Packet;
import harborwatch.testing.KnownBug;
import harborwatch.tracking.existence.DoubleOdds;
import org.junit.jupiter.api.Test;

/** The trackers stop for 36 s in each 70, and then get what the feeds have held. */
final class BacklogTest {
    /** Any change of the tracker draws anew which outages have one. About a quarter do, and the test ends at the first. */
    @Test
    @KnownBug("named-ship-takes-clutter-after-outage")
    void noNamedShipDartsOffAfterAnOutage() {
        var simulation = new Simulation(Scenarios.named("tessaly", 1_500).withSeed(8), OfflineRun.START_MS);
        var trackers = new TrackerGroup(new Partitioning(3, 12), DoubleOdds.FITTED);
        for (int outages = 0; outages <= 60; outages++) {
            long upMs = OfflineRun.START_MS + outages * 70_000L;
            boolean followsOutage = outages > 0;
            if (followsOutage) {
                trackers.restartAll(upMs);
            }
            for (long ms = 0; ms < 34_000; ms += OfflineRun.STEP_MS) {
                long nowMs = upMs + ms;
                simulation.advanceTo(
                        nowMs,
                        sent -> trackers.admit(
                                new Packet(nowMs, sent.rows(), sent.objects(), sent.errorsM(), sent.repeat())),
                        _ -> {});
                trackers.step(nowMs, step -> {
                    if (followsOutage && nowMs < upMs + 5_000) {
                        assertNoneDarts(step.changes());
                    }
                });
            }
        }
    }

    private static void assertNoneDarts(TrackRows rows) {
        for (int row = 0; row < rows.size(); row++) {
            if (rows.isOnScreen(row) && rows.kind(row) == Kind.VESSEL && Identity.isMmsi(rows.identity(row))) {
                assertThat(Math.hypot(rows.eastMps(row), rows.northMps(row))).isLessThan(35);
            }
        }
    }
}
