package harborwatch.benchmarks.zones;

import harborwatch.alerts.patrol.DryRun;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.recording.Recording;
import harborwatch.feeds.recording.Timeline;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.services.Json;
import harborwatch.services.zones.OrderJson;
import harborwatch.tracking.Step;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the collision alerts in a recording of ships that had no collision. Then it plants ships that run into the recorded ones,
 * and says how long before the impact each was called. The arguments are the file, a seed and, optionally, the rule as JSON.
 */
public final class FalseCalls {
    private static final int PLANTED = 100;
    private static final int RUN_UP_S = 300;
    private static final int FIX_EVERY_S = 10;
    private static final long STEP_MS = 1_000;
    private static final double METRES_PER_E7 = 0.01112;

    /** What a ship did in the three minutes before it was hit. A steady one kept its velocity within 1 m/s. */
    private enum Victim {
        AT_REST,
        STEADY,
        MANOEUVRING
    }

    private record Call(@Nullable String one, @Nullable String other, long timeMs) {
        boolean isOf(@Nullable String identity) {
            return Objects.equals(one, identity) || Objects.equals(other, identity);
        }
    }

    private final Observations recorded = new Observations();
    private final Rulebook book;

    private FalseCalls(Path file, String rule) throws IOException {
        try (Timeline timeline = Timeline.of(new Recording(file, null, DecodeOptions.NONE), _ -> {})) {
            while (timeline.hasNext()) {
                timeline.next(recorded);
            }
            String zone = """
                    {"type":"Feature","geometry":{"type":"Point","coordinates":[%s,%s]},"properties":{"radius_m":1e6,"rules":[%s]}}""".formatted(Degrees.fromE7(recorded.lonE7[0]), Degrees.fromE7(recorded.latE7[0]), rule);
            book = new Rulebook(List.of(OrderJson.zone("all", Json.MAPPER.readTree(zone))), timeline::nameOf);
        }
    }

    public static void main(String[] args) throws IOException {
        var trial = new FalseCalls(Path.of(args[0]), args.length > 2 ? args[2] : "{\"on\":\"collision\"}");
        System.out.println("alerts in the recording: "
                + trial.calls(new Observations(), 0, Long.MAX_VALUE).size());
        var random = new SplittableRandom(Long.parseLong(args[1]));
        for (Victim victim : Victim.values()) {
            long[] warnedS = LongStream.generate(() -> trial.ram(victim, random))
                    .limit(PLANTED)
                    .sorted()
                    .toArray();
            System.out.printf(
                    "into ships %s: missed %d of %d; a tenth had under %d s of warning, and half %d s%n",
                    victim,
                    Arrays.stream(warnedS).filter(seconds -> seconds <= 0).count(),
                    PLANTED,
                    warnedS[PLANTED / 10],
                    warnedS[PLANTED / 2]);
        }
    }

    /** A ship on a straight course is where a recorded one is at one of its reports. Returns the seconds of warning. */
    private long ram(Victim victim, SplittableRandom random) {
        int hit = random.ints(0, recorded.size())
                .filter(row -> victimAt(row) == victim)
                .findFirst()
                .orElseThrow();
        double speedMps = random.nextDouble(3, 10);
        double course = Math.toRadians(
                victim == Victim.AT_REST
                        ? random.nextDouble(360)
                        : recorded.courseDeg[hit] + random.nextDouble(45, 315));
        String identity = "mmsi:240999999";
        var fixes = new Observations();
        for (int beforeS = RUN_UP_S; beforeS >= 0; beforeS -= FIX_EVERY_S) {
            double backE7 = speedMps * beforeS / METRES_PER_E7;
            int row = fixes.add(
                    "planted",
                    beforeS,
                    recorded.time[hit] - 1000L * beforeS,
                    recorded.latE7[hit] - (int) (backE7 * Math.cos(course)),
                    recorded.lonE7[hit]
                            - (int) (backE7
                                    * Math.sin(course)
                                    / Math.cos(Math.toRadians(Degrees.fromE7(recorded.latE7[hit])))));
            fixes.setIdentity(row, identity);
            fixes.kind[row] = Kind.VESSEL.code();
            fixes.errM[row] = 10;
            fixes.speedMps[row] = (float) speedMps;
            fixes.courseDeg[row] = (float) (Math.toDegrees(course) % 360);
        }
        return calls(fixes, fixes.time[0] - 2000L * RUN_UP_S, recorded.time[hit]).stream()
                .filter(call -> call.isOf(identity)
                        && call.isOf(Identity.text(recorded.identity[hit], recorded.identityText[hit])))
                .mapToLong(call -> (recorded.time[hit] - call.timeMs) / 1000)
                .max()
                .orElse(0);
    }

    private @Nullable Victim victimAt(int hit) {
        int[] before = IntStream.rangeClosed(0, hit)
                .filter(row -> recorded.identity[row] == recorded.identity[hit]
                        && recorded.time[row] > recorded.time[hit] - 200_000)
                .toArray();
        if (recorded.time[before[0]] > recorded.time[hit] - 120_000 || Float.isNaN(recorded.courseDeg[hit])) {
            return null;
        }
        if (Arrays.stream(before).allMatch(row -> recorded.speedMps[row] < 0.5)) {
            return Victim.AT_REST;
        }
        return Arrays.stream(before).allMatch(row -> changeMps(row, hit) < 1) ? Victim.STEADY : Victim.MANOEUVRING;
    }

    private double changeMps(int row, int other) {
        double turn = Math.toRadians(recorded.courseDeg[row] - recorded.courseDeg[other]);
        return Math.hypot(
                recorded.speedMps[row] * Math.cos(turn) - recorded.speedMps[other],
                recorded.speedMps[row] * Math.sin(turn));
    }

    private List<Call> calls(Observations planted, long fromMs, long untilMs) {
        var calls = new ArrayList<Call>();
        var nowMs = new AtomicLong(Math.max(fromMs, recorded.time[0]));
        var run = new DryRun(
                book,
                (_, one, other) -> calls.add(
                        new Call(one.identity(), Objects.requireNonNull(other).identity(), nowMs.get())));
        Tracking tracker = new Tracker(Territory.EVERYWHERE, new AtomicLong()::incrementAndGet);
        var batch = new Observations();
        int nextRecorded = 0;
        int nextPlanted = 0;
        for (; nowMs.get() < Math.min(untilMs, recorded.time[recorded.size() - 1]); nowMs.addAndGet(STEP_MS)) {
            batch.clear();
            nextRecorded = addDue(recorded, nextRecorded, nowMs.get(), batch);
            nextPlanted = addDue(planted, nextPlanted, nowMs.get(), batch);
            tracker.observe(batch, nowMs.get());
            Step step = tracker.finishStep(nowMs.get());
            run.step(step.changes(), step.observations(), step.successions(), nowMs.get());
        }
        return calls;
    }

    private static int addDue(Observations all, int from, long nowMs, Observations batch) {
        int row = from;
        for (; row < all.size() && all.time[row] <= nowMs; row++) {
            if (all.time[row] > nowMs - STEP_MS) {
                batch.add(all, row);
            }
        }
        return row;
    }
}
