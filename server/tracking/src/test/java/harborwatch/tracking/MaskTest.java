package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shore radar sees twelve fixed echoes and six cars, all within a kilometre of the origin. */
final class MaskTest {
    private static final int SCAN_S = 2;

    private final Desk desk = new Desk();
    private final Random random = new Random(1);
    private final Set<Long> everShown = new HashSet<>();

    MaskTest() {
        desk.onlooker = step -> IntStream.range(0, step.changes().size())
                .filter(step.changes()::isOnScreen)
                .forEach(row -> everShown.add(step.changes().id(row)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void onlyABoatFromOutsideIsShownAndItKeepsItsTrackThroughTheMaskAndATakeover(int seed) {
        random.setSeed(seed * 7_919L);
        mask();
        for (int fromS = 0; fromS < 400; fromS += 100) {
            desk.play(fromS, fromS + 100, second -> {
                scanShore(second);
                if (second % SCAN_S == 0 && random.nextDouble() < 0.9) {
                    plot("shore", -1_400 + 7.0 * second, 30);
                }
            });
            desk.failOver(0);
        }

        assertThat(everShown).hasSize(1);
        assertThat(desk.liveRows()).singleElement().matches(row -> desk.missM(row, 1_400, 30) < 60);
        desk.assertAllApplied();
    }

    @Test
    void anotherSensorATransponderAndDistressStartTracksThere() {
        mask();
        desk.play(0, 40, second -> {
            scanShore(second);
            if (second % SCAN_S == 0) {
                plot("camera", 0, -500);
                desk.fix("shore", "mmsi:240000001", 300, -500, 0, 0);
                plot("shore", -300, -500);
                desk.signal(Emergency.DISTRESS);
            }
        });

        assertThat(desk.liveRows()).hasSize(3);
        assertThat(everShown).hasSize(3);
    }

    @Test
    void oneEchoBeyondTheMaskDoesNotShowACarButABoatThatSailsOnIsSoonShown() {
        mask();
        desk.play(0, 84, second -> {
            scanShore(second);
            if (second % SCAN_S == 0) {
                plot("shore", 0, -315 - 10.0 * second);
                if (second <= 48) {
                    plot("shore", 60 + 20.0 * second, -150);
                }
            }
        });

        assertThat(everShown).hasSize(1);
        assertThat(desk.liveRows()).singleElement().matches(row -> desk.missM(row, 0, -1_140) < 60);
    }

    @Test
    void aFalseTrackFromBeforeTheMaskNeedsEndingOnlyOnce() {
        desk.play(0, 30, _ -> plot("shore", 0, 0));
        mask();
        desk.correct(
                Correction.Action.END, desk.picture.rows().id(desk.liveRows().getFirst()), 0, null);
        desk.play(0, 900, _ -> plot("shore", 0, 0));

        assertThat(everShown).hasSize(1);
        assertThat(desk.liveRows()).isEmpty();
    }

    @Test
    void aVesselWithNoStatedHeightIsBelowAMaskThatBeginsAboveTheSea() {
        mask();
        desk.maskFloorM = 30;
        desk.play(0, 20, second -> {
            plot("shore", 0, 0);
            var plots = desk.report("shore", 4 * second, 400);
            plots.kind[plots.size() - 1] = Kind.VESSEL.code();
        });

        assertThat(desk.liveRows()).singleElement().matches(row -> desk.missM(row, 76, 400) < 30);
    }

    @Test
    void aBacklogGivesAMaskedTrackNoHistory() {
        mask();
        desk.play(0, 20, this::scanShore);
        desk.play(20, 40, _ -> {});
        for (int second = 20; second < 40; second += SCAN_S) {
            plot("shore", 0, -500);
            desk.backdate(1_000L * (40 - second));
        }
        desk.play(40, 60, second -> plot("shore", 0, -500));

        assertThat(everShown).isEmpty();
        assertThat(desk.revisedTrails).isEmpty();
    }

    private void mask() {
        desk.isMasked = (sensor, at) -> !"camera".equals(sensor) && desk.missM(at, 0, 0) < 1_000;
    }

    private void scanShore(int second) {
        if (second % SCAN_S == 0) {
            IntStream.range(0, 12).forEach(echo -> plot("shore", -660 + 120 * echo, echo % 2 * 90));
            IntStream.range(0, 6).forEach(car -> plot("shore", (200 * car + 15 * second) % 1_200 - 600, 500));
        }
    }

    private void plot(String sensor, double eastM, double northM) {
        var _ = desk.report(sensor, eastM + 8 * random.nextGaussian(), northM + 8 * random.nextGaussian());
        desk.stateError(8);
    }
}
