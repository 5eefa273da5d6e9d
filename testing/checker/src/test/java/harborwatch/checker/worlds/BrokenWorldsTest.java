package harborwatch.checker.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Recipe;
import harborwatch.testing.KnownBug;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shrunk worlds that show bugs, open or fixed. {@code harbor-watch worlds --seed N --only NAMES --trace} plays one. */
class BrokenWorldsTest {
    @ParameterizedTest
    @CsvSource({
        "7300102,antenna-offset comes-and-goes craft-0 no-heading radar-0 receiver-0 split-plots",
        "7300306,craft-0 radar-0 split-plots"
    })
    void aLongShipIsLiveOnce(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "7730249,craft-2 frozen-fixes misses radar-0 receiver-1",
        "7730052,comes-and-goes craft-2 drifting-fixes frames radar-0 receiver-0 wrong-clock"
    })
    void theEchoOfACraftWithFalseFixesIsFoundAcrossAFarRadarsBeam(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @Test
    void aLongShipWhoseScansAreMostlySplitIsLiveOnce() {
        assertFreeOf(Symptom.TWICE, 204, "antenna-offset craft-1 no-dimensions radar-1 receiver-0 split-plots");
    }

    @Test
    void soIsOneThatWasMostlySplitWhenItWasFirstSeen() {
        assertFreeOf(Symptom.TWICE, 737, "craft-1 radar-0 split-plots");
    }

    @ParameterizedTest
    @CsvSource({
        "247,craft-5 radar-0 split-plots",
        "840,craft-2 radar-0 split-plots",
        "903,craft-1 misses radar-0 split-plots",
        "1903,comes-and-goes craft-8 misses radar-0 split-plots",
        "1925,comes-and-goes craft-0 radar-0 split-plots"
    })
    void soIsOneThroughARunOfSplitScans(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "670,antenna-offset craft-1 radar-0 receiver-0 split-plots",
        "969,antenna-offset bias craft-1 moved-from-afar no-dimensions radar-0 receiver-0 split-plots",
        "371,antenna-offset bias craft-2 radar-0 receiver-0 wild-fixes"
    })
    void soIsANamedOneThatLiesAtRestOrGetsUnderWay(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @Test
    void soIsOneAtRestWhoseEndHasLongBeenInDoubt() {
        assertFreeOf(Symptom.TWICE, 7_304_820, "craft-0 radar-1 receiver-0 split-plots");
    }

    @KnownBug("hull-split-in-most-scans")
    @ParameterizedTest
    @CsvSource({
        "7301613,craft-1 misses radar-0 split-plots",
        "7302346,comes-and-goes craft-12 radar-0 split-plots",
        "7304250,craft-5 radar-0 split-plots"
    })
    void soIsOneThatHasHardlyShownItsMiddle(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @KnownBug("f4-small-worlds-break")
    @ParameterizedTest
    @CsvSource({
        "ABSENT,7300268,company craft-1 craft-1b merged-plots radar-0 radar-1 stragglers",
        "MISPLACED,7300148,craft-20 receiver-1 receiver-2 whole-seconds",
    })
    void aSteadilyReportedCraftIsShownOnceAndInItsPlace(Symptom symptom, long seed, String names) {
        assertFreeOf(symptom, seed, names);
    }

    @Test
    void slowNamelessAircraftThatTurnCloseTogetherAreFound() {
        assertFreeOf(Symptom.ABSENT, 7_300_208, "craft-1 craft-4 radar-0 stragglers turns");
    }

    @Test
    void aNamelessAircraftIsFollowedThroughItsTurns() {
        assertFreeOf(Symptom.ABSENT, 7_300_304, "comes-and-goes craft-0 craft-2 radar-0 speed-changes turns");
    }

    @Test
    void aBoatThatLeavesItsBerthBetweenScansTakesItsNameAlong() {
        assertFreeOf(Symptom.TWICE, 548, "craft-0 misses radar-0 receiver-0");
    }

    @Test
    void twoBoatsThatOneRadarAlwaysResolvesStayTwoWhileAThirdPasses() {
        assertFreeOf(Symptom.ABSENT, 573, "company craft-0 craft-3 craft-3b merged-plots radar-0 radar-1");
    }

    @Test
    void aFarFlightThatSharesAnIdentityAndReportsSeldomIsShown() {
        assertFreeOf(Symptom.ABSENT, 363, "craft-2 craft-4 lost-fixes receiver-0 shared-identity");
    }

    @Test
    void aSecondShipWithAnIdentityIsShownAtItsSecondFixThoughItsRadarHasGone() {
        assertFreeOf(
                Symptom.ABSENT,
                710,
                "former-craft-0 former-craft-10 former-radar former-receiver-0 moved-from-afar radar-0 shared-identity");
    }

    @ParameterizedTest
    @CsvSource({
        "770254,craft-1 radar-0 receiver-1 spoofed-fixes wild-fixes",
        "770024,craft-4 no-velocity receiver-0 spoofed-fixes wild-fixes",
        "770063,craft-0 craft-1 receiver-0 shared-identity spoofed-fixes",
        "770117,craft-0 craft-1 frozen-fixes receiver-1 shared-identity"
    })
    void aThirdTrackWithItsIdentityDoesNotLetAFalsePositionDoubleACraft(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "770152,craft-2 drifting-fixes radar-0 receiver-0 split-plots",
        "7730038,antenna-offset craft-1 craft-2 drifting-fixes no-errors radar-0 receiver-0 split-plots turns",
        "7730170,antenna-offset craft-1 drifting-fixes moved-nearby new-period radar-0 radar-1 receiver-1 split-plots turns"
    })
    void falseFixesDoNotLiveOnTheEndOfTheirHull(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @Test
    void aLateRelayDoesNotMoveAShipBack() {
        assertFreeOf(Symptom.MISPLACED, 7_300_230, "craft-0 late-relay lost-fixes receiver-0 relay");
        assertFreeOf(
                Symptom.TWICE, 10_444, "antenna-offset craft-0 late-relay radar-0 receiver-0 relay stragglers turns");
    }

    @Test
    void aShipWhoseFirstFixWasWildIsShownAtItsSecond() {
        assertFreeOf(Symptom.ABSENT, 88, "craft-20 receiver-0 wild-fixes");
    }

    @Test
    void aMergeKeepsInMindThatAStatedVelocityIsFalse() {
        assertFreeOf(
                Symptom.ABSENT,
                242,
                "comes-and-goes former-craft-0 former-craft-1 former-craft-3 former-craft-8 former-radar former-receiver-0 moved-from-afar radar-0 wrong-velocity");
    }

    @Test
    void aLateRelayDoesNotShowAShipWithNoIdentityAgain() {
        assertFreeOf(Symptom.TWICE, 11_188, "craft-5 late-relay receiver-0 relay zero-identity");
        assertFreeOf(Symptom.TWICE, 15_612, "craft-1 late-relay receiver-0 relay rounding zero-identity");
    }

    @Test
    void aLateRelayDoesNotShowAShipWithAFalseVelocityAgain() {
        assertFreeOf(Symptom.TWICE, 11_813, "craft-3 late-relay lost-fixes receiver-0 relay turns wrong-velocity");
    }

    @Test
    void norDoesOneThatAlsoRounds() {
        assertFreeOf(
                Symptom.TWICE, 11_813, "craft-3 late-relay lost-fixes receiver-0 relay rounding turns wrong-velocity");
    }

    @Test
    void norDoesOneWhoseFirstReceptionsWereLost() {
        assertFreeOf(Symptom.TWICE, 522_659, "craft-1 late-relay lost-fixes radar-1 receiver-0 relay");
    }

    @ParameterizedTest
    @CsvSource({
        "520242,craft-13 late-relay no-velocity receiver-0 relay rounding turns",
        "522966,craft-0 late-relay receiver-0 relay zero-identity"
    })
    void norDoesOneWhoseMessagesCannotBeKnownAgain(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "7300262,craft-4 receiver-0 receiver-1 whole-seconds wild-fixes",
        "10624,craft-0 receiver-0 receiver-1 whole-seconds wild-fixes",
        "11497,craft-0 receiver-0 receiver-1 rounding wild-fixes"
    })
    void anAircraftsWildFixesDoNotAddUpToASecond(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "541038,antenna-offset craft-2 drifting-fixes misses on-a-boat radar-1 receiver-0 stragglers whole-seconds",
        "541041,far-coast far-craft-1 far-radar far-receiver-0 frozen-fixes"
    })
    void aCraftWhoseFixesLeaveItByDegreesIsLiveOnce(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "770191,craft-0 drifting-fixes misses radar-1 radar-2 receiver-0",
        "770036,craft-3 drifting-fixes radar-0 receiver-0",
        "541101,craft-4 drifting-fixes radar-1 receiver-0 slow-link",
        "541141,craft-2 frozen-fixes lost-fixes radar-0 receiver-2",
        "541082,craft-2 frozen-fixes receiver-0",
        "880150,craft-15 drifting-fixes frames radar-0 receiver-0 stragglers",
        "541105,craft-0 late-relay receiver-0 relay spoofed-fixes",
        "880151,craft-0 late-relay lost-fixes receiver-0 relay spoofed-fixes",
        "880048,craft-3 drifting-fixes no-dimensions no-heading radar-0 receiver-0 stragglers",
        "880055,antenna-offset craft-4 drifting-fixes radar-0 receiver-0",
        "880067,antenna-offset craft-3 drifting-fixes radar-0 receiver-0",
        "770117,clutter craft-2 drifting-fixes radar-0 receiver-0 split-plots",
        "541125,craft-0 radar-0 receiver-0 spoofed-fixes",
        "770070,craft-0 radar-0 receiver-0 spoofed-fixes",
        "541198,craft-3 radar-0 receiver-0 receiver-1 rounding spoofed-fixes whole-seconds",
        "541007,craft-1 craft-1-station drifting-fixes receiver-0 second-identity"
    })
    void soIsOneUnderSlowLateOrRoughSensors(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "770198,craft-5 craft-5-station drifting-fixes radar-2 receiver-0 second-identity",
        "880047,antenna-offset craft-3 frozen-fixes radar-0 receiver-0 short-range",
        "880058,clutter comes-and-goes craft-1 craft-3 radar-0 receiver-0 round-errors spoofed-fixes",
        "880064,craft-7 receiver-0 spoofed-fixes wrong-velocity",
        "880097,company craft-1b no-velocity receiver-0 slow-link spoofed-fixes",
        "880104,craft-9 radar-0 receiver-0 spoofed-fixes",
        "880114,craft-1 craft-1-station misses radar-2 receiver-1 second-identity spoofed-fixes turns",
        "880133,craft-1 craft-2 radar-0 receiver-0 shared-identity short-range spoofed-fixes",
        "880193,bias comes-and-goes craft-1 craft-2 drifting-fixes frames misses radar-0 receiver-0",
        "7710002,craft-0 moved-from-afar radar-0 receiver-0 spoofed-fixes",
        "7710019,craft-0 craft-0-station craft-2 radar-0 receiver-0 second-identity shared-identity spoofed-fixes",
        "7720027,craft-0 craft-2 drifting-fixes radar-1 receiver-0 receiver-1 rounding speed-changes stragglers",
        "7720140,bias craft-3 craft-3-station radar-0 receiver-0 second-identity speed-changes spoofed-fixes",
        "7720149,craft-5 radar-0 receiver-0 shadow spoofed-fixes",
        "7720159,craft-1 frozen-fixes misses radar-0 receiver-0 whole-seconds",
        "7730128,antenna-offset comes-and-goes craft-0 craft-2 drifting-fixes misses radar-0 receiver-1 shared-identity speed-changes turns",
        "7710028,comes-and-goes craft-0 craft-3 no-velocity radar-1 receiver-0 shared-identity spoofed-fixes",
        "7710051,craft-3 radar-0 receiver-0 spoofed-fixes wild-fixes",
        "7710071,former-craft-0 former-radar former-receiver-0 moved-from-afar radar-0 spoofed-fixes",
        "7710158,craft-2 craft-2-station frames frozen-fixes radar-0 receiver-0 second-identity",
        "7710184,craft-0 craft-3 drifting-fixes receiver-0 shared-identity wild-fixes",
        "7710184,craft-4 drifting-fixes radar-0 receiver-0 slow-link"
    })
    void soIsOneWithASecondFault(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @KnownBug("false-fixes-still-double-some-craft")
    @ParameterizedTest
    @CsvSource({
        "7710174,comes-and-goes company craft-16 craft-16b frozen-fixes radar-0 receiver-1 round-errors speed-changes",
        "7720109,craft-0 radar-0 receiver-0 shadow spoofed-fixes",
        "7720192,craft-0 misses radar-0 receiver-0 spoofed-fixes"
    })
    void soIsOneWhoseOwnTrackFollowsItsFalseFixes(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @Test
    void aFalseTrackStaysInDoubtWhenItsFixesComeTrueAgain() {
        assertFreeOf(Symptom.TWICE, 7_730_151, "craft-2 drifting-fixes radar-0 receiver-0");
    }

    @Test
    void aShipBeyondARadarsRangeIsLiveInAClusterToo() {
        Recipe recipe = Recipe.only(178, Set.of("craft-1", "craft-4", "radar-0", "receiver-0", "short-range"));

        assertThat(new WorldRun(recipe, Variant.CLUSTER).judge().breaches()).isEmpty();
    }

    @KnownBug("hull-split-in-most-scans")
    @ParameterizedTest
    @ValueSource(longs = 2_101_316)
    void aHullThatLiesAtRestAndIsMostlySplitIsLiveOnce(long seed) {
        aHullThatFourScansInFiveSplitIsLiveOnce(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {302, 430, 840, 903, 1903})
    void aHullThatFourScansInFiveSplitIsLiveOnce(long seed) {
        assertThat(new WorldRun(Recipe.of(seed), Variant.PLAIN).judge().breaches())
                .noneMatch(breach -> breach.symptom() == Symptom.TWICE);
    }

    @Test
    void aFlightUnderSlowRadarsIsLiveOnce() {
        assertFreeOf(
                Symptom.TWICE,
                5_100,
                "comes-and-goes craft-0 craft-1 craft-2 misses radar-0 radar-1 round-errors slow-link");
    }

    @ParameterizedTest
    @CsvSource({
        "2101094,craft-2 radar-0 receiver-0 short-range slow-link thinned",
        "2100406,antenna-offset craft-5 radar-0 receiver-0 slow-link"
    })
    void aSeldomHeardShipIsNotLiveBesideItsOwnEcho(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @ParameterizedTest
    @CsvSource({
        "2100639,craft-1 lost-fixes no-velocity radar-1 receiver-0 speed-changes",
        "2100828,craft-5 radar-0 receiver-1 round-errors speed-changes wrong-velocity"
    })
    void norIsAnAircraftBesideATrackOfItsOwnThatStandsStill(long seed, String names) {
        assertFreeOf(Symptom.TWICE, seed, names);
    }

    @Test
    void aBoatThatSharesItsIdentityAndStatesAnOldVelocityIsLiveOnce() {
        assertFreeOf(
                Symptom.TWICE,
                1_300_690,
                "craft-0 craft-7 receiver-0 receiver-1 shared-identity stuck-velocity turns whole-seconds");
    }

    @KnownBug("g7-small-worlds-bounds")
    @Test
    void aWorldLooksTheSameInACluster() {
        assertThat(LongStream.of(108, 159, 177, 178))
                .noneMatch(seed ->
                        new WorldRun(Recipe.of(seed), Variant.CLUSTER).judge().shows(Symptom.DIFFERS));
    }

    private static void assertFreeOf(Symptom symptom, long seed, String names) {
        Verdict verdict = new WorldRun(Recipe.only(seed, Set.of(names.split(" "))), Variant.PLAIN).judge();

        assertThat(verdict.shows(symptom)).as("%s", verdict).isFalse();
    }
}
