package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A nameless ship under a lone radar gets a second track, which must be merged with its first and with no other. */
final class BrokenTrackTest {
    private static final int SHIPS = 60;
    private static final double APART_M = 3_000;
    private static final float ERROR_M = 15;

    private final Desk desk = new Desk(0, 0, 2, (latE7, _) -> latE7 < 0 ? 0 : 1);
    private final Set<Long> merged = new HashSet<>();

    BrokenTrackTest() {
        desk.onlooker = step -> noteMerges(step.changes());
    }

    /** The ships sail along the edge between two shards, through takeovers and spells without ghosts. */
    @ParameterizedTest(name = "a scan every {0} s, at {1} m/s, seed {2}")
    @CsvSource({"2,9,1", "2,9,2", "2,9,3", "2,3,4", "2,3,5", "2,0,6", "3,6,7", "3,6,8", "1,6,9"})
    void eachSecondTrackIsMergedWithTheFirst(int periodS, double speedMps, long seed) {
        var random = new SplittableRandom(seed);
        desk.play(0, 180, second -> {
            boolean isTroubled = second > 20 && second < 130;
            if (second % 4 == 0) {
                desk.ghostsArrive = !isTroubled || random.nextBoolean();
            }
            if (isTroubled && random.nextInt(8) == 0) {
                desk.failOver(0);
            }
            if (second % periodS == 0) {
                scan(second / periodS, speedMps * second, random);
            }
        });

        assertThat(desk.liveRows()).hasSize(SHIPS);
        assertThat(desk.everLive.stream().filter(id -> !merged.contains(id)).count())
                .isEqualTo(SHIPS);
    }

    @Test
    void noIdPassesAlongAColumnWhileSlowRadarsLosePlots() {
        var random = new SplittableRandom(1);
        var firstShips = new HashMap<Long, Long>();
        var passed = new HashSet<Long>();
        desk.play(0, 240, second -> {
            desk.overload();
            for (int periodS : new int[] {10, 12}) {
                for (int ship = 0; second % periodS == 0 && ship < 200; ship++) {
                    if (random.nextInt(3) > 0) {
                        desk.report(
                                "radar-" + periodS,
                                random.nextGaussian(450 * ship + 9 * second, 25),
                                random.nextGaussian(5_000, 25));
                        desk.stateError(25);
                    }
                }
            }
            TrackRows rows = desk.picture.rows();
            for (int row : desk.liveRows()) {
                double runM = 9e-3 * (rows.time(row) - Desk.START_MS);
                long ship = Math.round(desk.missM(row, runM, 5_000) / 450);
                if (firstShips.computeIfAbsent(rows.id(row), _ -> ship) != ship) {
                    passed.add(rows.id(row));
                }
            }
        });

        assertThat(firstShips).hasSizeGreaterThan(190);
        assertThat(passed).isEmpty();
    }

    private void scan(int number, double runM, SplittableRandom random) {
        for (int ship = 0; ship < SHIPS; ship++) {
            Observations batch = desk.report(
                    "radar-" + ship,
                    random.nextGaussian(APART_M * (ship - SHIPS / 2.0) + runM, ERROR_M),
                    random.nextGaussian(0, ERROR_M));
            batch.scan[batch.size() - 1] = number;
            desk.stateError(ERROR_M);
        }
    }

    private void noteMerges(TrackRows rows) {
        for (int row = 0; row < rows.size(); row++) {
            if (rows.status(row) == Status.MERGED) {
                merged.add(rows.id(row));
            }
        }
    }
}
