package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.clustersim.Story.Actor;
import harborwatch.model.Cells;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Names;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.services.Json;
import harborwatch.services.zones.OrderJson;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every {@link Story} at once, with real workers and trackers. It takes {@code -Dseed} and {@code -Dseeds}; seed 0 has no faults. */
final class PlantedEventsTest {
    private static final long FIRST_SEED = Long.getLong("seed", 0);
    private static final long SEEDS = Long.getLong("seeds", 9);
    private static final double METRES_PER_DEGREE = 111_000;

    /** {@code isTracked} unless the tracker showed more objects than the story has. */
    private record Outcome(boolean isRight, boolean isTracked, String account) {}

    @Test
    void eachEventHasOneAlertAndNoNearMissHasAnyUnderSeededFaults() {
        List<Outcome> outcomes = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> new Run(seed).outcomes())
                .toList();

        assertThat(outcomes.stream().filter(outcome -> !outcome.isRight)).isEmpty();
        assertThat(outcomes.stream().filter(outcome -> !outcome.isTracked))
                .hasSizeLessThanOrEqualTo(outcomes.size() / 100);
    }

    private static final class Run {
        private final long seed;
        private final SimulatedCluster cluster;
        private final SplittableRandom noise;
        private final SetMultimap<Story, Long> shown = HashMultimap.create();
        private long lastSeq;

        Run(long seed) {
            this.seed = seed;
            // One that is no multiple of three begins at the level that zones need.
            cluster = new SimulatedCluster(3 * seed + 1, 3, 4, 30);
            noise = new SplittableRandom(seed);
        }

        Stream<Outcome> outcomes() {
            cluster.rules = new Edition(
                    new Rulebook(
                            IntStream.range(0, Story.ALL.size())
                                    .mapToObj(Run::zoneOf)
                                    .toList(),
                            Names.NONE),
                    1);
            cluster.sensors.stop();
            cluster.hosts.forEach(Host::start);
            cluster.scheduler.runFor(5_000);
            if (seed != 0) {
                cluster.scheduler.after(1_000L * (Story.LENGTH_S - 10), Faults.withRightClocks(cluster)::endAll);
            }
            for (int second = 0; second <= Story.LENGTH_S; second += 2) {
                send(second);
                cluster.scheduler.runFor(2_000);
                noteShown(cluster.record.tracks.rows());
            }
            cluster.record.alerts.checkAllHaveArrived();
            return Story.ALL.stream()
                    .map(story -> new Outcome(
                            story.expected()
                                    .equals(alertsOf(story)
                                            .filter(alert -> alert.into() == 0)
                                            .map(alert -> alert.on().label()
                                                    + (alert.isActive() ? "+" : "")
                                                    + (alert.isLost() ? " (lost)" : ""))
                                            .sorted()
                                            .collect(Collectors.joining(" "))),
                            shown.get(story).size() <= story.actors().length,
                            "seed %d, %s: %s"
                                    .formatted(
                                            seed,
                                            story.name(),
                                            alertsOf(story).map(Run::describe).toList())));
        }

        private void noteShown(TrackRows rows) {
            for (int row = 0; row < rows.size(); row++) {
                Set<Long> ofStory =
                        shown.get(Story.ALL.get((int) (2 * ((Degrees.fromE7(rows.lonE7(row)) + 180.25) % 360))));
                if (rows.status(row) == Status.LIVE) {
                    ofStory.add(rows.id(row));
                } else if (rows.status(row) == Status.MERGED) {
                    ofStory.remove(rows.id(row));
                }
            }
        }

        private Stream<Alert> alertsOf(Story story) {
            return cluster.record.alerts.newest.values().stream()
                    .filter(alert -> story.name().equals(alert.zone()));
        }

        private static String describe(Alert alert) {
            return "%s of %x and %x from %d to %d s, active %b, lost %b"
                    .formatted(
                            alert.on(),
                            alert.track(),
                            alert.otherTrack(),
                            (alert.raisedMs() - Scheduler.START_MS) / 1_000 - 5,
                            (alert.origin().timeMs() - Scheduler.START_MS) / 1_000 - 5,
                            alert.isActive(),
                            alert.isLost());
        }

        private void send(int second) {
            var batch = new Observations();
            for (int number = 0; number < Story.ALL.size(); number++) {
                Actor[] actors = Story.ALL.get(number).actors();
                for (int role = 0; role < actors.length; role++) {
                    Actor actor = actors[role];
                    if (actor.heard().test(second)) {
                        addFix(batch, number, role, second);
                    }
                    if (actor.hasEcho()) {
                        int row = add(batch, "radar", number, actor.at(second, 1), actor.at(second, 2), 15);
                        batch.scan[row] = second / 2;
                    }
                }
            }
            Arrays.stream(Cells.leavesOf(batch)).forEach(cluster.sensors.leaves::add);
            cluster.sensors.send(batch);
        }

        private void addFix(Observations batch, int number, int role, int second) {
            Actor actor = Story.ALL.get(number).actors()[role];
            double liesByM = second < actor.liesFromS() ? 0 : 3_000;
            int row = add(batch, "receiver", number, actor.at(second, 1), actor.at(second, 2) + liesByM, 5);
            double east = actor.at(second + 1, 1) - actor.at(second, 1);
            double north = actor.at(second + 1, 2) - actor.at(second, 2);
            batch.speedMps[row] = (float) Math.hypot(east, north);
            batch.courseDeg[row] = (float) (Degrees.course(east, north) + 360) % 360;
            boolean flies = !Float.isNaN(actor.altM());
            batch.identity[row] = flies
                    ? Identity.icao(0x400000 + 10 * number + role)
                    : Identity.mmsi(240_000_000 + 10 * number + role);
            batch.kind[row] = (flies ? Kind.AIRCRAFT : Kind.VESSEL).code();
            batch.altM[row] = actor.altM();
        }

        private int add(Observations batch, String sensor, int number, double eastM, double northM, float errM) {
            int row = batch.add(
                    sensor + "-" + number,
                    ++lastSeq,
                    cluster.scheduler.nowMs(),
                    Degrees.toE7(noise.nextGaussian(northM, errM) / METRES_PER_DEGREE),
                    Degrees.toE7(lon(number, noise.nextGaussian(eastM, errM))));
            batch.errM[row] = errM;
            return row;
        }

        private static Zone zoneOf(int number) {
            Story story = Story.ALL.get(number);
            String geometry = story.outline() == Story.Outline.LINE
                    ? "'LineString','coordinates':[[%s,-%s],[%1$s,%2$s]]"
                            .formatted(lon(number, 0), 1_000 / METRES_PER_DEGREE)
                    : "'Polygon','coordinates':[[[%1$s,-%3$s],[%2$s,-%3$s],[%2$s,%3$s],[%1$s,%3$s],[%1$s,-%3$s]]]"
                            .formatted(lon(number, -300), lon(number, 300), 300 / METRES_PER_DEGREE);
            String json = "{'type':'Feature','geometry':{'type':%s},'properties':{%s}}"
                    .formatted(geometry, story.properties());
            return OrderJson.zone(story.name(), Json.MAPPER.readTree(json.replace('\'', '"')));
        }

        /** The stories lie along the equator, which is an edge of cells, and the first on the antimeridian. */
        private static double lon(int number, double eastM) {
            return Math.IEEEremainder(180 + number / 2.0 + eastM / METRES_PER_DEGREE, 360);
        }
    }
}
