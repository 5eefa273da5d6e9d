package harborwatch.node.gossip;

import harborwatch.control.plan.Capacity;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Health;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.node.Release;
import harborwatch.node.gossip.Digest.Entry;
import harborwatch.node.gossip.Heartbeat.Claim;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.node.link.Address;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Knows who is up, who leads, who is slow and what time it is. A node gossips with a few neighbours, who pass on what they
 * have heard. Only a change that others act on, such as an election, goes straight to all. Thread-safe.
 */
public final class Gossip {
    public static final long BEAT_EVERY_MS = 200;
    static final long DOWN_AFTER_MS = 1500;

    private static final String CHANNEL = Lane.HEARTBEAT.channel("gossip");
    private static final String ECHO = Lane.HEARTBEAT.channel("echo");
    private static final String CLOCK = Lane.HEARTBEAT.channel("clock");
    private static final long ECHO_EVERY_MS = 1_000;
    /** Until its leaders have heard too. A handover that they refused would count against it. */
    private static final long UNFIT_AFTER_SLOW_MS = 2_500;

    /** A new leader's first report follows its claim within a few beats. */
    private static final long STOPPED_AFTER_MS = 1_000;

    private static final long LONGEST_START_MS = 60_000;
    private static final int HEARTBEATS_PASSED_ON = 6;
    private static final long LEAST_TOLD_LAG_MS = 1_000;
    private static final Logger log = LoggerFactory.getLogger(Gossip.class);

    private record Heard(Entry entry, Heartbeat heartbeat, long willingSinceMs) {}

    private record Reported(GroupReport report, long atMs) {}

    private final Peers peers;
    private final Supplier<Set<Integer>> others;
    private final StateCopy copy;
    private final ClusterDirectory directory;
    private final ClusterClock clock;
    private final FollowerPace pace = new FollowerPace();
    private final Liveness liveness = new Liveness();
    private final LongSupplier monotonicMs;
    private final long startedAtMs;
    private final Map<Integer, Heard> heard = new ConcurrentHashMap<>();
    private final Map<Integer, Reported> reported = new ConcurrentHashMap<>();
    private final Map<Integer, Long> slowAtMs = new ConcurrentHashMap<>();
    private final Map<Integer, Long> unledSinceMs = new HashMap<>();
    private final Set<Integer> accusers = ConcurrentHashMap.newKeySet();
    private final Set<Integer> owedReply = ConcurrentHashMap.newKeySet();
    private final BitSet announcedUp = new BitSet();
    private volatile Condition condition = Condition.STARTING;
    private volatile Set<Integer> neighbours = Set.of();
    private boolean slow;
    private volatile Starvation.State cores = Starvation.State.FED;
    private long echoAtMs = Long.MIN_VALUE;
    private long readersLagMs;
    private long lastReadersLagMs;
    private Set<Integer> nodes = Set.of();
    private List<Integer> inTurn = List.of();
    private Object announced = List.of();
    private int turn;

    public Gossip(
            Peers peers,
            Supplier<Set<Integer>> others,
            StateCopy copy,
            ClusterLevel level,
            LongSupplier wallMs,
            LongSupplier monotonicMs) {
        this.peers = peers;
        this.others = others;
        this.copy = copy;
        this.monotonicMs = monotonicMs;
        directory = new ClusterDirectory(copy, level);
        clock = new ClusterClock(wallMs, monotonicMs);
        startedAtMs = monotonicMs.getAsLong();
        peers.listen(CHANNEL, (from, bytes) -> onDigest(from, Digest.decode(bytes)));
        peers.respond(ECHO, (_, bytes) -> CompletableFuture.completedFuture(bytes));
        peers.respond(CLOCK, (_, _) -> {
            var out = new ByteWriter();
            clock.news().write(out);
            return CompletableFuture.completedFuture(out.view());
        });
    }

    public ClusterDirectory directory() {
        return directory;
    }

    public ClusterClock clock() {
        return clock;
    }

    public FollowerPace pace() {
        return pace;
    }

    /** Every node is slow while it starts. If that counted, its workers would leave, and be handed back just as the first load came. */
    public void onAppended(int follower, long tookMs) {
        Heard last = heard.get(follower);
        if (last != null && !last.heartbeat().condition().standingBy()) {
            pace.onAppended(follower, (double) tookMs);
        }
    }

    /** As of the last beat. */
    public Set<Integer> neighbours() {
        return neighbours;
    }

    /** Sets what the next heartbeats say of this node. */
    public void describe(Condition now) {
        condition = now;
    }

