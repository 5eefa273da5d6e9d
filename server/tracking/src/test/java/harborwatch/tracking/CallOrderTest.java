package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** However late and often calls and cancellations come, the one that was made last decides. */
class CallOrderTest {
    private static final String SHIP = "mmsi:240000001";

    /** A feed that has heard a call also marks the ship's fixes with it, until it hears something newer. */
    private record Word(boolean cancels, long saidMs, int feed, int arrivalS) {}

    @Test
    void theAlarmFollowsTheNewestWordThatHasComeByAnyFeed() {
        for (int seed = 0; seed < 150; seed++) {
            play(seed);
        }
    }

    @Test
    void aCancellationFromABoatWithNoTrackEndsACallThatComesLate() {
        assertThat(alarmsAfterALateCall(0, 0, false)).isEmpty();
    }

    @Test
    void itEndsNeitherANewCallNorThatOfAFarNamesake() {
        assertThat(alarmsAfterALateCall(0, 10_000, false)).hasSize(1);
        assertThat(alarmsAfterALateCall(20_000, 0, false)).hasSize(1);
    }

    @Test
    void itOutlastsATakeover() {
        assertThat(alarmsAfterALateCall(0, 0, true)).isEmpty();
    }

    /** The cancellation is made at second 10, and the call comes at second 20. */
    private static List<Integer> alarmsAfterALateCall(double apartM, long calledAtMs, boolean failsOver) {
        var desk = new Desk(391_000_000, 232_000_000, 1, (_, _) -> 0);
        desk.play(0, 30, second -> {
            if (second == 15 && failsOver) {
                desk.failOver(0);
            }
            if (second == 10 || second == 20) {
                desk.report("dsc-" + second, second == 10 ? 0 : apartM, 0);
                desk.name(SHIP);
                desk.stateError(200);
                if (second == 10) {
                    desk.cancel();
                } else {
                    desk.signal(Emergency.DISTRESS);
                }
                desk.said(Desk.START_MS + (second == 10 ? 10_000 : calledAtMs));
            }
        });
        return desk.alarms();
    }

    @Test
    void aNewCallFromASlowClockRaisesAnAlertWithTheDoubt() {
        List<Alert> alerts = alertsAfterASlowCall(desk -> desk.backdate(20_000));

        assertThat(alerts).hasSize(2);
        assertThat(alerts.getLast()).matches(alert -> alert.isActive() && alert.doubt() != null);
    }

    /** In every field this is the cancelled call, passed on 20 s late. */
    @Test
    void oneWhoseAgeComesFromThatClockRaisesAWarningWithTheDoubt() {
        assertThat(alertsAfterASlowCall(desk -> desk.said(desk.nowMs - 20_000)))
                .filteredOn(Alert::isActive)
                .singleElement()
                .matches(CallOrderTest::isWarningOfASlowClock);
    }

    private static boolean isWarningOfASlowClock(Alert alert) {
        return alert.priority() == Priority.WARNING
                && String.valueOf(alert.doubt()).contains("dates this call");
    }

    private static List<Alert> alertsAfterASlowCall(Consumer<Desk> dating) {
        var desk = new Desk();
        desk.play(0, 50, second -> {
            desk.fix("ais", SHIP, 0, 0, 0, 90);
            if (second == 20 || second == 30 || second == 40) {
                desk.report(second == 40 ? "slow" : "dsc", 0, 0);
                desk.name(SHIP);
                desk.stateError(200);
                if (second == 30) {
                    desk.cancel();
                } else {
                    desk.signal(Emergency.DISTRESS);
                }
                if (second == 40) {
                    dating.accept(desk);
                } else {
                    desk.said(desk.nowMs);
                }
            }
        });
        return desk.alerts();
    }

