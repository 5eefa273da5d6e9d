package harborwatch.tracking;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A few craft that a test steers, under a radar that turns in 2 s. */
final class Encounter {
    final Desk desk = new Desk();
    private final Random random;
    private final List<Craft> afloat = new ArrayList<>();
    private int second;

    Encounter(int seed) {
        random = new Random(7919L * seed);
    }

    Craft launch(double eastM, double northM, double eastMps, double northMps) {
        var craft = new Craft();
        craft.eastM = eastM;
        craft.northM = northM;
        craft.eastMps = eastMps;
        craft.northMps = northMps;
        afloat.add(craft);
        return craft;
    }

    void play(int seconds) {
        var _ = secondsWith(seconds, () -> false);
    }

    /** Plays on, and counts the seconds at whose end something is so. */
    int secondsWith(int seconds, BooleanSupplier isSo) {
        int count = 0;
        for (int end = second + seconds; second < end; second++) {
            desk.play(0, 1, _ -> afloat.forEach(Craft::advance));
            count += isSo.getAsBoolean() ? 1 : 0;
        }
        return count;
    }

    private record Place(double eastM, double northM, double eastMps, double northMps) {}

    final class Craft {
        boolean givesEcho = true;
        private double eastM;
        private double northM;
        private double eastMps;
        private double northMps;
        private double eastMps2;
        private double northMps2;
        private int steersUntilS;
        private String identity = "";
        private int intervalS;
        private int lateS;
        private final List<Place> wake = new ArrayList<>();
        private Kind kind = Kind.VESSEL;
        private float altM = Float.NaN;

        Craft sending(String name, int everyS) {
            identity = name;
            intervalS = everyS;
            return this;
        }

        /** Its fixes are so old, though dated now. */
        Craft lateBy(int seconds) {
            lateS = seconds;
            return this;
        }

        Craft withNoEcho() {
            givesEcho = false;
            return this;
        }

        Craft flying(Kind as, float heightM) {
            kind = as;
            altM = heightM;
            return this;
        }

        void steer(double toEastMps, double toNorthMps, int withinS) {
            eastMps2 = (toEastMps - eastMps) / withinS;
            northMps2 = (toNorthMps - northMps) / withinS;
            steersUntilS = second + withinS;
        }

        /** True if a track near it is on the screen under its identity, or under none if it sends none. */
        boolean isShown() {
            return hasTrack(_ -> true);
        }

        boolean isShownAtRest() {
            TrackRows rows = desk.picture.rows();
            return hasTrack(row -> Math.hypot(rows.eastMps(row), rows.northMps(row)) < 1);
        }

        private boolean hasTrack(IntPredicate isRight) {
            TrackRows rows = desk.picture.rows();
            long key = identity.isEmpty() ? Identity.NONE : Identity.keyOf(identity);
            return IntStream.range(0, rows.size())
                    .filter(row -> rows.isOnScreen(row) && rows.identity(row) == key)
                    .filter(row -> desk.missM(row, eastM, northM) < 100)
                    .anyMatch(isRight);
        }

        private void advance() {
            eastMps += second < steersUntilS ? eastMps2 : 0;
            northMps += second < steersUntilS ? northMps2 : 0;
            eastM += eastMps;
            northM += northMps;
            wake.add(new Place(eastM, northM, eastMps, northMps));
            if (givesEcho && second % 2 == 0) {
                Observations batch = report("radar", wake.getLast(), 15, 15);
                batch.scan[batch.size() - 1] = second / 2;
            }
            if (intervalS > 0 && second % intervalS == 0 && wake.size() > lateS) {
                Place said = wake.get(wake.size() - 1 - lateS);
                Observations batch = report("receiver of " + kind, said, 2, 10);
                int row = batch.size() - 1;
                batch.setIdentity(row, identity);
                batch.kind[row] = kind.code();
                batch.altM[row] = altM;
                batch.speedMps[row] = (float) Math.hypot(said.eastMps, said.northMps);
                batch.courseDeg[row] = (float) (Math.toDegrees(Math.atan2(said.eastMps, said.northMps)) + 360) % 360;
            }
        }

        private Observations report(String sensor, Place at, double noiseM, float statedM) {
            Observations batch = desk.report(
                    sensor, at.eastM + noiseM * random.nextGaussian(), at.northM + noiseM * random.nextGaussian());
            desk.stateError(statedM);
            return batch;
        }
    }
}