    /** Blocks, as {@link Starvation#review} does. */
    public void reviewCores(Starvation starvation) {
        if (isAnotherStartingOnThisHost()) {
            cores = starvation.excuse();
        } else if (!condition.standingBy()) {
            cores = starvation.review(accusers.stream().anyMatch(node -> node != peers.self() && isStarved(node)));
        }
    }

    /** Its compilers take the cores for some seconds. A verdict would outlast that, and heap all workers on a third node. */
    private boolean isAnotherStartingOnThisHost() {
        long nowMs = monotonicMs.getAsLong();
        Map<Integer, Member> members = copy.get().topology().members();
        Member self = members.get(peers.self());
        return self != null
                && !self.peers().isEmpty()
                && members.values().stream()
                        .filter(member -> member.id() != self.id()
                                && nowMs - liveness.upSinceMs(member.id()) < LONGEST_START_MS
                                && isStandingBy(member.id()))
                        .anyMatch(member -> hostOf(member).equals(hostOf(self)));
    }

    private static String hostOf(Member member) {
        return Address.parse(member.peers()).host();
    }

    /** Due before each beat. One long lag is a pause of the process. */
    public synchronized void noteReadersLag(long ms) {
        long lastingMs = Math.min(ms, lastReadersLagMs);
        lastReadersLagMs = ms;
        readersLagMs = lastingMs < LEAST_TOLD_LAG_MS ? 0 : lastingMs;
    }

    /** A replica here has seen an election. If it won, all nodes hear at once: routers are waiting for that. */
    public void onElected(int group, int node, long epoch) {
        if (noteLeader(group, node, epoch) && node == peers.self()) {
            beat();
            log.info("leading group={} epoch={}", group, epoch);
        }
    }

    /** Tells others how this node is. Synchronized, so that heartbeats leave in the order they were made. */
    public synchronized void beat() {
        long nowMs = monotonicMs.getAsLong();
        followMembers();
        int self = peers.self();
        var heartbeat = new Heartbeat(
                directory.ledBy(self),
                copy.get().version(),
                condition,
                judge(nowMs),
                readersLagMs,
                Release.VERSION,
                directory.level().supported());
        var own = new Entry(self, liveness.beatOf(self) + 1, heartbeat.encode());
        liveness.hear(self, own.beat(), nowMs);
        take(own, heartbeat, nowMs);
        int[] beats = liveness.beats(nowMs);
        logChanges(beats);
        directory.noteReadersLag(worstReadersLagMs());
        directory.noteStopped(stoppedShards(nowMs));

        // A node's file may list nodes that have never joined.
        ClusterState state = copy.get();
        ClockNews time = clock.review(
                state.version() > 0 ? new Part(state.topology(), this::isUp).clocksThatCount() : nodes.size() + 1);
        clock.takeNodesToAsk().forEach(this::askTheTime);
        var recipients = new TreeSet<>(heartbeat.essentials().equals(announced) ? neighbours : nodes);
        announced = heartbeat.essentials();
        List<Integer> askers = List.copyOf(owedReply);
        askers.forEach(owedReply::remove);
        recipients.addAll(askers);
        var digest = new Digest(false, time, List.of(own), new int[0]);
        if (neighbours.size() < nodes.size()) {
            turn++;
            digest = new Digest(false, time, withOthersInTurn(own), beats);
            // In case all its neighbours are down, or do not know of it yet.
            int stranger = inTurn.get(Math.floorMod(turn + 7 * self, inTurn.size()));
            recipients.remove(stranger);
            peers.send(stranger, CHANNEL, digest.wantingReply().encode());
        }
        ByteBuffer bytes = digest.encode();
        recipients.forEach(node -> peers.send(node, CHANNEL, bytes));
    }

    /** Whether this node is the newest leader that it knows the group to have had. */
    public boolean leads(int group) {
        return directory.leader(group).node() == peers.self();
    }

    public boolean isUp(int node) {
        return current(node).isPresent();
    }

    long silentForMs(int node) {
        return monotonicMs.getAsLong() - liveness.heardAtMs(node);
    }

    /** Whether the others find this node slow. */
    public boolean isSlow() {
        return !accusers.isEmpty() && isSlow(peers.self());
    }

    /** Whether most of the nodes that can judge this one find it slow. */
    public boolean isSlow(int node) {
        long against = accusers.stream()
                .filter(judge -> judge != node)
                .flatMap(judge -> current(judge).stream())
                .filter(heartbeat -> heartbeat.followers().slow().contains(node))
                .count();
        return against > 0
                && against
                        > heard.keySet().stream()
                                .flatMap(judge -> current(judge).stream())
                                .filter(heartbeat ->
                                        heartbeat.followers().prompt().contains(node))
                                .count();
    }

