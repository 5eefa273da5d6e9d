package harborwatch.benchmarks.requests;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.JsonBytes;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Names;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationLines;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.Sources;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UnknownKeys;
import harborwatch.model.UpdateJson;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** The CPU that it takes one thread to read and check a simulated observation in each form, and to write an update. */
public final class Codecs {
    private static final int ROWS = 10_000;
    private static final int ROUNDS = 600;

    private Codecs() {}

    public static void main(String[] args) {
        var batch = new Observations();
        new Simulation(Scenarios.named("tessaly").withSeed(1), 1_800_000_000_000L)
                .advanceTo(1_800_000_003_000L, packet -> batch.addAll(packet.rows()), truth -> {});
        var sample = new Observations();
        for (int row = batch.size() - ROWS; row < batch.size(); row++) {
            sample.add(batch, row);
        }
        var text = new ByteArrayOutputStream();
        ObservationJson.write(sample, text);
        byte[] json = text.toByteArray();
        var out = new ByteWriter();
        ObservationCodec.write(out, sample);
        byte[] binary = out.toBytes();
        time("JSON Lines", json.length, () -> readJson(json));
        time("binary", binary.length, () -> readBinary(binary));
        TrackRows updates = updatesLike(sample);
        var lines = new JsonBytes();
        var lineage = new Lineage();
        for (int row = 0; row < ROWS; row++) {
            lineage.add(row, sample.sensor[row], sample.seq[row]);
        }
        IntSupplier write = () -> writeJson(updates, lineage, lines);
        time("writing updates in JSON", write.getAsInt(), () -> Math.min(ROWS, write.getAsInt()));
        time("finding cells", 0, () -> findCells(sample));
    }

    private static int readJson(byte[] json) {
        var batch = new Observations(ROWS);
        new ObservationLines(
                        batch,
                        new ObservationLines.Listener() {
                            @Override
                            public void onObservation(int line) {}

                            @Override
                            public void onInvalid(int line, String sensor, String detail) {
                                throw new IllegalStateException(detail);
                            }
                        },
                        new UnknownKeys())
                .readAll(json);
        return batch.size();
    }

    private static int readBinary(byte[] binary) {
        Observations batch = ObservationCodec.read(new ByteReader(binary));
        var rules = new ObservationRules();
        for (int row = 0; row < batch.size(); row++) {
            rules.enforceNext(batch, row);
        }
        return batch.size();
    }

    private static TrackRows updatesLike(Observations batch) {
        var random = new SplittableRandom(1);
        var rows = new TrackRows();
        for (int row = 0; row < batch.size(); row++) {
            rows.add(random.nextLong(1L << 55));
            rows.setHead(row, random.nextInt(5_000), Status.LIVE, Kind.of(batch.kind[row]), 0);
            rows.setPosition(
                    row, batch.time[row], batch.latE7[row], batch.lonE7[row], batch.errM[row], batch.altM[row]);
            rows.setVelocity(row, random.nextFloat(-9, 9), random.nextFloat(-9, 9));
            rows.setIdentity(row, batch.identity[row], batch.identityText[row]);
            Sources.set(
                    rows, row, random.nextBoolean() ? batch.time[row] - 900 : Sources.NEVER, batch.time[row], false);
        }
        return rows;
    }

    /** Returns the bytes. */
    private static int writeJson(TrackRows updates, Lineage lineage, JsonBytes out) {
        UpdateJson.writeLines(out, updates, lineage, 0, 1, Names.NONE);
        return out.take().length;
    }

    private static int findCells(Observations batch) {
        return Cells.leavesOf(batch).length;
    }

    private static void time(String form, int bytes, IntSupplier read) {
        long[] nanos = new long[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            if (read.getAsInt() != ROWS) {
                throw new IllegalStateException(form + " lost rows");
            }
            nanos[round] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        double meanNs = Arrays.stream(nanos, ROUNDS / 2, ROUNDS).average().orElseThrow() / ROWS;
        long bestNs = Arrays.stream(nanos).min().orElseThrow() / ROWS;
        System.out.printf("%s: %d bytes and %.0f ns an observation, at best %d%n", form, bytes / ROWS, meanNs, bestNs);
    }
}
