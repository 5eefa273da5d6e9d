package harborwatch.checker.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Truth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scores pictures drawn straight from the truth, with one flaw planted in each. */
class PictureScorerTest {
    private static final Scenario SCENARIO = Scenarios.named("harbor", 500).withSeed(5);
    private static final Plane PLANE = Simulation.planeOf(SCENARIO);
    private static final long START_MS = 1_800_000_000_000L;
    private static final int SECONDS = 60;
    private static final long CLONE = 1L << 32;

    /** A track drawn some way from its object. The object's reports are dealt out among its tracks. */
    private record Drawn(long id, double offsetM, boolean unconfirmed) {
        Drawn(long id, double offsetM) {
            this(id, offsetM, false);
        }
    }

    private interface Painter {
        List<Drawn> tracksOf(int object, int second);
    }

    @Test
    void aPerfectPictureMeetsEveryTarget() {
        Score score = score((object, _) -> List.of(new Drawn(object, 3)));

        assertThat(score.figures()).noneMatch(Score.Figure::missed);
        assertThat(score.allSpells()).isZero();
        assertThat(score.completeness()).isEqualTo(1);
        assertThat(score.ownTrack()).isEqualTo(1);
        assertThat(score.rmsErrorM()).isCloseTo(3, within(0.05));
        assertThat(score.gospaM()).isCloseTo(3, within(0.05));
    }

    @Test
    void catchesClonesThatAreNearFarRenamedOrBlinking() {
        assertThat(withClones(15, (id, _) -> List.of(new Drawn(id, 10))).spellsOverPromise())
                .isEqualTo(10);
        assertThat(withClones(15, (id, _) -> List.of(new Drawn(id, 150))).spellsOverPromise())
                .isEqualTo(10);
        assertThat(withClones(15, (id, second) -> List.of(new Drawn(id + second / 4 * CLONE, 10)))
                        .spellsOverPromise())
                .isEqualTo(10);
        assertThat(withClones(15, (id, second) -> second % 3 == 0 ? List.of(new Drawn(id, 10)) : List.of())
                        .spellsOverPromise())
                .isEqualTo(10);
    }

    @Test
    void aSpellOfTenSecondsKeepsThePromiseButMissesTheTarget() {
        Score score = withClones(10, (id, _) -> List.of(new Drawn(id, 10)));

        assertThat(score.spellsOverPromise()).isZero();
        assertThat(score.longestSpellS()).isEqualTo(10);
        assertThat(score.table()).containsPattern("longest spell.*MISSED");
    }

    /** The clones appear at 6 s, and the outage begins after {@code beforeS} of them. */
    @ParameterizedTest(name = "{0} s before an outage of {1} s, and {2} s after it")
    @CsvSource({"2,9,1", "5,20,5", "5,20,6", "1,30,10", "0,9,11", "11,9,0"})
    void aSpellGoesOnAcrossAnOutageWhichAddsNothingToIt(int beforeS, int outageS, int afterS) {
        Painter painter = cloning(beforeS + outageS + afterS, (id, _) -> List.of(new Drawn(id, 10)));
        Score score = score(painter, second -> second < 6 + beforeS || second >= 6 + beforeS + outageS);

        assertThat(score.longestSpellS()).isEqualTo(beforeS + afterS);
        assertThat(score.spellsOverPromise()).isEqualTo(beforeS + afterS > 10 ? 10 : 0);
    }

    @Test
    void hidingObjectsCostsCompleteness() {
        Score score = score((object, _) -> object % 10 == 0 ? List.of() : List.of(new Drawn(object, 0)));

        assertThat(score.completeness()).isCloseTo(0.9, within(0.005));
        assertThat(score.gospaM()).isGreaterThan(11);
    }

    @Test
    void anUnconfirmedTrackIsOnTheScreenButNotLive() {
        Score score = score((object, second) -> List.of(new Drawn(object, 0, object % 10 == 0 && second > 30)));

        assertThat(score.completeness()).isCloseTo(0.9, within(0.005));
        assertThat(score.demotionsPerHour()).isCloseTo(360.0 / 30, within(1.0));
        assertThat(score.blinksPerHour()).isZero();
        assertThat(score.screen().completeness()).isEqualTo(1);
        assertThat(score.screen().unconfirmed()).isCloseTo(0.1, within(0.005));
        assertThat(score.screen().unmatchedUnconfirmed()).isZero();
    }

    @Test
    void unconfirmedClonesKeepThePromiseButAreReported() {
        Score score = withClones(40, (id, _) -> List.of(new Drawn(id, 150, true)));

        assertThat(score.allSpells()).isZero();
        assertThat(score.screen().spells())
                .filteredOn(spell -> spell.seconds() > 10)
                .hasSize(10);
        assertThat(score.screen().unmatchedUnconfirmed()).isGreaterThan(0.5);
    }

    @Test
    void anObjectWhoseTrackEndsLeavesTheScreen() {
        Score score = score((object, second) -> second < 45 ? List.of(new Drawn(object, 0, true)) : List.of());

        assertThat(score.screen().lossesPerHour()).isCloseTo(3_600.0 / 30, within(1.0));
    }

