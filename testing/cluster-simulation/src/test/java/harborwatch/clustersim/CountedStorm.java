package harborwatch.clustersim;

import com.google.common.base.Verify;
import com.sun.management.ThreadMXBean;
import harborwatch.checker.live.Officers;
import harborwatch.clustersim.raft.Driver;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.picture.view.Layer;
import harborwatch.picture.view.ViewQuery;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;
import harborwatch.stream.commit.Backlog;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.TableKeeper;
import harborwatch.testing.CountingLoader;
import java.lang.classfile.MethodModel;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A tenth of the brief's storm on three simulated nodes, with 20 officers and a JSON stream. It prints what that cost, in counts
 * that no machine's speed alters. It needs a process of its own, with {@link #JVM_OPTIONS}.
 */
public final class CountedStorm implements Runnable {
    /**
     * This collector runs after the same allocations each time, and this compiler leaves none out. The young generation is a tenth of
     * three nodes'.
     */
    static final String JVM_OPTIONS =
            "-XX:+UseSerialGC -Xms2g -Xmx2g -Xmn230m -XX:SurvivorRatio=4 -XX:MaxTenuringThreshold=2"
                    + " -XX:TieredStopAtLevel=1 -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages"
                    // Else compiled code or new classes set off a full collection, which spoils the count of what is
                    // promoted.
                    + " -XX:ReservedCodeCacheSize=512m -XX:SweeperThreshold=100 -XX:MetaspaceSize=512m";

    private static final long SEED = Long.getLong("seed", 1);
    private static final int OBJECTS = 6_000;
    private static final int OFFICERS = 20;
    private static final int NODES = 3;
    private static final long ELECTIONS_MS = 3_000;
    private static final long WARM_MS = 10_000;
    private static final long COUNTED_MS = 60_000;
    private static final long FLUSH_AT_MS = 50_000;
    /** About every 30 s, as on a node. */
    private static final Driver.Retention RETENTION = new Driver.Retention(750, 20);

    private final SimulatedCluster cluster = SimulatedCluster.coast(SEED, NODES, 1, _ -> "");
    private final Reader stream = new Reader();
    private final Reader screens = new Reader();
    private long requests;
    private long saved;
    private long records;
    private long standbysRows;
    private long standbysInstructions;
    private boolean isOnAStandby;

    private static final class Reader implements Subscriber {
        long sends;
        long bytes;

        @Override
        public void send(List<byte[]> pieces) {
            sends++;
            pieces.forEach(piece -> bytes += piece.length);
        }

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public boolean isClosed() {
            return false;
        }

        @Override
        public void end(PictureException reason) {
            throw new IllegalStateException("a reader was sent away", reason);
        }
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        List<String> path = Stream.of(
                        "stream", "raft", "history", "picture", "alerts", "control", "node", "services", "model")
                .map(module -> "harborwatch." + module + ".")
                .toList();
        var loader = new CountingLoader(path, CountedStorm::appliesCommitsToATable);
        ((Runnable) loader.loadClass(CountedStorm.class.getName())
                        .getConstructor()
                        .newInstance())
                .run();
    }

    private static boolean appliesCommitsToATable(MethodModel method) {
        String table = Backlog.Table.class.getName().replace('.', '/');
        return method.methodName().equalsString("apply")
                && method.methodType().equalsString("(Ljava/util/List;)V")
                && method.parent().orElseThrow().interfaces().stream()
                        .anyMatch(type -> type.name().equalsString(table));
    }

    @Override
    public void run() {
        cluster.sensors.stop();
        cluster.retention = RETENTION;
        cluster.keeper = TableKeeper.NONE;
        // Judging each commit would cost more than making it.
        cluster.onCommit = _ -> records++;
        cluster.machineThread = this::runMachine;
        CountingLoader.Counter.watch(commits -> {
            for (Object commit : isOnAStandby ? (List<?>) commits : List.of()) {
                standbysRows += ((Commit) commit).rows().size();
            }
        });
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(ELECTIONS_MS);
        Scenario coast =
                Scenarios.named("tessaly", OBJECTS).withSeed(SEED).with(Storms.USUAL.firstEndingAt(FLUSH_AT_MS));
        subscribe(Officers.boxes(List.of(coast), OFFICERS));
        long startMs = cluster.scheduler.nowMs();
        new Simulation(coast, startMs)
                .advanceTo(
                        startMs + WARM_MS + COUNTED_MS,
                        packet -> cluster.scheduler.after(
                                Math.max(0, packet.sendMs() - startMs), () -> send(packet.rows())),
                        _ -> {});
        cluster.scheduler.runFor(WARM_MS);
        System.gc();

        long fullCollections = fullCollections();
        long savedBefore = saved;
        Map<String, Long> forAReport = totalsForAReport();
        long recordsBefore = records;
        long framesBefore = screens.sends;
        cluster.scheduler.runFor(COUNTED_MS);

        Verify.verify(fullCollections() == fullCollections, "so much was promoted that the old generation filled");
        totalsForAReport()
                .forEach((name, total) -> print(name, total - forAReport.getOrDefault(name, 0L), saved - savedBefore));
        print("records_a_second", 1_000 * (records - recordsBefore), NODES * COUNTED_MS);
        print("frames_a_second", 1_000 * (screens.sends - framesBefore), OFFICERS * COUNTED_MS);
        print("saved_a_second", 1_000 * (saved - savedBefore), COUNTED_MS);
    }

    private Map<String, Long> totalsForAReport() {
        long oldBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
        return new TreeMap<>(Map.of(
                "bytes_allocated",
                ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes(),
                "bytes_promoted",
                oldBytes,
                "instructions",
                CountingLoader.Counter.read(),
                "standbys_instructions",
                standbysInstructions,
                "standbys_rows",
                standbysRows,
                "screens_bytes",
                screens.bytes,
                "stream_bytes",
                stream.bytes));
    }

    private static long fullCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("MarkSweepCompact"))
                .findFirst()
                .orElseThrow()
                .getCollectionCount();
    }

    private void subscribe(List<Bbox> officers) {
        node(0).picture.subscribe(new UpdateQuery(false, true, new TreeSet<>(), null), stream);
        for (int officer = 0; officer < officers.size(); officer++) {
            var query = new ViewQuery(
                    officers.get(officer), EnumSet.of(Layer.LIVE), true, false, Officers.watchesWholeCoast(officer));
            node(officer).picture.subscribe(query, screens);
        }
    }

    private void send(Observations rows) {
        NodeProcess gateway = node(requests++);
        var _ = gateway.router
                .submit(gateway.node, rows)
                .thenAccept(outcome -> saved += rows.size() - outcome.refusals().size());
    }

    private void runMachine(SimulatedReplica replica, Runnable task) {
        isOnAStandby = replica.lead().isEmpty();
        long before = CountingLoader.Counter.read();
        task.run();
        standbysInstructions += isOnAStandby ? CountingLoader.Counter.read() - before : 0;
        isOnAStandby = false;
    }

    private NodeProcess node(long inTurn) {
        return Objects.requireNonNull(cluster.hosts.get((int) (inTurn % NODES)).process());
    }

    private static void print(String name, long count, long over) {
        System.out.println("storm." + name + "=" + (double) count / (double) over);
    }
}
