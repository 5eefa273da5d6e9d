package harborwatch.benchmarks.decoders;

import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Degrees;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Messages a second that each decoder reads on one core, from memory. Takes an optional seed. */
public final class Speed {
    private static final int REPORTS = 300_000;
    private static final int WARM_UPS = 4;
    private static final int RUNS = 7;

    private Speed() {}

    public static void main(String[] args) throws IOException {
        long seed = args.length > 0 ? Long.parseLong(args[0]) : System.nanoTime();
        List<Fix> fixes = Sample.fixes(REPORTS, seed);
        double meanLat = fixes.stream().mapToDouble(Fix::lat).average().orElseThrow();
        System.out.println("seed " + seed + "; messages/s: median (worst..best)");
        for (Sample sample : Sample.values()) {
            byte[] recording = sample.recording(fixes);
            double[] rates = new double[RUNS];
            for (int run = -WARM_UPS; run < RUNS; run++) {
                rates[Math.max(0, run)] = time(sample, recording, meanLat);
            }
            Arrays.sort(rates);
            System.out.printf(
                    Locale.ROOT, "%-13s %,10.0f (%,.0f..%,.0f)%n", sample, rates[RUNS / 2], rates[0], rates[RUNS - 1]);
        }
    }

    private static double time(Sample sample, byte[] recording, double meanLat) throws IOException {
        var totals = new Totals();
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        totals.read(new ByteArrayInputStream(recording), sample.format, DecodeOptions.NONE);
        long elapsedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        // A Mode S report is two frames, and some even ones give no position.
        double tolerance = sample == Sample.MODE_S ? 1e-2 : 1e-5;
        if (totals.skips.total(Skip.Cause.DAMAGED) > 0
                || totals.observations < REPORTS
                || Math.abs(totals.latSum / totals.observations - meanLat) > tolerance) {
            throw new IllegalStateException(sample + " was decoded wrongly: " + totals.skips.lines());
        }
        return (totals.observations + totals.skips.total(Skip.Cause.NO_POSITION)) * 1e9 / elapsedNs;
    }

    private static final class Totals extends Decoded {
        long observations;
        double latSum;

        @Override
        public void onObservations(Observations batch) {
            observations += batch.size();
            for (int row = 0; row < batch.size(); row++) {
                latSum += Degrees.fromE7(batch.latE7[row]);
            }
        }

        @Override
        public void onName(Name name) {
            names.clear();
            names.add(name);
        }
    }
}
