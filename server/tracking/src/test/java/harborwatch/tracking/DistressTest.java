package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Correction.Action;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistressTest {
    private final Desk desk = new Desk();
    private int liveTwiceS;

    @ParameterizedTest
    @ValueSource(strings = {"mmsi:970000001", "mmsi:972000001", "mmsi:974000001"})
    void aBeaconHeardOnceOnAPassingShipIsLiveAtOnceAndStaysWhereItIs(String beacon) {
        IntConsumer ship = second -> desk.report("radar", 4 * (second - 30), 0);
        desk.play(0, 30, ship);

        Observations rows = desk.report("ais", 0, 3);
        rows.setIdentity(rows.size() - 1, beacon);
        desk.step();
        long id = desk.picture.rows().id(inDistress().getFirst());
        assertThat(desk.liveRows()).hasSize(2);

        desk.correct(Action.END, id, 0, null);
        desk.play(30, 100, ship);
        desk.failOver(0);
        desk.play(100, 900, ship);

        assertThat(inDistress()).containsExactly(desk.picture.rowOf(id));
        assertThat(desk.missM(desk.picture.rowOf(id), 0, 3)).isLessThan(1);
        assertThat(desk.liveRows()).hasSize(2);
        assertThat(desk.hides).isZero();
    }

    @Test
    void theRadarTrackOfABoatThatCarriesABeaconIsUnconfirmedAndNotMerged() {
        desk.play(0, 120, second -> {
            desk.report("radar", 4 * second, 0);
            if (second > 20 && second % 10 == 0) {
                desk.fix("ais", "mmsi:970000001", 4 * second, 0, 4, 90);
            }
            assertThat(desk.liveRows().size()).isLessThanOrEqualTo(second >= 30 && second < 35 ? 2 : 1);
        });

        assertThat(desk.liveRows()).isEqualTo(inDistress());
        assertThat(desk.unconfirmedRows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(floats = {0.3f, 0.6f, 1, 1.5f, 2})
    void aRaftThatDriftsUnderARoughRadarIsNotLiveBesideItsBeacon(float driftMps) {
        for (int seed = 0; seed < 20; seed++) {
            var sea = new Desk();
            var random = new Random(seed);
            sea.play(0, 200, second -> {
                if (second % 2 == 0) {
                    sea.report("radar", driftMps * second + 20 * random.nextGaussian(), 20 * random.nextGaussian());
                    sea.stateError(20);
                }
                if (second % 5 == 0) {
                    sea.fix("ais", "mmsi:970000001", driftMps * second, 0, driftMps, 90);
                    sea.stateError(6);
                }
                liveTwiceS = sea.liveRows().size() > 1 ? liveTwiceS + 1 : 0;
                assertThat(liveTwiceS).isLessThan(7);
            });
        }
    }

    @Test
    void aRaftIsNotLiveBesideItsBeaconOnceBothAreSilent() {
        desk.play(0, 180, second -> {
            desk.fix("far", "mmsi:240000001", 0, 50_000, 0, 0);
            if (second < 90) {
                desk.report("radar", second, 0);
                if (second % 5 == 0) {
                    desk.fix("ais", "mmsi:970000001", second, 0, 1, 90);
                }
            }
            if (second > 60) {
                assertThat(desk.liveRows()).as("at %d s", second).hasSize(2);
            }
        });
    }

    @Test
    void anAircraftThatSquawksDistressAndVanishesStaysOnTheScreen() {
        desk.play(0, 400, second -> {
            desk.report("radar", 0, 5_000);
            if (second < 40) {
                desk.report("radar", 120 * second, 0);
            }
            if (second > 20 && second < 40) {
                Observations rows = desk.report("adsb", 120 * second, 0);
                rows.setIdentity(rows.size() - 1, "icao:4600aa");
                rows.condition[rows.size() - 1] = Condition.with(Condition.NONE, Emergency.SQUAWK_7700);
            }
        });

        assertThat(inDistress()).hasSize(1).allMatch(desk.picture.rows()::isOnScreen);
        assertThat(desk.everLive).hasSize(2);
        assertThat(desk.departures).isZero();
    }

    private List<Integer> inDistress() {
        return IntStream.range(0, desk.picture.rows().size())
                .filter(row -> Condition.emergency(desk.picture.rows().condition(row)) != Emergency.NONE)
                .boxed()
                .toList();
    }
}
