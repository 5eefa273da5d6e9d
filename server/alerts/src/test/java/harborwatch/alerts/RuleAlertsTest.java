package harborwatch.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import harborwatch.alerts.Coast.Ship;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Order.WatchList;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Puts;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Levels;
import harborwatch.model.Names;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.testing.KnownBug;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a rule's alert as tracks and rules change. The zone is a circle of a kilometre. */
final class RuleAlertsTest {
    private static final String SHIP = "mmsi:240000123";
    private static final String OTHER = "mmsi:240000456";

    private final Coast coast = new Coast();
    private long edition;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneVisitHasOneAlertThroughHandoffsAndNewIdsAndTheNextHasAnother(boolean forgets) {
        coast.forgets = forgets;
        order(zone(0, Cause.ENTER));
        Ship ship = sailing(0, SHIP, 500);
        ship.crossesTo(1);
        coast.step();
        ship.takesANewId();
        coast.step();
        sail(ship, 1_030, 990);
        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.track() == ship.id);
        assertThat(act(1, Action.CLOSE, coast.only())).isEqualTo(Result.STILL_ACTIVE);
        assertThat(act(1, Action.ACKNOWLEDGE, coast.only())).isEqualTo(Result.DONE);

        sail(ship, 1_250);
        assertThat(coast.only()).matches(alert -> alert.isClosed() && !alert.isLost());
        sail(ship, 900);
        ship.ends();
        coast.step();
        assertThat(coast.alerts.values()).extracting(Alert::isLost).containsExactly(false, true);
        assertThat(coast.active()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPassageBetweenTwoShardsReportsIsSeen(boolean forgets) {
        coast.forgets = forgets;
        order(zone(0, Cause.ENTER, Cause.EXIT));
        Ship ship = sailing(0, SHIP, -5_000);
        ship.crossesTo(1);
        coast.step();
        sail(ship, 5_000, 5_100);

        assertThat(coast.alerts.values())
                .noneMatch(Alert::isActive)
                .extracting(Alert::on)
                .containsExactly(Cause.ENTER, Cause.EXIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aMergeLeavesTheOlderAlertWithTheAcknowledgement(int survivorsShard) {
        order(zone(0, Cause.ENTER));
        Ship first = sailing(0, SHIP, 0);
        long older = coast.only().id();
        Ship survivor = sailing(survivorsShard, SHIP, 20);
        act(survivorsShard, Action.ACKNOWLEDGE, coast.active().getLast());

        first.mergesInto(survivor);
        coast.pass(500);

        assertThat(coast.active())
                .singleElement()
                .matches(alert -> alert.id() == older && alert.track() == survivor.id && alert.acknowledged() != null);
        assertThat(coast.alerts.values()).extracting(Alert::into).containsExactly(0L, older);
    }

    @Test
    void doublesThatHaveBothLeftAreOneExit() {
        order(zone(0, Cause.EXIT));
        Ship first = sailing(0, SHIP, 0);
        Ship second = sailing(0, SHIP, 20);
        sail(first, 1_300);
        sail(second, 1_320);
        second.mergesInto(first);
        coast.step();

        assertThat(coast.alerts.values()).extracting(Alert::isClosed).containsExactly(false, true);
    }

    @Test
    void aZoneThatIsMovedOrDeletedEndsItsAlertsAndNobodyHasLeft() {
        order(zone(0, Cause.ENTER, Cause.EXIT));
        Ship left = sailing(0, SHIP, -900);
        Ship silent = sailing(0, OTHER, 900);
        order(zone(1_000, Cause.ENTER, Cause.EXIT));
        sail(left, -900);
        assertThat(coast.active()).extracting(Alert::track).containsExactly(silent.id);

        order();
        assertThat(coast.alerts.values()).hasSize(2).noneMatch(alert -> alert.isActive() || alert.isLost());
    }

    @Test
    void aShardThatHasYetToGetARuleLeavesItsAlertAlone() {
        order(zone(0, Cause.ENTER));
        coast.rules[1] = Edition.BLANK;
        Ship ship = sailing(0, SHIP, 0);
        ship.crossesTo(1);
        coast.pass(3_000);
        coast.rules[1] = coast.rules[0];
        sail(ship, 10);

        assertThat(coast.only().isActive()).isTrue();
    }

    @Test
    void aListedShipHasOneAlertUntilItsEntryExpires() {
        var entry = new Rule(
                9,
                "wanted",
                Cause.LISTED,
                Priority.WARNING,
                Schedule.until(coast.nowMs + 5_000),
                Rule.ALL_KINDS,
                LongSet.of(),
                Map.of(),
                "why");
        order(new WatchList(Map.of(Identity.keyOf(SHIP), entry)));
        sail(sailing(0, SHIP, 0), 10, 20);
        sailing(0, OTHER, 500);
        assertThat(coast.only()).matches(alert -> alert.isActive() && "why".equals(alert.text()));

        coast.pass(7_000);
        assertThat(coast.only().isActive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPairHasOneAlertWhicheverOfItsIdsIsLowerUntilOneEnds(int othersShard) {
        order(zone(0, Cause.COLLISION));
        Ship resting = sailing(0, SHIP, 0);
        Ship ramming = ramming(othersShard);
        for (Ship renewed : List.of(resting, ramming, ramming, resting)) {
            renewed.takesANewId();
            coast.pass(3_000);
        }
        resting.crossesTo(2);
        coast.pass(3_000);
        assertThat(coast.only())
                .matches(alert -> alert.isActive() && alert.track() == resting.id && alert.otherTrack() == ramming.id);

        ramming.ends();
        coast.pass(3_000);
        assertThat(coast.only()).matches(alert -> !alert.isActive() && alert.isLost());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theAlertsThatADoubleLeavesOnBothTracksOfAPairBecomeOne(int othersShard) {
        order(zone(0, Cause.COLLISION));
        Ship resting = sailing(0, SHIP, 0);
        ramming(othersShard);
        long older = coast.only().id();
        Ship twin = sailing(0, SHIP, 10);
        coast.pass(3_000);
        twin.mergesInto(resting);
        coast.pass(3_000);

        assertThat(coast.alerts.values()).extracting(Alert::into).containsExactly(0L, older);
        assertThat(coast.active()).hasSize(1);
    }

    @Test
    void aStormIsCountedAndTakesNoRoomFromDistressOrFromAnotherRule() {
        order(zone(0, Cause.ENTER, Cause.EXIT));
        IntStream.range(0, RuleAlerts.MOST_OF_A_RULE + 99)
                .forEach(boat -> coast.ship(0, "uas:" + boat, 0).sailsTo(0));
        Ship last = sailing(0, SHIP, 0);
        sail(last, 10, 2_000);
        last.reports("ais", Emergency.SART);
        coast.step();

        assertThat(coast.alerts.values())
                .filteredOn(alert -> alert.count() > 0)
                .extracting(Alert::count)
                .containsExactly(100L);
        assertThat(coast.alerts.values())
                .filteredOn(alert -> alert.track() == last.id)
                .extracting(Alert::on)
                .containsExactly(Cause.EXIT, Cause.DISTRESS);
    }

    @Test
    void aShipThatBearsDownOnAWholeMarinaHasABoundedNumberOfPairs() {
        order(zone(0, Cause.COLLISION));
        ramming(0);
        IntStream.range(0, 200).forEach(boat -> coast.ship(0, "uas:" + boat, 0).sailsTo(0));
        coast.pass(3_000);

        assertThat(coast.active()).hasSize(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "moved", "ended", "renumbered", "takeover", "handoff"})
    void heavyAlertsThatAllChangeAtOnceAreSavedInBoundedRecords(String how) {
        order(zone(0, Cause.ENTER));
        List<Ship> ships = fleet(400);
        acknowledgeAllWithLongNotes();
        switch (how) {
            case "moved" -> {
                order(zone(9_000, Cause.ENTER));
                ships.forEach(ship -> ship.sailsTo(0));
            }
            case "ended" -> ships.forEach(Ship::ends);
            case "renumbered" -> {
                coast.versionSkip = 1_000;
                ships.forEach(Ship::takesANewId);
                coast.pass(3_000);
                assertThat(coast.active()).hasSize(400).allMatch(alert -> alert.version() > 1_000);
                order();
            }
            default -> order();
        }
        coast.forgets = how.equals("takeover");
        if (how.equals("handoff")) {
            ships.getLast().crossesTo(1);
            ships.getFirst().crossesTo(1);
        }
        coast.pass(3_000);

        assertThat(coast.mostBytes).isLessThan(8 << 20);
        assertThat(coast.alerts.values().stream()
                        .filter(alert -> alert.isClosed() && alert.notes().size() == 10)
                        .count())
                .isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alertsThatFollowTheirTrackInALaterRecordJoinItAgain(boolean forgets) {
        order(zone(0, Cause.ENTER));
        Ship ship = sailing(1, SHIP, 0);
        ship.reports("ais", Emergency.SART);
        coast.pass(3_000);
        List<Long> before = Lists.transform(coast.active(), Alert::id);
        coast.forgets = forgets;
        ship.crossesTo(0, false);
        coast.pass(5_000);

        assertThat(coast.active())
                .hasSize(2)
                .allMatch(alert -> before.contains(alert.id()) && alert.track() == ship.id && !alert.isLost());
        sail(ship, 2_000);
        assertThat(coast.active()).extracting(Alert::on).containsExactly(Cause.DISTRESS);
    }

    @Test
    void occurrencesThatComeInOneStepAllHaveAlerts() {
        order(zones(10, Cause.ENTER));
        fleet(1_900);
        coast.pass(3_000);

        assertThat(coast.active().size()).isEqualTo(19_000).isEqualTo(coast.alerts.size());
    }

    @Test
    void manyRulesOverACrowdedHarbourWriteBoundedRecords() {
        fleet(3_000);
        order(zones(12, Cause.MEET));
        coast.pass(3_000);

        assertThat(coast.mostBytes).isBetween(100_000L, 4L << 20);
    }

    @Test
    void whatAStepHasNoRoomForIsJudgedByTheNextWorker() {
        order(zones(4, Cause.ENTER));
        coast.forgets = true;
        List<Ship> ships = fleet(1_000);
        assertThat(coast.alerts.size()).isLessThan(4_000);
        ships.getLast().crossesTo(1);
        ships.get(998).ends();
        ships.get(997).takesANewId();
        coast.pass(500);

        assertThat(coast.alerts.size()).isEqualTo(4_000);
        assertThat(coast.active().size()).isEqualTo(3_996);
    }

    @Test
    void aWorkerThatLacksAConfirmedZoneJudgesByItWhenItComes() {
        Ship ship = sailing(0, SHIP, -3_000);
        order(zone(0, Cause.ENTER));
        coast.tell(0, new AlertCommand.Heed(edition));
        coast.rules[0] = Edition.BLANK;
        coast.forgets = true;
        sail(ship, -2_000, 0, -2_000, -3_000);
        coast.rules[0] = coast.rules[1];
        coast.step();

        assertThat(coast.only().on()).isEqualTo(Cause.ENTER);
    }

    @Test
    void soIsTheWayOfATrackThatEndedWhileItWaited() {
        Ship ship = sailing(0, SHIP, -3_000);
        order(zone(0, Cause.ENTER));
        coast.tell(0, new AlertCommand.Heed(edition));
        coast.rules[0] = Edition.BLANK;
        coast.forgets = true;
        sail(ship, 0);
        ship.ends();
        coast.step();
        order(zone(0, Cause.ENTER));

        assertThat(coast.alerts).hasSize(1);
    }

    @Test
    void theAlertThatCountsForManyRulesIsAsGraveAsTheGravest() {
        Zone[] all = zones(60, Cause.ENTER);
        order(Arrays.stream(all)
                .map(zone -> zone.id().equals("z9") ? zone : asCaution(zone))
                .toArray(Zone[]::new));
        fleet(400);
        coast.pass(3_000);

        assertThat(coast.alerts.values().stream()
                        .filter(alert -> String.valueOf(alert.text()).contains("many rules")))
                .extracting(Alert::priority)
                .containsExactly(Priority.ALARM);
    }

    private static Zone asCaution(Zone zone) {
        Rule rule = zone.rules().getFirst();
        return new Zone(
                zone.id(),
                zone.shape(),
                List.of(new Rule(
                        rule.key(),
                        rule.owner(),
                        rule.on(),
                        Priority.CAUTION,
                        rule.schedule(),
                        rule.kinds(),
                        rule.except(),
                        rule.limits(),
                        null)));
    }

    @Test
    void heavyAlertsOfDistressGoStaleAndLoseTheirTracksInBoundedRecords() {
        List<Ship> ships = fleet(400);
        ships.forEach(ship -> ship.reports("ais", Emergency.DISTRESS));
        coast.pass(3_000);
        acknowledgeAllWithLongNotes();
        coast.pass(1_000_000);
        ships.forEach(Ship::ends);
        coast.pass(3_000);

        assertThat(coast.mostBytes).isLessThan(8 << 20);
        assertThat(coast.alerts.values().stream()
                        .filter(alert -> alert.isStale() && alert.isLost())
                        .count())
                .isEqualTo(400);
    }

    @Test
    void aSearchThroughMillionsOfPairsIsSpreadOverSteps() {
        var hullsAskedFor = new AtomicLong();
        fleet(1_500);
        for (int boat = 0; boat < 1_500; boat++) {
            Ship ship = coast.ship(0, "uas:fast-" + boat, -300);
            ship.northMps = 10;
            ship.sailsTo(-300);
        }
        coast.step();
        Names counted = _ -> {
            hullsAskedFor.incrementAndGet();
            return null;
        };
        coast.rules[0] = new Edition(new Rulebook(List.of(zones(1, Cause.COLLISION)), counted), 1);
        long mostPairs = 0;
        for (int step = 0; step < 15; step++) {
            coast.step();
            // Judging a pair asks at least four times.
            mostPairs = Math.max(mostPairs, hullsAskedFor.getAndSet(0) / 4);
        }
        assertThat(mostPairs).isBetween(1_000L, 500_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void oneShipsUpdateUnderThousandsOfRulesKeepsToTheBudget(int northM) {
        order(zones(10_000, Cause.ENTER));
        Ship ship = sailing(0, SHIP, -5_000);
        sail(ship, northM);
        assertThat(coast.alerts.size()).isBetween(1, 5_000);

        ship.crossesTo(1);
        coast.step();
        coast.forgets = true;
        coast.step();
        coast.forgets = false;
        coast.pass(5_000);
        assertThat(coast.alerts.size()).isEqualTo(10_000);
        assertThat(coast.alerts.values().stream().map(Alert::zone).distinct().count())
                .isEqualTo(10_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXIT", "MEET"})
    void theWatchIsToldOnceOfRulesThatFindNoRoom(Cause on) {
        order(zones(1 + (on == Cause.MEET ? 200 : 10_000), on));
        Ship ship = sailing(0, SHIP, 0);
        sail(ship, 1, 2);
        coast.pass(8_000);

        assertThat(coast.only().text()).startsWith("Too many rules");
    }

    @Test
    void routineUpdatesDoNotQueueBehindWhatAStepHadNoRoomFor() {
        order(zones(20, Cause.ENTER));
        List<Ship> far = IntStream.range(0, 100)
                .mapToObj(boat -> sailing(0, "uas:far-" + boat, 9_000))
                .toList();
        fleet(900);
        far.forEach(ship -> ship.sailsTo(9_010));
        coast.step();

        assertThat(coast.tracksWithRows(0, Table.WAYS))
                .isNotEmpty()
                .doesNotContainAnyElementsOf(Lists.transform(far, ship -> ship.id));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerThatLacksAConfirmedZoneForMinutesJudgesByItWhenItComes(boolean forgets) {
        Zone old = zones(1, Cause.ENTER)[0];
        order(old);
        Ship passing = sailing(0, SHIP, -3_000);
        Ship staying = sailing(0, OTHER, -4_000);
        Ship ending = sailing(0, "uas:ending", -5_000);
        withhold(old, zone(0, Cause.ENTER));
        sail(passing, -2_000, 0, -2_000, -3_000);
        coast.pass(180_000);
        sail(staying, 0);
        sail(ending, 500);
        ending.ends();
        coast.step();
        assertThat(byRules()).hasSize(3);

        coast.forgets = forgets;
        coast.rules[0] = coast.rules[1];
        coast.pass(3_000);
        sail(staying, 10);
        assertThat(byRules()).hasSize(6);
        assertThat(coast.active()).extracting(Alert::track).containsExactly(staying.id, staying.id);
        sail(staying, 3_000);
        assertThat(coast.active()).isEmpty();
    }

    @Test
    void soItDoesByAListAndCallsNoShipTwice() {
        WatchList old = listOf(8, OTHER);
        order(old);
        withhold(old, listOf(9, SHIP), listOf(10, "uas:staying"));
        sailing(0, SHIP, 0).ends();
        sailing(0, OTHER, 3_000).ends();
        Ship staying = sailing(0, "uas:staying", 6_000);
        coast.pass(180_000);
        coast.rules[0] = coast.rules[1];
        coast.step();
        sail(staying, 6_010);

        assertThat(byRules()).extracting(Alert::identity).containsExactlyInAnyOrder(SHIP, OTHER, "uas:staying");
        assertThat(coast.active()).extracting(Alert::track).containsExactly(staying.id);
    }

    @Test
    @KnownBug("late-redrawn-zone-misses-ship")
    void soItDoesByARedrawnZone() {
        order(zone(1_500, Cause.ENTER));
        withhold(zone(0, Cause.ENTER));
        sailing(0, SHIP, -500).ends();
        coast.pass(180_000);
        coast.rules[0] = coast.rules[1];
        coast.step();

        assertThat(byRules()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneWarningNamesThePeriodSinceOtherRulesCannotCatchUp(boolean forgets) {
        order(zone(1_500, Cause.ENTER));
        withhold(zone(0, Cause.ENTER));
        sailing(0, SHIP, -500).ends();
        coast.pass(9_000);
        assertThat(coast.alerts).isEmpty();
        coast.pass(3_000);
        coast.forgets = forgets;
        coast.pass(168_000);
        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.priority() == Priority.WARNING);
        assertThat(act(0, Action.ACKNOWLEDGE, coast.only())).isEqualTo(Result.DONE);

        coast.rules[0] = coast.rules[1];
        coast.pass(300);
        assertThat(coast.alerts.values())
                .filteredOn(alert -> alert.zone() == null && alert.isClosed())
                .singleElement()
                .satisfies(alert -> assertThat(alert.text()).contains("2027-01-15T08:00:00Z", "2027-01-15T08:03:00Z"));
    }

    @Test
    void butNotWhileANodeMayRunAReleaseThatCannotReadIt() {
        coast.level = Levels.THIRD;
        withhold(zone(0, Cause.ENTER));
        coast.pass(60_000);

        assertThat(coast.alerts).isEmpty();
    }

    private List<Alert> byRules() {
        return coast.alerts.values().stream()
                .filter(alert -> alert.zone() != null)
                .toList();
    }

    private static WatchList listOf(long key, String identity) {
        var entry = new Rule(
                key,
                "wanted",
                Cause.LISTED,
                Priority.WARNING,
                Schedule.ALWAYS,
                Rule.ALL_KINDS,
                LongSet.of(),
                Map.of(),
                null);
        return new WatchList(Map.of(Identity.keyOf(identity), entry));
    }

    @Test
    @KnownBug("crowded-rules-do-not-judge")
    void aRuleThatFindsNoRoomJudgesLater() {
        order(Stream.concat(
                        Stream.of(zones(10_000, Cause.LOITER)),
                        Stream.of(new Zone(
                                "zz", zone(0).shape(), zone(0, Cause.ENTER).rules())))
                .toArray(Zone[]::new));
        Ship ship = sailing(0, SHIP, 0);
        coast.pass(8_000);
        sail(ship, 10);
        coast.pass(8_000);

        assertThat(coast.alerts.values()).anyMatch(alert -> alert.track() == ship.id);
    }

    @Test
    @KnownBug("briefly-heard-ship-is-called-late")
    void aShipThatIsHeardBrieflyInAZoneIsCalledWithinFiveMinutes() {
        order(zone(0, Cause.ENTER));
        Ship brief = coast.ship(0, SHIP, 0);
        brief.isUnconfirmed = true;
        sail(brief, 0, 10);

        coast.pass(300_000);

        assertThat(coast.alerts).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"none,1", "live,0", "ended,0"})
    void aBrieflyHeardShipIsCalledUnlessItHasATrackOnAnotherShard(String other, int alerts) {
        order(zone(0, Cause.ENTER));
        Ship far = sailing(2, other.equals("none") ? OTHER : SHIP, 50_000);
        Ship brief = coast.ship(0, SHIP, 0);
        brief.isUnconfirmed = true;
        sail(brief, 0, 10);
        if (other.equals("ended")) {
            far.ends();
        }
        brief.ends();
        coast.forgets = !other.equals("ended");
        coast.pass(300);
        coast.forgets = false;
        coast.pass(2_500);
        coast.pass(2_500);

        assertThat(coast.alerts).hasSize(alerts);
        assertThat(coast.tracksWithRows(0, Table.ENDED_WAYS)).isEmpty();
    }

    @Test
    void soAreThoseOfThousandsThatEndAtOnce() {
        withhold(zone(0, Cause.ENTER));
        endAfterLongWaysAndFail(fleet(2_500));

        assertThat(coast.alerts.size()).isEqualTo(2_500);
        for (int table : List.of(Table.WAYS, Table.CONTACTS, Table.ENDED_WAYS)) {
            assertThat(coast.tracksWithRows(0, table)).as("table %d", table).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"20,0", "130,1"})
    void aNewWorkerKnowsWhoseTracksHaveLatelyEnded(int agoS, int alerts) {
        order(zone(0, Cause.ENTER));
        sailing(2, SHIP, 50_000).ends();
        coast.step();
        coast.forgets = true;
        coast.pass(1_000L * agoS);
        coast.forgets = false;
        Ship brief = coast.ship(0, SHIP, 0);
        brief.isUnconfirmed = true;
        sail(brief, 0, 10);
        brief.ends();
        coast.pass(2_500);
        coast.pass(2_500);

        assertThat(coast.alerts).hasSize(alerts);
    }

    @Test
    void andNoneOfThemIsCalledAgainForWhatItHadDoneBefore() {
        Zone old = zones(1, Cause.ENTER)[0];
        order(old);
        List<Ship> ships = fleet(2_500);
        coast.pass(1_000);
        withhold(old, zone(0, Cause.ENTER));
        coast.forgets = true;
        coast.step();
        coast.forgets = false;
        endAfterLongWaysAndFail(ships);

        assertThat(coast.alerts.size()).isEqualTo(5_000);
    }

    private void endAfterLongWaysAndFail(List<Ship> ships) {
        for (int update = 0; update < 16; update++) {
            ships.forEach(ship -> ship.sailsTo(0));
            coast.step();
        }
        ships.forEach(Ship::ends);
        coast.step();
        coast.forgets = true;
        coast.rules[0] = coast.rules[1];
        coast.pass(1_000);
    }

    /** Until that shard answers, false fixes of a ship that it has cannot be told from a true ship's. */
    @ParameterizedTest
    @ValueSource(strings = {SHIP, OTHER})
    void besideAShardThatDoesNotAnswerSheIsCalledInDoubtAfterTheWait(String identity) {
        hearBrieflyBesideSilentShards(identity);
        coast.pass(110_000);
        assertThat(coast.alerts).isEmpty();

        coast.pass(90_000);
        assertThat(coast.only().doubt()).contains("did not answer");
    }

    @ParameterizedTest
    @CsvSource({SHIP + ",0", OTHER + ",1"})
    void anAnswerLateInTheWaitLeavesNoDoubt(String identity, int alerts) {
        hearBrieflyBesideSilentShards(identity);
        coast.pass(100_000);
        coast.losesNeighbourSummaries = false;
        coast.pass(3_000);
        coast.pass(100_000);

        assertThat(coast.alerts.values()).hasSize(alerts).allMatch(alert -> alert.doubt() == null);
    }

    private void hearBrieflyBesideSilentShards(String identity) {
        coast.losesNeighbourSummaries = true;
        order(zone(0, Cause.ENTER));
        sailing(2, SHIP, 50_000);
        Ship brief = coast.ship(0, identity, 0);
        brief.isUnconfirmed = true;
        sail(brief, 0, 10);
        brief.ends();
        coast.step();
    }

    /** The first shard pledges to judge by some orders, and then has a worker that lacks them. */
    private void withhold(Order... all) {
        Edition before = coast.rules[0];
        coast.step();
        order(all);
        coast.tell(0, new AlertCommand.Heed(edition));
        coast.rules[0] = before;
    }

    private void acknowledgeAllWithLongNotes() {
        for (int note = 0; note < 10; note++) {
            String text = note + "x".repeat(10_000);
            for (List<Alert> some : Lists.partition(coast.active(), 20)) {
                coast.tellAll(
                        0,
                        some.stream()
                                .map(alert -> new Act(Action.ACKNOWLEDGE, alert.id(), alert.version(), "north", text))
                                .toList());
            }
        }
    }

    private List<Ship> fleet(int size) {
        List<Ship> ships = IntStream.range(0, size)
                .mapToObj(boat -> coast.ship(0, "uas:" + boat, 0))
                .toList();
        ships.forEach(ship -> ship.sailsTo(0));
        coast.step();
        return ships;
    }

    /** In one place, each with its own rule. */
    private static Zone[] zones(int count, Cause on) {
        return IntStream.range(0, count)
                .mapToObj(n -> new Zone(
                        "z" + n,
                        zone(0).shape(),
                        List.of(new Rule(
                                100 + n,
                                "z" + n,
                                on,
                                Priority.ALARM,
                                Schedule.ALWAYS,
                                Rule.ALL_KINDS,
                                LongSet.of(),
                                Map.of(),
                                null))))
                .toArray(Zone[]::new);
    }

    private Ship ramming(int shard) {
        Ship ship = coast.ship(shard, OTHER, -600);
        ship.northMps = 10;
        for (int second = 0; second < 8; second++) {
            ship.sailsTo(-600 + 10 * second);
            coast.pass(1_000);
        }
        return ship;
    }

    private Ship sailing(int shard, String identity, double northM) {
        Ship ship = coast.ship(shard, identity, northM);
        sail(ship, northM);
        return ship;
    }

    private void sail(Ship ship, double... northM) {
        for (double place : northM) {
            ship.sailsTo(place);
            coast.step();
        }
    }

    private Result act(int shard, Action action, Alert seen) {
        return coast.tell(shard, new Act(action, seen.id(), seen.version(), "north", null))
                .result();
    }

    private void order(Order... all) {
        Arrays.fill(coast.rules, Puts.after(coast.rules[2], List.of(all), coast.nowMs));
        edition++;
        coast.step();
    }

    private static Zone zone(int northM, Cause... causes) {
        Place centre = Coast.north(northM);
        var shape = new Shape(
                List.of(Figure.point(Globe.atE7(centre.latE7(), centre.lonE7()))), 1_000, -1e6, 1e6, northM + 1);
        return new Zone(
                "z",
                shape,
                Stream.of(causes)
                        .map(on -> new Rule(
                                on.ordinal(),
                                "z",
                                on,
                                Priority.ALARM,
                                Schedule.ALWAYS,
                                Rule.ALL_KINDS,
                                LongSet.of(),
                                Map.of(Limit.CPA_M, 100.0),
                                null))
                        .toList());
    }
}
