package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.checker.score.PictureScorer;
import harborwatch.checker.score.Score;
import harborwatch.clustersim.raft.Driver;
import harborwatch.clustersim.raft.Invariants;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.TrackRows;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.message.Message;
import harborwatch.stream.shard.TableKeeper;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A whole cluster in one thread. The seed decides its shape, its traffic, its faults and every delay. */
final class SimulatedCluster {
    private static final long FAULTS_MS = 20_000;
    private static final long RECOVERY_MS = 20_000;
    private static final long TAKEOVER_MS = 3_000;
    private static final long QUIET_MS = 7_000;
    private static final Set<Integer> NARROW = Set.of(0, 2);
    private static final List<String> SCENARIOS = List.of("edges", "edges", "antimeridian", "arctic", "cube-corner");

    final Scheduler scheduler = new Scheduler();
    final WrongClocks clocks = new WrongClocks(scheduler);
    final SplittableRandom random;
    final Wires wires;
    final int shards;
    final boolean hasController;
    final CellMap foundingCells;
    final List<Host> hosts;
    final Topology topology;
    final PictureScorer scorer;
    final CommitRecord record;
    final SensorClients sensors;

    /** Whether the controller's handovers are carried out. */
    boolean spreadsWorkers = true;

    /** Whether reports take up no room on the links between nodes, as when clients send them straight to their workers. */
    boolean sensorsReachWorkers;
    /** Whether nodes time each other's appends, and so hand work over when one is slow. */
    boolean relievesSlowNodes;
    /** So short that replicas often need a checkpoint. */
    Driver.Retention retention = new Driver.Retention(150, 20);
    /** Hears each transfer as it reaches its receiver's node. */
    Consumer<Message.Delivery> onDelivery = _ -> {};

    /** Picks the messages that never arrive. */
    Predicate<Message> isLost = _ -> false;

    /** Hears each commit as each replica applies it. */
    Consumer<Commit> onCommit;
    /** Runs what a replica's machine does. */
    BiConsumer<SimulatedReplica, Runnable> machineThread = (_, task) -> task.run();

    /** Keeps rows in each shard's tables, beside the product's own. */
    TableKeeper keeper;

    Edition rules = Edition.BLANK;

    private boolean isOfficerLocal;
    private final int nodes;
    private final int replicas;
    private final long finalizedAtMs;
    private final Map<Integer, Invariants> invariants = new TreeMap<>();

    /** Its replicas stay where they are. */
    SimulatedCluster(long seed, int nodes, int shards, int objects) {
        this(seed, nodes, shards, objects, false);
    }

    private SimulatedCluster(long seed, int nodes, int shards, int objects, boolean hasController) {
        this(seed, nodes, shards, objects, hasController, SCENARIOS, 12, _ -> "");
    }

    private SimulatedCluster(
            long seed,
            int nodes,
            int shards,
            int objects,
            boolean hasController,
            List<String> scenarios,
            int cellLevel,
            IntFunction<String> siteOf) {
        this.hasController = hasController;
        this.nodes = nodes;
        this.shards = shards;
        random = new SplittableRandom(seed);
        finalizedAtMs =
                seed % 3 == 0 ? scheduler.nowMs() + new SplittableRandom(~seed).nextLong(FAULTS_MS + RECOVERY_MS) : 0;
        wires = new Wires(scheduler, random.split());
        replicas = nodes < 5 ? 3 : 5;
        // The last shard starts with no cells, as a new node's does.
        foundingCells = new CellMap(cellLevel, shards - 1);
        topology = describe(siteOf);
        hosts = IntStream.rangeClosed(1, nodes)
                .mapToObj(node -> new Host(this, node))
                .toList();
        Scenario scenario = Scenarios.named(scenarios.get(random.nextInt(scenarios.size())), objects)
                .withSeed(seed);
        scorer = new PictureScorer(scenario, scheduler.nowMs());
        record = new CommitRecord(shards, foundingCells, scorer, clocks);
        keeper = new CountingKeeper(shards);
        onCommit = record::onCommit;
        sensors = new SensorClients(this, scenario);
    }

    /** With a real coast's traffic, and few enough edges that its links carry mostly entries, as real ones do. */
    static SimulatedCluster coast(long seed, int nodes, int objects, IntFunction<String> siteOf) {
        return new SimulatedCluster(seed, nodes, 2 * nodes + 1, objects, true, List.of("tessaly"), 11, siteOf);
    }

    /** A third of the seeds begin at the level before, and finalize amid the run. The nodes hear of that in turn. */
    int levelKnownTo(int node) {
        return scheduler.nowMs() >= finalizedAtMs + node % 5 * 300L ? Levels.OWN.highest() : Levels.OWN.lowest();
    }

    /** Mostly three nodes; sometimes four, where not every node has every shard, or five. */
    static CommitRecord runSmall(long seed) {
        return small(seed).run();
    }

    static CommitRecord runWithDistress(long seed) {
        SimulatedCluster cluster = small(seed);
        var coastguard = new Coastguard(cluster);
        cluster.scheduler.after(FAULTS_MS + RECOVERY_MS, coastguard::goOffDuty);
        CommitRecord record = cluster.run();
        coastguard.judge();
        return record;
    }

    static CommitRecord runWithALocalOfficer(long seed) {
        SimulatedCluster cluster = small(seed);
        cluster.isOfficerLocal = true;
        return cluster.run();
    }

    /** Returns how many attempts expired. */
    static int runWithDeadlines(long seed) {
        SimulatedCluster cluster = small(seed);
        var hasty = new HastySensor(cluster, FAULTS_MS);
        cluster.run();
        hasty.judge();
        return hasty.expired.size();
    }

