package harborwatch.benchmarks.zones;

import harborwatch.alerts.patrol.Alerter;
import harborwatch.alerts.patrol.Alerter.Occurrence;
import harborwatch.alerts.patrol.DryRun;
import harborwatch.alerts.patrol.Pose;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.checker.offline.OfflineRun;
import harborwatch.model.Degrees;
import harborwatch.model.Names;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.Succession;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.services.Json;
import harborwatch.services.zones.OrderJson;
import harborwatch.simulator.RandomZones;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.tracking.Step;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times the rules on one thread over the full coast's updates. The arguments are a seed and, optionally, a folder. That gets the
 * zones, and what {@code zones/postgis.sql} needs to check the entries and to time PostGIS.
 */
public final class ZoneCost {
    private static final int ZONES = 10_000;
    private static final int WARM_S = 20;
    private static final int TIMED_S = 20;
    private static final long STEP_MS = 100;

    private record Update(TrackRows changes, List<Succession> successions, long timeMs) {}

    private final List<Update> updates = new ArrayList<>();

    private ZoneCost(long seed) {
        var simulation = new Simulation(
                Scenarios.named("tessaly", Scenarios.TESSALY_OBJECTS).withSeed(seed), OfflineRun.START_MS);
        Tracking tracker = new Tracker(Territory.EVERYWHERE, new AtomicLong()::incrementAndGet);
        for (long nowMs = OfflineRun.START_MS; updates.size() < (WARM_S + TIMED_S) * 1000 / STEP_MS; nowMs += STEP_MS) {
            var reports = new Observations();
            simulation.advanceTo(nowMs, packet -> reports.addAll(packet.rows()), _ -> {});
            tracker.observe(reports, nowMs);
            Step step = tracker.finishStep(nowMs);
            updates.add(new Update(step.changes().withoutTrackerStates(), List.copyOf(step.successions()), nowMs));
        }
    }

    public static void main(String[] args) throws IOException {
        var bench = new ZoneCost(Long.parseLong(args[0]));
        var random = new SplittableRandom(Long.parseLong(args[0]));
        TrackRows traffic = bench.updates.getLast().changes;
        List<String> features =
                Stream.generate(() -> polygonNear(traffic, random)).limit(ZONES).toList();
        List<Zone> zones = IntStream.range(0, ZONES)
                .mapToObj(id -> zone("" + id, features.get(id)))
                .toList();
        Zone coast = zone("coast", """
                {"type":"Feature","geometry":{"type":"Point","coordinates":[%s,%s]},
                "properties":{"radius_m":1e6,"rules":[{"on":"collision"}]}}""".formatted(Degrees.fromE7(traffic.lonE7(0)), Degrees.fromE7(traffic.latE7(0))));
        Set<String> entries = Set.of();
        for (int round = 0; round < 3; round++) {
            var _ = bench.time("no zones", List.of());
            entries = bench.time("zones", zones);
            var _ = bench.time("collisions", List.of(coast));
        }
        if (args.length > 1) {
            Path folder = Files.createDirectories(Path.of(args[1]));
            Files.write(
                    folder.resolve("zones.tsv"),
                    IntStream.range(0, ZONES)
                            .mapToObj(id -> id + "\t" + features.get(id))
                            .toList());
            Files.write(folder.resolve("entries.tsv"), entries);
            Files.write(
                    folder.resolve("updates.tsv"),
                    bench.updates.stream()
                            .flatMap(update -> liveRows(update.changes))
                            .toList());
        }
    }

    /** Returns each track and zone that had an alert. */
    private Set<String> time(String name, List<Zone> zones) {
        var entries = new HashSet<String>();
        var digest = new AtomicLong();
        var run = new DryRun(new Rulebook(zones, Names.NONE), new Alerter() {
            @Override
            public void raise(Rule rule, Pose subject, @Nullable Pose other) {
                entries.add(subject.track() + "\t" + rule.owner());
                digest.addAndGet(
                        HashCommon.mix(rule.key() + 31 * subject.track() + (other == null ? 0 : other.track())));
            }

            @Override
            public void end(Occurrence occurrence, boolean isLost) {
                digest.addAndGet(HashCommon.mix(occurrence.hashCode()));
            }
        });
        var none = new TrackedObservations();
        var cpu = ManagementFactory.getThreadMXBean();
        long nanos = 0;
        long rows = 0;
        for (Update update : updates) {
            digest.set(31 * digest.get());
            long start = cpu.getCurrentThreadCpuTime();
            run.step(update.changes, none, update.successions, update.timeMs);
            if (update.timeMs >= OfflineRun.START_MS + 1000 * WARM_S) {
                nanos += cpu.getCurrentThreadCpuTime() - start;
                rows += update.changes.size();
            }
        }
        System.out.printf(
                "%-10s %.3f cores, %4d ns an update, %d entries, digest of the alerts %016x%n",
                name, nanos / 1e9 / TIMED_S, nanos / rows, entries.size(), digest.get());
        return entries;
    }

    private static String polygonNear(TrackRows traffic, SplittableRandom random) {
        int near = random.nextInt(traffic.size());
        return RandomZones.near(traffic.latE7(near), traffic.lonE7(near), random);
    }

    private static Zone zone(String id, String feature) {
        return OrderJson.zone(id, Json.MAPPER.readTree(feature));
    }

    private static Stream<String> liveRows(TrackRows rows) {
        return IntStream.range(0, rows.size())
                .filter(row -> rows.status(row) == Status.LIVE)
                .mapToObj(row -> rows.id(row) + "\t" + rows.version(row) + "\t" + Degrees.fromE7(rows.lonE7(row)) + "\t"
                        + Degrees.fromE7(rows.latE7(row)));
    }
}
