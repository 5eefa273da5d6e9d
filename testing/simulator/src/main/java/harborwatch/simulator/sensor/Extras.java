package harborwatch.simulator.sensor;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.random.RandomGenerator;

/** What one radar says of a plot besides its place. It says the same of clutter, so that none of it gives clutter away. */
public final class Extras {
    private static final double SPEED_ERROR_MPS = 0.3;
    private static final double ERROR_SHARE = 0.03;

    private final RandomGenerator random;
    private final Altimetry altimetry;
    private final boolean statesVelocity;
    private final boolean statesKind;
    private final boolean cutsTimes;

    public Extras(RandomGenerator random, double heightShare) {
        this.random = random;
        altimetry = random.nextDouble() < heightShare ? Altimetry.ofRadar(random) : Altimetry.NONE;
        statesVelocity = random.nextInt(8) == 0;
        statesKind = random.nextInt(8) == 0;
        cutsTimes = random.nextInt(8) == 0;
    }

    public void addTo(Observations rows, int row, Kind kind, double heightM, double speedMps, double courseDeg) {
        altimetry.state(rows, row, altimetry.measure(heightM, random.nextGaussian()));
        if (statesVelocity) {
            double errorMps = SPEED_ERROR_MPS + ERROR_SHARE * speedMps;
            double along = speedMps + errorMps * random.nextGaussian();
            double across = errorMps * random.nextGaussian();
            rows.speedMps[row] = Math.round(10 * Math.hypot(along, across)) / 10f;
            rows.courseDeg[row] =
                    Math.floorMod(Math.round(10 * (courseDeg + Math.toDegrees(Math.atan2(across, along)))), 3600) / 10f;
        }
        rows.kind[row] = statesKind ? kind.code() : rows.kind[row];
        rows.time[row] -= cutsTimes ? rows.time[row] % 1_000 : 0;
    }

    public void addToClutter(Observations rows, int row, boolean isAloft) {
        addTo(
                rows,
                row,
                isAloft ? Kind.AIRCRAFT : Kind.VESSEL,
                isAloft ? random.nextDouble(12_000) : 0,
                random.nextDouble(isAloft ? 280 : 8),
                random.nextDouble(360));
    }

    @Override
    public String toString() {
        return altimetry
                + (statesVelocity ? ", velocities" : "")
                + (statesKind ? ", kinds" : "")
                + (cutsTimes ? ", whole seconds" : "");
    }
}
