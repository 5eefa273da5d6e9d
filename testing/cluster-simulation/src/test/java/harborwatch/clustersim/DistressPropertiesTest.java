package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Tells one random story of two ships, with a difference that must not matter, to real gateways, workers and trackers. */
@ParameterizedClass
@MethodSource("seeds")
final class DistressPropertiesTest {
    private static final String PLAIN = "mmsi:240000001";
    private static final String VARIED = "mmsi:240000002";
    private static final int LAT_E7 = 100_000_000;
    private static final int DEGREE_E7 = 10_000_000;

    private record Word(Signal.Type type, long saidMs, int latE7) {}

    private record Boat(String identity, int latE7) {}

    private final SimulatedCluster cluster;
    private final Random random;
    private final List<Boat> boats = new ArrayList<>();
    private long lastSeq;

    DistressPropertiesTest(int seed) {
        cluster = new SimulatedCluster(seed, 3, 4, 30);
        random = new Random(cluster.random.nextLong());
        cluster.sensors.stop();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(5_000);
        cluster.scheduler.every(1_000, () -> boats.forEach(boat -> cluster.sensors.send(fixOf(boat))));
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 15));
    }

    @Test
    void aFarNamesakeChangesNoAlertOfACasualty() {
        int farE7 = LAT_E7 + random.nextInt(DEGREE_E7 / 2, 3 * DEGREE_E7);
        boolean isTracked = launchPerhaps(LAT_E7, PLAIN, VARIED);
        launchPerhaps(farE7, VARIED);

        for (int turn = 0; turn < 5; turn++) {
            var word = new Word(turn == 0 ? Signal.Type.CALL : anyType(), cluster.scheduler.nowMs(), LAT_E7);
            boolean isObserved = random.nextBoolean() && (isTracked || word.type == Signal.Type.CALL);
            say(PLAIN, word, isObserved);
            say(VARIED, word, isObserved);
            say(VARIED, new Word(anyType(), cluster.scheduler.nowMs(), farE7), random.nextBoolean());

            assertThat(activeOf(VARIED, true)).isEqualTo(activeOf(PLAIN, true));
            assertThat(openOf(VARIED)).hasSameSizeAs(openOf(PLAIN));
        }
    }

    @Test
    void theAlertsAreTheSameHoweverSignalsAreOrderedRepeatedAndRouted() {
        boolean isTracked = launchPerhaps(LAT_E7, PLAIN, VARIED);
        List<Word> words = story(isTracked);
        words.forEach(word -> say(PLAIN, word, false));

        words.addAll(List.copyOf(words.subList(0, random.nextInt(words.size()))));
        Collections.shuffle(words, random);
        words.forEach(word -> say(VARIED, word, isTracked && random.nextBoolean()));

        assertThat(activeOf(VARIED, !isTracked)).as("%s", words).isEqualTo(activeOf(PLAIN, !isTracked));
        assertThat(openOf(VARIED)).as("%s", words).anyMatch(alert -> alert.emergency() != Emergency.NONE);
    }

    @Test
    void noRepeatRaisesWhatWasClosedWhereverItsShipIsFound() {
        List<Word> words = story(true);
        words.forEach(word -> say(VARIED, word, false));
        openOf(VARIED).forEach(alert -> submit(new Act(Action.CLOSE, alert.id(), alert.version(), "north", null)));

        boolean isTracked = launchPerhaps(LAT_E7, VARIED);
        Collections.shuffle(words, random);
        words.forEach(word -> say(VARIED, word, isTracked && random.nextBoolean()));

        assertThat(openOf(VARIED)).as("%s", words).isEmpty();
    }

    /** It begins with a call, and is over by now. */
    private List<Word> story(boolean liesStill) {
        var words = new ArrayList<Word>();
        for (int turn = 0, turns = random.nextInt(2, 7); turn < turns; turn++) {
            long saidMs = cluster.scheduler.nowMs() - 60_000L * (turns - turn);
            words.add(new Word(
                    turn == 0 ? Signal.Type.CALL : anyType(), saidMs, LAT_E7 + (liesStill ? 0 : 20_000 * turn)));
        }
        return words;
    }

    private Signal.Type anyType() {
        return Signal.Type.values()[random.nextInt(Signal.Type.values().length)];
    }

    private boolean launchPerhaps(int latE7, String... identities) {
        boolean isLaunched = random.nextBoolean();
        if (isLaunched) {
            List.of(identities).forEach(identity -> boats.add(new Boat(identity, latE7)));
            cluster.scheduler.runFor(8_000);
        }
        return isLaunched;
    }

    private List<Alert> openOf(String identity) {
        return cluster.record.alerts.about(identity).stream()
                .filter(alert -> !alert.isClosed())
                .filter(alert -> Objects.requireNonNull(alert.place()).latE7() < LAT_E7 + DEGREE_E7 / 4)
                .toList();
    }

    private List<String> activeOf(String identity, boolean withPlace) {
        return openOf(identity).stream()
                .filter(Alert::isActive)
                .map(alert -> "%s %s, doubt %s, tracked %b, at %d"
                        .formatted(
                                alert.priority(),
                                alert.emergency(),
                                alert.doubt(),
                                alert.track() != 0,
                                withPlace
                                        ? Objects.requireNonNull(alert.place()).latE7()
                                        : 0))
                .toList();
    }

    private void say(String identity, Word word, boolean isObserved) {
        Emergency emergency = word.type == Signal.Type.CALL ? Emergency.DISTRESS : Emergency.NONE;
        if (isObserved && word.type != Signal.Type.MENTION) {
            Observations fix = fixOf(new Boat(identity, word.latE7));
            fix.condition[0] = word.type == Signal.Type.CALL
                    ? Condition.with(Condition.NONE, emergency)
                    : Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED);
            if (word.latE7 > LAT_E7 + DEGREE_E7 / 4 && random.nextBoolean()) {
                // As a radio gives it.
                fix.errM[0] = 200 << random.nextInt(4);
                fix.speedMps[0] = Float.NaN;
                fix.courseDeg[0] = Float.NaN;
            }
            fix.setSignalTime(0, word.saidMs);
            cluster.sensors.send(fix);
            cluster.scheduler.runFor(3_000);
        } else {
            var place = new Place(word.latE7, lonE7Of(identity), 5);
            String text = word.type == Signal.Type.MENTION ? "CALL ME AT " + word.saidMs : null;
            long nowMs = cluster.scheduler.nowMs();
            submit(new Hear(
                    new Signal(word.type, emergency, "ais", identity, word.saidMs, nowMs, place, text), "feed"));
        }
    }

    private void submit(AlertCommand command) {
        var outcomes = Objects.requireNonNull(cluster.anyHost().process())
                .router
                .alerts()
                .submit(List.of(command));
        cluster.scheduler.runFor(3_000);
        assertThat(outcomes).isCompleted();
    }

    private Observations fixOf(Boat boat) {
        var fix = new Observations();
        int row = fix.add("ais", ++lastSeq, cluster.scheduler.nowMs(), boat.latE7, lonE7Of(boat.identity));
        fix.setIdentity(row, boat.identity);
        fix.errM[row] = 5;
        fix.speedMps[row] = 0;
        fix.courseDeg[row] = 0;
        return fix;
    }

    private static int lonE7Of(String identity) {
        return identity.equals(PLAIN) ? DEGREE_E7 : 2 * DEGREE_E7;
    }
}
