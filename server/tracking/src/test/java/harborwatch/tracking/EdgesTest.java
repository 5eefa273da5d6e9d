package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.tracking.geometry.Earth;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two trackers, whose edge is the antimeridian. */
class EdgesTest {
    private final Desk desk = new Desk(600_000_000, 1_800_000_000, 2, (_, lonE7) -> lonE7 > 0 ? 0 : 1);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(doubles = {3, 15, 300})
    void anObjectKeepsItsIdAcrossTheEdge(double speedMps) {
        desk.play(0, 80, second -> desk.report("radar", speedMps * (second - 40) + noise(), noise()));

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.tracksHandedOff).isEqualTo(1);
        assertThat(desk.hides).isZero();
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 8, 20})
    void soDoesAShipThatLongLayClearOfItAndThenSetsOff(double speedMps) {
        desk.play(0, 320, second -> {
            double goneS = Math.max(0, second - 90);
            double gatheringS = Math.min(goneS, speedMps / 2);
            desk.report("radar", -240 + gatheringS * gatheringS + speedMps * (goneS - gatheringS) + noise(), noise());
        });

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.tracksHandedOff).isEqualTo(1);
        desk.assertAllApplied();
    }

    @ParameterizedTest(name = "with no ghosts until {0} s, and again until {1} s; turning: {2}")
    @CsvSource({"22,48,false", "22,48,true", "48,48,false", "22,60,false", "70,70,false"})
    void andOneWhoseFixesTwiceMissItsGhost(int firstUntilS, int secondUntilS, boolean turns) {
        // Its fix at 20 s falls in a corner of the other shard's cell, which it enters at 43 s.
        var moving = new Desk(0, 0, 2, (_, lonE7) -> lonE7 > 34_500 || Math.abs(lonE7 - 16_180) < 500 ? 1 : 0);
        moving.play(0, 100, second -> {
            moving.ghostsArrive = second < 18 || (second >= firstUntilS && second < 42) || second >= secondUntilS;
            if (second == 20 || second == 44) {
                moving.failOver(0);
            }
            int northS = turns ? Math.max(0, second - 43) : 0;
            if (second % 2 == 0) {
                moving.fix("ais", "mmsi:240000001", 9 * (second - northS), 9 * northS, 9, northS > 0 ? 0 : 90);
            }
        });

        assertThat(moving.liveRows()).map(moving.picture.rows()::id).containsExactly(1L);
        assertThat(moving.unconfirmedRows()).isEmpty();
        moving.assertAllApplied();
    }

    @Test
    void onlyTheRowWithWhichATrackArrivesIsMarkedAsHandedOver() {
        var marked = new HashSet<Long>();
        desk.play(0, 80, second -> {
            desk.report("radar", 15.0 * (second - 40), 0);
            TrackRows rows = desk.picture.rows();
            desk.liveRows().stream()
                    .filter(row -> (rows.flags(row) & TrackRows.FLAG_HANDED_OVER) != 0)
                    .forEach(row -> marked.add(rows.time(row)));
        });

        assertThat(marked).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 41})
    void theRowAtWhichATrailIsDueItsNextPointIsMarkedAfterAHandoff(int crossesAt) {
        var shown = new TreeMap<Long, Integer>();
        desk.play(0, 80, second -> {
            desk.report("radar", 30.0 * (second - crossesAt), 0);
            TrackRows rows = desk.picture.rows();
            desk.liveRows().forEach(row -> shown.merge(rows.time(row), rows.flags(row), (one, other) -> one | other));
        });
        long handedOverMs = marked(shown, TrackRows.FLAG_HANDED_OVER).getFirst();
        // So fast that every second report is a point.
        long pointMs = handedOverMs - (handedOverMs - shown.firstKey()) % 2_000;

        assertThat(desk.tracksHandedOff).isEqualTo(1);
        assertThat(handedOverMs - pointMs).isEqualTo(crossesAt % 2 * 1_000L);
        assertThat(marked(shown, TrackRows.FLAG_RESUMES_TRAIL))
                .isEqualTo(pointMs == handedOverMs ? List.of() : List.of(shown.ceilingKey(pointMs + 2_000)));
    }

    /** Her points are 13 s apart, so one of these crosses just after one. */
    @ParameterizedTest
    @ValueSource(ints = {20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32})
    void aSlowShipsTrailIsLeftToHistoryAfterAHandoff(int crossesAt) {
        desk.play(0, 200, second -> {
            desk.report("radar", 2.0 * (second - crossesAt), 0);
            TrackRows rows = desk.picture.rows();
            assertThat(desk.liveRows()).allMatch(row -> (rows.flags(row) & TrackRows.FLAG_RESUMES_TRAIL) == 0);
        });

        assertThat(desk.tracksHandedOff).isEqualTo(1);
    }

    private static List<Long> marked(Map<Long, Integer> flagsByTime, int flag) {
        return flagsByTime.keySet().stream()
                .filter(time -> (flagsByTime.getOrDefault(time, 0) & flag) != 0)
                .toList();
    }

    @Test
    void anObjectBornOnTheEdgeIsShownOnceAndStaysWithOneOwner() {
        desk.play(0, 120, _ -> {
            desk.report("west", -5, noise());
            desk.report("east", 5, noise());
            assertThat(desk.liveRows().size()).isLessThanOrEqualTo(1);
        });

        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.tracksHandedOff).isLessThanOrEqualTo(1);
        desk.assertAllApplied();
    }

    @Test
    void tracksThatGrewUpUnawareOfEachOtherAreMerged() {
        IntConsumer traffic = _ -> {
            desk.report("west", -5, noise());
            desk.report("east", 5, noise());
        };
        desk.ghostsArrive = false;
        desk.play(0, 30, traffic);
        assertThat(desk.liveRows()).hasSize(2);

        desk.ghostsArrive = true;
        desk.play(0, 5, traffic);

        assertThat(desk.picture.rows().size()).isEqualTo(1);
        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    void aLateReportFindsItsTrackFromACellThatItHasLeft() {
        desk.play(0, 50, second -> desk.report("radar", 200 * (second - 30), 0));

        Observations late = desk.report("other", -1_000, 0);
        late.time[0] -= 25_000;
        long version = desk.picture.rows().version(desk.liveRows().getFirst());
        desk.assertAllApplied();

        assertThat(desk.picture.rows().version(desk.liveRows().getFirst())).isEqualTo(version + 1);
    }

    @Test
    void aWildFixInAnotherTrackersCellIsNotShown() {
        desk.play(0, 120, second -> {
            if (second % 10 == 0) {
                desk.fix("ais", "mmsi:240000123", second == 50 ? 2_000 : -2_000, 5 * second, 5, 0);
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void twoWildFixesAMinuteApartAreNotShown() {
        desk.play(0, 130, second -> {
            desk.report("radar", -2_000, 10 * second);
            desk.report("radar", 4_000, 10 * second);
            if (second == 50 || second == 110) {
                desk.fix("ais", "mmsi:240000123", second == 50 ? 2_000 : 2_400, 10 * second, 10, 0);
            } else if (second % 10 == 0) {
                desk.fix("ais", "mmsi:240000123", -2_000, 10 * second, 10, 0);
            }
        });

        assertThat(desk.everLive).hasSize(2);
    }

    @Test
    void anAircraftKeepsItsIdOverThePole() {
        var polar = new Desk(Earth.POLE_E7, 0, 2, (_, lonE7) -> lonE7 > 0 ? 0 : 1);

        polar.play(0, 80, second -> polar.report("radar", 200 * (second - 40) + noise(), 30 + noise()));

        assertThat(polar.everLive).hasSize(1);
        assertThat(polar.missM(polar.liveRows().getFirst(), 7_800, 30)).isLessThan(60);
    }

    private double noise() {
        return 5 * random.nextGaussian();
    }
}