    /** Whether it is up, but starting or stopping. */
    public boolean isStandingBy(int node) {
        return current(node).filter(beat -> beat.condition().standingBy()).isPresent();
    }

    /** A node's newest heartbeat, if it is up. */
    public Optional<Heartbeat> current(int node) {
        return Optional.ofNullable(heard.get(node))
                .filter(_ -> liveness.isUp(node, monotonicMs.getAsLong()))
                .map(Heard::heartbeat);
    }

    /** Whether a node that is up, and has a copy of the shard, could hold no more tracks. */
    public boolean hasANodeWithAFullHeap(int shard) {
        return directory.replicas(shard).stream()
                .flatMap(node -> current(node).stream())
                .anyMatch(heartbeat -> heartbeat.condition().capacity().heapIsFull());
    }

    /** Whether a node that is up knows a newer state than this one. */
    public boolean isBehind() {
        long version = copy.get().version();
        return heard.keySet().stream()
                .flatMap(node -> current(node).stream())
                .anyMatch(heartbeat -> heartbeat.stateVersion() > version);
    }

    /** What the group's newest leader says, if it is up and still leads. */
    public Optional<GroupReport> currentReport(int group) {
        var leader = directory.leader(group);
        return current(leader.node()).stream()
                .flatMap(heartbeat -> heartbeat.condition().reports().stream())
                .filter(report -> report.group() == group && report.epoch() == leader.epoch())
                .findAny();
    }

    /** The current report, or else the last one with the silence since added to its lag. */
    public Optional<GroupReport> lastReport(int group) {
        return currentReport(group)
                .or(() -> Optional.ofNullable(reported.get(group))
                        .map(last -> last.report().laggingBy(monotonicMs.getAsLong() - last.atMs())));
    }

    /** A slow node is nobody's successor. */
    public Health health() {
        long nowMs = monotonicMs.getAsLong();
        var topology = copy.get().topology();
        var upForMs = new HashMap<Integer, Long>();
        var downForMs = new HashMap<Integer, Long>();
        var capacities = new HashMap<Integer, Capacity>();
        boolean isAnyStandingBy = topology.members().keySet().stream().anyMatch(this::isStandingBy);
        for (int node : topology.members().keySet()) {
            Heard last = heard.get(node);
            if (last == null || !isUp(node)) {
                downForMs.put(node, nowMs - Math.max(startedAtMs, liveness.heardAtMs(node)));
            } else if (!last.heartbeat().condition().standingBy()) {
                // It has warmed up while it stood by, so that time counts, unless others are about to follow it.
                long sinceMs = isAnyStandingBy ? last.willingSinceMs() : startedAtMs;
                upForMs.put(node, nowMs - Math.max(sinceMs, liveness.upSinceMs(node)));
                capacities.put(node, last.heartbeat().condition().capacity());
            }
        }
        heard.keySet().stream().filter(this::isSlow).forEach(node -> slowAtMs.put(node, nowMs));
        slowAtMs.values().removeIf(atMs -> nowMs - atMs > UNFIT_AFTER_SLOW_MS);
        Set<Integer> slowNodes = Set.copyOf(slowAtMs.keySet());
        var reports = new HashMap<Integer, GroupReport>();
        for (int group : topology.groups().keySet()) {
            currentReport(group).ifPresent(now -> reports.put(group, now.withoutSuccessors(slowNodes)));
        }
        return new Health(upForMs, downForMs, reports, capacities);
    }

    private FollowerPace.Verdicts judge(long nowMs) {
        if (nowMs >= echoAtMs) {
            echoAtMs = nowMs + ECHO_EVERY_MS;
            pace.followers().forEach(this::timeRoundTrip);
        }
        FollowerPace.Verdicts verdicts = pace.review(nowMs, this::isStarved, cores == Starvation.State.FED);
        return cores == Starvation.State.STARVED ? verdicts.withSlow(peers.self()) : verdicts;
    }

    private void timeRoundTrip(int node) {
        long sentAtMs = monotonicMs.getAsLong();
        var _ = peers.request(node, ECHO, ByteBuffer.allocate(0), ECHO_EVERY_MS).thenRun(() -> {
            long nowMs = monotonicMs.getAsLong();
            pace.onRoundTrip(node, nowMs - sentAtMs, nowMs);
        });
    }

    private void askTheTime(int node) {
        long askedAtMs = monotonicMs.getAsLong();
        var _ = peers.request(node, CLOCK, ByteBuffer.allocate(0), DOWN_AFTER_MS)
                .thenAccept(answer -> clock.hearAnswer(node, ClockNews.read(new ByteReader(answer)), askedAtMs))
                .exceptionallyCompose(_ -> peers.request(node, ECHO, ByteBuffer.allocate(0), ECHO_EVERY_MS)
                        .thenRun(() -> clock.hearEcho(node, askedAtMs)));
    }

