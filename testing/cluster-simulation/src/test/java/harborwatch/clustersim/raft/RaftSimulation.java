package harborwatch.clustersim.raft;

import static harborwatch.clustersim.raft.Invariants.require;

import harborwatch.clustersim.Scheduler;
import harborwatch.raft.Entry;
import harborwatch.raft.Status;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One log on seven machines, in one thread. The seed decides its shape, its load, its faults and every delay. */
public final class RaftSimulation {
    private static final int NODES = 7;
    private static final int ROUNDS = 4;
    private static final long LONGEST_FAULTS_MS = 8000;
    private static final long COMMITS_WITHIN_MS = 15_000;
    private static final long RECOVERS_WITHIN_MS = 40_000;
    private static final long QUIET_MS = 3000;
    private static final ByteBuffer BYTES = ByteBuffer.allocate(2 << 20);

    /** What a run got through. */
    public record Tally(long commits, long elections, long changesOfMembers, long copies, long disksHarmed) {
        static final Tally NONE = new Tally(0, 0, 0, 0, 0);

        Tally plus(Tally other) {
            return new Tally(
                    commits + other.commits,
                    elections + other.elections,
                    changesOfMembers + other.changesOfMembers,
                    copies + other.copies,
                    disksHarmed + other.disksHarmed);
        }
    }

    final Scheduler scheduler = new Scheduler();
    final Invariants invariants = new Invariants();
    final SplittableRandom random;
    final Network network;
    final Driver.Retention retention;
    final Operator operator;
    final List<Server> servers;
    final Faults faults;
    BiConsumer<Server, Entry.Data> onServed = (_, _) -> {};

    /** If not, members change as they do beside 0.13.0. */
    boolean allowsJointVoters = true;

    /** Null if the log has one history, so that no replica may find that it differs. */
    @Nullable
    Consumer<Server> onDiverged;

    private final Map<Long, Long> hashes = new HashMap<>();
    private final int longestProposalGapMs;
    private final int largestPayload;
    private final boolean calm;
    long proposals;
    private long lastApplied;

    private RaftSimulation(long seed, int fewestMembers, int mostMembers, boolean calm) {
        this.calm = calm;
        random = new SplittableRandom(seed);
        network = new Network(scheduler, random.split(), NODES, drawsSlow(4) ? 40 : 3);
        retention = calm
                ? new Driver.Retention(50, 1000)
                : new Driver.Retention(5 << random.nextInt(6), random.nextInt(40));
        longestProposalGapMs = 40 << random.nextInt(5);
        // Large entries split appends. At the highest rates, slow links could never catch up with them.
        largestPayload = random.nextInt(4) == 0 || longestProposalGapMs < 160 ? 100 : BYTES.capacity();
        operator = new Operator(this, fewestMembers, mostMembers);
        servers = IntStream.rangeClosed(1, NODES)
                .mapToObj(node -> new Server(this, node))
                .toList();
        faults = new Faults(this);
    }

    /** Throws {@link AssertionError} at the first broken {@link Rule}. */
    public static Tally run(long seed) {
        int[] sizes = new int[][] {{3, 3}, {3, 5}, {5, 5}, {1, 4}}[Math.floorMod(seed, 4)];
        var simulation = new RaftSimulation(seed, sizes[0], sizes[1], false);
        if (seed % 3 == 0) {
            // The upgrade is finalized at some time in the run, or never. Each node learns of it as it next starts.
            simulation.allowsJointVoters = false;
            simulation.scheduler.after(seed % 100 * 1000, () -> simulation.allowsJointVoters = true);
        }
        return simulation.runRounds();
    }

    /** A log that node 1 has founded on quick links and disks, with no load and no faults. */
    static RaftSimulation calm(long seed, int members) {
        RaftSimulation simulation = founding(seed, members);
        simulation.scheduler.runFor(simulation.random.nextInt(2000, 3000));
        return simulation;
    }

    /** The same, whose members have only just started. */
    static RaftSimulation founding(long seed, int members) {
        var simulation = new RaftSimulation(seed, members, members, true);
        simulation.operator.startMembers();
        return simulation;
    }

    /** A log that has yet to start, and whose disks and members only the caller changes. */
    static RaftSimulation withSoundDisks(long seed, int members) {
        var simulation = new RaftSimulation(seed, members, members, false);
        simulation.faults.spareDisksAndMembers();
        simulation.invariants.allowHistories();
        return simulation;
    }

    boolean drawsSlow(int oneIn) {
        return random.nextInt(oneIn) == 0 && !calm;
    }

