package harborwatch.cli.cluster;

import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.history.ShardHistory;
import harborwatch.model.CellMap;
import harborwatch.model.Identity;
import harborwatch.model.Names;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.node.Compilation;
import harborwatch.picture.Picture;
import harborwatch.picture.port.LocalShards;
import harborwatch.picture.port.PictureContext;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.log.ForgetfulStore;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.MessageCodec;
import harborwatch.stream.message.Network;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.worker.ShardReplica;
import harborwatch.tracking.pipeline.Tracker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Runs an observation's whole way, short of sockets and disks, on a simulated coast, in memory and on a clock of
 * its own, so that the JVM has compiled it before real load comes. Standbys never run the workers' code, and cold it
 * cannot keep up.
 */
final class Rehearsal implements Network {
    private static final int NODE = 1;
    private static final int SENDER = 1;
    private static final int JSON_EVERY = 4;
    private static final int SHARDS = 3;
    private static final int CELL_LEVEL = 10;
    private static final int OBJECTS = 4000;
    private static final int OBSERVATIONS_PER_SECOND = 20_000;
    private static final long START_MS = 1_800_000_000_000L;
    /** For the JVM to gather its profiles. */
    private static final long LENGTH_MS = 40_000;
    /** Where it has them, a method only has to be called. */
    private static final long PRECOMPILED_LENGTH_MS = 16_000;

    private static final long STEP_MS = 100;
    // Taking over is part of what is rehearsed.
    private static final int EPOCHS = 5;

    private final CellMap cells = new CellMap(CELL_LEVEL, SHARDS);
    private final Directory directory = new SoleNodeDirectory(cells, SHARDS, this::leader);
    private final List<ShardReplica> replicas = new ArrayList<>();
    private final Queue<Runnable> events = new ArrayDeque<>();
    private final Router router = new Router(NODE, directory, this, this::nanoTime, 0);
    private final RehearsedWires wires = new RehearsedWires();
    private final RehearsedReaders readers = new RehearsedReaders();
    private final Scenario scenario = Scenarios.named("tessaly", OBJECTS).withRate(OBSERVATIONS_PER_SECOND);
    private final Picture picture;
    private long packets;
    private long nowMs = START_MS;
    private long epoch;
    private long lastIndex;

    private Rehearsal() {
        var rules = new Edition(RehearsedZones.on(scenario).rulebook(), 1);
        var context =
                new ShardContext(this::nanoTime, () -> nowMs, this, directory, Tracker::new).withRules(() -> rules);
        picture = new Picture(
                new PictureContext(
                        new Replicas(),
                        new SoleNodePeers(NODE),
                        directory,
                        router::barrier,
                        Names.NONE,
                        this::nanoTime,
                        () -> nowMs),
                events::add,
                events::add);
        for (int shard = 0; shard < SHARDS; shard++) {
            var config = new ShardConfig(shard, cells, ShardConfig.DEFAULT_TICK_MS);
            var history = new ShardHistory(shard, new ForgetfulStore(), _ -> 0);
            replicas.add(new ShardReplica(config, new InstantLog(shard), context, commit -> {
                history.onCommit(commit);
                picture.onCommit(commit);
            }));
        }
    }

    /** What it ended with, or had sent by then. */
    record Result(int liveTracks, long bytesToScreens, long bytesToStreams) {}

    static Result run(BooleanSupplier cutShort) {
        if (!Compilation.isPrecompiled()) {
            return new Rehearsal().play(LENGTH_MS, cutShort);
        }
        TrainedClasses.beside(NodeProcess.cache()).initialise();
        return new Rehearsal().play(PRECOMPILED_LENGTH_MS, cutShort);
    }

    private Result play(long lengthMs, BooleanSupplier cutShort) {
        // Code that first meets a flush in earnest is thrown away and compiled again, just when CPU is shortest.
        var storm = new Storms(lengthMs * 2 / 5, 90_000, 0.7, lengthMs / 20, lengthMs / 4, Storms.FlushOrder.BY_FEED);
        var coast = new Simulation(scenario.with(storm), START_MS);
        readers.subscribe(picture, scenario);
        for (; nowMs < START_MS + lengthMs && !cutShort.getAsBoolean(); nowMs += STEP_MS) {
            if ((nowMs - START_MS) % (lengthMs / EPOCHS) == 0) {
                epoch++;
                replicas.forEach(replica -> replica.onLeader(epoch));
            }
            coast.advanceTo(nowMs, packet -> submit(packet.rows()), _ -> {});
            if (nowMs % 1_000 == 0) {
                callForHelpInAFlood();
            }
            router.poll();
            picture.poll();
            do {
                for (Runnable event; (event = events.poll()) != null; ) {
                    event.run();
                }
                replicas.forEach(ShardReplica::poll);
            } while (!events.isEmpty());
        }
        int liveTracks = replicas.stream()
                .mapToInt(replica -> replica.report().liveTracks())
                .sum();
        return new Result(liveTracks, readers.bytesToScreens(), readers.bytesToStreams());
    }

    @Override
    public void send(int node, Message message) {
        events.add(() -> {
            switch (MessageCodec.decode(MessageCodec.encode(message))) {
                case Message.ToRouter reply -> router.receive(reply);
                case Message.ToShard toShard -> replicas.get(toShard.shard()).receive(toShard);
            }
        });
    }

    private void submit(Observations rows) {
        var _ = router.submit(SENDER, packets++ % JSON_EVERY == 0 ? wires.throughJson(rows) : rows);
    }

    /** On a full core, loading the code for these would hold up a step for seconds. */
    private void callForHelpInAFlood() {
        var beacon = new Observations(1);
        beacon.add("beacon", nowMs, nowMs, 0, 0);
        beacon.identity[0] = Identity.mmsi(970_000_001);
        submit(beacon);
        var ids = new ObservationIds();
        ids.add("beacon", nowMs - 1_000);
        var _ = router.savedAmong(ids);
    }

    private Leader leader() {
        return new Leader(NODE, epoch);
    }

    private long nanoTime() {
        return TimeUnit.MILLISECONDS.toNanos(nowMs - START_MS);
    }

    private final class Replicas implements LocalShards {
        @Override
        public CompletableFuture<ShardSnapshot> snapshot(int shard) {
            return CompletableFuture.completedFuture(replicas.get(shard).snapshot());
        }

        /** Its readers never fall behind. */
        @Override
        public CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes) {
            return CompletableFuture.completedFuture(List.of());
        }
    }

    private final class InstantLog implements ReplicatedLog {
        private final int shard;

        InstantLog(int shard) {
            this.shard = shard;
        }

        @Override
        public void append(long term, ByteBuffer entry) {
            events.add(() -> replicas.get(shard).onCommitted(++lastIndex, term, entry));
        }

        @Override
        public void resign(long term) {}
    }
}
