package harborwatch.alerts.patrol;

import static harborwatch.alerts.patrol.Lookout.at;
import static harborwatch.alerts.patrol.Lookout.circle;
import static harborwatch.alerts.patrol.Lookout.msAt;
import static harborwatch.alerts.patrol.Lookout.rule;
import static harborwatch.alerts.patrol.Lookout.zone;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.patrol.Lookout.Track;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Samples true flights past a circle and a line, at many rates and noises, with spells of doubt and takeovers. The alerts must be those
 * that the geometry gives.
 */
final class GeometryTest {
    private static final double RADIUS_M = 800;
    private static final double CEILING_M = 1_000;
    private static final double START_M = -4_000;

    /** Eastward, and in a straight line. The zones hold between two times. */
    private record Flight(double mps, double northM, double firstAltM, double climbMps, double fromS, double untilS) {
        double lengthS() {
            return -2 * START_M / mps;
        }

        /** With zones that are larger by some metres, in place, height and hours. */
        List<Cause> alerts(double slackM) {
            var causes = new ArrayList<Cause>();
            boolean wasInside = false;
            for (int eastM = (int) START_M; eastM < -START_M; eastM += 5) {
                double second = (eastM - START_M) / mps;
                if (second < fromS - slackM / mps || second > untilS + slackM / mps) {
                    continue;
                }
                boolean isLow = firstAltM + climbMps * second < CEILING_M + slackM;
                boolean isInside = isLow && Math.hypot(eastM, northM) < RADIUS_M + slackM / 4;
                if (isInside != wasInside) {
                    causes.add(isInside ? Cause.ENTER : Cause.EXIT);
                }
                wasInside = isInside;
                if (eastM == 0 && isLow && Math.abs(northM) < RADIUS_M + slackM) {
                    causes.add(Cause.CROSS);
                }
            }
            return causes.stream().sorted().toList();
        }
    }

    @Test
    void alertsFollowTheTrueWayHoweverItIsSampled() {
        var wrong = new ArrayList<String>();
        int expected = 0;
        for (int seed = 0; seed < 4_000; seed++) {
            var random = new SplittableRandom(seed);
            Flight flight = flight(random);
            List<Cause> truth = flight.alerts(0);
            // One that grazes an edge may go either way.
            if (truth.equals(flight.alerts(200)) && truth.equals(flight.alerts(-200))) {
                expected += truth.size();
                List<Cause> raised = fly(flight, random);
                if (!raised.equals(truth)) {
                    wrong.add("seed %d: %s for %s, %s".formatted(seed, raised, truth, flight));
                }
            }
        }
        assertThat(expected).isGreaterThan(2_000);
        assertThat(wrong.stream().limit(5)).as("of %d", wrong.size()).isEmpty();
    }

    private static Flight flight(SplittableRandom random) {
        double mps = random.nextDouble(10, 100);
        double lengthS = -2 * START_M / mps;
        double firstAltM = random.nextDouble(1.6 * CEILING_M);
        double boundS = random.nextDouble(lengthS);
        int hours = random.nextInt(3);
        return new Flight(
                mps,
                random.nextDouble(-1.3 * RADIUS_M, 1.3 * RADIUS_M),
                firstAltM,
                (random.nextDouble(1.6 * CEILING_M) - firstAltM) / lengthS,
                hours == 1 ? boundS : -1e5,
                hours == 2 ? boundS : 1e5);
    }

    private static List<Cause> fly(Flight flight, SplittableRandom random) {
        Schedule any = Schedule.ALWAYS;
        var hours =
                new Schedule(msAt(flight.fromS), msAt(flight.untilS), any.days(), any.from(), any.to(), any.clock());
        var line = new Shape(List.of(Figure.line(List.of(at(0, -RADIUS_M), at(0, RADIUS_M)))), 0, -1e6, CEILING_M, 2);
        var lookout = new Lookout();
        lookout.order(
                zone(circle(RADIUS_M, CEILING_M), rule(Cause.ENTER, hours, Map.of())),
                zone(circle(RADIUS_M, CEILING_M), rule(Cause.EXIT, hours, Map.of())),
                zone(line, rule(Cause.CROSS, hours, Map.of())));
        Track track = lookout.track();
        track.kind = Kind.AIRCRAFT;
        track.errM = (float) random.nextDouble(1, 8);
        double everyS = Math.pow(180, random.nextDouble());
        lookout.runUntil(flight.lengthS() + everyS, everyS, second -> {
            track.eastM = START_M + flight.mps * second + random.nextGaussian(0, track.errM);
            track.northM = flight.northM + random.nextGaussian(0, track.errM);
            track.altM = (float) (flight.firstAltM + flight.climbMps * second);
            track.flags ^= random.nextInt(8) == 0 ? TrackRows.FLAG_UNCONFIRMED : 0;
            track.flags = second > flight.lengthS() ? 0 : track.flags;
            if (random.nextInt(5) == 0) {
                lookout.takeOver();
            }
        });
        return lookout.raised.stream().sorted().toList();
    }
}
