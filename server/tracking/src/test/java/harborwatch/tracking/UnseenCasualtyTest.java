package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import harborwatch.testing.KnownBug;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A nameless casualty sails east, and signals once. From then on only radar sees her, and for a while it cannot tell her. */
final class UnseenCasualtyTest {
    private int seeds = 10;
    private Desk desk = new Desk();
    private Random random = new Random();

    @ParameterizedTest
    @CsvSource({"0,35", "3,35", "0,60", "3,60"})
    void aloneSheKeepsHerTrackThroughAGapInHerRadarsReportsAndCanCancel(double speedMps, int gapS) {
        forEachSeed(seed -> {
            scan(0, 60, second -> casualty(speedMps, second));
            desk.play(0, gapS, second -> {
                if (seed % 2 == 1 && second == gapS - 5) {
                    desk.failOver(0);
                }
            });
            scan(60 + gapS, 180, second -> casualty(speedMps, second));

            assertThat(desk.everLive).as("seed %d", seed).hasSize(1);
            assertThat(desk.alarms()).singleElement().matches(row -> desk.missM(row, 178 * speedMps, 0) < 40);
            plot(180 * speedMps, 0);
            desk.cancel();
            desk.step();
            assertThat(desk.alarms()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {45, 70})
    void aBoatThatHasComeToHerWreckInSuchAGapDoesNotTakeTheAlarm(int gapS) {
        forEachSeed(seed -> {
            scan(0, 60, second -> {
                plot(5 * (60 + gapS - second), 0);
                casualty(0, second);
            });
            desk.play(0, gapS, _ -> {});
            scan(60 + gapS, 260, second -> plot(3 * Math.max(0, second - 160), 0));

            assertThat(desk.alarms()).as("seed %d", seed).singleElement().matches(row -> desk.missM(row, 0, 0) < 40);
        });
    }

    /** The gap is too long to be sure of her, or a boat was near. */
    @ParameterizedTest
    @CsvSource({"120,5000,false", "50,150,false", "50,150,true", "200,5000,true"})
    void ifSheMayHaveSunkInAGapBothHerLastPlaceAndTheBoatOnHerCourseHaveTheAlarm(
            int gapS, double boatNorthM, boolean isOutage) {
        forEachSeed(seed -> {
            IntConsumer radar = second -> {
                casualty(4, second);
                plot(4 * second, boatNorthM);
            };
            scan(0, 60, radar);
            if (isOutage) {
                desk.failOver(1_000L * gapS);
            } else {
                desk.play(0, gapS, _ -> {});
            }
            scan(60 + gapS, 120 + gapS, radar);

            assertAlarmsAt(seed, 4 * 58, 4 * (118 + gapS));
        });
    }

    /** Her radar goes on reporting a buoy. */
    @ParameterizedTest
    @CsvSource({"5,24,5,0", "5,60,5,0", "5,30,0,4", "0,30,0,2"})
    void soItIsIfScansHaveMissedHerForAWhile(double speedMps, int gapS, double laterEastMps, double laterNorthMps) {
        forEachSeed(seed -> {
            scan(0, 200, second -> {
                plot(-900, -900);
                if (second < 60) {
                    casualty(speedMps, second);
                } else if (second >= 60 + gapS) {
                    plot(60 * speedMps + laterEastMps * (second - 60), laterNorthMps * (second - 60));
                }
            });

            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .hasSize(2)
                    .anyMatch(row -> desk.missM(row, 58 * speedMps, 0) < 40)
                    .anyMatch(row -> desk.missM(row, 60 * speedMps + 138 * laterEastMps, 138 * laterNorthMps) < 40);
        });
    }

    @ParameterizedTest
    @CsvSource({"0,50", "3,50", "3,200"})
    void twoCasualtiesThatHaveLainAlongsideEachHaveAnAlarmOnceTheyPart(double speedMps, int togetherS) {
        forEachSeed(seed -> {
            int partS = 120 + togetherS;
            scan(0, partS + 60, second -> {
                double apartM = Math.min(300, 5 * Math.max(120 - second, second - partS));
                casualty(speedMps, second);
                if (apartM > 15) {
                    plot(speedMps * second, apartM);
                    desk.signal(second == 40 ? Emergency.DISTRESS : Emergency.NONE);
                }
            });

            double eastM = speedMps * (partS + 58);
            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .anyMatch(row -> desk.missM(row, eastM, 0) < 50)
                    .anyMatch(row -> desk.missM(row, eastM, 290) < 50);
        });
    }

    @Test
    void anEchoThatOnlyFadesNowAndThenRaisesNoSecondAlert() {
        forEachSeed(seed -> {
            scan(0, 600, second -> {
                plot(-900, -900);
                if (second % 120 < 80) {
                    casualty(0, second);
                }
            });

            assertThat(desk.alerts()).as("seed %d", seed).hasSize(1);
        });
    }

    @ParameterizedTest
    @CsvSource({"1,40", "5,40", "5,60"})
    void anAlarmStaysAtHerWreckThoughHerTrackMayHaveGoneOnWithACloseLifeboat(double speedMps, double offM) {
        forEachSeed(seed -> {
            IntConsumer radar = second -> {
                if (second < 220) {
                    casualty(speedMps, second);
                }
                if (second >= 120) {
                    plot(speedMps * second + offM + 3 * Math.max(0, second - 240), 0);
                }
            };
            scan(0, 260, radar);
            desk.failOver(0);
            scan(260, 400, radar);

            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .hasSizeLessThan(3)
                    .anyMatch(row -> desk.missM(row, 218 * speedMps, 0) < 60);
            assertThat(desk.alerts()).filteredOn(alert -> alert.isActive()).hasSameSizeAs(desk.alarms());
        });
    }

    @KnownBug("alarm-misjudges-a-very-close-lifeboat")
    @Test
    void thatHoldsInEachOfTwoHundredRunsWithTheLifeboatCloserStill() {
        seeds = 200;
        anAlarmStaysAtHerWreckThoughHerTrackMayHaveGoneOnWithACloseLifeboat(5, 30);
    }

    @ParameterizedTest
    @CsvSource({"0,30", "1,30", "5,40"})
    void anAlarmStaysWithHerAsACloseLifeboatDrawsOff(double speedMps, double offM) {
        forEachSeed(seed -> {
            scan(0, 360, second -> {
                casualty(speedMps, second);
                if (second >= 120) {
                    plot(speedMps * second + offM + 3 * Math.max(0, second - 240), 0);
                }
            });

            assertThat(desk.alarms()).as("seed %d", seed).anyMatch(row -> desk.missM(row, 358 * speedMps, 0) < 40);
        });
    }

    /** It cannot be told from a sinking beside a lifeboat, so the place where it ended may be marked. */
    @ParameterizedTest
    @ValueSource(doubles = {30, 40})
    void herAlarmOutlastsTheSplitOfAVeryShortHull(double lengthM) {
        for (int seed = 0; seed < 40; seed++) {
            begin(seed);
            scan(0, 300, second -> {
                if (second >= 100 && second < 160) {
                    plot(5 * second - lengthM / 2, 0);
                    plot(5 * second + lengthM / 2, 0);
                } else {
                    casualty(5, second);
                }
            });

            assertThat(desk.alarms())
                    .as("seed %d", seed)
                    .filteredOn(row -> !desk.picture.rows().isUnconfirmed(row) || desk.missM(row, 5 * 158, 0) > 100)
                    .singleElement()
                    .matches(row -> desk.missM(row, 1_490, 0) < 160);
        }
    }

    private void assertAlarmsAt(int seed, double firstEastM, double secondEastM) {
        assertThat(desk.alarms())
                .as("seed %d", seed)
                .hasSize(2)
                .anyMatch(row -> desk.missM(row, firstEastM, 0) < 40
                        && desk.picture.rows().isUnconfirmed(row))
                .anyMatch(row -> desk.missM(row, secondEastM, 0) < 40);
        assertThat(desk.alerts())
                .hasSize(2)
                .allMatch(alert -> alert.isActive()
                        && alert.notes().stream().anyMatch(note -> note.text().contains("cannot tell")));
    }

    private void forEachSeed(IntConsumer story) {
        for (int seed = 0; seed < seeds; seed++) {
            begin(seed);
            story.accept(seed);
        }
    }

    private void begin(int seed) {
        desk = new Desk();
        random = new Random(seed * 7_919L);
    }

    private void scan(int fromS, int toS, IntConsumer radar) {
        desk.play(fromS, toS, second -> {
            if (second % 2 == 0) {
                radar.accept(second);
            }
        });
    }

    private void casualty(double speedMps, int second) {
        plot(speedMps * second, 0);
        desk.signal(second == 40 ? Emergency.DISTRESS : Emergency.NONE);
    }

    private void plot(double eastM, double northM) {
        desk.report("radar", eastM + 10 * random.nextGaussian(), northM + 10 * random.nextGaussian());
        desk.stateError(10);
    }
}
