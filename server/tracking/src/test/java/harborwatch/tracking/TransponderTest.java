package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Sources;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transponder that lies, sticks, lags or changes its name neither doubles its craft nor hides another. */
@ParameterizedClass
@EnumSource(TransponderTest.Hardship.class)
class TransponderTest {
    private static final String NAME = "mmsi:240000001";
    private static final String NEW_NAME = "mmsi:240000002";

    private final SplittableRandom random = new SplittableRandom(3);
    private final Hardship hardship;
    private final Desk desk;
    private int doubledS;

    /** What should make no difference. */
    enum Hardship {
        NONE,
        /** Ships sail east across an edge after 450 m, and a third shard begins 11 km to the north. */
        SHARDS,
        /** The same, and all trackers are replaced every 23 s. */
        TAKEOVERS
    }

    TransponderTest(Hardship hardship) {
        this.hardship = hardship;
        desk = hardship == Hardship.NONE
                ? new Desk()
                : new Desk(
                        391_000_000,
                        232_000_000,
                        3,
                        (latE7, lonE7) -> latE7 > 392_000_000 ? 2 : lonE7 > 232_052_000 ? 1 : 0);
    }

    @ParameterizedTest(name = "{0} m at {1} m/s, every {2} s")
    @CsvSource({"400,6,10", "3000,4,30", "20000,9,6", "900000,12,2", "1500,0,180"})
    void aShipThatRadarHoldsKeepsItsIdAndNameWhileItsFixesJumpAway(double jumpM, float speedMps, int periodS) {
        int jumpsS = 4 * periodS + 40;
        int returnsS = jumpsS + 6 * periodS + 60;
        IntConsumer sensors = second -> {
            scan(second, speedMps * second, 0);
            if (second % periodS == 0) {
                ship(NAME, speedMps * second, second >= jumpsS && second < returnsS ? jumpM : 0, speedMps, 90);
            }
        };
        play(0, jumpsS, 1, sensors);
        long id = rows().id(onlyLive());

        play(jumpsS, returnsS, 1, sensors);
        assertThat(desk.unconfirmedRows()).isEmpty();
        assertShown(id, NAME, speedMps * returnsS);
        assertSources(periodS, true);

        int endS = returnsS + 3 * periodS;
        play(returnsS, endS, 1, sensors);
        assertShown(id, NAME, speedMps * endS);
        assertSources(periodS, false);
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @CsvSource({"3000,10", "20000,30", "800,2"})
    void withNoRadarAShipIsLiveOnceWhereItLastSaidItWas(double jumpM, int periodS) {
        int spellS = 8 * periodS + 20;
        IntConsumer sensors = second -> {
            if (second % periodS == 0) {
                ship(NAME, 6 * second, second / spellS == 1 ? jumpM : 0, 6, 90);
            }
        };

        play(0, 2 * spellS, 1, sensors);
        assertThat(desk.missM(onlyLive(), 12 * spellS, jumpM)).isLessThan(6 * periodS + 40);
        assertThat(desk.unconfirmedRows()).isEmpty();

        play(2 * spellS, 3 * spellS, 1, sensors);
        assertThat(desk.missM(onlyLive(), 18 * spellS, 0)).isLessThan(6 * periodS + 40);
    }

    @Test
    void aSecondShipWithTheIdentityOfOneThatRadarHoldsIsShownOnceBothAreHeard() {
        play(0, 150, 2, second -> {
            scan(second, 5 * second, 0);
            if (second % 10 == 0) {
                ship(NAME, 5 * second, 0, 5, 90);
            } else if (second > 60 && second % 10 == 4) {
                ship(NAME, 7 * second, 30_000, 7, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    @ParameterizedTest(name = "{0} m at {2} m/s, with the other {1} m off")
    @CsvSource({"20000,-3000,6", "20000,30000,6", "3000,30000,6", "20000,-3000,0", "20000,30000,0", "3000,-3000,0"})
    void aShipWhoseFixesJumpAwayIsLiveOnceThoughAnotherSharesItsIdentity(double jumpM, double otherM, float speedMps) {
        play(0, 300, 2, second -> {
            scan(second, speedMps * second, 0);
            if (second % 10 == 0) {
                ship(NAME, speedMps * second, second >= 120 ? jumpM : 0, speedMps, 90);
            } else if (second % 10 == 4) {
                ship(NAME, 4 * second, otherM, 4, 90);
            }
        });

        assertThat(desk.liveRows())
                .hasSize(2)
                .anyMatch(row -> desk.missM(row, speedMps * 298, 0) < 60 && Sources.haveParted(rows(), row))
                .anyMatch(row -> desk.missM(row, 4 * 294, otherM) < 60);
    }

    @ParameterizedTest
    @CsvSource({"20000,-3000", "20000,30000", "3000,30000"})
    void soIsOneWithNoRadarOnIt(double jumpM, double otherM) {
        play(0, 300, 2, second -> {
            if (second % 30 == 0) {
                ship(NAME, 6 * second, second >= 150 ? jumpM : 0, 6, 90);
            } else if (second % 10 == 4) {
                ship(NAME, 4 * second, otherM, 4, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(2).anyMatch(row -> desk.missM(row, 6 * 270, jumpM) < 60);
    }

    @Test
    void ofTwoShipsWithOneIdentityThatJumpTogetherTheOneUnderRadarHidesOnlyItsOwnFixes() {
        play(0, 300, 2, second -> {
            scan(second, 6 * second, 0);
            if (second % 10 == 0) {
                ship(NAME, 6 * second, second >= 120 ? 20_000 : 0, 6, 90);
            } else if (second % 10 == 4) {
                ship(NAME, 3 * second, second >= 120 ? -9_000 : -3_000, 3, 90);
            }
        });

        assertThat(desk.liveRows())
                .hasSize(2)
                .anyMatch(row -> desk.missM(row, 6 * 298, 0) < 60)
                .anyMatch(row -> desk.missM(row, 3 * 294, -9_000) < 60);
    }

    @ParameterizedTest(name = "for {0} s, and they come late: {1}")
    @CsvSource({"8,true", "16,true", "24,true", "8,false", "16,false", "30,false"})
    void aShipWhoseFixesJumpWhileItsPlotsAreHeldUpKeepsItsIdAndIsMarkedAsParted(int heldS, boolean comeLate) {
        IntConsumer sensors = second -> {
            boolean isHeld = second >= 58 && second < 58 + heldS;
            desk.ghostsArrive = !isHeld;
            // The backlog is worked off at twice the radar's pace.
            int lateS = comeLate && second >= 58 ? Math.max(0, 58 + 2 * heldS - second) : 0;
            if (!isHeld && (second - lateS) % 2 == 0) {
                plot("radar", 3 * (second - lateS), 0, 12);
                desk.backdate(1_000L * lateS);
            }
            if (second % 2 == 0) {
                ship(NAME, 3 * second, second >= 60 ? 20_000 : 0, 3, 90);
            }
        };
        // Shards that are cut off from each other each show their own track.
        play(0, 58 + heldS, 2, sensors);
        play(58 + heldS, 160, 1, sensors);

        assertShown(Collections.min(desk.everLive), NAME, 3 * 160);
        assertSources(2, true);
    }

    @ParameterizedTest(name = "at {0} m/s, every {1} s, stating {2} m/s")
    @CsvSource({"3,10,3", "8,6,8", "14,2,14", "5,30,5", "6,10,0"})
    void aShipWhosePositionFreezesIsShownAtItsEcho(float speedMps, int periodS, float statedMps) {
        IntConsumer sensors = second -> {
            scan(second, speedMps * second, 0);
            if (second % periodS == 0 && second >= 60 && second < 300) {
                report(NAME, Kind.VESSEL, speedMps * 60, 0, second == 60 ? speedMps : statedMps, 90);
            } else if (second % periodS == 0) {
                ship(NAME, speedMps * second, 0, speedMps, 90);
            }
        };
        play(0, 290, 1, sensors);
        long id = rows().id(onlyLive());
        assertShown(id, NAME, speedMps * 290);
        assertSources(periodS, true);

        play(290, 400, 1, sensors);
        assertShown(id, NAME, speedMps * 400);
        assertSources(periodS, false);
        assertThat(desk.everLive).containsExactly(id);
    }

    @ParameterizedTest(name = "at {0} m/s, led off at {1} m/s")
    @CsvSource({"6,2.5", "9,4", "0,5"})
    void aShipWhoseFixesAreLedSlowlyAwayEndsUpAtItsEcho(float speedMps, double driftMps) {
        play(0, 300, 2, second -> {
            scan(second, speedMps * second, 0);
            if (second % 6 == 0) {
                double northMps = second > 60 ? driftMps : 0;
                float courseDeg = (float) Math.toDegrees(Math.atan2(speedMps, northMps));
                ship(
                        NAME,
                        speedMps * second,
                        northMps * (second - 60),
                        (float) Math.hypot(speedMps, northMps),
                        courseDeg);
            }
        });

        assertShown(Collections.min(desk.everLive), NAME, speedMps * 300);
        assertSources(6, true);
    }

    @Test
    void aShipThatGoesDarkSaysWhenItWasLastHeard() {
        play(0, 200, 1, second -> {
            scan(second, 5 * second, 0);
            if (second % 10 == 0 && second <= 50) {
                ship(NAME, 5 * second, 0, 5, 90);
            }
        });

        assertThat(Sources.heardMs(rows(), onlyLive())).isCloseTo(Desk.START_MS + 50_000, within(1_000L));
        assertSources(150, false);
    }

    @ParameterizedTest
    @CsvSource({"5,10,300", "11,6,120", "3,30,600"})
    void aShipWhosePositionThawsKeepsItsTrack(float speedMps, int periodS, int frozenS) {
        int endS = 60 + frozenS + 5 * periodS;
        play(0, endS, 1, second -> {
            if (second % periodS == 0) {
                report(
                        NAME,
                        Kind.VESSEL,
                        speedMps * (second > 60 && second < 60 + frozenS ? 60 : second),
                        0,
                        speedMps,
                        90);
            }
        });

        // On another shard its fixes begin another track.
        assertThat(desk.everLive.size()).isLessThanOrEqualTo(hardship == Hardship.NONE ? 1 : 2);
        assertThat(desk.missM(onlyLive(), speedMps * (endS - periodS), 0)).isLessThan(40);
    }

    @ParameterizedTest(name = "at {0} m/s, every {1} s, under radar: {2}")
    @CsvSource({"5,10,false", "5,10,true", "3,30,false", "12,6,true", "0,180,false", "0,180,true"})
    void aShipThatChangesItsMmsiIsLiveOnceAndGetsTheNewOne(float speedMps, int periodS, boolean underRadar) {
        int endS = 10 * periodS + 10;
        play(0, endS, 1, second -> {
            if (underRadar) {
                scan(second, speedMps * second, 0);
            }
            if (second % periodS == 0) {
                ship(second > 4 * periodS ? NEW_NAME : NAME, speedMps * second, 0, speedMps, 90);
            }
        });

        assertThat(rows().identity(onlyLive())).isEqualTo(Identity.keyOf(NEW_NAME));
        assertThat(rows().formerly(onlyLive())).isEqualTo(NAME);
        assertThat(desk.unconfirmedRows()).isEmpty();
    }

    @Test
    void aTugThatIsFirstHeardAlongsideItsTowIsASecondShip() {
        play(0, 120, 2, second -> {
            if (second % 10 == 0 && second != 60) {
                ship(NAME, 4 * second, 0, 4, 90);
            } else if (second % 10 == 5 && second > 50) {
                ship(NEW_NAME, 4 * second, 15, 4, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
        assertThat(desk.everLive).hasSize(2);
    }

    @ParameterizedTest(name = "{0} s late at {1} m/s, turning at {2} radians a second")
    @CsvSource({"2,230,0", "5,120,0.03", "12,200,0.01", "40,70,0.02"})
    void aReceiverThatLagsBehindTheSameHubDrawsNoSecondAircraft(double lagS, float speedMps, double turn) {
        play(0, 200, 1, second -> {
            flight(second, speedMps, turn);
            if (second > 50 && second % 3 != 0) {
                flight(second - lagS - 0.4, speedMps, turn);
            }
        });

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.unconfirmedRows()).isEmpty();
        assertThat(desk.missM(onlyLive(), eastOnArc(199, speedMps, turn), northOnArc(199, speedMps, turn)))
                .isLessThan(50);
    }

    @ParameterizedTest(name = "{0} of {1}, {2} m apart, each every {3} s")
    @CsvSource({"3,DRONE,120,6", "2,DRONE,300,4", "7,DRONE,200,14", "3,VESSEL,1200,180", "5,VESSEL,400,180"})
    void craftAtRestThatShareAnIdentityAndStateNoVelocityEachHaveATrack(
            int count, Kind kind, double gapM, int periodS) {
        IntConsumer sensors = second -> {
            if (second % (periodS / count) == 0) {
                int craft = second / (periodS / count) % count;
                report(NAME, kind, gapM * craft + noise(4), gapM * (craft % 3) / 4 + noise(4), Float.NaN, Float.NaN);
            }
        };
        play(0, 5 * periodS, Integer.MAX_VALUE, sensors);
        play(5 * periodS, 8 * periodS + 30, count, sensors);

        assertThat(desk.liveRows()).hasSize(count);
        for (int craft = 0; craft < count; craft++) {
            int number = craft;
            assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, gapM * number, gapM * (number % 3) / 4) < 25);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 9, 14})
    void takeoversDoNotRestartTheCountThatTellsThemApart(int everyS) {
        desk.play(0, 30, second -> {
            if (second % everyS == everyS - 1) {
                desk.failOver(0);
            }
            if (second % 2 == 0) {
                int craft = second / 2 % 3;
                report(NAME, Kind.DRONE, 120 * craft + noise(4), 30 * craft + noise(4), Float.NaN, Float.NaN);
            }
        });

        assertThat(desk.liveRows()).hasSize(3);
        assertThat(List.of(0, 1, 2))
                .allMatch(craft ->
                        desk.liveRows().stream().anyMatch(row -> desk.missM(row, 120 * craft, 30 * craft) < 25));
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 64, 90, 120})
    void aDroneThatCirclesIsNotTakenForMany(int lapS) {
        play(0, 600, 1, second -> {
            if (second % 8 == 0) {
                double angle = 2 * Math.PI * second / lapS;
                report("uas:1", Kind.DRONE, 150 * Math.sin(angle), 150 * Math.cos(angle), Float.NaN, Float.NaN);
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"20,70,1", "45,100,2"})
    void aShipAtAnchorWhoseFixesAreOnTimeStaysLiveWhileItsEchoFades(int thereS, int goneS, int radars) {
        desk.play(0, 700, second -> {
            for (int radar = 0; radar < radars && second % 2 == 0; radar++) {
                plot("radar-" + radar, 3_000, 500, 12);
                if (second % (thereS + goneS) < thereS) {
                    plot("radar-" + radar, 0, 0, 12);
                }
            }
            if (second % 180 == 10) {
                ship(NAME, 0, 0, 0, 0);
            }
            assertThat(second < 15 || desk.liveRows().size() == 2)
                    .as("at %d s", second)
                    .isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(floats = {70, 150, 300})
    void aMooredShipIsNotDrawnOffByRoughEchoesOfTheShore(float errorM) {
        desk.play(0, 700, second -> {
            for (int quay = -2; quay <= 3 && second % 3 == 0; quay++) {
                if (random.nextDouble() < (quay == 0 ? 0.1 : 0.3)) {
                    desk.report("radar", 1.2 * errorM * quay + noise(30), 40 + noise(30));
                    desk.stateError(errorM);
                }
            }
            if (second % 180 == 30) {
                ship(NAME, 0, 0, 0, 0);
            }
            assertThat(second <= 40
                            || desk.liveRows().stream().anyMatch(row -> isNamed(row) && desk.missM(row, 0, 0) < 25))
                    .as("at %d s", second)
                    .isTrue();
        });
    }

    @ParameterizedTest(name = "by {1} m/s at {0} m/s, every {2} s")
    @CsvSource({"6,1,10", "6,4,10", "3,2,30", "12,3,6", "0,3,10"})
    void aShipWhoseFixesAreLedSlowlyAwayIsLiveOnceWhereRadarSeesIt(float speedMps, float driftMps, int periodS) {
        play(0, 300, 1, second -> {
            scan(second, speedMps * second, 0);
            float northMps = second < 60 ? 0 : driftMps;
            if (second % periodS == 0) {
                float courseDeg = (float) Math.toDegrees(Math.atan2(speedMps, northMps));
                ship(
                        NAME,
                        speedMps * second,
                        northMps * (second - 60),
                        (float) Math.hypot(speedMps, northMps),
                        courseDeg);
            }
        });

        assertThat(desk.missM(onlyLive(), speedMps * 298, 0)).isLessThan(60);
    }

    /** A boat with no echo, which a nameless ship leaves behind, gives these very reports. So the name stays on the screen. */
    @Test
    void aPositionThatFreezesAtTheBerthIsInDoubtUntilRadarSeesSomethingThere() {
        IntConsumer sensors = second -> {
            scan(second, 4 * Math.max(0, second - 80), 0);
            if (second % 10 == 0) {
                report(NAME, Kind.VESSEL, 0, 0, 0, 0);
            }
        };

        play(0, 400, 1, sensors);
        assertThat(desk.missM(onlyLive(), 4 * 318, 0)).isLessThan(60);
        assertThat(desk.unconfirmedRows()).singleElement().matches(row -> isNamed(row) && desk.missM(row, 0, 0) < 30);

        play(400, 440, 2, sensors.andThen(second -> scan(second, 0, 0)));
        assertThat(desk.liveRows()).hasSize(2);
    }

    @ParameterizedTest(name = "{0} m and then {1} m/s off, going on at {2} m/s")
    @CsvSource({"0,4,50", "0,0,0", "20000,0,50"})
    void aFlightWithTwoIdentitiesIsLiveOnceWhenOneGoesAstray(double jumpM, double driftMps, float onwardMps) {
        play(0, 180, 1, second -> {
            int astrayS = Math.max(0, second - 60);
            report("icao:4600aa", Kind.AIRCRAFT, 50 * second + noise(3), noise(3), 50, 90);
            report(
                    "icao:~2b0001",
                    Kind.AIRCRAFT,
                    50 * (second - astrayS) + onwardMps * astrayS,
                    astrayS == 0 ? 0 : jumpM + driftMps * astrayS,
                    astrayS == 0 ? 50 : onwardMps,
                    90);
        });

        assertThat(desk.missM(onlyLive(), 50 * 179, 0)).isLessThan(150);
    }

    /** One ship gives these reports too, if its fixes are false from the first, or come only by a late relay. */
    @Test
    void aBoatWithNoEchoIsShownAsternOfANamelessShip() {
        play(0, 200, 2, second -> {
            scan(second, 8 * second + 900, 0);
            if (second % 10 == 0) {
                ship(NAME, 8 * second, 0, 8, 90);
            }
        });

        assertThat(desk.liveRows()).singleElement().matches(row -> !isNamed(row));
        assertThat(desk.unconfirmedRows())
                .singleElement()
                .matches(row -> isNamed(row) && desk.missM(row, 1_520, 0) < 30);
    }

    @Test
    void andIsLiveUnlessItKeepsStation() {
        play(0, 200, 2, second -> {
            scan(second, 4 * second + 1_200, 0);
            if (second % 10 == 0) {
                ship(NAME, 8 * second, 0, 8, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {48, 56, 70})
    void aBoatThatIsFirstHeardWhileItsPlotsAreRefusedIsLiveOnce(int heardS) {
        assertLiveOnceInAClosure(heardS, second -> ship(NAME, 8 * (second - 40), 0, 8, 90));
    }

    @KnownBug("untraced-doubles-under-faults")
    @Test
    void soIsOneThatHasStoppedAgainByThen() {
        assertLiveOnceInAClosure(75, _ -> ship(NAME, 450, 0, 0, 90));
    }

    private void assertLiveOnceInAClosure(int heardS, IntConsumer transponder) {
        play(0, 40, 2, second -> scan(second, 0, 0));
        play(40, 100, 2, second -> {
            desk.overload();
            if (second >= heardS) {
                transponder.accept(second);
            }
            if (second >= heardS + 10) {
                assertThat(desk.liveRows()).as("at %d s", second).hasSize(1);
            }
        });
    }

    @KnownBug("fixes-spoofed-before-any-scan")
    @Test
    void aShipWhoseFixesAreFarOffFromTheFirstIsLiveOnce() {
        play(0, 200, 2, second -> {
            scan(second, 8 * second, 0);
            if (second % 10 == 0) {
                ship(NAME, 8 * second, 3_000, 8, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    void aShipThatOnlyALateRelayHearsIsLiveOnce() {
        play(0, 200, 2, second -> {
            scan(second, 8 * second, 0);
            if (second % 10 == 0) {
                ship(NAME, 8 * (second - 60), 0, 8, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    /** The boat's fixes may instead be false, and it may be the companion that has gone. No report tells which echo is left. */
    @ParameterizedTest
    @CsvSource({"0,4,0", "8,8,-2"})
    void aBoatWhoseEchoFadesAsItPartsFromACompanionIsStillShown(float speedMps, double otherMps, float northMps) {
        play(0, 200, 2, second -> {
            int apartS = Math.max(0, second - 80);
            scan(second, speedMps * (second - apartS) + otherMps * apartS, 55);
            if (apartS == 0) {
                scan(second, speedMps * second, 0);
            }
            if (second % 10 == 0) {
                float sidewaysMps = apartS == 0 ? 0 : northMps;
                float courseDeg = (float) Math.toDegrees(Math.atan2(speedMps, sidewaysMps));
                ship(NAME, speedMps * second, northMps * apartS, (float) Math.hypot(speedMps, sidewaysMps), courseDeg);
            }
        });

        assertThat(Iterables.concat(desk.liveRows(), desk.unconfirmedRows()))
                .hasSize(2)
                .anyMatch(row -> isNamed(row) && desk.missM(row, speedMps * 190, northMps * 110) < 30);
    }

    /** A wild fix leaves such a track, and so does one that misses its ship's ghost in a takeover. */
    @Test
    void aShipIsMarkedAsPartedThoughItsFalseFixesFallOnTheOldTrackOfAStrayFix() {
        play(0, 180, 1, second -> {
            scan(second, 3 * second, 0);
            if (second % 2 == 0) {
                ship(NAME, 3 * second, second == 0 ? 2_500 : second < 120 ? 0 : 3_000, 3, 90);
            }
        });

        assertThat(desk.missM(onlyLive(), 3 * 178, 0)).isLessThan(60);
        assertSources(2, true);
    }

    /** Holds the picture to the promise of ten seconds. */
    private void play(int fromS, int toS, int craft, IntConsumer sensors) {
        desk.play(fromS, toS, second -> {
            if (hardship == Hardship.TAKEOVERS && second % 23 == 22) {
                desk.failOver(0);
            }
            sensors.accept(second);
            doubledS = desk.liveRows().size() > craft ? doubledS + 1 : 0;
            assertThat(doubledS).as("seconds live twice, at %d s", second).isLessThanOrEqualTo(10);
        });
    }

    private void assertShown(long id, String identity, double eastM) {
        int row = onlyLive();
        assertThat(rows().id(row)).isEqualTo(id);
        assertThat(rows().identity(row)).isEqualTo(Identity.keyOf(identity));
        assertThat(desk.missM(row, eastM, 0)).isLessThan(60);
    }

    private void assertSources(int periodS, boolean haveParted) {
        int row = onlyLive();
        assertThat(Sources.haveParted(rows(), row)).isEqualTo(haveParted);
        assertThat(desk.nowMs - Sources.heardMs(rows(), row)).isLessThan(1_000L * periodS + 7_000);
        assertThat(desk.nowMs - Sources.seenMs(rows(), row)).isLessThan(4_000);
    }

    private int onlyLive() {
        List<Integer> live = desk.liveRows();
        assertThat(live).hasSize(1);
        return live.getFirst();
    }

    private boolean isNamed(int row) {
        return rows().identity(row) != Identity.NONE;
    }

    private TrackRows rows() {
        return desk.picture.rows();
    }

    private void scan(int second, double eastM, double northM) {
        if (second % 2 == 0) {
            plot("radar", eastM, northM, 12);
        }
    }

    private void plot(String radar, double eastM, double northM, float errorM) {
        desk.report(radar, eastM + noise(errorM), northM + noise(errorM));
        desk.stateError(errorM);
    }

    private void ship(String identity, double eastM, double northM, float speedMps, float courseDeg) {
        report(identity, Kind.VESSEL, eastM + noise(3), northM + noise(3), speedMps, courseDeg);
    }

    private void flight(double second, float speedMps, double turn) {
        float courseDeg = (float) (90 + Math.toDegrees(turn * second)) % 360;
        double eastM = eastOnArc(second, speedMps, turn) + noise(5);
        report("icao:4600aa", Kind.AIRCRAFT, eastM, northOnArc(second, speedMps, turn) + noise(5), speedMps, courseDeg);
    }

    private static double eastOnArc(double second, double speedMps, double turn) {
        return turn == 0 ? speedMps * second : speedMps / turn * Math.sin(turn * second);
    }

    private static double northOnArc(double second, double speedMps, double turn) {
        return turn == 0 ? 0 : speedMps / turn * (Math.cos(turn * second) - 1);
    }

    private void report(String identity, Kind kind, double eastM, double northM, float speedMps, float courseDeg) {
        Observations batch = desk.report("receiver", eastM, northM);
        int row = batch.size() - 1;
        batch.setIdentity(row, identity);
        batch.speedMps[row] = speedMps;
        batch.courseDeg[row] = courseDeg;
        batch.errM[row] = 10;
        batch.kind[row] = kind.code();
    }

    private double noise(double sigmaM) {
        return sigmaM * random.nextGaussian();
    }
}
