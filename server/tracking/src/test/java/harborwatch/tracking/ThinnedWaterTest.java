package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a deep overload an area is closed for a while, and ships turn unseen. Everything first sails east. */
class ThinnedWaterTest {
    private static final int CLOSED_S = 40;

    private int owner;
    private final Desk desk = new Desk(391_000_000, 232_000_000, 2, (_, _) -> owner);
    private final Random random = new Random(1);

    @Test
    void aBoatThatOneRadarOfFiveSeesStaysLiveInAnOverload() {
        var coast = new Desk();
        coast.play(0, 90, second -> {
            if (second >= 30) {
                coast.overload();
            }
            for (int radar = second % 2; radar < 5; radar += 2) {
                for (int boat = radar == 0 ? 0 : 1; boat < 9; boat++) {
                    coast.report("radar-" + radar, 200 * (boat % 3) + 2 * second, 200 * (boat / 3));
                    coast.stateError(10);
                }
            }
            if (second >= 30) {
                assertThat(coast.liveRows()).as("second %d", second).hasSize(9);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {14, 20, 26})
    void aShipsIdDoesNotPassToAnotherThatIsFoundWellOffItsCourse(int gapS) {
        desk.play(0, CLOSED_S, second -> {
            plot(second, 8 * second, 0);
            plot(second, 8 * second, -150);
        });
        long id = liveIdAt(8 * (CLOSED_S - 2), 0);
        desk.play(CLOSED_S, CLOSED_S + gapS, _ -> {});

        // The first has turned out of sight, the second is still unseen, and a third has come in.
        desk.play(CLOSED_S + gapS, 90, second -> plot(second, 8 * second, 210));

        assertThat(liveIdAt(8 * 88, 210)).isNotEqualTo(id);
    }

    @Test
    void aShipThatComesToTheVeryPlaceOfALostOneDoesNotGetItsId() {
        assertTwoShipsDoNotSwap(_ -> desk.close(320, 0));
    }

    @Test
    void norDoesItIfTheirWorkerChangesAsTheAreaOpens() {
        assertTwoShipsDoNotSwap(second -> {
            desk.close(320, 0);
            if (second == 65) {
                desk.failOver(0);
            }
        });
    }

    @Test
    void norDoesItIfTheirCellMovesThen() {
        assertTwoShipsDoNotSwap(second -> {
            if (second < 64) {
                desk.close(320, 0);
            } else if (second == 64) {
                owner = 1;
                desk.moveAll(0, 1);
            }
        });
    }

    private void assertTwoShipsDoNotSwap(IntConsumer meanwhile) {
        desk.play(0, CLOSED_S, second -> {
            plot(second, 8 * second, 0);
            plot(second, 8 * second, -150);
        });
        long id = liveIdAt(8 * (CLOSED_S - 2), 0);
        desk.play(CLOSED_S, 66, meanwhile);

        // Both have edged north.
        desk.play(66, 90, second -> {
            plot(second, 8 * second, 150);
            plot(second, 8 * second, 0);
        });

        assertThat(liveIdAt(8 * 88, 0)).isNotEqualTo(id);
    }

    @ParameterizedTest(name = "{0} m/s, {1} m apart, closed {2} m off")
    @CsvSource({"8,600,0", "0,60,0", "8,150,30000"})
    void aShipKeepsItsIdIfNoNeighbourCanHaveComeOrItsAreaWasOpen(int speedMps, int apartM, int closedAtM) {
        IntConsumer traffic = second -> {
            plot(second, speedMps * second, 0);
            plot(second, speedMps * second, -apartM);
        };
        desk.play(0, CLOSED_S, traffic);
        long id = liveIdAt(speedMps * (CLOSED_S - 2), 0);
        desk.play(CLOSED_S, 66, _ -> desk.close(320, closedAtM));

        desk.play(66, 90, traffic);

        assertThat(liveIdAt(speedMps * 88, 0)).isEqualTo(id);
    }

    @Test
    void aMergeOutlastsAClosureThatCostsItsSurvivorItsId() {
        IntConsumer traffic = second -> IntStream.of(0, 100, 200).forEach(northM -> plot(second, 8 * second, northM));
        desk.play(0, 30, traffic);
        desk.correct(Action.MERGE, liveIdAt(8 * 28, 0), liveIdAt(8 * 28, 100), null);
        desk.play(30, CLOSED_S, traffic);
        desk.play(CLOSED_S, 66, _ -> desk.close(320, 0));

        desk.play(66, 100, traffic);

        assertThat(desk.liveRows()).hasSize(2).noneMatch(row -> desk.missM(row, 8 * 98, 0) < 30);
    }

    @Test
    void aLoneShipThatHasTurnedUnseenKeepsItsId() {
        desk.play(0, CLOSED_S, second -> plot(second, 8 * second, 0));
        long id = liveIdAt(8 * (CLOSED_S - 2), 0);
        desk.play(CLOSED_S, 60, _ -> {});

        desk.play(60, 90, second -> plot(second, 8 * second, 210));

        assertThat(liveIdAt(8 * 88, 210)).isEqualTo(id);
    }

    @Test
    void aFalsePlotBesideWhereAShipWouldBeDoesNotKeepItLive() {
        IntConsumer farShip = second -> plot(second, 0, 20_000);
        desk.play(0, CLOSED_S, farShip.andThen(second -> plot(second, 8 * second, 0)));
        desk.play(CLOSED_S, 56, _ -> {});

        desk.play(56, 58, farShip.andThen(second -> plot(second, 8 * second, 95)));

        assertThat(desk.liveRows()).allMatch(row -> desk.missM(row, 0, 20_000) < 50);
    }

    private long liveIdAt(double eastM, double northM) {
        return desk.liveRows().stream()
                .filter(row -> desk.missM(row, eastM, northM) < 30)
                .map(row -> desk.picture.rows().id(row))
                .findFirst()
                .orElseThrow();
    }

    private void plot(int second, double eastM, double northM) {
        if (second % 2 == 0) {
            desk.report("radar", eastM + 3 * random.nextGaussian(), northM + 3 * random.nextGaussian());
            desk.stateError(8);
        }
    }
}
