package harborwatch.benchmarks.tracker;

import com.google.common.primitives.ImmutableDoubleArray;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Valid traffic that no real sea has, set by one choice for each of a dozen traits. */
final class AwkwardTraffic {
    static final int REPORTS_PER_SECOND = 5_000;

    private static final double METRES_PER_E7 = 0.0111;

    enum Trait {
        OBJECTS(1, 50, 2_000, 5_000, 50_000, 10_000_000),
        SPREAD_M(0, 30, 500, 3_000, 10_000, 300_000),
        SCATTER_M(0, 10, 100, 1_000, 10_000),
        SPEED_MPS(0, 8, 60, 250, 1_400),
        STATED_ERROR_M(Double.NaN, 2, 20, 200, 5_000),
        STATES_VELOCITY(0, 1),
        KIND(0, 1, 2, 3),
        IDENTITIES(0, 1, 100, 10_000_000),
        SENSORS(1, 5, 200, 20_000),
        LATENESS_MS(0, 3_000, 29_000),
        BURST_MS(40, 1_000, 2_400),
        LATITUDE(39, 80, 89.99);

        private final ImmutableDoubleArray values;

        Trait(double... values) {
            this.values = ImmutableDoubleArray.copyOf(values);
        }
    }

    private final int[] choices;

    private AwkwardTraffic(int[] choices) {
        this.choices = choices;
    }

    static AwkwardTraffic draw(RandomGenerator random) {
        return new AwkwardTraffic(Arrays.stream(Trait.values())
                .mapToInt(trait -> random.nextInt(trait.values.length()))
                .toArray());
    }

    /** From the digits that {@link #toString} begins with. */
    static AwkwardTraffic parse(String code) {
        return new AwkwardTraffic(code.chars().map(digit -> digit - '0').toArray());
    }

    /** The same, with two traits drawn again. */
    AwkwardTraffic vary(RandomGenerator random) {
        int[] varied = choices.clone();
        random.ints(2, 0, varied.length)
                .forEach(trait -> varied[trait] = random.nextInt(Trait.values()[trait].values.length()));
        return new AwkwardTraffic(varied);
    }

    /** Replaces the batch with the reports of one step. */
    void report(long elapsedMs, long stepMs, long nowMs, RandomGenerator random, Observations batch) {
        batch.clear();
        long burstMs = Math.max(stepMs, (long) get(Trait.BURST_MS));
        long first = elapsedMs * REPORTS_PER_SECOND / 1_000;
        long count = elapsedMs % burstMs < stepMs ? burstMs * REPORTS_PER_SECOND / 1_000 : 0;
        for (long seq = first; seq < first + count; seq++) {
            long lateMs = random.nextLong((long) get(Trait.LATENESS_MS) + 1);
            add(seq, nowMs - lateMs, (elapsedMs - lateMs) * 1e-3, random, batch);
        }
    }

    @Override
    public String toString() {
        return Arrays.stream(choices).mapToObj(String::valueOf).collect(Collectors.joining())
                + Arrays.stream(Trait.values())
                        .map(trait -> " %s=%.0f".formatted(trait, get(trait)))
                        .collect(Collectors.joining());
    }

    private void add(long seq, long timeMs, double seconds, RandomGenerator random, Observations batch) {
        long object = seq % (long) get(Trait.OBJECTS);
        var own = new SplittableRandom(object);
        double course = own.nextDouble(2 * Math.PI);
        double sailedM = get(Trait.SPEED_MPS) * seconds;
        double east = place(own, random) + sailedM * Math.sin(course);
        double north = place(own, random) + sailedM * Math.cos(course);
        double lat = Math.min(get(Trait.LATITUDE) * 1e7 + north / METRES_PER_E7, 9e8);
        double lon = east / METRES_PER_E7 / Math.cos(Math.toRadians(get(Trait.LATITUDE)));
        String sensor = "sensor-" + random.nextInt((int) get(Trait.SENSORS));
        int row = batch.add(sensor, seq, timeMs, (int) lat, (int) Math.IEEEremainder(lon, 3.6e9));
        batch.errM[row] = (float) get(Trait.STATED_ERROR_M);
        batch.kind[row] = Kind.of((int) get(Trait.KIND)).code();
        if (get(Trait.STATES_VELOCITY) > 0) {
            batch.speedMps[row] = (float) get(Trait.SPEED_MPS);
            batch.courseDeg[row] = (float) Math.toDegrees(course);
        }
        if (get(Trait.IDENTITIES) > 0) {
            batch.identity[row] = Identity.keyOf("mmsi:" + (200_000_000 + object % (long) get(Trait.IDENTITIES)));
        }
    }

    private double place(RandomGenerator own, RandomGenerator random) {
        return own.nextDouble(-1, 1) * get(Trait.SPREAD_M) + random.nextDouble(-1, 1) * get(Trait.SCATTER_M);
    }

    private double get(Trait trait) {
        return trait.values.get(choices[trait.ordinal()]);
    }
}
