package harborwatch.checker.offline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import harborwatch.checker.score.Score;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Traffic;
import harborwatch.testing.KnownBug;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Scenarios in which the picture falls short of its aims. Each shows an open bug. */
class ShortfallsTest {
    private static final Supplier<Score> STORM = Suppliers.memoize(() -> play("tessaly-storm", 4_000, 120, 22));
    private static final Supplier<Score> FULL_HARBOR = Suppliers.memoize(() -> new OfflineRun(
                    Scenario.of(Traffic.harborOnly(1_500, 0, 4)).withSeed(21), Partitioning.ONE_TRACKER)
            .play(60)
            .score());

    @KnownBug("f2-storm-doubles")
    @Test
    void aStormPutsNoObjectOnTheScreenTwiceForLong() {
        assertNoLongDouble("tessaly-storm", 4_000);
    }

    @KnownBug("fewer-live-tracks-than-before")
    @Test
    void asManyObjectsAreLiveInAStormAsBeforeTracksCouldBeUnconfirmed() {
        assertThat(STORM.get().completeness()).isGreaterThan(0.997);
        // That storm is a mild one.
        assertThat(play("tessaly-storm", 4_000, 120, 9_304).completeness()).isGreaterThan(0.997);
    }

    @KnownBug("f7-nameless-drones-off-screen")
    @Test
    void namelessDronesAreOnTheScreen() {
        Score.Figure drones = STORM.get().onScreenByClass().stream()
                .filter(figure -> figure.name().contains("nameless drones"))
                .findFirst()
                .orElseThrow();

        assertThat(drones.value()).isGreaterThan(99);
    }

    @KnownBug("f9-crowds-incomplete")
    @Test
    void aHarborUnderOneRadarIsComplete() {
        assertThat(play("one-radar", 300, 90).screen().completeness()).isGreaterThan(0.99);
    }

    @KnownBug("f10-rough-input")
    @Test
    void heavyRainPutsNoShipOnTheScreenTwiceForLong() {
        for (long seed : new long[] {22, 24, 26, 28}) {
            assertThat(play("heavy-rain", 1_000, 120, seed).screen().spells()).noneMatch(spell -> spell.seconds() > 10);
        }
    }

    @KnownBug("f11-doubles-when-a-hot-spot-jumps")
    @Test
    void aHotSpotThatJumpsPutsNoShipOnTheScreenTwiceForLong() {
        assertNoLongDouble("hot-spot-jumps", 2_000);
    }

    @Test
    void noObjectCountsAsLiveTwiceWhileAShardIsStopped() {
        var run = new OfflineRun(Scenarios.named("tessaly", 4_000).withSeed(21), new Partitioning(2, 9)).play(20);
        run.trackers().stop(0);

        assertThat(run.play(45).score().spells()).noneMatch(spell -> spell.seconds() > 10);
    }

    @KnownBug("large-harbor-misnames-ships")
    @Test
    void namesAreRightInAHarborAsFullAsOneOfTwentyThousand() {
        assertThat(FULL_HARBOR.get().names().wrong()).isLessThan(0.001);
    }

    @Test
    void itsNamedShipsAreSeldomDrawnOffByTheirNeighboursPlots() {
        assertThat(FULL_HARBOR.get().names().wrong()).isLessThan(0.008);
    }

    @Test
    void noNameIsShownOnAnotherShipAfterAnOutage() {
        assertThat(play("outage", 1_000, 120).names().wrong()).isZero();
    }

    /** Any change of the tracker draws anew which seeds have one. */
    private static void assertNoLongDouble(String scenario, int objects) {
        for (int seed = 21; seed <= 26; seed++) {
            assertThat(play(scenario, objects, 120, seed).screen().spells())
                    .as("seed %d", seed)
                    .noneMatch(spell -> spell.seconds() > 10);
        }
    }

    private static Score play(String scenario, int objects, int seconds) {
        return play(scenario, objects, seconds, 21);
    }

    private static Score play(String scenario, int objects, int seconds, long seed) {
        return new OfflineRun(Scenarios.named(scenario, objects).withSeed(seed), new Partitioning(4, 12))
                .play(seconds)
                .score();
    }
}
