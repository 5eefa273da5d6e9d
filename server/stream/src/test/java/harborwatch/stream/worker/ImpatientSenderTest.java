package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.stream.worker.LoadRig.Feed;
import harborwatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Only some seeds show it, and any change shifts which. */
    @Test
    @KnownBug("overload-bounds-hold-for-most-seeds")
    void norDoesItWithAnyOtherSeed() {
        for (long seed = 11; seed <= 60; seed++) {
            aFlushThatIsTooLargeLeavesFewReportsInDoubtAndCostsNoLiveOne(seed, 1.5, 20_000);
        }
    }

    /** A request waits for its slowest shard, so any slow answer may hide another shard's refusal. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aColdWorkerWhoseGatewaysShedAnswersBeforeItsSendersGiveUp(long seed) {
        var rig = new LoadRig(seed, 20_000);
        rig.slowness = 3;
        rig.laterRowsPerBirth = 10;
        rig.coast(20, 0, 4).forEach(radar -> radar.at(500).mayBeShed = true);
        rig.run(10_000);

        assertThat(rig.longestWaitMs()).isLessThan(PATIENCE_MS);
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

    /** A cold node was silent for a moment, so all that a client had under way comes again, with much of its time gone. */
    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 1_500, 2_000})
    void aNewWorkerRefusesWhatHasWaitedTooLongAtItsSenderToBePublishedInTime(int atSenderMs) {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(500, 0, 1).at(0);
        rig.run(1_000);

        coast.atSenderMs = atSenderMs;
        Observations underWay = plots(coast, 40_000, rig.shard.nowMs - atSenderMs);
        for (int from = 0; from < underWay.size(); from += 1_000) {
            var request = new Observations();
            request.addAll(underWay, from, from + 1_000);
            coast.submit(request, true);
        }
        rig.run(4_000);

        assertThat(coast.savedLate).isZero();
        assertThat(coast.saved).isGreaterThan((2_000L - atSenderMs) * LoadRig.CAPACITY / 1_000);
        assertThat(coast.saved + coast.refusedByWorker).isEqualTo(underWay.size());
    }

    @Test
    void aWorkerWithNoQueueTakesWhatABrokenLinkHasHeldUp() {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(500, 0, 1);
        Feed ship = rig.feed(500, 0, 1).at(0);
        rig.run(10_000);

        ship.atSenderMs = 5_000;
        ship.submit(plots(coast, 3_000, rig.shard.nowMs - ship.atSenderMs), true);
        rig.run(2_000);

        assertThat(ship.saved).isEqualTo(3_000);
    }

    private static Observations plots(Feed feed, int count, long time) {
        var rows = new Observations();
        for (int row = 0; row < count; row++) {
            rows.add(feed.sensor, 1_000_000_000L + row, time, 30_000 * (1 + row % 50), 0);
        }
        return rows;
    }
}
