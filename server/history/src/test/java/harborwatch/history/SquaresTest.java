package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.Squares;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.segment.SegmentPart;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SquaresTest {
    @Test
    void aSegmentOwnsUpToEveryBoxThatHoldsAnObservationAndToFewOthers() {
        var random = new Random(1);
        var batch = new TrackedObservations();
        for (int row = 0; row < 2_000; row++) {
            batch.rows()
                    .add(
                            "radar",
                            row,
                            1,
                            random.nextInt(-900_000_000, 900_000_000),
                            random.nextInt(-1_800_000_000, 1_800_000_000));
            batch.tracks().add(row + 1);
        }
        ByteWriter[] lanes = Lanes.empty();
        SegmentPart.read(new SegmentEncoder().encode(batch, 1)).appendTo(lanes);

        int wronglyOwned = 0;
        for (int row = 0; row < batch.size(); row++) {
            assertThat(mayLieNear(batch.rows().latE7[row], batch.rows().lonE7[row], lanes[Lanes.SQUARES]))
                    .isTrue();
            wronglyOwned +=
                    mayLieNear(batch.rows().latE7[row] / 2, -batch.rows().lonE7[row], lanes[Lanes.SQUARES]) ? 1 : 0;
        }
        assertThat(wronglyOwned).isLessThan(10);
        assertThat(mayLieNear(0, 0, lanes[Lanes.SQUARES - 1]))
                .as("a lane such as earlier releases wrote")
                .isTrue();
    }

    private static boolean mayLieNear(int latE7, int lonE7, ByteWriter lane) {
        return Lanes.mayLieIn(
                Squares.of(new Bbox(lonE7 - 90_000, latE7, lonE7, latE7 + 90_000))
                        .orElseThrow(),
                lane.view());
    }
}
