package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.worker.LoadRig.Feed;
import harborwatch.testing.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One of the six workers of three nodes that share a core, with its sixth of their load and of their gateways' windows. A plain client
 * then offers 95 times as much. See journal/refusing-on-a-full-core.md.
 */
class FullCoreFloodTest {
    private static final int USUAL_ROWS_A_RADAR = 200;

    private double leastOfARadar = 1;

    /** At a slowness of 7, the usual load takes nearly all of the worker's time. Receiving the flood slows it further. */
    @ParameterizedTest
    @CsvSource({"1, 2, 8", "2, 5, 9", "3, 7, 12"})
    void everyRequestIsAnsweredInTimeAndNothingIsRefusedFromTwoSecondsAfterTheFlood(
            long seed, double slowness, double inFlood) {
        var rig = new LoadRig(seed, 3_900);
        List<Feed> coast = flood(rig, slowness, inFlood);
        watch(rig, coast, 2);
        long refused = rig.refused();
        watch(rig, coast, 13);

        assertThat(rig.refused()).isEqualTo(refused);
        assertThat(leastOfARadar).isGreaterThanOrEqualTo(0.99);
    }

    @Test
    void theUsualLoadGivesWayTooWhenTheFloodLeavesTimeForAQuarterOfIt() {
        var rig = new LoadRig(4, 3_900);
        watch(rig, flood(rig, 7, 24), 15);
    }

    /** The seed decides which bodies the gateway sheds. */
    @Test
    @KnownBug("f8-ships-leave-screen-in-flood")
    void evenThenEachRadarKeepsItsShipsOnTheScreen() {
        for (int seed = 1; seed <= 8; seed++) {
            var rig = new LoadRig(seed, 3_900);
            watch(rig, flood(rig, 7, 24), 15);

            assertThat(leastOfARadar).as("seed %d", seed).isGreaterThanOrEqualTo(0.99);
        }
    }

    private List<Feed> flood(LoadRig rig, double slowness, double inFlood) {
        List<Feed> coast = rig.coast(5, 0, 1);
        for (Feed radar : coast) {
            radar.at(USUAL_ROWS_A_RADAR).mayBeShed = true;
            radar.asksWhenShed = true;
        }
        Feed beacon = rig.feed(1, 9, 1).at(10).sentBy(coast.getFirst());
        beacon.mmsi = 970_000_001;
        rig.run(10_000);
        rig.slowness = slowness;
        rig.run(10_000);
        rig.resetCounts();

        List<Feed> all = Stream.concat(coast.stream(), Stream.of(beacon)).toList();
        rig.slowness = inFlood;
        coast.forEach(radar -> radar.at(95 * USUAL_ROWS_A_RADAR));
        watch(rig, all, 8);
        rig.slowness = slowness;
        coast.forEach(radar -> radar.at(USUAL_ROWS_A_RADAR));
        return all;
    }

    /** The last feed is the beacon. The counts are those since the flood began. */
    private void watch(LoadRig rig, List<Feed> feeds, int seconds) {
        for (int second = 0; second < seconds; second++) {
            rig.run(1_000);
            feeds.forEach(feed -> leastOfARadar = Math.min(leastOfARadar, feed.shown()));
            assertThat(feeds).map(Feed::shown).allMatch(shown -> shown <= 1).endsWith(1.0);
            assertThat(feeds.stream()
                            .mapToDouble(feed -> feed.shown() * feed.ships)
                            .sum())
                    .isGreaterThanOrEqualTo(
                            0.99 * feeds.stream().mapToInt(feed -> feed.ships).sum());
        }
        int[] agesMs = rig.committedAgesMs.intStream().sorted().toArray();
        assertThat(agesMs[agesMs.length * 99 / 100]).as("p99").isLessThanOrEqualTo(1_500);
        assertThat(rig.longestWaitMs()).as("the slowest answer").isLessThanOrEqualTo(2_000);
        assertThat(feeds).allMatch(feed -> feed.oldestUnansweredMs() <= 2_000);
        assertThat(feeds.getLast().saved).isGreaterThan(60);
        assertThat(feeds.getLast().refused()).isZero();
    }
}