    private boolean isStarved(int node) {
        return current(node)
                .filter(beat -> beat.followers().slow().contains(node))
                .isPresent();
    }

    /** The readers of a node that is slow, starting or stopping do better to move. */
    private long worstReadersLagMs() {
        return heard.values().stream()
                .filter(last -> last.heartbeat().readersLagMs() > 0
                        && !last.heartbeat().condition().standingBy()
                        && isUp(last.entry().node())
                        && !isSlow(last.entry().node()))
                .mapToLong(last -> last.heartbeat().readersLagMs())
                .max()
                .orElse(0);
    }

    private BitSet stoppedShards(long nowMs) {
        var stopped = new BitSet();
        for (int shard = 0; shard < directory.shardCount(); shard++) {
            if (currentReport(shard).isPresent()) {
                unledSinceMs.remove(shard);
            } else {
                stopped.set(shard, nowMs - unledSinceMs.computeIfAbsent(shard, _ -> nowMs) >= STOPPED_AFTER_MS);
            }
        }
        return stopped;
    }

    private void followMembers() {
        Set<Integer> now = others.get();
        if (!now.equals(nodes)) {
            nodes = now;
            inTurn = now.stream().sorted().toList();
            neighbours = Neighbours.of(peers.self(), now);
        }
    }

    private void logChanges(int[] beats) {
        for (int node = 0; node < beats.length; node++) {
            boolean up = beats[node] > 0 && node != peers.self();
            if (up != announcedUp.get(node)) {
                announcedUp.set(node, up);
                log.atLevel(up ? Level.INFO : Level.WARN).log("node-{} node={}", up ? "up" : "down", node);
            }
        }
        if (slow != isSlow(peers.self())) {
            slow = !slow;
            log.warn(slow ? "slow why=\"others wait for its disk, link or CPU\"" : "no-longer-slow");
        }
    }

    private List<Entry> withOthersInTurn(Entry own) {
        var entries = new ArrayList<>(List.of(own));
        for (int i = 0; i < HEARTBEATS_PASSED_ON; i++) {
            long place = (long) (turn + peers.self()) * HEARTBEATS_PASSED_ON + i;
            Heard last = heard.get(inTurn.get(Math.floorMod(place, inTurn.size())));
            if (last != null) {
                entries.add(last.entry());
            }
        }
        return entries;
    }

    private void onDigest(int from, Digest digest) {
        long nowMs = monotonicMs.getAsLong();
        clock.hear(from, digest.clock());
        liveness.hear(from, digest.entries().getFirst().beat(), nowMs);
        liveness.merge(digest.beats(), nowMs);
        if (digest.wantsReply()) {
            owedReply.add(from);
        }
        for (Entry entry : digest.entries()) {
            Heard last = heard.get(entry.node());
            boolean isNews = last == null || entry.beat() > last.entry().beat();
            if (entry.node() == from) {
                Heartbeat heartbeat = Heartbeat.decode(entry.heartbeat());
                take(entry, heartbeat, nowMs);
                copy.onPeerAt(from, heartbeat.stateVersion());
            } else if (isNews && entry.node() != peers.self() && liveness.isUp(entry.node(), nowMs)) {
                take(entry, Heartbeat.decode(entry.heartbeat()), nowMs);
            }
        }
    }

    private void take(Entry entry, Heartbeat heartbeat, long nowMs) {
        int node = entry.node();
        Heard last = heard.get(node);
        long willingSinceMs = last == null || last.heartbeat().condition().standingBy() ? nowMs : last.willingSinceMs();
        heard.put(node, new Heard(entry, heartbeat, willingSinceMs));
        var _ = heartbeat.followers().slow().isEmpty() ? accusers.remove(node) : accusers.add(node);
        heartbeat.claims().forEach(claim -> noteLeader(claim.group(), node, claim.epoch()));
        for (GroupReport report : heartbeat.condition().reports()) {
            if (report.epoch() >= directory.leader(report.group()).epoch()) {
                reported.put(report.group(), new Reported(report, nowMs));
                directory.note(report);
            }
        }
    }

    /** A log that was rewound starts again from a lower epoch, which counts once nobody claims the higher one. */
    private boolean noteLeader(int group, int node, long epoch) {
        var known = directory.leader(group);
        if (epoch <= known.epoch()
                && known.node() != peers.self()
                && (node != known.node() || epoch != known.epoch())
                && current(known.node())
                        .filter(beat -> beat.claims().contains(new Claim(group, known.epoch())))
                        .isEmpty()) {
            directory.forget(group, known);
        }
        return directory.note(group, node, epoch);
    }
}
