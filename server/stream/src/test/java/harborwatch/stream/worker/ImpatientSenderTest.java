package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.stream.worker.LoadRig.Feed;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain senders, which give up on a request after 1.5 s and then send it again until it is saved. */
class ImpatientSenderTest {
    private static final long PATIENCE_MS = 1_500;

    /** What is refused after its sender has gone comes again and again, and is saved once the shortage is over. */
    @ParameterizedTest
    @CsvSource({"1, 1.5, 20000", "2, 2.7, 20000", "3, 2.7, 8000", "4, 4, 20000"})
    void aFlushThatIsTooLargeLeavesFewReportsInDoubtAndCostsNoLiveOne(long seed, double overCapacity, long ageMs) {
        var rig = new LoadRig(seed);
        Feed live = rig.feed(300, 0, 3).at(3_000);
        Feed flush = rig.feed(300, 0, 3).sentBy(live);
        List.of(live, flush).forEach(feed -> feed.patienceMs = PATIENCE_MS);
        rig.run(16_000);
        rig.resetCounts();

        flush.at(overCapacity * LoadRig.CAPACITY - 3_000).ageMs = ageMs;
        rig.run(10_000);

        assertThat(rig.saved()).isGreaterThan(85_000);
        assertThat(live.refused()).isZero();
        assertThat(flush.refusedUnheard + flush.savedLate).isLessThan(rig.saved() / 100);
    }

    @Test
    void whatComesATimeoutLaterThanUsualGoesAheadOfAFlood() {
        var rig = new LoadRig(1);
        Feed flood = rig.feed(500, 0, 1).at(50_000);
        Feed resender = rig.feed(500, 0, 1).at(0).sentBy(flood);
        rig.run(5_000);

        resender.submit(plots(flood, 3_000, rig.shard.nowMs - PATIENCE_MS - 100));
        rig.run(1_000);

        assertThat(resender.saved).isEqualTo(3_000);
    }

    /** Their cell has moved, and its new worker has no queue. */
    @ParameterizedTest
    @CsvSource({"2000, 3000", "2900, 0"})
    void whatWaitedForAnotherWorkerHasOnlyTheRestOfItsTime(long waitedMs, long saved) {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(500, 0, 1);
        Feed moved = rig.feed(500, 0, 1).at(0);
        rig.run(10_000);

        moved.submit(plots(coast, 3_000, rig.shard.nowMs - waitedMs), false, waitedMs, _ -> {});
        rig.run(2_000);

        assertThat(moved.saved).isEqualTo(saved);
        assertThat(moved.refused()).isEqualTo(3_000 - saved);
    }

    private static Observations plots(Feed feed, int count, long time) {
        var rows = new Observations();
        for (int row = 0; row < count; row++) {
            rows.add(feed.sensor, 1_000_000_000L + row, time, 30_000 * (1 + row % 50), 0);
        }
        return rows;
    }
}
