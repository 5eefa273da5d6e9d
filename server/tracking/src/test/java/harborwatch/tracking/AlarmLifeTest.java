package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Correction.Action;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where an alarm stays, and what ends it. */
class AlarmLifeTest {
    private static final String SHIP = "mmsi:240000001";
    private static final String BEACON = "mmsi:972000001";

    private Desk desk = new Desk();
    private Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneCallHoldsForFifteenMinutesThroughCalmReportsAndTakeovers(boolean named) {
        desk.play(0, 940, second -> {
            plot(4 * second, 0);
            if (named) {
                desk.name(SHIP);
            }
            if (second == 30) {
                desk.signal(Emergency.DISTRESS);
            }
            if (second % 200 == 100) {
                desk.failOver(0);
            }
            assertThat(desk.alarms()).as("second %d", second).hasSize(second > 30 && second <= 930 ? 1 : 0);
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void plotsHoldTheAlarmOfAFlightWhoseTransponderHasFailedForThirtyMinutes() {
        desk.play(0, 1_850, second -> {
            if (second % 4 == 0) {
                plot(60 * second, 0);
            }
            if (second <= 40) {
                desk.fix("adsb", "icao:4600aa", 60 * second, 0, 60, 90);
                desk.signal(Emergency.SQUAWK_7700);
            }
            if (second == 1_001) {
                assertThat(desk.missM(desk.alarms().getFirst(), 60_000, 0)).isLessThan(100);
            }
            assertThat(desk.alarms()).as("second %d", second).hasSize(second > 0 && second <= 1_840 ? 1 : 0);
        });
    }

    @ParameterizedTest
    @CsvSource({SHIP + ",0", SHIP + ",9000", BEACON + ",0"})
    void aCancellationEndsItsSendersAlarmAndNoOther(String identity, double northM) {
        call(identity, 0);
        call("mmsi:240000002", 80);
        desk.play(0, 60, _ -> {});

        cancel(identity, northM);
        cancel("mmsi:240000003", 80);
        desk.step();

        assertThat(desk.alarms()).map(desk.picture.rows()::identity).containsExactly(Identity.keyOf("mmsi:240000002"));
        assertThat(desk.picture.rows().size()).isEqualTo(2);
        desk.assertAllApplied();
    }

    /** The border runs about 850 m east of the ship. */
    @ParameterizedTest
    @CsvSource({"-2000", "2000"})
    void aCancellationFromTheShipEndsItsCallThatGaveAWrongPlace(double callEastM) {
        desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_100_000 ? 1 : 0);
        desk.play(0, 100, second -> {
            if (second % 10 == 0) {
                desk.fix("ais", SHIP, 0, 0, 0, 0);
                desk.stateError(5);
            }
            if (second == 33) {
                desk.fix("dsc", SHIP, callEastM, 0, 0, 0);
                desk.stateError(5);
                desk.signal(Emergency.DISTRESS);
            }
            if (second == 70) {
                desk.cancel();
            }
            if (second > 33 && second != 71) {
                assertThat(desk.alarms()).as("second %d", second).hasSize(second <= 70 ? 1 : 0);
            }
        });
    }

    /** The casualty goes on reporting or sinks, and the other ship is heard from the start or only later. */
    @ParameterizedTest
    @CsvSource({"4000,200,0,-1", "4000,200,0,60", "400,200,0,-1", "4000,50,55,-1", "4000,50,55,52", "30000,200,69,-1"})
    void aCancellationFromAnotherShipWithTheSameIdentityEndsNoAlarm(
            double eastM, int sinksS, int heardFromS, int takeoverS) {
        desk.play(0, 80, second -> {
            if (second == takeoverS) {
                desk.failOver(0);
            }
            if (second % 6 == 0 && second < sinksS) {
                desk.fix("ais", SHIP, 0, 0, 0, 0);
                desk.stateError(5);
                if (second > 30 && second < 50) {
                    desk.signal(Emergency.DISTRESS);
                }
            }
            if (second % 6 == 3 && second >= heardFromS) {
                desk.fix("ais", SHIP, eastM, 0, 0, 0);
                desk.stateError(5);
                if (second == 69) {
                    desk.cancel();
                }
            }
        });

        assertThat(desk.alarms()).singleElement().matches(row -> desk.missM(row, 0, 0) < 20);
    }

    /** Borders run about 850 m east and 1,100 m north of the ship. */
    @ParameterizedTest
    @CsvSource({"1000,0,900", "1200,0,1852", "1000,800,900", "-200,1300,900"})
    void aRoughCancellationAcrossAnEdgeReachesItsShip(double eastM, double northM, float errorM) {
        desk = new Desk(
                391_000_000, 232_000_000, 3, (latE7, lonE7) -> latE7 > 391_100_000 ? 2 : lonE7 > 232_100_000 ? 1 : 0);
        desk.play(0, 70, second -> {
            if (second % 6 == 0) {
                desk.fix("ais", SHIP, 0, 0, 0, 0);
                desk.stateError(5);
                desk.signal(second == 30 ? Emergency.DISTRESS : Emergency.NONE);
            }
            if (second == 63) {
                desk.report("dsc", eastM, northM);
                desk.name(SHIP);
                desk.stateError(errorM);
                desk.cancel();
            }
        });

        assertThat(desk.alarms()).isEmpty();
        desk.assertAllApplied();
    }

    /** From further off, it may as well be a namesake's. */
    @ParameterizedTest
    @CsvSource({"3000,0", "9000,1"})
    void aShipCancelsACallThatWasRepeatedWithAWrongPlace(double callEastM, int alarmsLeft) {
        desk.play(0, 600, second -> {
            if (second % 240 == 33) {
                call(SHIP, callEastM);
                desk.stateError(20);
            }
            if (second == 540) {
                assertThat(desk.alarms()).hasSize(1);
                desk.failOver(0);
            }
            if (second % 10 == 0) {
                desk.fix("ais", SHIP, 0, 0, 0, 0);
                desk.stateError(5);
            }
            if (second == 570) {
                desk.cancel();
            }
        });

        assertThat(desk.alarms()).hasSize(alarmsLeft);
    }

    @Test
    void aCancellationOvertakesOlderSignalsOnly() {
        call(SHIP, 0);
        desk.play(0, 20, _ -> {});
        cancel(SHIP, 0);
        desk.play(0, 2, _ -> {});
        desk.failOver(0);

        call(SHIP, 0);
        desk.backdate(10_000);
        desk.play(0, 20, _ -> {});
        assertThat(desk.alarms()).isEmpty();

        call(SHIP, 0);
        desk.step();
        desk.failOver(0);
        cancel(SHIP, 0);
        desk.backdate(10_000);
        desk.step();
        assertThat(desk.alarms()).hasSize(1);
    }

    @Test
    void aCancellationWithNoAgeEndsNoCallThatItsSensorDatesAfterIt() {
        call(SHIP, 0);
        desk.step();

        cancel(SHIP, 0);
        desk.backdate(3_000);
        desk.step();

        assertThat(desk.alarms()).hasSize(1);
    }

    @Test
    void aCancellationEndsASignalThatAFastClockHasDated() {
        desk.report("fast", 0, 0);
        desk.name(SHIP);
        desk.signal(Emergency.DISTRESS);
        desk.backdate(-2_000);
        desk.step();

        cancel(SHIP, 0);
        desk.step();

        assertThat(desk.alarms()).isEmpty();
    }

    /** The first may be an old one from the clock that is still fast. */
    @Test
    void soDoesOneFromThatSensorOnceItIsDatedAfterTheSignal() {
        call(SHIP, 0);
        desk.backdate(-2_000);
        desk.step();

        cancel(SHIP, 0);
        desk.step();
        assertThat(desk.alerts())
                .singleElement()
                .matches(alert -> alert.isActive() && !alert.notes().isEmpty());

        desk.nowMs += 2_000;
        cancel(SHIP, 0);
        desk.step();
        assertThat(desk.alarms()).isEmpty();
    }

    @Test
    void aNamelessManOverboardStaysBehindTheShipThatHeFellFrom() {
        desk.play(0, 90, second -> {
            desk.fix("ais", SHIP, 5 * second, 0, 5, 90);
            desk.stateError(10);
            if (second == 80) {
                desk.cancel();
            }
            if (second == 20) {
                desk.report("lookout", 5 * second, 10);
                desk.stateError(10);
                desk.signal(Emergency.MAN_OVERBOARD);
            }
        });

        assertThat(desk.alerts()).singleElement().matches(alert -> alert.isActive() && alert.identity() == null);
    }

    @Test
    void aSwimmerWhoIsFollowedAndThenFlaggedKeepsHisAlarm() {
        desk.play(0, 200, second -> {
            desk.report("camera", 0.7 * second, 0);
            desk.stateError(5);
            if (second == 40) {
                desk.signal(Emergency.MAN_OVERBOARD);
            }
        });

        assertThat(desk.alarms()).hasSize(1).isEqualTo(desk.liveRows());
    }

    /** The boat comes from the west along the casualty's parallel, waits abeam of it, and goes on. */
    @ParameterizedTest
    @CsvSource({
        "true, 80, 0, 20",
        "true, 80, 60, 20",
        "true, 44, 0, 10",
        "true, 25, 60, 30",
        "true, 200, 30, 0",
        "false, 80, 0, 20",
        "false, 80, 60, 20",
        "false, 44, 0, 10",
        "false, 25, 60, 30"
    })
    void theAlarmOfAShipThatSinksStaysThereWhenABoatComesBy(boolean named, int arrivalS, int waitS, double abeamM) {
        for (int seed = 0; seed < 10; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            int takeoverS = seed % 2 == 0 ? -1 : 50 + random.nextInt(60);
            desk.play(0, 400, second -> {
                if (second == takeoverS) {
                    desk.failOver(0);
                }
                if (second % 2 == 0) {
                    plot(6 * (Math.min(second - arrivalS, 0) + Math.max(second - arrivalS - waitS, 0)), abeamM);
                }
                if (second % 2 == 0 && second < 40) {
                    plot(0, 0);
                    if (named) {
                        desk.fix("ais", SHIP, 0, 0, 0, 0);
                    }
                    desk.signal(Emergency.DISTRESS);
                }
            });

            assertThat(desk.alarms()).as("seed %d", seed).hasSize(1);
            assertThat(desk.missM(desk.alarms().getFirst(), 0, 0))
                    .as("seed %d", seed)
                    .isLessThan(60);
            assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, 6 * (398 - arrivalS - waitS), abeamM) < 60);
        }
    }