    @Test
    void aCallIsANewAlertOnlyAfterACancellation() {
        var desk = new Desk();
        var raised = new ArrayList<Long>();
        desk.play(0, 50, second -> {
            if (second % 10 == 5) {
                desk.alerts().stream().filter(Alert::isActive).forEach(alert -> raised.add(alert.id()));
                desk.failOver(0);
            }
            if (second == 30) {
                desk.fix("dsc", SHIP, 0, 0, 0, 90);
                desk.cancel();
                desk.said(desk.nowMs - 1);
            }
            desk.fix("ais", SHIP, 0, 0, 0, 90);
            if (second > 0 && second % 10 == 0) {
                desk.signal(Emergency.DISTRESS);
            }
        });

        assertThat(raised).containsExactly(1L, 1L, 2L, 2L);
    }

    /** A border lies across the way of every other ship. */
    private static void play(int seed) {
        var random = new SplittableRandom(seed);
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_100_000 ? 1 : 0);
        List<Word> words = words(random);
        float speedMps = seed % 2 * 5;
        var hasMarkedTooLate = new AtomicBoolean();
        desk.play(0, 600, second -> {
            boolean isCalm = words.stream().noneMatch(word -> word.arrivalS == second - 1);
            boolean isInDistress =
                    isCall(words.stream().filter(word -> word.arrivalS < second).toList());
            if (second > 20 && isCalm && second % 5 > 1) {
                boolean mayDoubt = hasMarkedTooLate.get() || hasAFeedThatStillCalls(words, second);
                assertThat(desk.alarms()).as("seed %d, second %d", seed, second).hasSize(isInDistress ? 1 : 0);
                assertThat(desk.alerts())
                        .as("seed %d, second %d", seed, second)
                        .filteredOn(Alert::isActive)
                        .hasSizeBetween(isInDistress ? 1 : 0, isInDistress || mayDoubt ? 1 : 0)
                        .allMatch(alert -> isInDistress != isWarningOfASlowClock(alert));
            }
            if (second % 97 == seed % 97) {
                desk.failOver(0);
            }
            if (second % 5 == 0) {
                int feed = second / 5 % 2;
                desk.fix("ais-" + feed, SHIP, speedMps * second, 0, speedMps, 90);
                desk.stateError(10);
                List<Word> heard = words.stream()
                        .filter(word -> word.feed == feed && word.arrivalS < second)
                        .toList();
                if (isCall(heard)) {
                    // The sensor of the fixes never brings a cancellation.
                    hasMarkedTooLate.set(!isInDistress);
                    desk.signal(Emergency.DISTRESS);
                    desk.said(heard.stream().mapToLong(Word::saidMs).max().orElseThrow());
                }
            }
            words.stream().filter(word -> word.arrivalS == second).forEach(word -> {
                desk.report("dsc-" + word.feed, speedMps * (second - second % 5), 0);
                desk.name(SHIP);
                desk.stateError(200);
                if (word.cancels) {
                    desk.cancel();
                } else {
                    desk.signal(Emergency.DISTRESS);
                }
                desk.said(word.saidMs);
            });
        });
    }

    /** Its clock may be slow, so that its call is the newer. */
    private static boolean hasAFeedThatStillCalls(List<Word> words, int second) {
        return IntStream.range(0, 2)
                .anyMatch(feed -> isCall(words.stream()
                        .filter(word -> word.feed == feed && word.arrivalS < second)
                        .toList()));
    }

    private static boolean isCall(List<Word> words) {
        return words.stream()
                .max(Comparator.comparingLong(Word::saidMs).thenComparing(word -> !word.cancels))
                .filter(word -> !word.cancels)
                .isPresent();
    }

    private static List<Word> words(SplittableRandom random) {
        var words = new ArrayList<Word>();
        long afterMs = 30_000;
        for (int left = random.nextInt(2, 7); left > 0; left--) {
            afterMs += random.nextBoolean() ? random.nextInt(3) * 1_000L : random.nextInt(40_000);
            boolean cancels = random.nextBoolean();
            for (int feed = 0; feed < 2; feed++) {
                int delayS = random.nextBoolean() ? 1 : random.nextInt(1, 300);
                if (random.nextInt(4) > 0) {
                    words.add(new Word(cancels, Desk.START_MS + afterMs, feed, (int) (afterMs / 1_000) + delayS));
                }
            }
        }
        return words;
    }
}