    private static SimulatedCluster small(long seed) {
        int nodes = List.of(3, 3, 3, 4, 5).get(Math.floorMod(seed, 5));
        return new SimulatedCluster(seed, nodes, 4, 30, true);
    }

    /** Shards with many tracks take some seconds over storing a minute of history, and those with few do not. */
    static CommitRecord runCrowded(long seed) {
        return new SimulatedCluster(seed, 3, 4, 400).run();
    }

    static CommitRecord runRewound(long seed) {
        return RewoundShard.run(seed);
    }

    /** Runs faults, then a recovery. Throws {@link AssertionError} at the first broken promise. */
    CommitRecord run() {
        hosts.forEach(Host::start);
        var faults = new Faults(this);
        var wholeStream = new StreamClient(this, Set.of());
        var narrowStream = new StreamClient(this, NARROW);
        var officer = new Officer(this, wholeStream, isOfficerLocal);
        var _ = new TrackReader(this, random.nextLong());
        scheduler.runFor(FAULTS_MS);
        faults.endAll();
        scheduler.runFor(RECOVERY_MS / 2);
        blockOneKindOfLink();
        sensors.stop();
        officer.settleDown();
        TrackRows beforeTheQuiet = record.tracks.rows().copy();
        scheduler.runFor(QUIET_MS);

        checkReplicas();
        sensors.checkAccounts();
        officer.checkScreen(beforeTheQuiet);
        require(wholeStream.applied.equals(record.applied), Promise.EXACTLY_ONCE, "the stream lacks observations");
        require(
                narrowStream.applied.equals(record.appliedBy(NARROW)) && narrowStream.sequenceIn(0) > 0,
                Promise.RECOVERS,
                "a narrowed stream has %d of %d observations",
                narrowStream.applied.size(),
                record.appliedBy(NARROW).size());
        for (Score.Spell spell : scorer.score().spells()) {
            long healthySeconds = LongStream.range(0, spell.seconds())
                    .filter(second -> !record.wasStalledAt(Scheduler.START_MS + spell.startMs() + 1000 * second))
                    .count();
            require(healthySeconds <= 10, Promise.SHOWN_ONCE, "%s", spell);
        }
        checkOwners();
        return record;
    }

    /** Each log is on just the nodes that the controller chose, and they all take part. */
    private void checkReplicas() {
        Topology placed = Objects.requireNonNull(host(1).process()).copy.get().topology();
        for (Host host : hosts) {
            var running = Objects.requireNonNull(host.process()).replicas.all();
            require(host.isCaughtUp(), Promise.RECOVERS, "a replica is behind in %s", running);
            require(
                    host.groupsOnDisk().equals(Set.copyOf(placed.groupsOn(host.node))),
                    Promise.RECOVERS,
                    "node %d holds %s of %s",
                    host.node,
                    host.groupsOnDisk(),
                    placed.groups());
        }
        placed.groups().forEach((group, placement) -> {
            List<List<Integer>> voters = invariants(group).possibleVoters();
            require(
                    placement.settled() && voters.stream().allMatch(placement::isDoneWith),
                    Promise.RECOVERS,
                    "log %d has %s for %s",
                    group,
                    voters,
                    placement);
        });
        record.changesOfMembers = invariants.values().stream()
                .mapToInt(Invariants::changesOfMembers)
                .sum();
    }

    Invariants invariants(int group) {
        return invariants.computeIfAbsent(group, _ -> new Invariants());
    }

    void checkOwners() {
        record.checkTables(hosts.stream()
                .flatMap(host -> Objects.requireNonNull(host.process()).replicas.shards.values().stream())
                .map(replica -> replica.machine.snapshot())
                .toList());
        for (long leaf : sensors.leaves) {
            List<Integer> owners = record.ownersOf(leaf);
            require(owners.size() == 1, Promise.ONE_OWNER, "cell %x belongs to shards %s", leaf, owners);
        }
    }

    /** With no other fault, the other nodes must serve as usual. */
    private void blockOneKindOfLink() {
        Host blocked = anyHost();
        // A handover is such a fault: the gateway cannot then say whether a row that is now refused was saved before.
        spreadsWorkers = false;
        wires.block(blocked.node, random.nextBoolean() ? Wires.Kind.PEER : Wires.Kind.LOG);
        scheduler.runFor(TAKEOVER_MS);
        sensors.expectAnswersFrom(host -> host.node != blocked.node);
        scheduler.runFor(1_000);
        sensors.expectAnswersFrom(_ -> false);
        scheduler.runFor(TAKEOVER_MS);
        wires.heal();
        spreadsWorkers = true;
        scheduler.runFor(RECOVERY_MS / 2 - TAKEOVER_MS);
    }

    private Topology describe(IntFunction<String> siteOf) {
        Topology described = Topology.empty(foundingCells)
                .with(Topology.CONTROLLER, Placement.on(hasController ? replicasOf(0) : List.of()));
        for (int node = 1; node <= nodes; node++) {
            described = described.with(new Member(node, siteOf.apply(node), "", ""));
        }
        for (int shard = 0; shard < shards; shard++) {
            described = described.with(shard, Placement.on(replicasOf(shard)));
        }
        // Cells are moved by Faults instead, which is less careful.
        return described.withBalancing(false);
    }

    /** The other nodes that share a shard with this one. */
    Set<Integer> neighboursOf(int node) {
        return IntStream.range(1 - replicas, replicas)
                .mapToObj(step -> Math.floorMod(node - 1 + step, hosts.size()) + 1)
                .filter(other -> other != node)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    Host host(int node) {
        return hosts.get(node - 1);
    }

    Host anyHost() {
        return hosts.get(random.nextInt(hosts.size()));
    }

    List<Integer> replicasOf(int shard) {
        return IntStream.range(shard, shard + replicas)
                .mapToObj(place -> place % nodes + 1)
                .toList();
    }
}