    @ParameterizedTest
    @CsvSource({"2000,0,false", "2000,0,true", "20000,0,false", "20000,200,true"})
    void aSecondShipWithItsIdentityDoesNotTakeTheAlarmOfOneThatSinks(
            double northM, int heardFromS, boolean calledOnce) {
        desk.play(0, 1_200, second -> {
            if (second % 2 == 0) {
                plot(8 * second, northM);
            }
            if (second % 10 == 0 && second >= heardFromS) {
                desk.fix("ais", SHIP, 8 * second, northM + (second % 100 == 90 ? 150 : 0), 8, 90);
                desk.stateError(5);
            }
            if (second % 10 == 5 && second < 60 && (second > 50 || !calledOnce)) {
                desk.fix("ais", SHIP, 2 * second, 0, 2, 90);
                desk.stateError(5);
                desk.signal(Emergency.DISTRESS);
            }
        });

        assertThat(desk.alarms()).singleElement().matches(row -> desk.missM(row, 110, 0) < 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRoughCallIsNotPutOnAShipThatHappensToBeNear(boolean named) {
        desk.play(0, 300, second -> {
            plot(5 * (second - 40), 150);
            desk.fix("ais", "mmsi:240000002", 0, -200, 0, 0);
            desk.stateError(5);
            if (second == 40 || second == 160) {
                desk.report("dsc", 0, 0);
                desk.stateError(200);
                desk.signal(Emergency.DISTRESS);
                if (named) {
                    desk.name(SHIP);
                }
            }
        });

        assertThat(desk.alarms()).singleElement().matches(row -> desk.missM(row, 0, 0) < 10);
    }

    /** With no fixes, its plots signal. Every other run has a takeover near the time of the sinking. */
    @ParameterizedTest
    @CsvSource({"2,60", "2,25", "10,15", "10,40", "0,25"})
    void theAlarmOfABoatThatSinksUnderWayDoesNotGoOnWithItsCompanion(int fixEveryS, double abeamM) {
        for (int seed = 0; seed < 200; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            int takeoverS = seed % 2 == 0 ? -1 : 45 + seed / 2 % 25;
            desk.play(0, 110, second -> {
                if (second == takeoverS) {
                    desk.failOver(0);
                }
                if (second % 2 == 0 && random.nextInt(10) > 0) {
                    plot(6 * second, abeamM);
                }
                if (second % 2 == 0 && second < 60) {
                    plot(6 * second, 0);
                    boolean isHeard = fixEveryS == 0 || second % fixEveryS == 0;
                    if (fixEveryS > 0 && isHeard) {
                        desk.fix("ais", SHIP, 6 * second, 0, 6, 90);
                        desk.stateError(5);
                    }
                    desk.signal(second > 40 && isHeard ? Emergency.DISTRESS : Emergency.NONE);
                }
            });

            assertThat(desk.alarms()).as("seed %d", seed).isNotEmpty().allMatch(row -> desk.missM(row, 348, 0) < 150);
            assertThat(desk.liveRows()).as("seed %d", seed).anyMatch(row -> desk.missM(row, 648, abeamM) < 60);
        }
    }

    @Test
    void plotsCarryAnAlarmOnOnceTheCompanionHasDrawnOff() {
        desk.play(0, 300, second -> {
            if (second % 2 == 0) {
                plot(6 * second, 0);
            }
            if (second % 2 == 0 && second < 200) {
                plot(6 * second, 60 + 3 * Math.max(0, second - 80));
            }
            if (second % 2 == 0 && second < 60) {
                desk.fix("ais", SHIP, 6 * second, 0, 6, 90);
                desk.stateError(5);
                desk.signal(Emergency.DISTRESS);
            }
        });

        assertThat(desk.alarms()).singleElement().matches(row -> desk.missM(row, 6 * 298, 0) < 40);
    }

    @Test
    void theAlarmOfALongShipGoesOnWithItThoughItsEchoSplitsForAMinute() {
        assertAlarmOutlastsASplit(250);
    }

    @ParameterizedTest
    @ValueSource(doubles = {60, 90, 120})
    void soDoesThatOfAShortOne(double lengthM) {
        assertAlarmOutlastsASplit(lengthM);
    }

    @Test
    void aLifeboatThatKeepsCloseToItsCasualtyIsOnTheScreen() {
        for (int seed = 0; seed < 10; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            desk.play(0, 160, second -> {
                if (second % 2 == 0) {
                    plot(2 * second, 0);
                    desk.signal(second == 60 ? Emergency.DISTRESS : Emergency.NONE);
                }
                if (second % 2 == 0 && second >= 100) {
                    plot(2 * second - 50, 0);
                }
            });

            assertThat(desk.liveRows().size() + desk.unconfirmedRows().size())
                    .as("seed %d", seed)
                    .isGreaterThan(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"0,60", "1,90"})
    void theAlarmStaysAtTheWreckWhenThatLifeboatLeaves(double speedMps, double offM) {
        for (int seed = 0; seed < 10; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            desk.play(0, 400, second -> {
                if (second % 2 == 0 && second < 220) {
                    plot(speedMps * second, 0);
                    desk.signal(second == 40 ? Emergency.DISTRESS : Emergency.NONE);
                }
                if (second % 2 == 0 && second >= 120) {
                    plot(speedMps * second + offM + 3 * Math.max(0, second - 240), 0);
                }
            });

            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .singleElement()
                    .matches(row -> desk.missM(row, 218 * speedMps, 0) < 150);
        }
    }

    @Test
    @KnownBug("short-split-hull-sounds-twice")
    void aCasualtyOf40MetresWhoseEchoSplitsHasOneAlarm() {
        assertAlarmOutlastsASplit(40);
    }

    @ParameterizedTest
    @CsvSource({"0,60,0", "1,90,0", "5,120,0", "5,0,60"})
    void theAlarmSailsOnWithACasualtyThatHasHoistedItsLifeboat(double speedMps, double aheadM, double abeamM) {
        for (int seed = 0; seed < 5; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            desk.play(0, 400, second -> {
                if (second % 2 == 0) {
                    plot(speedMps * second, 0);
                    desk.signal(second == 40 ? Emergency.DISTRESS : Emergency.NONE);
                }
                if (second % 2 == 0 && second >= 120 && second < 180) {
                    plot(speedMps * second + aheadM, abeamM);
                }
            });

            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .singleElement()
                    .matches(row -> desk.missM(row, 398 * speedMps, 0) < 50);
        }
    }

    @ParameterizedTest
    @CsvSource({"2,40,5", "2,60,5", "5,40,3", "5,40,5", "5,60,5"})
    void aBoatThatStoodByAndGoesToTheWreckDoesNotTakeTheAlarm(int scanS, double offM, double speedMps) {
        for (int seed = 0; seed < 10; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            int startS = 55 + seed % 5;
            desk.play(0, 200, second -> {
                if (second % scanS == 0 && second < 60) {
                    plot(0, 0);
                    desk.signal(second == 30 ? Emergency.DISTRESS : Emergency.NONE);
                }
                if (second % scanS == 0) {
                    plot(Math.clamp(offM - speedMps * (second - startS), 0, offM) + 4 * Math.max(0, second - 130), 0);
                }
            });

            assertThat(desk.alarms()).as("seed %d", seed).singleElement().matches(row -> desk.missM(row, 0, 0) < 100);
        }
    }

    @ParameterizedTest
    @CsvSource({"0,20", "0,70", "3,20", "3,70"})
    void aLoneCasualtyThatOnlyRadarSeesKeepsItsTrackThroughAnOutage(double speedMps, int downS) {
        IntConsumer radar = second -> {
            plot(speedMps * second, 0);
            desk.signal(second == 30 ? Emergency.DISTRESS : Emergency.NONE);
        };
        desk.play(0, 60, radar);
        desk.failOver(1_000L * downS);
        desk.play(60 + downS, 200, radar);

        assertThat(desk.alarms())
                .isEqualTo(desk.liveRows())
                .singleElement()
                .matches(row -> desk.missM(row, 199 * speedMps, 0) < 40);
    }

    @Test
    void aBoatThatHasComeToTheWreckInAnOutageDoesNotTakeTheAlarm() {
        desk.play(0, 60, second -> {
            plot(600 - 5 * second, 0);
            plot(0, 0);
            desk.signal(second == 30 ? Emergency.DISTRESS : Emergency.NONE);
        });
        desk.failOver(70_000);
        desk.play(130, 260, second -> plot(3 * Math.max(0, second - 160), 0));

        assertThat(desk.alarms()).singleElement().matches(row -> desk.missM(row, 0, 0) < 40);
    }

    private void assertAlarmOutlastsASplit(double lengthM) {
        for (int seed = 0; seed < 40; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            desk.play(0, 300, second -> {
                if (second % 2 == 0 && second >= 100 && second < 160) {
                    plot(5 * second - lengthM / 2, 0);
                    plot(5 * second + lengthM / 2, 0);
                } else if (second % 2 == 0) {
                    plot(5 * second, 0);
                    desk.signal(second == 60 ? Emergency.DISTRESS : Emergency.NONE);
                }
            });

            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .singleElement()
                    .matches(row -> desk.missM(row, 1_490, 0) < 160);
        }
    }

    @ParameterizedTest
    @CsvSource({"1500,0", "30000,120"})
    void aSecondCasualtyWithItsIdentityThatAnotherReceiverHearsHasItsOwnAlarm(double northM, float speedMps) {
        desk.play(0, 100, second -> {
            if (second % 6 == 0 || (second % 6 == 3 && second > 60)) {
                boolean isFirst = second % 6 == 0;
                desk.fix(isFirst ? "one" : "other", SHIP, speedMps * second, isFirst ? 0 : northM, speedMps, 90);
                desk.stateError(10);
                desk.signal(Emergency.DISTRESS);
            }
        });

        assertThat(desk.alarms()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aRelayThatRoundsACasualtysFixesRaisesNoSecondAlarm(int delayS) {
        assertOneAlarmUnderARoundingRelay(0, delayS, -1, 0);
    }

    @ParameterizedTest
    @CsvSource({"8,120", "3,120", "15,45", "8,200"})
    void norDoesALateOneAfterTheCasualtyHasTurned(float speedMps, int delayS) {
        assertOneAlarmUnderARoundingRelay(speedMps, delayS, -1, 0);
    }

    @Test
    void aSecondAlarmThatARelayRaisesAfterATakeoverEndsWithinItsDelay() {
        assertOneAlarmUnderARoundingRelay(8, 120, 170, 150);
    }

    @Test
    void norDoesOneAfterATakeover() {
        assertOneAlarmUnderARoundingRelay(8, 120, 170, 0);
    }

    /** The ship turns north at second 100, and the relay gives its places to the nearest 200 m. */
    private void assertOneAlarmUnderARoundingRelay(float speedMps, int delayS, int takeoverS, int graceS) {
        desk.play(0, 500, second -> {
            if (second == takeoverS) {
                desk.failOver(0);
            }
            boolean isRelayed = second % 30 == 3 && second > delayS + 20;
            if (second % 6 == 0 || isRelayed) {
                int atS = isRelayed ? second - delayS : second;
                double eastM = 90 + speedMps * Math.min(atS, 100);
                double northM = 90 + speedMps * Math.max(atS - 100, 0);
                double gridM = isRelayed ? 200 : 1;
                desk.fix(
                        isRelayed ? "relay" : "ais",
                        SHIP,
                        gridM * Math.rint(eastM / gridM),
                        gridM * Math.rint(northM / gridM),
                        speedMps,
                        atS < 100 ? 90 : 0);
                desk.stateError(5);
                desk.signal(Emergency.DISTRESS);
            }
            if (second < takeoverS || second >= takeoverS + graceS) {
                assertThat(desk.alarms()).as("second %d", second).hasSize(second == 0 ? 0 : 1);
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"SQUAWK_7700,DISTRESS", "DISTRESS,SQUAWK_7700"})
    void twoKindsOfSignalDoNotTakeTurnsOnATrack(Emergency first, Emergency second) {
        var shown = new ArrayList<Emergency>();
        desk.play(0, 200, atS -> {
            desk.fix(atS % 2 == 0 ? "adsb" : "mlat", "icao:4600aa", 120 * atS, 0, 120, 90);
            desk.signal(atS >= 100 ? Emergency.DISTRESS : atS % 2 == 0 ? first : second);
            desk.alarms()
                    .forEach(row ->
                            shown.add(Condition.emergency(desk.picture.rows().condition(row))));
        });

        assertThat(shown.getFirst()).isEqualTo(first);
        assertThat(shown.subList(1, shown.size())).containsOnly(Emergency.SQUAWK_7700);
    }

    @Test
    void aRelayThatRepeatsACasualtysOldFixesRaisesNoSecondAlarm() {
        desk.play(0, 200, second -> {
            if (second % 6 == 0) {
                desk.fix("ais", SHIP, 8 * second, 0, 8, 90);
                desk.stateError(5);
                desk.signal(Emergency.DISTRESS);
            }
            if (second % 6 == 3 && second > 100) {
                desk.fix("relay", SHIP, 8 * (second - 99), 0, 8, 90);
                desk.stateError(5);
                desk.signal(Emergency.DISTRESS);
                desk.backdate(second == 105 ? 12_000 : 0);
            }
            assertThat(desk.alarms()).as("second %d", second).hasSize(second == 0 ? 0 : 1);
        });
    }

    @Test
    void aRoughRadarsSquawkGoesOnTheFlightThatItFits() {
        desk.play(0, 60, second -> {
            desk.fix("adsb", "icao:4600aa", 120 * second, 0, 120, 90);
            desk.stateError(10);
            if (second % 5 == 0 && second > 20) {
                desk.report("radar", 120 * second + 90, 60);
                desk.stateError(120);
                desk.signal(Emergency.SQUAWK_7700);
            }
        });

        assertThat(desk.alarms()).isEqualTo(desk.liveRows()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 100, false", "2, 40, false", "2, 100, false", "3, 200, false", "5, 25, false", "5, 60, false",
        "5, 220, false", "10, 120, false", "4, 60, true", "5, 100, true", "10, 200, true", "12, 250, true"
    })
    void aNamelessFlightThatComesIntoViewInDistressHasOneAlarm(int periodS, double speedMps, boolean statesHeight) {
        for (int seed = 0; seed < 5; seed++) {
            desk = new Desk();
            random = new Random(seed * 7919L);
            desk.play(0, 200, second -> {
                if (second % periodS == 0) {
                    plot(0, 5_000);
                }
                if (second % periodS == 0 && second >= 60) {
                    Observations rows = plot(speedMps * (second - 100), 0);
                    desk.signal(Emergency.SQUAWK_7700);
                    if (statesHeight) {
                        rows.altM[rows.size() - 1] = 3_000;
                        rows.kind[rows.size() - 1] = Kind.AIRCRAFT.code();
                    }
                }
                if (second > 60 + 6 * periodS) {
                    assertThat(desk.alarms()).as("second %d", second).hasSize(1);
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 140})
    void aShipThatIsMergedIntoABeaconDoesNotTakeItsAlarmAway(int mergeS) {
        IntConsumer sensors = second -> {
            desk.fix("ais", SHIP, 350 + second, 0, 1, 90);
            if (second < 30) {
                desk.fix("ais", BEACON, second, 0, 1, 90);
            }
        };
        desk.play(0, mergeS, sensors);
        long beacon = desk.picture.rows().id(desk.alarms().getFirst());
        long ship = desk.everLive.stream().filter(id -> id != beacon).findAny().orElseThrow();

        desk.correct(Action.MERGE, ship, beacon, null);
        desk.play(mergeS, 300, sensors);

        assertThat(desk.alarms()).containsExactly(desk.picture.rowOf(beacon));
        assertThat(desk.missM(desk.picture.rowOf(beacon), 29, 0)).isLessThan(10);
        assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, 649, 0) < 10);
    }

    private Observations plot(double eastM, double northM) {
        Observations rows =
                desk.report("radar", eastM + 10 * random.nextGaussian(), northM + 10 * random.nextGaussian());
        desk.stateError(10);
        return rows;
    }

    private void call(String identity, double northM) {
        desk.report("dsc", 0, northM);
        desk.name(identity);
        desk.signal(Emergency.DISTRESS);
    }

    private void cancel(String identity, double northM) {
        desk.report("dsc", 0, northM);
        desk.name(identity);
        desk.cancel();
    }
}
