package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports with only the required fields, as someone trying the interface by hand would send them. */
class PlainTrafficTest {
    private final Desk desk = new Desk();
    private final Random random = new Random(1);

    @ParameterizedTest(name = "every {0} s at {1} m/s, seen by {2}")
    @CsvSource({
        "1,0,1", "1,8,1", "1,8,3", "2,15,2", "5,8,1", "10,8,1", "30,4,1", "1,30,1", "1,80,1", "1,250,1", "2,250,3",
        "5,200,1"
    })
    void showsEachObjectOnceAndSoon(int periodS, double speedMps, int sensors) {
        double spacingM = Math.max(500, 40 * speedMps);
        IntConsumer traffic = second -> {
            for (int sensor = 0; sensor < sensors && second % periodS == 0; sensor++) {
                for (int object = 0; object < 20; object++) {
                    double along = speedMps * second * (object % 2 == 0 ? 1 : -1);
                    desk.report("s" + sensor, along + noise(8), spacingM * object + noise(8));
                }
            }
        };

        int dueS = 4 * periodS + 2;

        desk.play(0, dueS, traffic);
        assertThat(desk.liveRows()).hasSize(20);
        desk.play(dueS, 20 * periodS + 30, traffic);

        assertThat(desk.liveRows()).hasSize(20);
        assertThat(desk.everLive).hasSize(20);
        assertThat(desk.hides).isZero();
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @ValueSource(doubles = {20, 45, 100})
    void keepsCloseNeighboursApart(double spacingM) {
        desk.play(0, 60, second -> {
            for (int object = 0; object < 25; object++) {
                desk.report(
                        "radar",
                        5.0 * second + spacingM * (object % 5) + noise(3),
                        spacingM * Math.floorDiv(object, 5) + noise(3));
            }
        });

        assertThat(desk.liveRows()).hasSize(25);
        assertThat(desk.everLive).hasSize(25);
    }

    @ParameterizedTest
    @ValueSource(doubles = {6, 100, 250})
    void tenReportsASecondShowOneObject(double speedMps) {
        desk.play(0, 30, second -> {
            for (int tenth = 0; tenth < 10; tenth++) {
                Observations batch = desk.report("camera", speedMps * (second + tenth / 10.0) + noise(5), noise(5));
                batch.time[batch.size() - 1] += 100L * (tenth - 9);
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void followsARightAngleTurnWithOneId() {
        desk.play(0, 90, second -> {
            desk.report("radar", 15 * Math.min(second, 40) + noise(5), 15 * Math.max(second - 40, 0) + noise(5));
            assertThat(desk.liveRows().size()).isLessThanOrEqualTo(1);
        });

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.missM(desk.liveRows().getFirst(), 600, 735)).isLessThan(20);
    }

    @Test
    void dropsAnObjectThatItsSensorNoLongerSees() {
        desk.play(0, 42, second -> {
            desk.report("radar", noise(5), noise(5));
            if (second < 30) {
                desk.report("radar", 1000 + noise(5), noise(5));
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    void carriesTracksThroughASilenceButNotForEver() {
        desk.play(0, 20, second -> desk.report("radar", 5 * second, 0));
        desk.play(0, 45, _ -> {});
        assertThat(desk.liveRows()).hasSize(1);

        desk.play(0, 45, _ -> {});

        assertThat(desk.picture.rows().size()).isZero();
    }

    @Test
    void aShipAtAnchorKeepsItsTrackBetweenReportsThreeMinutesApart() {
        desk.play(0, 1_200, second -> {
            if (second % 180 == 0 && second != 540) {
                desk.fix("ais", "mmsi:240000123", noise(5), noise(5), 0, 0);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.hides).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2,6,400", "10,6,2000", "180,0,800"})
    void oneWildFixNeitherMovesNorDoublesATrack(int periodS, float speedMps, double wildM) {
        desk.play(0, 6 * periodS, second -> {
            for (int receiver = 0; receiver < 3 && second % periodS == 0; receiver++) {
                desk.fix(
                        "ais" + receiver,
                        "mmsi:240000123",
                        speedMps * second,
                        second == 5 * periodS ? wildM : 0,
                        speedMps,
                        90);
            }
        });

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.missM(desk.liveRows().getFirst(), speedMps * 4 * periodS, 0))
                .isLessThan(10);
        desk.assertAllApplied();
    }

    @Test
    @KnownBug("wild-fix-moves-anchored-ship")
    void norDoesOneThatIsOnly500MetresFromAShipAtAnchor() {
        oneWildFixNeitherMovesNorDoublesATrack(180, 0, 500);
    }

    @Test
    void aWildFixThatASecondReceiverRepeatsAfterAFailoverIsNotShown() {
        IntConsumer ship = second -> desk.report("radar", 8.0 * second, 0);
        desk.play(0, 20, ship);
        desk.report("radar", 160, 3_010);
        desk.step();
        desk.fix("ais0", "mmsi:240000123", 160, 3_000, 8, 90);
        desk.play(20, 21, ship);

        desk.failOver(0);
        desk.fix("ais1", "mmsi:240000123", 160, 3_000, 8, 90);
        desk.play(21, 30, ship);

        assertThat(desk.everLive).hasSize(1);
        desk.assertAllApplied();
    }

    @Test
    void aWildFixThatAFewPlotsFollowIsUnconfirmedUntilASecondFix() {
        IntConsumer ship = second -> {
            desk.fix("ais", "mmsi:240000123", 8.0 * second, 0, 8, 90);
            desk.report("radar", 8.0 * second, 0);
        };
        desk.play(0, 20, ship);
        desk.fix("ais", "mmsi:240000123", 160, 3_000, 8, 90);
        desk.play(20, 21, ship);
        desk.play(21, 29, ship.andThen(second -> desk.report("radar", 8.0 * second, 3_000)));

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.unconfirmedRows()).hasSize(1);

        desk.play(29, 32, ship.andThen(second -> desk.fix("ais", "mmsi:240000123", 8.0 * second, 3_000, 8, 90)));
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void oneFixDoesNotKeepATrackLiveThatScansKeepMissing() {
        IntConsumer bystander = _ -> desk.report("radar", 0, 5_000);
        desk.play(0, 20, bystander.andThen(second -> desk.report("radar", 8.0 * second, 0)));
        desk.fix("ais", "mmsi:240000123", 160, 0, 8, 90);

        desk.play(20, 29, bystander);
        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.unconfirmedRows()).hasSize(1);

        desk.play(29, 30, bystander);
        desk.fix("ais", "mmsi:240000123", 240, 0, 8, 90);
        desk.play(30, 32, bystander);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void oneFixDoesNotBringALostTrackBack() {
        desk.play(0, 6, second -> desk.report("radar", 8.0 * second, 0));
        desk.play(6, 30, _ -> {});
        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.liveRows()).isEmpty();

        desk.fix("ais", "mmsi:240000123", 240, 0, 8, 90);
        desk.play(30, 33, _ -> {});
        assertThat(desk.liveRows()).isEmpty();

        desk.fix("ais", "mmsi:240000123", 264, 0, 8, 90);
        desk.play(33, 34, _ -> {});
        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.everLive).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1,30,50", "2,250,3", "10,250,3"})
    void anIdentityChainsPoorFixesAndHardTurns(int periodS, double speedMps, double errorM) {
        double radiusM = 17 * speedMps;
        desk.play(0, 200, second -> {
            if (second % periodS == 0) {
                double angle = second / 17.0;
                Observations batch = desk.report(
                        "receiver",
                        radiusM * Math.sin(angle) + noise(errorM),
                        radiusM * Math.cos(angle) + noise(errorM));
                batch.setIdentity(batch.size() - 1, "icao:4600aa");
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void twoShipsWithOneIdentityAreTwoFlaggedTracks() {
        desk.play(0, 60, second -> {
            desk.fix("ais", "mmsi:240000123", 5 * second, 0, 5, 90);
            desk.fix("ais", "mmsi:240000123", 5 * second, 3_000, 5, 90);
        });

        assertThat(desk.liveRows())
                .hasSize(2)
                .allMatch(row -> desk.picture.rows().flags(row)
                        == (TrackRows.FLAG_IDENTITY_CONFLICT | TrackRows.FLAG_WAS_SHOWN));
    }

    @Test
    void aTugAndItsTowAreBothShownThoughTheyGiveOnePlot() {
        desk.play(0, 120, second -> {
            desk.report("radar", 3 * second + noise(8), 7 + noise(8));
            if (second % 10 == 0) {
                desk.fix("ais", "mmsi:240000123", 3 * second + noise(2), noise(2), 3, 90);
                desk.fix("ais", "mmsi:240000124", 3 * second + noise(2), 15 + noise(2), 3, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
        assertThat(desk.everLive).hasSize(2);
        assertThat(desk.hides).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void learnsThatASensorIsFarNoisierThanUsual(boolean givesIdentities) {
        desk.play(0, 90, second -> {
            for (int object = 0; object < 10; object++) {
                desk.report("sharp", 5 * second + noise(5), 1_500 * object + noise(5));
                Observations batch = desk.report("noisy", 5 * second + noise(100), 1_500 * object + noise(100));
                if (givesIdentities) {
                    batch.setIdentity(batch.size() - 1, "mmsi:24000012" + object);
                }
            }
            assertThat(second < 20 || desk.liveRows().size() == 10).isTrue();
        });
    }

    @Test
    void aKindThatWasReadOffTheSpeedDoesNotOutliveIt() {
        desk.play(0, 30, second -> desk.report("radar", 70 * second + noise(3), noise(3)));
        assertThat(desk.picture.rows().kind(desk.liveRows().getFirst())).isEqualTo(Kind.AIRCRAFT);

        desk.failOver(0);
        desk.play(0, 40, second -> desk.report("radar", 2_100 + 70 * second - 0.75 * second * second, noise(3)));

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.picture.rows().kind(desk.liveRows().getFirst())).isEqualTo(Kind.UNKNOWN);
    }

    @Test
    void twoFixesThatDisagreeAndThatNoRadarConfirmsShowNothing() {
        desk.play(0, 60, second -> {
            desk.report("radar", 10 * second + noise(5), noise(5));
            if (second == 20 || second == 44) {
                desk.fix("ais", "mmsi:240000123", second == 20 ? 2_000 : 1_700, 2_000, 10, 90);
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void oneTransmissionHeardThriceIsOneFilterUpdate() {
        var heardOnce = new Desk();
        heardOnce.play(0, 10, second -> heardOnce.fix("a", "mmsi:240000123", 5 * second, 0, 5, 90));
        desk.play(0, 10, second -> {
            for (String receiver : new String[] {"a", "b", "c"}) {
                desk.fix(receiver, "mmsi:240000123", 5 * second, 0, 5, 90);
            }
        });

        assertThat(desk.picture.rows().errM(0))
                .isEqualTo(heardOnce.picture.rows().errM(0));
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @CsvSource({"500, 2000", "60000, 2000", "600000, 10000"})
    void neitherBlinksNorDoublesAfterAFailover(long outageMs, int apartM) {
        IntConsumer traffic = _ -> {
            for (int object = 0; object < 10; object++) {
                desk.report("radar", 6e-3 * (desk.nowMs - Desk.START_MS) + noise(5), apartM * object + noise(5));
            }
        };
        desk.play(0, 40, traffic);

        desk.failOver(outageMs);
        desk.play(0, 30, traffic);

        assertThat(desk.liveRows()).hasSize(10);
        assertThat(desk.everLive).hasSize(10);
        assertThat(desk.departures).isZero();
        // After ten minutes unwatched, a track is unconfirmed until its ship is found again.
        assertThat(desk.hides).isLessThanOrEqualTo(outageMs > 60_000 ? 10 : 0);
    }

    private double noise(double sigmaM) {
        return sigmaM * random.nextGaussian();
    }
}
