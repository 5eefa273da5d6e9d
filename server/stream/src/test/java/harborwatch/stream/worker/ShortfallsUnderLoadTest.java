package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.worker.LoadRig.Feed;
import harborwatch.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** Models of what has gone wrong on real nodes that are short of time, each with one worker. */
class ShortfallsUnderLoadTest {
    private final LoadRig rig = new LoadRig(1);

    /** Reading its tracks makes the successor's first steps long. It then has twice the time that the storm needs. */
    @Test
    void aSuccessorWhoseFirstStepsAreLongTakesAFlush() {
        rig.slowness = 0.1;
        Feed live = settled(20_000);
        rig.feed(300, 0, 3).at(30_000).sentBy(live).ageMs = 20_000;

        rig.takeOverAfter(400);
        rig.upkeepMsPerStep = 400;
        rig.run(1_300);
        rig.upkeepMsPerStep = 0;
        rig.run(8_000);

        assertNearlyAllSaved();
    }

    /** What it cannot serve in those seconds is little over a second's reports, which could wait. */
    @Test
    void aSuccessorThatIsShortOfTimeForSixSecondsCatchesUp() {
        settled(6_000);

        rig.takeOverAfter(700);
        rig.slowness = 2;
        rig.run(6_000);
        rig.slowness = 1;
        rig.run(6_000);

        assertNearlyAllSaved();
    }

    /** In those seconds it is offered 36,000 rows and can serve 19,000. Another 15,000 could wait for the seconds after. */
    @Test
    @KnownBug("site-loss-refuses-reports")
    void oneThatIsShorterOfTimeLosesLittleMoreThanWhatIsOverdue() {
        settled(6_000);

        rig.takeOverAfter(700);
        rig.slowness = 3;
        rig.run(6_000);
        rig.slowness = 0.5;
        rig.run(6_000);

        assertThat(rig.refused()).isLessThan(10_000);
    }

    @Test
    void aWorkerThatWasFrozenForThreeSecondsCatchesUp() {
        settled(8_000);

        rig.pause(3_000);
        rig.run(30_000);

        assertNearlyAllSaved();
    }

    /** The first sender needs a fifth of the worker's core. Receiving the flood takes five sixths, and is charged to nobody. */
    @Test
    @KnownBug("e8-overload-case-fails")
    void aSenderWithinItsShareLosesNothingThoughReceivingAFloodTakesMostOfTheCore() {
        Feed ordinary = settled(2_000);

        rig.slowness = 6;
        rig.laterRowsPerBirth = 40;
        rig.feed(40_000, 10, 80).at(40_000);
        rig.run(15_000);

        assertThat(ordinary.refused()).isLessThan(ordinary.saved / 100);
    }

    @Test
    void aSlowHandoverSavesNothingLate() {
        Feed coast = settled(5_000);

        rig.takeOverAfter(3_200);
        rig.run(6_800);

        assertInTime(coast);
    }

    @Test
    void aLogThatStandsStillForSecondsSavesNothingLate() {
        Feed coast = settled(5_000);

        rig.stallLog(3_200);
        rig.run(10_000);

        assertInTime(coast);
    }

    @Test
    @KnownBug("loaded-handover-is-late")
    void norDoesASlowerHandover() {
        Feed coast = settled(5_000);

        rig.takeOverAfter(4_400);
        rig.run(5_600);

        assertInTime(coast);
    }

    @Test
    @KnownBug("shared-disk-stall-is-late")
    void norDoesALongerStall() {
        Feed coast = settled(5_000);

        rig.stallLog(4_400);
        rig.run(10_000);

        assertInTime(coast);
    }

    @Test
    void whatWaitedThroughALongerOutageIsNotRefused() {
        Feed coast = settled(100);
        rig.pause(4_500);
        rig.run(1_500);
        for (int request = 0; request < 10; request++) {
            coast.send(500);
        }

        rig.run(6_000);

        assertThat(coast.refused())
                .as("only those that their gateway gave up on")
                .isLessThan(100);
    }

    @Test
    void norAreAFewReportsThatWaitedForASlowHandover() {
        Feed coast = settled(100);

        rig.takeOverAfter(3_200);
        rig.run(3_000);

        assertThat(coast.refused()).isZero();
    }

    /** Long collections are what tips a real flood over. */
    @Test
    @KnownBug("e3-accepted-reports-late-in-flood")
    void aFloodThatMeetsLongPausesSavesNothingLate() {
        Feed flood = settled(1_000).at(50_000);

        for (int pause = 0; pause < 3; pause++) {
            rig.run(4_000);
            rig.pause(2_800);
        }
        rig.run(4_000);

        assertInTime(flood);
    }

    private Feed settled(int rowsASecond) {
        Feed coast = rig.feed(300, 0, 3).at(rowsASecond);
        rig.run(16_000);
        rig.resetCounts();
        return coast;
    }

    private void assertNearlyAllSaved() {
        assertThat(rig.refused()).isLessThan(rig.saved() / 100);
    }

    private static void assertInTime(Feed feed) {
        assertThat(feed.savedLate).isLessThan(feed.saved / 100);
    }
}
