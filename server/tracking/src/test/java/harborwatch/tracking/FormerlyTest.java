package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is still said of a ship that has gone dark, or has been lost and found again. */
class FormerlyTest {
    private static final String NAME = "mmsi:240000001";

    private final Desk desk = new Desk();
    private final SplittableRandom noise = new SplittableRandom(1);

    @ParameterizedTest(name = "{0} m/s, unseen for {1} s, new worker: {2}")
    @CsvSource({"6,45,false", "6,120,true", "11,60,true", "2,200,false"})
    void aDarkShipComesOutOfAShadowWithHerNameOrItsTrace(float speedMps, int shadowS, boolean failsOver) {
        desk.play(0, 260 + shadowS, second -> {
            plot(second, 0, 9_000);
            if (second < 200 || second >= 200 + shadowS) {
                plot(second, speedMps * second, 0);
            }
            if (second < 60 && second % 10 == 0) {
                desk.fix("ais", NAME, speedMps * second, 0, speedMps, 90);
            }
            if (failsOver && (second == 235 || second == 240 + shadowS)) {
                desk.failOver(0);
            }
        });

        TrackRows rows = desk.picture.rows();
        int row = rowNear(speedMps * (259 + shadowS), 0);
        assertThat(rows.identity(row) == Identity.keyOf(NAME) ? NAME : rows.formerly(row))
                .isEqualTo(NAME);
    }

    @Test
    void theTraceGoesOnceSheIsHeardElsewhere() {
        IntConsumer traffic = second -> {
            plot(second, 0, 9_000);
            if (second < 200 || second >= 300) {
                plot(second, 6 * second, 0);
            }
            if (second % 10 == 0 && (second < 60 || second >= 340)) {
                desk.fix("ais", NAME, 6 * second, second < 60 ? 0 : -700, 6, 90);
            }
        };
        desk.play(0, 330, traffic);
        assertThat(desk.picture.rows().formerly(rowNear(6 * 329, 0))).isEqualTo(NAME);

        desk.play(330, 400, traffic);

        assertThat(desk.picture.rows().formerly(rowNear(6 * 399, 0))).isNull();
    }

    @ParameterizedTest
    @CsvSource({"0,180,false", "5,180,false", "5,400,true"})
    void afterAnOutageShipsThatMayHaveChangedPlacesEachNameTheirOwnIdsAndOthersKeepThem(
            double speedMps, double apartM, boolean keepsIds) {
        IntConsumer traffic = second -> {
            for (int ship = 0; ship < 4; ship++) {
                plot(second, speedMps * second, apartM * ship);
            }
        };
        desk.play(0, 60, traffic);
        var before = new HashMap<Integer, String>();
        for (int ship = 0; ship < 4; ship++) {
            before.put(ship, TrackRows.idText(desk.picture.rows().id(rowNear(speedMps * 59, apartM * ship))));
        }
        desk.failOver(100_000);

        desk.play(160, 190, traffic);
        TrackRows rows = desk.picture.rows();
        before.forEach((ship, id) -> {
            int row = rowNear(speedMps * 189, apartM * ship);
            assertThat(keepsIds ? TrackRows.idText(rows.id(row)) : rows.formerly(row))
                    .isEqualTo(id);
        });

        desk.play(190, 520, traffic);
        assertThat(desk.liveRows())
                .hasSize(4)
                .allMatch(row -> keepsIds == (desk.picture.rows().formerly(row) == null));
    }

    /** An officer's note stays on the old id, so the console finds it only while the ship has that id or names it. */
    @Test
    void sevenMinutesAfterAnOutageAShipAtAnchorStillLeadsToItsOldId() {
        assertAShipAtAnchorLeadsToItsFirstIdAfter(1);
    }

    @Test
    void soItDoesAfterASecondOutage() {
        assertAShipAtAnchorLeadsToItsFirstIdAfter(2);
    }

    private void assertAShipAtAnchorLeadsToItsFirstIdAfter(int outages) {
        IntConsumer traffic = second -> {
            for (int ship = 0; ship < 4; ship++) {
                plot(second, 0, 180 * ship);
            }
        };
        // As history has it, by each track's last update.
        var formerly = new HashMap<String, String>();
        desk.onlooker = step -> IntStream.range(0, step.changes().size())
                .forEach(row -> formerly.put(
                        TrackRows.idText(step.changes().id(row)), step.changes().formerly(row)));
        desk.play(0, 60, traffic);
        String before = TrackRows.idText(desk.picture.rows().id(rowNear(0, 0)));

        for (int outage = 0; outage < outages; outage++) {
            desk.failOver(100_000);
            desk.play(160, 580, traffic);
        }

        TrackRows rows = desk.picture.rows();
        var ids = new ArrayList<String>();
        for (String id = TrackRows.idText(rows.id(rowNear(0, 0))); id != null; id = formerly.get(id)) {
            ids.add(id);
        }
        assertThat(ids).hasSize(1 + outages).endsWith(before);
    }