    private void start() {
        operator.startMembers();
        // A founder that has yet to take part looks just like one that was wiped.
        servers.stream().map(server -> server.disk).filter(Objects::nonNull).forEach(disk -> disk.harmed = true);
        propose();
        scheduler.every(300, () -> {
            operator.finishIfDone();
            operator.steer();
        });
    }

    private Tally runRounds() {
        start();
        for (int round = 0; round < ROUNDS; round++) {
            faults.begin();
            runUntil(() -> !faults.isActive(), random.nextLong(LONGEST_FAULTS_MS));
            loseTheLeader();
            servers.forEach(Server::start);
        }
        recover();
        return new Tally(
                invariants.commits(),
                invariants.elections(),
                invariants.changesOfMembers(),
                invariants.copies,
                faults.disksHarmed);
    }

    /** Whatever state the faults left, a majority must do without those that are down. */
    private void loseTheLeader() {
        Server leader = leader();
        if (leader != null) {
            leader.cutPower();
        }
        faults.end();
        List<List<Integer>> possible = invariants.possibleVoters();
        if (!possible.isEmpty() && possible.stream().allMatch(this::isMostlyOpen)) {
            boolean committed = awaitCommit(COMMITS_WITHIN_MS);
            // An entry that was only in memory may have added a member that is down.
            require(
                    committed || !invariants.possibleVoters().stream().allMatch(this::isMostlyOpen),
                    Rule.MAJORITY_SUFFICES,
                    "nothing is committed by %s",
                    servers);
        }
    }

    private boolean isMostlyOpen(List<Integer> voters) {
        return voters.stream().filter(node -> server(node).isOpen()).count() > voters.size() / 2;
    }

    private void recover() {
        require(runUntil(() -> allHave(0), RECOVERS_WITHIN_MS), Rule.RECOVERS, "it is stuck at %s", servers);
        long last = invariants.commits() - 1L;
        require(runUntil(() -> allHave(last), COMMITS_WITHIN_MS), Rule.RECOVERS, "one is behind in %s", servers);
        // Messages that were held up, and fences, may yet cost an election.
        scheduler.runFor(2 * QUIET_MS);
        require(awaitCommit(COMMITS_WITHIN_MS), Rule.RECOVERS, "nothing is committed by %s", servers);
        int elections = invariants.elections();
        scheduler.runFor(QUIET_MS);
        require(invariants.elections() == elections, Rule.RESTS, "there was a needless election in %s", servers);
    }

    private boolean allHave(long index) {
        return operator.isDone()
                && operator.settled().stream()
                        .map(node -> server(node).driver())
                        .allMatch(driver -> driver != null && driver.isOpen() && driver.appliedIndex() >= index);
    }

    /** Whether an entry that has yet to be proposed is committed in time. */
    private boolean awaitCommit(long withinMs) {
        long before = proposals;
        return runUntil(() -> lastApplied > before, withinMs);
    }

    boolean runUntil(BooleanSupplier done, long withinMs) {
        for (long endMs = scheduler.nowMs() + withinMs; !done.getAsBoolean() && scheduler.nowMs() < endMs; ) {
            scheduler.runFor(2);
        }
        return done.getAsBoolean();
    }

    /** To every replica that takes itself for the leader. */
    void propose() {
        for (Server server : servers) {
            Status status = server.status();
            for (int left = status != null && status.leads() ? 1 + random.nextInt(8) / 6 * 2 : 0; left > 0; left--) {
                ByteBuffer payload = BYTES.slice(0, random.nextInt(largestPayload));
                server.tell(raft -> raft.propose(raft.status().term(), ++proposals, payload));
            }
        }
        scheduler.after(random.nextInt(longestProposalGapMs), this::propose);
    }

    void forgetWhatWasApplied() {
        hashes.clear();
    }

    void onApplied(Entry.Data entry, long hash) {
        lastApplied = Math.max(lastApplied, entry.tag());
        long first = hashes.computeIfAbsent(entry.index(), _ -> hash);
        require(
                first == hash || onDiverged != null,
                Rule.COMMITTED_NEVER_CHANGES,
                "machines differ at entry %d",
                entry.index());
    }

    /** That of the highest term, of those that run. */
    @Nullable
    Server leader() {
        Server leader = null;
        long term = 0;
        for (Server server : servers) {
            Status status = server.status();
            if (status != null && status.leads() && status.term() > term) {
                leader = server;
                term = status.term();
            }
        }
        return leader;
    }

    Server server(int node) {
        return servers.get(node - 1);
    }

    Server anyServer() {
        return servers.get(random.nextInt(NODES));
    }
}
