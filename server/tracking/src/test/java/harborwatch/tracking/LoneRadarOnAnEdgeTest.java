package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ship sails along the edge between two shards. At first ghosts are lost half of the time, and workers keep changing. */
class LoneRadarOnAnEdgeTest {
    private static final int FAULTS_S = 100;

    @Test
    void everySecondTrackIsMerged() {
        assertThat(IntStream.range(0, 100).filter(seed -> unmergedTracks(seed) > 1))
                .isEmpty();
    }

    private static int unmergedTracks(int seed) {
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_000_000 ? 1 : 0);
        var random = new SplittableRandom(seed);
        desk.onlooker = step -> IntStream.range(0, step.changes().size())
                .filter(row -> step.changes().mergedInto(row) != 0)
                .forEach(row -> desk.everLive.remove(step.changes().id(row)));
        desk.play(0, FAULTS_S + 50, second -> {
            if (second % 4 == 0) {
                desk.ghostsArrive = second >= FAULTS_S || random.nextBoolean();
            }
            if (second < FAULTS_S && random.nextInt(8) == 0) {
                desk.failOver(0);
            }
            if (second % 3 == 0) {
                Observations batch =
                        desk.report("radar", 10 * random.nextGaussian(), 5 * second + 10 * random.nextGaussian());
                batch.scan[batch.size() - 1] = second / 3;
                desk.stateError(10);
            }
        });
        return desk.everLive.size();
    }
}
