package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An ended boat turns in an outage. It is at the origin as that begins, and the second shard begins 330 m to the south. */
class MusterTest {
    private static final int CUT_S = 50;
    private static final int DOWN_S = 100;
    private static final int SEEDS = 10;
    private static final int NONE = -1;

    /** It is at a place as the outage begins, and takes a second course there. Courses are anticlockwise from the east. */
    private record Boat(double eastM, double northM, double speedMps, double beforeDeg, double afterDeg) {
        double eastAt(int second) {
            return eastM + speedMps * (second - CUT_S) * Math.cos(courseAt(second));
        }

        double northAt(int second) {
            return northM + speedMps * (second - CUT_S) * Math.sin(courseAt(second));
        }

        private double courseAt(int second) {
            return Math.toRadians(second < CUT_S ? beforeDeg : afterDeg);
        }
    }

    private static final class World {
        final Desk desk = new Desk(391_000_000, 232_000_000, 2, (latE7, _) -> latE7 < 390_970_000 ? 1 : 0);
        final List<Boat> afloat;
        final Boat ended;
        final SplittableRandom noise;
        int second;

        World(int seed, double turnDeg, List<Boat> others) {
            noise = new SplittableRandom(seed);
            ended = new Boat(0, 0, 5, 0, turnDeg);
            afloat = new ArrayList<>(others);
            afloat.add(ended);
            play(35);
            desk.correct(
                    Action.END, desk.picture.rows().id(rowsOn(ended).findAny().orElseThrow()), 0, null);
            play(CUT_S - 35);
        }

        void cutPower(int lateShard, int lateS) {
            desk.down = lateShard;
            desk.failOver(1_000L * DOWN_S);
            second += DOWN_S;
            play(lateS);
            desk.down = NONE;
        }

        void play(int seconds) {
            desk.play(
                    second,
                    second + seconds,
                    now -> afloat.forEach(boat -> {
                        if (now % 2 == 0) {
                            desk.report(
                                    "radar",
                                    boat.eastAt(now) + 4 * noise.nextGaussian(),
                                    boat.northAt(now) + 4 * noise.nextGaussian());
                            desk.stateError(8);
                        }
                    }));
            second += seconds;
        }

        IntStream rowsOn(Boat boat) {
            TrackRows rows = desk.picture.rows();
            return IntStream.range(0, rows.size())
                    .filter(rows::isOnScreen)
                    .filter(row -> desk.missM(row, boat.eastAt(second - 2), boat.northAt(second - 2)) < 40);
        }

        List<Boat> hidden() {
            return afloat.stream()
                    .filter(boat -> rowsOn(boat).findAny().isEmpty())
                    .toList();
        }
    }

    @ParameterizedTest(name = "{0} ships near, turns {1}°, shard {2} is {3} s late")
    @CsvSource({"40,90,-1,0", "2,-90,-1,0", "2,-90,0,30", "2,-90,1,30", "2,90,1,150", "40,-90,-1,0", "40,-90,1,20"})
    void itAloneIsHidden(int ships, double turnDeg, int lateShard, int lateS) {
        for (int seed = 0; seed < SEEDS; seed++) {
            var world = new World(seed, turnDeg, lanes(ships));

            world.cutPower(lateShard, lateS);
            world.play(30);

            assertThat(world.hidden()).as("seed %d", seed).containsExactly(world.ended);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7, 9})
    void andCanBeBroughtBackThoughBothShardsAreTakenOverAgain(int afterS) {
        var world = new World(afterS, -90, lanes(16));
        world.cutPower(NONE, afterS);

        world.desk.failOver(0);
        world.play(30);

        assertThat(world.hidden()).containsExactly(world.ended);
        TrackRows rows = world.desk.picture.rows();
        long[] suppressed = IntStream.range(0, rows.size())
                .filter(row -> rows.suppressedFor(row) != 0)
                .mapToLong(rows::id)
                .toArray();
        assertThat(suppressed).hasSize(1);
        world.desk.correct(Action.UNDO, suppressed[0], 0, null);
        world.play(4);
        assertThat(world.hidden()).isEmpty();
    }

    /** The boat's owner is late, so it is not the second shard's first worker that is asked. */
    @Test
    void andIsHiddenThoughANeighbourChangesItsWorkerBeforeItIsAsked() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var world = new World(seed, -90, lanes(2));
            world.cutPower(0, 20);
            world.desk.down = 0;
            world.desk.failOverOnly(1, 0);
            world.play(10);
            world.desk.down = NONE;

            world.play(30);

            assertThat(world.hidden()).as("seed %d", seed).containsExactly(world.ended);
        }
    }

    @Test
    void thatWorkerStillKnowsOfItsOwnLostBoat() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var world = new World(seed, 180, List.of(new Boat(0, -700, 5, 0, 90), new Boat(0, -800, 5, 0, 0)));
            world.afloat.remove(world.ended);
            world.cutPower(0, 20);
            world.desk.failOverOnly(1, 0);

            world.play(120);

            assertThat(world.hidden()).as("seed %d", seed).isEmpty();
        }
    }

    @KnownBug("ended-boat-returns-after-outage")
    @Test
    void itIsHiddenWhileANeighbourIsStillDown() {
        var world = new World(0, 90, lanes(2));

        world.cutPower(1, 60);

        assertThat(world.hidden()).contains(world.ended);
    }

    /** The other shard's boat turns north at the same speed, into water that the ended one could have reached. */
    @ParameterizedTest(name = "{0} ships near, shard {1} is {2} s late, the ended boat has gone: {3}")
    @CsvSource({"0,-1,0,true", "0,1,60,true", "0,0,30,true", "0,-1,0,false", "40,-1,0,true", "40,1,20,false"})
    void anotherShardsBoatThatHasTurnedIsNeverHidden(int ships, int lateShard, int lateS, boolean hasGone) {
        for (int seed = 0; seed < SEEDS; seed++) {
            var stranger = new Boat(0, -700, 5, 0, 90);
            var others = new ArrayList<>(lanes(ships));
            others.add(stranger);
            var world = new World(seed, 180, others);
            if (hasGone) {
                world.afloat.remove(world.ended);
            }

            world.cutPower(lateShard, lateS);
            world.play(120);

            assertThat(world.hidden()).as("seed %d", seed).isSubsetOf(world.ended);
        }
    }

    /** Ships that keep their courses, on both sides of the border, and some at the boat's speed. */
    private static List<Boat> lanes(int ships) {
        return IntStream.range(0, ships)
                .mapToObj(ship -> {
                    int lane = ship % 8;
                    int place = ship / 8;
                    double northM = (lane % 2 == 0 ? 250 : -350) + (lane % 2 == 0 ? 100 : -100) * lane;
                    double courseDeg = lane % 3 == 2 ? 180 : 0;
                    return new Boat(230.0 * place - 300, northM, 5 + lane / 2 - lane % 3, courseDeg, courseDeg);
                })
                .toList();
    }
}
