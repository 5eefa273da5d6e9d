package harborwatch.tracking;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Nine objects that circle round the corner of four trackers' cells, under a random mix of sensors: slow or fast,
 * sharp or noisy, with or without each optional field. A live track shows the object that gave most of its last reports.
 */
final class SensorMix {
    private static final int OBJECTS = 9;
    private static final int SECONDS = 120;
    private static final int WARM_UP_S = 60;
    private static final int LAST_REPORTS = 9;
    private static final Fleet[] FLEETS = {
        new Fleet(Kind.VESSEL, 800, 0, 1, 0),
        new Fleet(Kind.VESSEL, 800, 9, 3_000, 0),
        new Fleet(Kind.VESSEL, 800, 25, 500, 0),
        new Fleet(Kind.DRONE, 800, 18, 400, 120),
        new Fleet(Kind.AIRCRAFT, 6_000, 230, 15_000, 9_000)
    };

    final Desk desk = new Desk(0, 0, 4, (latE7, lonE7) -> (latE7 < 0 ? 0 : 2) + (lonE7 < 0 ? 0 : 1));
    final Map<Long, List<Integer>> sourcesByTrack = new HashMap<>();
    int longestDoubleS;
    double shownShare;

    private final Random random;
    private final Fleet fleet;
    private final List<Source> sensors;
    private final PriorityQueue<Sighting> unsent = new PriorityQueue<>(Comparator.comparingDouble(Sighting::sendS));
    private final Map<Long, Integer> sourceBySeq = new HashMap<>();
    private final int[] doubledS = new int[OBJECTS];

    private record Fleet(Kind kind, double spacingM, double speedMps, double radiusM, float altM) {}

    private record Source(
            String name,
            double periodS,
            double errorM,
            double lateShare,
            boolean scan,
            boolean err,
            boolean kind,
            boolean identity,
            boolean motion) {}

    private record Sighting(Source sensor, int object, int scan, double timeS, double sendS) {}

    SensorMix(long seed) {
        random = new Random(new Random(seed).nextLong());
        fleet = FLEETS[random.nextInt(FLEETS.length)];
        sensors =
                IntStream.range(0, random.nextInt(1, 5)).mapToObj(this::sensor).toList();
        sensors.forEach(this::schedule);
        desk.onlooker = this::noteLineage;
    }

    SensorMix play() {
        IntStream.range(0, SECONDS).forEach(this::playSecond);
        return this;
    }

    void playSecond(int second) {
        for (int quarter = 0; quarter < 4; quarter++) {
            while (!unsent.isEmpty() && unsent.element().sendS() <= second + quarter / 4.0) {
                send(unsent.remove());
            }
            desk.step();
        }
        int[] tracks = new int[OBJECTS];
        desk.liveRows().forEach(row -> tracks[objectOf(row)]++);
        for (int object = 0; object < OBJECTS; object++) {
            doubledS[object] = tracks[object] > 1 ? doubledS[object] + 1 : 0;
            longestDoubleS = Math.max(longestDoubleS, doubledS[object]);
            shownShare += second >= WARM_UP_S && tracks[object] > 0 ? 1.0 / OBJECTS / (SECONDS - WARM_UP_S) : 0;
        }
    }

    /** A track that has just given up its id has no lineage under its new one, and counts for the nearest object. */
    private int objectOf(int row) {
        List<Integer> sources = sourcesByTrack.get(desk.picture.rows().id(row));
        if (sources == null) {
            double timeS = (desk.picture.rows().time(row) - Desk.START_MS) * 1e-3;
            return Collections.min(
                    IntStream.range(0, OBJECTS).boxed().toList(),
                    Comparator.comparingDouble(object -> desk.missM(row, eastM(object, timeS), northM(object, timeS))));
        }
        return Collections.max(sources, Comparator.comparingInt(source -> Collections.frequency(sources, source)));
    }

    @Override
    public String toString() {
        return fleet + " under " + sensors;
    }

    private Source sensor(int number) {
        return new Source(
                "s" + number,
                oneOf(0.5, 1, 1, 2, 2.5, 4, 10),
                oneOf(3, 10, 10, 25, 50, 100),
                oneOf(0, 0, 0, 0.3),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextInt(3) == 0,
                random.nextInt(3) == 0,
                random.nextInt(4) == 0);
    }

    private double oneOf(double... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private void schedule(Source sensor) {
        double phaseS = random.nextDouble(sensor.periodS());
        double stepS = random.nextBoolean() ? sensor.periodS() / OBJECTS : 0;
        for (int scan = 0; scan * sensor.periodS() < SECONDS; scan++) {
            for (int object = 0; object < OBJECTS; object++) {
                double timeS = phaseS + scan * sensor.periodS() + object * stepS;
                double delayS = random.nextDouble() < sensor.lateShare() ? random.nextDouble(1, 25) : 0;
                if (random.nextDouble() < 0.95) {
                    unsent.add(new Sighting(sensor, object, scan, timeS, timeS + delayS));
                }
            }
        }
    }

    double eastM(int object, double timeS) {
        return (object % 3 - 1) * fleet.spacingM() + fleet.radiusM() * Math.sin(angle(timeS)) - 20 * fleet.speedMps();
    }

    double northM(int object, double timeS) {
        return (Math.floorDiv(object, 3) - 1) * fleet.spacingM() + fleet.radiusM() * (Math.cos(angle(timeS)) - 1);
    }

    private double angle(double timeS) {
        return fleet.speedMps() * timeS / fleet.radiusM();
    }

    private void send(Sighting sighting) {
        Source sensor = sighting.sensor();
        int object = sighting.object();
        Observations batch = desk.report(
                sensor.name(),
                eastM(object, sighting.timeS()) + sensor.errorM() * random.nextGaussian(),
                northM(object, sighting.timeS()) + sensor.errorM() * random.nextGaussian());
        int row = batch.size() - 1;
        sourceBySeq.put(batch.seq[row], object);
        batch.time[row] = Desk.START_MS + (long) (1000 * sighting.timeS());
        if (sensor.scan()) {
            batch.scan[row] = sighting.scan();
        }
        if (sensor.err()) {
            batch.errM[row] = (float) sensor.errorM();
        }
        if (sensor.kind()) {
            batch.kind[row] = fleet.kind().code();
            batch.altM[row] = fleet.altM();
        }
        if (sensor.identity()) {
            batch.identity[row] = fleet.kind() == Kind.AIRCRAFT ? Identity.icao(object + 1) : Identity.mmsi(object + 1);
        }
        if (sensor.motion()) {
            batch.speedMps[row] = (float) fleet.speedMps();
            batch.courseDeg[row] = (float) ((90 + Math.toDegrees(angle(sighting.timeS()))) % 360);
        }
    }

    private void noteLineage(Step step) {
        TrackRows rows = step.changes();
        for (int entry = 0; entry < step.lineage().size(); entry++) {
            List<Integer> sources =
                    sourcesByTrack.computeIfAbsent(rows.id(step.lineage().trackRow(entry)), _ -> new ArrayList<>());
            sources.add(sourceBySeq.get(step.lineage().seq(entry)));
            if (sources.size() > LAST_REPORTS) {
                sources.removeFirst();
            }
        }
    }
}