    @Test
    @KnownBug("dead-receiver-can-pass-for-working")
    void rulesAreToldOnlyOfTheReceiversThatHeardHer() {
        desk.play(0, 10, _ -> {
            desk.fix("hers", NAME, 0, 0, 0, 0);
            for (int other = 0; other < 500; other++) {
                desk.fix("ais-" + other, "mmsi:240000002", 20_000, 0, 0, 0);
            }
        });

        long id = desk.picture.rows().id(rowNear(0, 0));
        assertThat(desk.trackers.getFirst().fleet().receiversOf(id)).containsExactly("hers");
    }

    @Test
    void boatsThatHaveTurnedInAnOutageEachNameTheirOwn() {
        desk.play(
                0,
                60,
                second -> IntStream.range(0, 3).forEach(boat -> plot(second, (4 + 2 * boat) * second, 250 * boat)));
        List<Long> before = IntStream.range(0, 3)
                .mapToObj(boat -> desk.picture.rows().id(rowNear((4 + 2 * boat) * 59, 250 * boat)))
                .toList();
        desk.failOver(60_000);

        desk.play(
                120,
                200,
                second -> IntStream.range(0, 3)
                        .forEach(boat ->
                                plot(second, (4 + 2 * boat) * 70, 250 * boat - (4 + 2 * boat) * (second - 70))));

        for (int boat = 0; boat < 3; boat++) {
            int row = rowNear((4 + 2 * boat) * 70, 250 * boat - (4 + 2 * boat) * 129);
            assertThat(desk.picture.rows().formerly(row)).isEqualTo(TrackRows.idText(before.get(boat)));
        }
    }

    @ParameterizedTest(name = "{0} at {1} m/s, then {2} m/s towards {3}")
    @CsvSource({
        "AT_ANCHOR,0,6,180,UNKNOWN,-1",
        "MOORED,0,3,10,UNKNOWN,-1",
        "AT_ANCHOR,0,0,0,AT_ANCHOR,10",
        "FISHING,4,4,10,FISHING,10",
        "FISHING,4,4,100,FISHING,-1"
    })
    void aDarkShipKeepsWhatSheSaidUntilHerMotionDisprovesIt(
            NavStatus said, float firstMps, double laterMps, double laterDeg, NavStatus kept, int headingDeg) {
        desk.play(0, 400, second -> {
            double firstM = firstMps * Math.min(second, 100);
            double laterS = Math.max(0, second - 100);
            double laterM = laterMps * (firstMps > 0 ? laterS : laterS * laterS / (laterS + 60));
            double eastM = firstM * Math.sin(Math.toRadians(10)) + laterM * Math.sin(Math.toRadians(laterDeg));
            double northM = firstM * Math.cos(Math.toRadians(10)) + laterM * Math.cos(Math.toRadians(laterDeg));
            plot(second, eastM, northM);
            if (second < 60 && second % 10 == 0) {
                Observations rows = desk.report("ais", eastM, northM);
                int row = rows.size() - 1;
                rows.setIdentity(row, NAME);
                rows.speedMps[row] = firstMps;
                rows.courseDeg[row] = 10;
                rows.condition[row] = Condition.withHeading(Condition.with(Condition.NONE, said), 10);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
        int row = desk.liveRows().getFirst();
        assertThat(desk.picture.rows().identity(row)).isEqualTo(Identity.keyOf(NAME));
        assertThat(Condition.navStatus(desk.picture.rows().condition(row))).isEqualTo(kept);
        assertThat(Condition.headingDeg(desk.picture.rows().condition(row))).isEqualTo(headingDeg);
    }

    private int rowNear(double eastM, double northM) {
        return desk.liveRows().stream()
                .filter(row -> desk.missM(row, eastM, northM) < 50)
                .findAny()
                .orElseThrow();
    }

    private void plot(int second, double eastM, double northM) {
        if (second % 2 == 0) {
            desk.report("radar", eastM + 5 * noise.nextGaussian(), northM + 5 * noise.nextGaussian());
            desk.stateError(6);
        }
    }
}
