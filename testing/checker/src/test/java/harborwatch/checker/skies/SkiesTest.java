package harborwatch.checker.skies;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.simulator.sky.Sky.Sort;
import harborwatch.testing.KnownBug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code harbor-watch skies} plays more of them. */
class SkiesTest {
    private static final int THREADS = 2;

    @ParameterizedTest(name = "{0} trackers, takeover: {1}")
    @CsvSource({"1,false,12", "1,true,6", "6,true,4"})
    void namelessAircraftAreLiveOnceFromTheirFifthPlot(int trackers, boolean hasTakeover, int skies) {
        SkyScore score = new SkyRun(trackers, hasTakeover, Sort.OPEN).play(1, skies, THREADS);

        assertThat(score.liveTwice()).isEmpty();
        assertThat(score.liveShare()).as("%s", score).isGreaterThan(0.97);
        assertThat(score.strayLiveShare()).as("%s", score).isLessThan(0.005);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_300_007, 1_300_020, 1_300_027})
    void noRadarTrackStaysLiveBesideAnAircraftWithATransponder(long seed) {
        SkyScore score = new SkyRun(1, false, Sort.MIXED).play(seed);

        assertThat(score.liveTwice()).isEmpty();
        assertThat(score.liveShare()).as("%s", score).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_300_018, 1_300_028, 1_300_055, 1_300_068})
    void norDoesOneThatGoesUnfedOnAnUntriedCourse(long seed) {
        assertThat(new SkyRun(1, false, Sort.OPEN).play(seed).liveTwice()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2_100_029, 2_100_102, 2_100_176})
    void norOneThatHasLostItsAircraftAndFindsClutter(long seed) {
        assertThat(new SkyRun(1, false, Sort.OPEN).play(seed).liveTwice()).isEmpty();
    }

    @ParameterizedTest(name = "{2}")
    @CsvSource({
        "MIXED,1,a spent run finds clutter",
        "MIXED,317,a spent run finds clutter",
        "MIXED,234,a false plot stalls a flight",
        "VARIED,267,one fix has no velocity",
        "VARIED,305,a track takes its height from clutter",
        "VARIED,310,a named track takes its height from clutter"
    })
    void norOneThatRestsOnASingleReport(Sort sort, long seed, String how) {
        assertThat(new SkyRun(1, false, sort).play(seed).liveTwice()).as(how).isEmpty();
    }

    @ParameterizedTest(name = "{0} trackers, takeover: {1}")
    @CsvSource({"1,false,6", "6,true,3"})
    void aircraftAreLiveOnceWhateverTheirSensorsState(int trackers, boolean hasTakeover, int skies) {
        SkyScore score = new SkyRun(trackers, hasTakeover, Sort.VARIED).play(1, skies, THREADS);

        assertThat(score.liveTwice()).isEmpty();
        assertThat(score.liveShare()).as("%s", score).isGreaterThan(0.97);
    }

    @KnownBug("stray-flight-lives-on-clutter")
    @ParameterizedTest
    @ValueSource(longs = {913_008, 1_300_009})
    void norOneInAnOpenSkyThatOtherPlotsHaveLedOff(long seed) {
        norOneThatHasLostItsAircraftAndFindsClutter(seed);
    }

    @KnownBug("stray-flight-lives-on-clutter")
    @Test
    void norOneThatOtherPlotsHaveLedMilesOff() {
        assertThat(LongStream.concat(LongStream.of(2_100_104, 2_100_023), LongStream.range(2_100_200, 2_100_400)))
                .allMatch(seed ->
                        new SkyRun(1, false, Sort.MIXED).play(seed).liveTwice().isEmpty());
    }

    @KnownBug("aircraft-over-a-coast-seldom-live")
    @Test
    void theyAreLiveAsLongOverACoastAsOverOpenSea() {
        assertThat(new SkyRun(1, false, Sort.COAST).play(700_001, 2, THREADS).liveShare())
                .isGreaterThan(0.97);
    }

    @Test
    void theClutterOfTheSeaRadarsDoesNotHideTheirRuns() {
        assertThat(new SkyRun(1, false, Sort.COAST).play(700_005).liveShare()).isGreaterThan(0.91);
    }

    @Test
    void shipsBelowTakeNeitherTheirPlotsNorTheirTracks() {
        SkyScore score = new SkyRun(1, false, Sort.COAST).play(1, 2, THREADS);

        assertThat(score.liveTwice()).isEmpty();
        assertThat(score.liveShare()).as("%s", score).isGreaterThan(0.9);
    }
}
