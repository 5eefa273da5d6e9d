package harborwatch.tracking.sensor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SensorsTest {
    @Test
    void clutterThatCameWithAMovedCellStillFades() {
        var sensors = new Sensors(new AwakeClock());
        Sensor ours = sensors.named("radar");
        var theirs = new Sensor(ours.name, ours.key);
        Patch moved = sensors.patchAt(theirs, 391_000_000, 232_000_000);
        IntStream.range(0, 1_000).forEach(_ -> moved.countStray());
        double before = moved.clutterPerM2();

        sensors.adopt(ours, theirs);
        assertThat(sensors.patchAt(ours, 391_000_000, 232_000_000).clutterPerM2())
                .isEqualTo(before);
        IntStream.range(0, 300).forEach(second -> ours.advance(1_000L * second, 1_000L * second));

        assertThat(moved.clutterPerM2()).isLessThan(before / 10);
    }
}
