package harborwatch.tracking.sensor;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import org.junit.jupiter.api.Test;

final class BearingsTest {
    private static final Alignment TURNED = new Alignment(0, 0, 0.1f, 0, 0);

    @Test
    void aTurnThatAFewShipsShowByChanceDoesNotSpreadButIsUndone() {
        Bearings sound = told(Alignment.NONE, 40);
        sound.adopt(told(Alignment.NONE, 0), 0);
        Bearings misled = told(TURNED, 5);

        assertThat(misled.outranks(sound)).isFalse();
        assertThat(sound.outranks(misled)).isTrue();
    }

    @Test
    void oneThatManyShowStandsAgainstTheShipsNearTheSiteWhichFitEitherWay() {
        assertThat(told(Alignment.NONE, 60).outranks(told(TURNED, 40))).isFalse();
        assertThat(told(TURNED, 40).outranks(told(Alignment.NONE, 3))).isTrue();
    }

    private static Bearings told(Alignment alignment, double evidence) {
        var theirs = new Bearings();
        theirs.alignment = alignment;
        theirs.evidence = evidence;
        var out = new ByteWriter();
        theirs.write(out);
        return new Bearings().read(new ByteReader(out.toBytes()));
    }
}