    @Test
    void misplacedTracksAreSpurious() {
        Score score = score((object, _) -> List.of(new Drawn(object, object % 10 == 0 ? 5_000 : 0)));

        assertThat(score.spurious()).isCloseTo(0.1, within(0.005));
        assertThat(score.ownTrack()).isCloseTo(0.9, within(0.02));
    }

    @Test
    void aNewIdIsASwitchAndABlink() {
        Score score = score((object, second) -> List.of(new Drawn(second < 45 ? object : object + CLONE, 0)));

        assertThat(score.switchesPerHour()).isCloseTo(3_600.0 / 30, within(1.0));
        assertThat(score.blinksPerHour()).isCloseTo(3_600.0 / 30, within(1.0));
        assertThat(score.screen().lossesPerHour()).isZero();
    }

    @Test
    void measuresTheWaitForALiveTrack() {
        Score score = score((object, second) -> second < 8 ? List.of() : List.of(new Drawn(object, 0)));

        assertThat(score.secondsToLiveAtColdStart()).isBetween(6.5, 8.0);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, true"})
    void anEndedTrackComesBackOnlyWithANewerVersion(int version, boolean isShown) {
        var scorer = new PictureScorer(SCENARIO, START_MS);
        var rows = new TrackRows();
        rows.setHead(rows.add(CLONE), 2, Status.ENDED, Kind.UNKNOWN, 0);
        int row = rows.add(CLONE);
        rows.setHead(row, version, Status.LIVE, Kind.UNKNOWN, 0);
        rows.setPosition(row, START_MS, PLANE.latE7(0, 9_000), PLANE.lonE7(0, 9_000), 1, Float.NaN);
        scorer.published(rows, new Lineage(), START_MS);
        new Simulation(SCENARIO, START_MS).advanceTo(START_MS + SECONDS * 1000, _ -> {}, scorer::sample);

        assertThat(scorer.score().spurious() > 0).isEqualTo(isShown);
    }

    private interface Cloner {
        List<Drawn> clonesOf(long id, int second);
    }

    private static Score withClones(int seconds, Cloner cloner) {
        return score(cloning(seconds, cloner));
    }

    private static Painter cloning(int seconds, Cloner cloner) {
        return (object, second) -> {
            var drawn = new ArrayList<>(List.of(new Drawn(object, 0)));
            if (object % 50 == 25 && second >= 6 && second < 6 + seconds) {
                drawn.addAll(cloner.clonesOf(object + CLONE, second));
            }
            return drawn;
        };
    }

    private static Score score(Painter painter) {
        return score(painter, _ -> true);
    }

    private static Score score(Painter painter, IntPredicate hasPicture) {
        var scorer = new PictureScorer(SCENARIO, START_MS);
        var packets = new ArrayList<Packet>();
        var live = new TreeSet<Long>();
        new Simulation(SCENARIO, START_MS).advanceTo(START_MS + SECONDS * 1000, packets::add, truth -> {
            packets.forEach(scorer::sent);
            paint(painter, truth, packets, live, scorer);
            packets.clear();
            if (hasPicture.test((int) (truth.timeMs() - START_MS) / 1000)) {
                scorer.sample(truth);
            }
        });
        return scorer.score();
    }

    private static void paint(Painter painter, Truth truth, List<Packet> packets, Set<Long> live, PictureScorer to) {
        var rows = new TrackRows();
        var rowsOf = new HashMap<Integer, List<Integer>>();
        var ended = new TreeSet<>(live);
        live.clear();
        int second = (int) (truth.timeMs() - START_MS) / 1000;
        for (int object : truth.ids()) {
            for (Drawn drawn : object == Truth.NOBODY ? List.<Drawn>of() : painter.tracksOf(object, second)) {
                double x = truth.x()[truth.slotOf(object)] + drawn.offsetM();
                double y = truth.y()[truth.slotOf(object)];
                int row = rows.add(drawn.id());
                Status status = drawn.unconfirmed() ? Status.TENTATIVE : Status.LIVE;
                rows.setHead(row, second, status, Kind.UNKNOWN, drawn.unconfirmed() ? TrackRows.FLAG_UNCONFIRMED : 0);
                rows.setPosition(row, truth.timeMs(), PLANE.latE7(x, y), PLANE.lonE7(x, y), 1, Float.NaN);
                rowsOf.computeIfAbsent(object, _ -> new ArrayList<>()).add(row);
                live.add(drawn.id());
            }
        }
        ended.removeAll(live);
        ended.forEach(id -> rows.setHead(rows.add(id), second, Status.ENDED, Kind.UNKNOWN, 0));
        var lineage = new Lineage();
        for (Packet packet : packets) {
            for (int report = 0; report < packet.rows().size(); report++) {
                List<Integer> choice = rowsOf.get(packet.objects()[report]);
                if (choice != null && !packet.repeat()) {
                    int row = choice.get(lineage.size() % choice.size());
                    lineage.add(row, packet.sensor(), packet.rows().seq[report]);
                }
            }
        }
        to.published(rows, lineage, truth.timeMs());
    }
}
