package harborwatch.simulator.sky;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.simulator.sensor.Altimetry;
import java.util.random.RandomGenerator;

/**
 * What one aircraft's fixes say, in a varied sky.
 *
 * @param errorM from a good satellite fix's 3 m to the 200 m of multilateration
 * @param emergency signalled from halfway on
 */
record Squitter(
        float errorM,
        boolean statesError,
        Altimetry altimetry,
        boolean statesVelocity,
        boolean statesKind,
        boolean statesHeading,
        Emergency emergency) {
    private static final long SIGNAL_MS = Sky.DURATION_MS / 2;

    static Squitter draw(RandomGenerator random) {
        float errorM = Math.round(3 * Math.pow(200 / 3.0, random.nextDouble()));
        return new Squitter(
                errorM,
                errorM > 30 || random.nextInt(4) > 0,
                Altimetry.ofTransponder(random),
                random.nextInt(5) > 0,
                random.nextInt(5) > 0,
                random.nextBoolean(),
                random.nextInt(20) == 0 ? Emergency.ofSquawk(07500 + 0100 * random.nextInt(3)) : Emergency.NONE);
    }

    /** Makes a sound fix into what this aircraft sends. */
    void restate(Observations rows, int row, double heightM, RandomGenerator random) {
        altimetry.state(rows, row, altimetry.measure(heightM, random.nextGaussian()));
        long signalledMs = rows.time[row] - Sky.START_MS - SIGNAL_MS;
        Emergency signal = signalledMs < 0 ? Emergency.NONE : emergency;
        rows.condition[row] = Condition.of(signal, NavStatus.UNKNOWN, statesHeading ? rows.courseDeg[row] : Double.NaN);
        if (signal != Emergency.NONE && statesHeading) {
            rows.setSignalTime(row, rows.time[row] - signalledMs);
        }
        rows.errM[row] = statesError ? errorM : Float.NaN;
        rows.speedMps[row] = statesVelocity ? rows.speedMps[row] : Float.NaN;
        rows.courseDeg[row] = statesVelocity ? rows.courseDeg[row] : Float.NaN;
        rows.kind[row] = statesKind ? rows.kind[row] : Kind.UNKNOWN.code();
    }
}
