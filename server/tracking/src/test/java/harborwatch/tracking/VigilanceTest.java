package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.tracking.geometry.Earth;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tracks that are seldom reviewed must still answer at once to what happens. */
class VigilanceTest {
    private static final int SHIPS = 20;
    private static final int EDGE_E7 = 232_000_000;

    private final Random random = new Random(1);
    private int edgeE7 = EDGE_E7;
    private final Desk desk = new Desk(391_000_000, EDGE_E7, 2, (_, lonE7) -> lonE7 < edgeE7 ? 0 : 1);
    private int ghostMessages;
    private int ghostBytes;

    @ParameterizedTest
    @ValueSource(ints = {100, 103, 106, 109, 112})
    void aSettledShipThatVanishesIsSoonNoLongerLive(int vanishesS) {
        desk.play(0, vanishesS, fleet(5_000, 0));

        desk.play(vanishesS, vanishesS + 7, fleet(5_000, 1));

        assertThat(desk.liveRows()).hasSize(SHIPS - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 42, 44, 46})
    void aRadarThatResumesWakesTheTracksThatItNowMisses(int silenceS) {
        desk.play(0, 40, fleet(5_000, 0));
        desk.play(40, 40 + silenceS, _ -> {});
        assertThat(desk.liveRows()).hasSize(SHIPS);

        desk.play(40 + silenceS, 46 + silenceS, fleet(5_000, 5));

        assertThat(desk.liveRows()).hasSize(SHIPS - 5);
    }

    @Test
    void ghostsGoAtOnceToAnEdgeThatHasMoved() {
        desk.play(0, 100, fleet(5_000, 0));
        countGhostMessages();
        desk.play(100, 101, fleet(5_000, 0));
        assertThat(ghostMessages).isZero();

        edgeE7 += (int) (4_900 / Earth.metresPerLonE7(391_000_000));
        desk.revision++;
        desk.play(101, 103, fleet(5_000, 0));
        int atFirst = ghostBytes;

        desk.play(103, 130, fleet(5_000, 0));
        ghostBytes = 0;
        desk.play(130, 131, fleet(5_000, 0));
        assertThat(ghostBytes).isPositive().isLessThan(atFirst);
    }

    @Test
    void aSettledShipBesideAnEdgeRestsUntilANewcomerAppearsAcrossIt() {
        IntConsumer ship = _ -> desk.report("radar", 50 + random.nextGaussian(), random.nextGaussian());
        desk.play(0, 60, ship);
        countGhostMessages();
        desk.play(60, 80, ship);
        int atRest = ghostMessages;

        ghostMessages = 0;
        desk.onlooker = step -> ghostMessages += step.ghosts().containsKey(0) ? 1 : 0;
        desk.play(80, 86, ship.andThen(_ -> desk.report("radar", -50, 0)));

        assertThat(atRest).isBetween(1, 7);
        assertThat(ghostMessages).isGreaterThan(3);
    }

    @Test
    void aNewNameIsOnlyAskedOfAShardThatItsReportsCannotReach() {
        countGhostMessages();
        desk.play(0, 4, second -> desk.fix("ais", "mmsi:240000123", 5_000, 5 * second, 5, 0));

        assertThat(desk.liveRows()).hasSize(1);
        assertThat(ghostBytes).isBetween(1, 40 * ghostMessages);
    }

    @Test
    void aSilentTracksGhostIsSeldomSentAndStillTakesItsShipsReports() {
        IntConsumer fix = _ -> desk.fix("ais", "mmsi:240000123", 3, 0, 0, 0);
        desk.play(0, 3, fix);
        desk.play(3, 100, _ -> {});
        countGhostMessages();

        desk.play(100, 180, _ -> {});
        assertThat(ghostMessages).isBetween(1, 12);

        desk.fix("ais", "mmsi:240000123", -3, 0, 0, 0);
        desk.assertAllApplied();
        assertThat(desk.picture.rows().size()).isEqualTo(1);
        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void theGhostOfATrackThatHasEndedIsWithdrawn() {
        desk.play(0, 20, _ -> desk.report("radar", 3, 0));
        for (int second = 0; desk.picture.rows().size() > 0; second++) {
            assertThat(second).isLessThan(80);
            desk.play(0, 1, _ -> {});
        }
        desk.play(0, 1, _ -> {});
        desk.onlooker = step -> assertThat(step.handoffs()).isEmpty();

        desk.report("radar", -3, 0);

        desk.assertAllApplied();
    }

    private void countGhostMessages() {
        desk.onlooker = step -> step.ghosts().values().forEach(message -> {
            ghostMessages++;
            ghostBytes += message.length;
        });
    }

    /** Ships in line astern, sailing north under one radar. */
    private IntConsumer fleet(double eastM, int firstShip) {
        return second -> IntStream.range(firstShip, SHIPS)
                .forEach(ship -> desk.report(
                        "radar",
                        eastM + 5 * random.nextGaussian(),
                        1_000 * ship + 5 * second + 5 * random.nextGaussian()));
    }
}
