package harborwatch.alerts.patrol;

import static harborwatch.alerts.patrol.Lookout.at;
import static harborwatch.alerts.patrol.Lookout.circle;
import static harborwatch.alerts.patrol.Lookout.rule;
import static harborwatch.alerts.patrol.Lookout.zone;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.patrol.Lookout.Track;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Order.WatchList;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.model.Correction;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only lasting evidence raises or ends an alert: no single noisy update does, and nothing that a ship says of itself. */
final class EvidenceTest {
    private static final String WANTED = "mmsi:240000001";
    private static final String TENDER = "mmsi:240000777";

    private final Lookout lookout = new Lookout();
    private final Track ship = lookout.track();
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"0.4,3", "0.2,3", "0.4,10"})
    void aSlowDragHasOneAlertUntilTheAnchorHolds(float mps, float errM) {
        order(Cause.DRAG, Map.of(Limit.SWING_M, 50.0));
        ship.errM = errM;
        DoubleConsumer drift = second -> {
            ship.eastMps = second > 100 && second < 1_500 ? mps : 0;
            ship.eastM = mps * Math.clamp(second - 100, 0, 1_400) + random.nextGaussian(0, errM / 2);
            lookout.takeOver();
        };
        lookout.runUntil(1_500, 2, drift);
        assertAlerts(1, 1);
        lookout.runUntil(2_400, 2, drift);
        assertAlerts(1, 0);
    }

    @ParameterizedTest
    @CsvSource({"60,0.3", "10,0.4"})
    void aShipThatSwingsAtAnchorAndThenDragsIsCalled(double radiusM, float mps) {
        order(Cause.DRAG, Map.of());
        ship.errM = 1;
        lookout.runUntil(130, 2, second -> {
            double turned = mps * second / radiusM;
            ship.eastM = radiusM * Math.sin(turned);
            ship.northM = -radiusM * Math.cos(turned);
            ship.eastMps = (float) (mps * Math.cos(turned));
            ship.northMps = (float) (mps * Math.sin(turned));
        });
        assertAlerts(0, 0);
        ship.eastMps = 2;
        lookout.runUntil(270, 2, _ -> ship.eastM += 4);
        assertAlerts(1, 1);
    }

    @ParameterizedTest
    @CsvSource({"4,20,0", "3,1,45", "3,1,80"})
    void aBoatThatPassesDoesNotLoiterThoughItsPlotsAreRoughOrItAltersCourse(double mps, float errM, double degrees) {
        order(Cause.LOITER, Map.of(Limit.WITHIN_M, 100.0, Limit.AFTER_S, 60.0));
        ship.errM = errM;
        lookout.runUntil(300, 2, second -> {
            double pastTurnM = mps * (second - 100);
            double course = pastTurnM < 0 ? 0 : Math.toRadians(degrees);
            ship.eastM = pastTurnM * Math.cos(course) + random.nextGaussian(0, errM);
            ship.northM = pastTurnM * Math.sin(course) + random.nextGaussian(0, errM);
        });
        assertAlerts(0, 0);
    }

    @Test
    void aShipThatIsAlreadyDarkIsCalledInANarrowZone() {
        lookout.order(zone(circle(25, 1e6), rule(Cause.DARK, Schedule.ALWAYS, Map.of())));
        ship.errM = 50;
        ship.eastMps = 10;
        lookout.runUntil(260, 2, second -> {
            ship.eastM = 10 * (second - 220);
            if (second <= 10) {
                ship.sendsAFix();
            }
        });
        assertAlerts(1, 1);
    }

    /** Only the receiver "ais" goes on hearing others. */
    @ParameterizedTest
    @CsvSource({"ais,1", "dead,0"})
    void aShipThatFellSilentBeforeTheFirstRuleIsCalledDarkIfItsReceiverWorks(String receiver, int alerts) {
        lookout.runUntil(10, 2, _ -> ship.sendsAFixTo(receiver));
        lookout.runUntil(100, 2, _ -> {});
        order(Cause.DARK, Map.of(Limit.AFTER_S, 60.0));
        lookout.runUntil(170, 2, _ -> {});

        assertAlerts(alerts, alerts);
    }

    @Test
    void theAlarmEndsOnceTheAnchorHoldsThoughTheShipSheers() {
        order(Cause.DRAG, Map.of());
        lookout.runUntil(100, 2, _ -> {});
        ship.eastMps = 2;
        lookout.runUntil(250, 2, _ -> ship.eastM += 4);
        ship.eastMps = 0.3f;
        lookout.runUntil(4_000, 2, second -> {
            ship.eastM = 300 + 60 * Math.sin((second - 250) / 200);
            ship.northM = 60 - 60 * Math.cos((second - 250) / 200);
            lookout.takeOver();
        });
        assertAlerts(1, 0);

        ship.eastMps = 2;
        lookout.runUntil(4_150, 2, _ -> ship.eastM += 4);
        assertAlerts(2, 1);
    }

    /** A boat that drifts through gives the same reports. */
    @ParameterizedTest
    @ValueSource(floats = {0.4f, 0.12f})
    void aShipThatDragsFromTheFirstIsCalledForAsLongAsItDoes(float mps) {
        order(Cause.DRAG, Map.of());
        ship.eastMps = mps;
        lookout.runUntil(9_000, 2, second -> ship.eastM = mps * second);

        assertAlerts(1, 1);
    }

    @ParameterizedTest
    @CsvSource({"350,1", "480,1", "600,0"})
    void aShipLoitersIfItsCircleFitsTheLimit(double radiusM, int alerts) {
        order(Cause.LOITER, Map.of());
        lookout.runUntil(4_000, 5, second -> {
            ship.eastM = radiusM * Math.cos(5 * second / radiusM) + random.nextGaussian(0, 3);
            ship.northM = radiusM * Math.sin(5 * second / radiusM) + random.nextGaussian(0, 3);
            lookout.takeOver();
        });
        assertAlerts(alerts, alerts);
        lookout.runUntil(4_300, 5, _ -> ship.eastM += 25);
        assertAlerts(alerts, 0);
    }

    @Test
    void aShipThatSailsInAndStopsLoitersInTimeThoughItsPlotsAreRough() {
        order(Cause.LOITER, Map.of(Limit.WITHIN_M, 100.0));
        ship.errM = 40;
        lookout.runUntil(1_950, 5, second -> ship.eastM = 5 * Math.min(second, 100) + random.nextGaussian(0, 40));
        assertAlerts(1, 1);
    }

    @ParameterizedTest
    @CsvSource({"0,600", "5,180"})
    void aSilentShipIsCalledDarkByHowFarItGoesNotByOneSpeed(double mps, int afterS) {
        order(Cause.DARK, Map.of());
        ship.errM = 15;
        DoubleConsumer sail = second -> {
            ship.eastM = mps * second + random.nextGaussian(0, 15);
            ship.eastMps = (float) random.nextGaussian(mps, 1);
            if (second <= 10) {
                ship.sendsAFix();
            }
        };
        lookout.runUntil(afterS, 2, sail);
        assertAlerts(0, 0);
        lookout.runUntil(afterS + 16, 2, sail);
        assertAlerts(1, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {Correction.SENSOR_PREFIX + "1", "dsc"})
    void whatNamesASilentShipOnceIsNotItsReceiver(String sensor) {
        order(Cause.DARK, Map.of(Limit.AFTER_S, 60.0));
        lookout.runUntil(10, 2, _ -> ship.sendsAFix());
        lookout.runUntil(30, 2, _ -> {});
        ship.isNamedBy(sensor);
        lookout.runUntil(80, 2, _ -> {});
        assertAlerts(1, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShipCannotEndItsAlertByAnotherIdentityButASupervisorCan(boolean isListed) {
        if (isListed) {
            list(WANTED);
        } else {
            order(Cause.ENTER, Map.of(), TENDER);
        }
        lookout.runUntil(10, 2, _ -> {});
        ship.identity = TENDER;
        lookout.runUntil(60, 2, _ -> lookout.takeOver());
        assertAlerts(1, 1);
        ship.flags = TrackRows.FLAG_IDENTITY_CORRECTED;
        lookout.runUntil(70, 2, _ -> {});
        assertAlerts(1, 0);
    }

    @Test
    void neitherOfAPairCanEndItsAlertByAnotherIdentity() {
        order(Cause.MEET, Map.of(Limit.AFTER_S, 5.0), TENDER);
        Track other = lookout.track();
        lookout.runUntil(60, 2, second -> other.identity = second < 20 ? other.identity : TENDER);
        assertAlerts(1, 1);
        order(Cause.MEET, Map.of(Limit.AFTER_S, 5.0), TENDER, WANTED);
        lookout.runUntil(70, 2, _ -> {});
        assertAlerts(1, 0);
    }

    @Test
    void oneWildSpeedDoesNotEndAMeetingButALastingOneDoes() {
        order(Cause.MEET, Map.of(Limit.AFTER_S, 5.0));
        lookout.track();
        lookout.runUntil(60, 2, second -> ship.eastMps = second == 30 ? 8 : 0);
        assertAlerts(1, 1);
        lookout.runUntil(100, 2, _ -> ship.eastMps = 3);
        assertAlerts(1, 0);
    }

    @Test
    void oneWildSpeedDoesNotMakeAVesselAnAircraft() {
        Rule any = rule(Cause.ENTER, Schedule.ALWAYS, Map.of());
        var ofVessels = new Rule(
                1,
                any.owner(),
                any.on(),
                any.priority(),
                any.schedule(),
                Set.of(Kind.VESSEL),
                any.except(),
                any.limits(),
                null);
        lookout.order(zone(circle(1_000, 1e6), ofVessels));
        ship.kind = Kind.UNKNOWN;
        lookout.runUntil(20, 2, second -> ship.eastMps = second == 10 ? 70 : 0);
        assertAlerts(1, 1);
    }

    @Test
    void takingBackAMistakenIdentityEndsItsAlert() {
        list(WANTED);
        ship.flags = TrackRows.FLAG_IDENTITY_CORRECTED;
        lookout.runUntil(10, 2, _ -> {});
        ship.flags = 0;
        ship.identity = TENDER;
        lookout.runUntil(20, 2, _ -> lookout.takeOver());
        assertAlerts(1, 0);
    }

    @Test
    void aNewExceptionEndsTheAlertOfItsShipAlone() {
        order(Cause.ENTER, Map.of());
        lookout.track().identity = TENDER;
        lookout.runUntil(10, 2, _ -> {});
        order(Cause.ENTER, Map.of(), TENDER);
        lookout.runUntil(20, 2, _ -> lookout.takeOver());
        assertAlerts(2, 1);
    }

    @Test
    void aListMatchesHoweverASensorSpellsTheIdentity() {
        list("icao:4ca123");
        ship.identity = "ICAO:4CA123";
        lookout.runUntil(10, 2, _ -> {});
        assertAlerts(1, 1);
    }

    @Test
    void aTrackThatStaysUnconfirmedIsJudgedOnceItCanBeNoPassingDouble() {
        list(WANTED);
        ship.flags = TrackRows.FLAG_UNCONFIRMED;
        lookout.runUntil(20, 2, _ -> lookout.takeOver());
        assertAlerts(0, 0);
        lookout.runUntil(40, 2, _ -> lookout.takeOver());
        assertAlerts(1, 1);
    }

    @ParameterizedTest
    @CsvSource({"2000,-10,1", "1000,10,0"})
    void aircraftAreComparedAtTheHeightsAtWhichTheyWillPass(float firstAltM, float climbMps, int alerts) {
        order(Cause.COLLISION, Map.of(Limit.CPA_M, 500.0, Limit.TCPA_S, 90.0));
        Track other = lookout.track();
        ship.kind = Kind.AIRCRAFT;
        other.kind = Kind.AIRCRAFT;
        ship.altM = 1_000;
        ship.eastMps = 100;
        other.eastMps = -100;
        lookout.runUntil(30, 1, second -> {
            ship.eastM = 100 * (second - 100);
            other.eastM = -ship.eastM;
            other.altM = (float) (firstAltM + climbMps * second + random.nextGaussian(0, 4));
            if (second == 20) {
                lookout.takeOver();
            }
        });
        assertAlerts(alerts, alerts);
    }

    /** They fly towards each other at one height, and pass at 100 s. */
    @ParameterizedTest
    @CsvSource({
        "200,AIRCRAFT,200,0,1",
        "200,AIRCRAFT,200,1000,1",
        "200,AIRCRAFT,200,1500,0",
        "50,AIRCRAFT,50,400,1",
        "50,UNKNOWN,50,400,1",
        "50,DRONE,0,400,1",
        "50,DRONE,0,700,0",
        "70,AIRCRAFT,0,150,0"
    })
    void anAircraftNeedsMoreRoomThanAShip(float mps, Kind kind, float othersMps, int asideM, int alerts) {
        order(Cause.COLLISION, Map.of());
        Track other = lookout.track();
        ship.kind = Kind.AIRCRAFT;
        other.kind = kind;
        ship.altM = 400;
        other.altM = 400;
        ship.eastMps = mps;
        other.eastMps = -othersMps;
        other.northM = asideM;
        lookout.runUntil(40, 1, second -> {
            ship.eastM = mps * (second - 100);
            other.eastM = othersMps * (100 - second);
        });

        assertAlerts(alerts, alerts);
    }

    /** The tracker's course lags in a turn. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.16})
    void aShipInASteadyTurnIsWarnedOfWhatLiesOnItsCircle(double lagRadians) {
        order(Cause.COLLISION, Map.of());
        lookout.track().northM = 600;
        lookout.runUntil(180, 2, second -> {
            double turned = second * 5 / 300;
            ship.eastM = 300 * Math.sin(turned);
            ship.northM = 300 - 300 * Math.cos(turned);
            ship.eastMps = (float) (5 * Math.cos(turned - lagRadians));
            ship.northMps = (float) (5 * Math.sin(turned - lagRadians));
            // They meet at 188 s.
            if (second == 140) {
                assertAlerts(1, 1);
            }
        });
    }

    @Test
    void aShipThatOnlyYawsIsNotTakenToTurn() {
        order(Cause.COLLISION, Map.of(Limit.CPA_M, 500.0, Limit.TCPA_S, 720.0));
        lookout.track().northM = 1_000;
        lookout.runUntil(240, 2, second -> {
            double phase = Math.TAU * second / 60;
            ship.eastM = 7 * second - 3_300;
            ship.northM = 9.4 * Math.sin(phase);
            ship.eastMps = 7;
            ship.northMps = (float) (0.98 * Math.cos(phase));
        });

        assertAlerts(0, 0);
    }

    @Test
    void aTrackThatEntersWhileUnconfirmedAndIsNotHeardAgainIsCalled() {
        order(Cause.ENTER, Map.of());
        ship.eastM = 50_100;
        lookout.runUntil(10, 2, _ -> {});
        ship.flags = TrackRows.FLAG_UNCONFIRMED;
        lookout.runUntil(30, 2, _ -> ship.eastM -= 50);
        ship.hasEnded = true;
        lookout.runUntil(32, 2, _ -> {});
        assertThat(lookout.raised).hasSize(1);
    }

    @Test
    void aStrayDoubleThatEndsUnconfirmedIsNotCalledBesideItsShip() {
        order(Cause.ENTER, Map.of());
        Track stray = lookout.track();
        stray.identity = ship.identity;
        stray.flags = TrackRows.FLAG_UNCONFIRMED;
        lookout.runUntil(24, 2, second -> stray.hasEnded = second == 24);

        assertAlerts(1, 1);
    }

    @Test
    void hundredsOfDoublesThatEndTogetherInAFullShardHoldUpNoAlert() {
        order(Cause.ENTER, Map.of());
        ship.eastM = 60_000;
        var doubles = new ArrayList<Track>();
        for (int i = 0; i < 10_000; i++) {
            Track other = lookout.track();
            other.northM = 60_000 + 100 * i;
            if (i % 10 == 0) {
                Track stray = lookout.track();
                stray.identity = other.identity;
                stray.northM = other.northM;
                stray.flags = TrackRows.FLAG_UNCONFIRMED;
                doubles.add(stray);
            }
        }
        lookout.runUntil(22, 2, _ -> {});
        doubles.forEach(stray -> stray.hasEnded = true);
        ship.eastM = 0;
        lookout.runUntil(24, 2, _ -> {});

        assertAlerts(1, 1);
    }

    @Test
    void aDoubleIsComparedWithWhereItsShipIsNowWhateverTracksHaveEndedMeanwhile() {
        order(Cause.ENTER, Map.of());
        ship.eastM = 60_000;
        Track moving = lookout.track();
        Track stray = lookout.track();
        stray.identity = moving.identity;
        stray.flags = TrackRows.FLAG_UNCONFIRMED;
        lookout.runUntil(24, 2, second -> {
            moving.northM = 500 * second;
            stray.northM = moving.northM;
            ship.hasEnded = second >= 6;
            stray.hasEnded = second == 24;
        });

        assertAlerts(1, 1);
    }

    @Test
    void aListedShipThatIsHeardTooBrieflyToBeConfirmedIsCalled() {
        list(WANTED);
        ship.flags = TrackRows.FLAG_UNCONFIRMED;
        lookout.runUntil(6, 2, second -> ship.hasEnded = second == 6);

        assertThat(lookout.raised).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({TENDER + ",1", WANTED + ",0"})
    void aTrackThatStaysUnconfirmedIsPairedUnlessItMayBeTheOthersDouble(String identity, int alerts) {
        order(Cause.MEET, Map.of(Limit.AFTER_S, 5.0));
        Track other = lookout.track();
        other.identity = identity;
        other.flags = TrackRows.FLAG_UNCONFIRMED;
        lookout.runUntil(60, 2, _ -> {});

        assertAlerts(alerts, alerts);
    }

    /** The ship is in the circle from 20 to 40 s. */
    @ParameterizedTest
    @CsvSource({"15,1", "35,1", "45,0", "170,0"})
    void aPassageBeforeItsZoneWasPutRaisesNothing(int putS, int alerts) {
        ship.eastM = -300;
        lookout.runUntil(0, 180, _ -> {});
        orderASmallCircle(Map.of());
        lookout.idleAt(putS);
        lookout.takeOver();
        ship.eastM = 1_500;
        lookout.runUntil(180, 180, _ -> {});

        assertAlerts(alerts, 0);
    }

    @ParameterizedTest
    @CsvSource({"70,100,0", "70,15,1", "0,100,1"})
    void norDoesOneBeforeItWasEnlarged(int northM, int redrawnS, int alerts) {
        passAsAZoneIsEnlarged(northM, redrawnS, () -> {});

        assertAlerts(alerts, 0);
    }

    @ParameterizedTest
    @CsvSource({"70,100,0", "70,15,1", "0,100,1"})
    void norAfterATakeover(int northM, int redrawnS, int alerts) {
        passAsAZoneIsEnlarged(northM, redrawnS, lookout::takeOver);

        assertAlerts(alerts, 0);
    }

    @Test
    void norIfTheNextWorkerIsTheFirstToGetTheZone() {
        ship.eastM = -300;
        lookout.runUntil(0, 180, _ -> {});
        orderASmallCircle(Map.of());
        lookout.takeOver();
        lookout.idleAt(100);
        ship.eastM = 1_500;
        lookout.runUntil(180, 180, _ -> {});

        assertAlerts(0, 0);
    }

    /** The ship crosses the strip from 5 to 15 s, and the shard has no worker from 0 to 100 s. */
    @ParameterizedTest
    @CsvSource({"true,2,0", "true,20,1", "true,90,1", "false,2,1", "false,20,0", "false,90,0"})
    void aZoneThatChangesInAnOutageJudgesEachPartOfAWayAsItWasThen(boolean isMovedAway, int changedS, int alerts) {
        for (Cause on : List.of(Cause.ENTER, Cause.EXIT, Cause.CROSS)) {
            var sea = new Lookout();
            Track passing = sea.track();
            passing.northM = -200;
            if (isMovedAway) {
                sea.orderAt(-60, strip(on, -100, 3_000));
            }
            sea.runUntil(0, 100, _ -> {});
            sea.orderAt(changedS, isMovedAway ? strip(on, 90_000, 93_000) : strip(on, -100, 3_000));
            sea.takeOver();
            sea.runUntil(200, 100, second -> passing.northM = 20 * second - 200);

            assertThat(sea.raised).as("%s", on).hasSize(alerts);
        }
    }

    /** The ship crosses the strip from 5 to 15 s, which is put there at 20 s. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aTrackThatIsPublishedAgainAfterAPutHasNotBeenReportedSince(boolean isRedrawn, boolean isTakenOver) {
        ship.northM = -200;
        lookout.orderAt(-60, strip(isRedrawn ? Cause.ENTER : Cause.EXIT, 90_000, 93_000));
        lookout.runUntil(0, 100, _ -> {});
        lookout.orderAt(20, strip(Cause.ENTER, -100, 3_000));
        if (isTakenOver) {
            lookout.takeOver();
        }
        lookout.repeatAt(25);
        lookout.runUntil(200, 100, second -> ship.northM = 20 * second - 200);

        assertThat(lookout.raised).isEmpty();
    }

    @Test
    void aShipJustOverTheEdgeOfAZoneThatIsRedrawnStillLeavesIt() {
        lookout.order(zone(circle(100, 1e6), rule(Cause.EXIT, Schedule.ALWAYS, Map.of())));
        lookout.runUntil(24, 2, second -> ship.eastM = 5 * second);
        lookout.order(zone(circle(101, 1e6), rule(Cause.EXIT, Schedule.ALWAYS, Map.of())));
        lookout.runUntil(60, 2, second -> ship.eastM = 5 * second);

        assertAlerts(1, 0);
    }

    /** The ship passes the first shape between 20 and 40 s. The second has lost its western end, or lies far away. */
    @ParameterizedTest
    @CsvSource({"15,2000,0", "100,2000,1", "100,-90,1", "15,90000,0", "100,90000,1"})
    void aPassageBeforeItsZoneWasTrimmedIsCalled(int redrawnS, int westM, int alerts) {
        for (Cause on : List.of(Cause.ENTER, Cause.EXIT, Cause.CROSS)) {
            for (boolean takesOver : List.of(false, true)) {
                var sea = new Lookout();
                Track passing = sea.track();
                sea.order(strip(on, -100, 3_000));
                passing.northM = -300;
                sea.runUntil(0, 180, _ -> {});
                sea.order(strip(on, westM, westM + 3_000));
                sea.idleAt(redrawnS);
                if (takesOver) {
                    sea.takeOver();
                }
                sea.runUntil(360, 180, second -> passing.northM = 10 * second - 300);

                assertThat(sea.raised).as("%s, taken over: %s", on, takesOver).hasSize(alerts);
                assertThat(sea.active).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"10,1", "60,0"})
    void aZoneThatIsPutAndSoonMovedJudgesOnlyTheTimeBetween(int putS, int alerts) {
        ship.northM = -300;
        lookout.runUntil(0, 180, _ -> {});
        lookout.order(strip(Cause.ENTER, -100, 3_000));
        lookout.idleAt(putS);
        lookout.order(strip(Cause.ENTER, 90_000, 93_000));
        lookout.idleAt(100);
        ship.northM = 1_500;
        lookout.runUntil(180, 180, _ -> {});

        assertAlerts(alerts, 0);
    }

    /** The zone changes by a little, again and again, as the ship passes. */
    @ParameterizedTest
    @CsvSource({"ENTER,2", "ENTER,14", "EXIT,2", "EXIT,14", "CROSS,2", "CROSS,14"})
    void aZoneThatIsRedrawnAllTheTimeCallsAPassageOnce(Cause on, int everyS) {
        lookout.runUntil(140, everyS, second -> {
            lookout.order(strip(on, -100 - (int) second, 3_000));
            lookout.idleAt(second - 1);
            ship.northM = 5 * second - 305;
        });

        assertAlerts(1, 0);
    }

    /** A line from west to east for {@code cross}, and else 100 m on each side of it. */
    private static Zone strip(Cause on, int westM, int eastM) {
        Figure figure = on == Cause.CROSS
                ? Figure.line(List.of(at(westM, 0), at(eastM, 0)))
                : Figure.polygon(List.of(
                        List.of(at(westM, -100), at(eastM, -100), at(eastM, 100), at(westM, 100), at(westM, -100))));
        return zone(
                new Shape(List.of(figure), 0, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, westM),
                rule(on, Schedule.ALWAYS, Map.of()));
    }

    private void passAsAZoneIsEnlarged(int northM, int redrawnS, Runnable then) {
        lookout.order(zone(circle(10, 1e6), rule(Cause.ENTER, Schedule.ALWAYS, Map.of())));
        ship.eastM = -300;
        ship.northM = northM;
        lookout.runUntil(0, 180, _ -> {});
        orderASmallCircle(Map.of());
        lookout.idleAt(redrawnS);
        then.run();
        ship.eastM = 1_500;
        lookout.runUntil(180, 180, _ -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherALaterChangeOfItsZoneNorAFastClockHidesAPassage(boolean isClockFast) {
        ship.eastM = -300;
        lookout.runUntil(0, 180, _ -> {});
        orderASmallCircle(Map.of());
        lookout.idleAt(isClockFast ? 1_000 : 10);
        orderASmallCircle(Map.of(Limit.AFTER_S, 0.0));
        lookout.idleAt(100);
        ship.eastM = 1_500;
        lookout.runUntil(180, 180, _ -> {});

        assertAlerts(1, 0);
    }

    @Test
    void lateReportsThatAreSentAfterAZoneWasPutAreJudgedByIt() {
        lookout.idleAt(19);
        orderASmallCircle(Map.of());
        lookout.idleAt(20);
        lookout.lagS = 25;
        lookout.runUntil(10, 10, second -> ship.eastM = 60 * second - 300);

        assertAlerts(1, 0);
    }

    @Test
    void aRuleAboutPairsHidesNoPassageThatWaitsToBeJudged() {
        lookout.order(
                zone(circle(100, 1e6), rule(Cause.ENTER, Schedule.ALWAYS, Map.of())),
                zone(circle(100, 1e6), rule(Cause.MEET, Schedule.ALWAYS, Map.of())));
        lookout.runUntil(120, 60, second -> {
            ship.eastM = second == 0 ? -300 : 300;
            ship.flags = second == 60 ? TrackRows.FLAG_UNCONFIRMED : 0;
        });

        assertAlerts(1, 0);
    }

    /** Until then, one that passes clear gives the same reports. */
    @Test
    void aShipThatTurnsBetweenTwoReportsIsWarnedOfAtTheNext() {
        order(Cause.COLLISION, Map.of(Limit.CPA_M, 100.0));
        lookout.track().northM = 400;
        ship.eastMps = 5;
        lookout.runUntil(180, 60, second -> ship.eastM = 5 * (second - 240));
        assertAlerts(0, 0);

        ship.eastM = 0;
        ship.eastMps = 0;
        ship.northMps = 5;
        lookout.runUntil(240, 60, _ -> {});
        assertAlerts(1, 1);
    }

    @Test
    void aSpoofEndsWhenTheFixesAgreeAndNotWhenTheTrackerIsMerelyUnsure() {
        order(Cause.SPOOF, Map.of());
        lookout.runUntil(100, 2, second -> ship.hasParted = second < 10);
        assertAlerts(1, 1);

        lookout.runUntil(110, 2, _ -> ship.sendsAFix());
        assertAlerts(1, 0);
    }

    private void orderASmallCircle(Map<Limit, Double> limits) {
        lookout.order(zone(circle(100, 1e6), rule(Cause.ENTER, Schedule.ALWAYS, limits)));
    }

    private void order(Cause on, Map<Limit, Double> limits, String... except) {
        lookout.order(zone(circle(50_000, 1e6), rule(on, Schedule.ALWAYS, limits, except)));
    }

    private void list(String identity) {
        lookout.order(new WatchList(Map.of(Identity.keyOf(identity), rule(Cause.LISTED, Schedule.ALWAYS, Map.of()))));
    }

    private void assertAlerts(int raised, int active) {
        assertThat(lookout.raised).as("raised").hasSize(raised);
        assertThat(lookout.active).as("active").hasSize(active);
    }
}
