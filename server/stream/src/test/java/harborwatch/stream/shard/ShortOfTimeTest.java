package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.stream.shard.LoadRig.Feed;
import harborwatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker that loses much of its CPU just as it is needed. These are models of what real floods show. */
class ShortOfTimeTest {
    private final LoadRig rig = new LoadRig(1);

    ShortOfTimeTest() {
        rig.laterRowsPerBirth = 40;
    }

    /** The first sender needs a fifth of the worker's core. Receiving the flood takes three fifths, and is charged to nobody. */
    @Test
    @KnownBug("e8-overload-case-fails")
    void aSenderWithinItsShareLosesNothingThoughTheFloodSlowsTheWorker() {
        Feed ordinary = rig.feed(400, 0, 4).at(2_000);
        rig.run(15_000);
        rig.resetCounts();
        rig.slowness = 2.5;
        rig.feed(40_000, 10, 80).at(40_000);
        rig.run(10_000);

        assertThat(ordinary.refused()).isLessThan(ordinary.saved / 100);
    }

    /** The successor has room for the storm once its code is compiled. */
    @Test
    @KnownBug("e9-full-load-refused-in-part")
    void aTakeoverAsAStormBeginsCostsNoReport() {
        List<Feed> coast =
                List.of(rig.feed(300, 0, 3).at(3_000), rig.feed(300, 0, 3).at(100));
        coast.getLast().sentBy(coast.getFirst());
        rig.run(15_000);
        rig.resetCounts();
        coast.getLast().at(5_000).ageMs = 20_000;
        rig.takeOverAfter(700);
        for (int tenth = 0; tenth < 100; tenth++) {
            rig.slowness = Math.max(1, 3 - tenth / 15.0);
            rig.run(100);
        }

        assertThat(rig.refused()).isLessThan(rig.saved() / 1_000);
    }

    /** A client has up to 40,000 rows under way when a node freezes. */
    @Test
    @KnownBug("e10-report-in-doubt-saved-late")
    void allThatAPauseHasPutInDoubtIsSavedInTime() {
        rig.laterRowsPerBirth = 0;
        Feed flood = rig.feed(500, 0, 1).at(50_000);
        Feed resender = rig.feed(500, 0, 1).at(0).sentBy(flood);
        rig.run(5_000);

        for (int request = 0; request < 2; request++) {
            var rows = new Observations();
            for (int row = 0; row < 10_000; row++) {
                long seq = 1_000_000_000L + 10_000L * request + row;
                rows.add(flood.sensor, seq, rig.shard.nowMs - 2_500 + row / 50, 30_000 * (1 + row % 50), 0);
            }
            resender.submit(rows, true);
        }
        rig.run(3_000);

        assertThat(resender.saved).isEqualTo(20_000);
    }

    /** Only a strained worker heeds compression, or readers could close a cluster that has room. */
    @Test
    @KnownBug("e1-gzip-streams-lag-in-flood")
    void aWorkerWithTimeToSpareAcceptsLessWhileCompressionIsFarBehind() {
        Feed coast = rig.feed(300, 0, 3).at(0.7 * LoadRig.CAPACITY);
        rig.run(15_000);
        rig.resetCounts();
        rig.shard.deliveryLagMs = 5_000;
        rig.run(5_000);

        assertThat(coast.refused()).isPositive();
    }

    /** No node tells the others how far behind it is, so the rig has nowhere to say it. */
    @Test
    @KnownBug("e11-large-cluster-late-in-overload")
    void aWorkerAcceptsNoMoreThanAnotherNodeCanPublish() {
        long publishedEachSecond = LoadRig.CAPACITY / 2;
        rig.feed(300, 0, 3).at(3 * LoadRig.CAPACITY);
        rig.run(15_000);

        assertThat(rig.saved()).isLessThan((15 + 3) * publishedEachSecond);
    }
}
