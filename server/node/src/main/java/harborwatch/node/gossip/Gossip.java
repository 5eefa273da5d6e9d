package harborwatch.node.gossip;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Health;
import harborwatch.control.state.StateCopy;
import harborwatch.node.Release;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.node.link.Lane;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this node's heartbeats, and knows from the others' who is up, who leads and what time it is. Thread-safe. */
public final class Gossip {
    public static final long BEAT_EVERY_MS = 200;
    static final long DOWN_AFTER_MS = 1500;
    private static final String CHANNEL = Lane.HEARTBEAT.channel("gossip");
    private static final Logger log = LoggerFactory.getLogger(Gossip.class);

    private record Heard(Heartbeat heartbeat, long atMs, long upSinceMs) {}

    private record Reported(GroupReport report, long atMs) {}

    private final Peers peers;
    private final Supplier<Set<Integer>> others;
    private final StateCopy copy;
    private final ClusterDirectory directory;
    private final ClusterClock clock;
    private final LongSupplier monotonicMs;
    private final long startedAtMs;
    private final Map<Integer, Heard> heard = new ConcurrentHashMap<>();
    private final Map<Integer, Reported> reported = new ConcurrentHashMap<>();
    private final Set<Integer> announcedUp = ConcurrentHashMap.newKeySet();
    private volatile Condition condition = Condition.STARTING;

    public Gossip(
            Peers peers, Supplier<Set<Integer>> others, StateCopy copy, LongSupplier wallMs, LongSupplier monotonicMs) {
        this.peers = peers;
        this.others = others;
        this.copy = copy;
        this.monotonicMs = monotonicMs;
        directory = new ClusterDirectory(copy);
        clock = new ClusterClock(wallMs, monotonicMs);
        startedAtMs = monotonicMs.getAsLong();
        peers.listen(CHANNEL, (from, bytes) -> onHeartbeat(from, Heartbeat.decode(bytes)));
    }

    public ClusterDirectory directory() {
        return directory;
    }

    public ClusterClock clock() {
        return clock;
    }

    /** Sets what the next heartbeats say of this node. */
    public void describe(Condition now) {
        condition = now;
    }

    /** A replica here has seen an election. If it won, all nodes hear at once: routers are waiting for that. */
    public void onElected(int group, int node, long epoch) {
        if (noteLeader(group, node, epoch) && node == peers.self()) {
            beat();
            log.info("leading group={} epoch={}", group, epoch);
        }
    }

    /** Tells every node how this one is. Synchronized, so that heartbeats leave in the order they were made. */
    public synchronized void beat() {
        Set<Integer> nodes = others.get();
        for (int node : nodes) {
            if (!isUp(node)) {
                if (announcedUp.remove(node)) {
                    log.warn("node-down node={}", node);
                }
            } else if (announcedUp.add(node)) {
                log.info("node-up node={}", node);
            }
        }
        var heartbeat = new Heartbeat(
                clock.review(nodes.size() + 1),
                directory.ledBy(peers.self()),
                copy.get().version(),
                condition,
                Release.VERSION);
        onHeartbeat(peers.self(), heartbeat);
        ByteBuffer bytes = heartbeat.encode();
        nodes.forEach(node -> peers.send(node, CHANNEL, bytes));
    }

    /** Whether this node is the newest leader that it knows the group to have had. */
    public boolean leads(int group) {
        return directory.leader(group).node() == peers.self();
    }

    public boolean isUp(int node) {
        return current(node).isPresent();
    }

    /** A node's newest heartbeat, if it is up. */
    public Optional<Heartbeat> current(int node) {
        return Optional.ofNullable(heard.get(node))
                .filter(last -> monotonicMs.getAsLong() - last.atMs() < DOWN_AFTER_MS)
                .map(Heard::heartbeat);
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

    public Health health() {
        long nowMs = monotonicMs.getAsLong();
        var topology = copy.get().topology();
        var upForMs = new HashMap<Integer, Long>();
        var downForMs = new HashMap<Integer, Long>();
        for (int node : topology.members().keySet()) {
            Heard last = heard.get(node);
            if (last == null || !isUp(node)) {
                downForMs.put(node, nowMs - (last == null ? startedAtMs : last.atMs()));
            } else if (!last.heartbeat().condition().standingBy()) {
                upForMs.put(node, nowMs - last.upSinceMs());
            }
        }
        var reports = new HashMap<Integer, GroupReport>();
        topology.groups().keySet().forEach(group -> currentReport(group).ifPresent(now -> reports.put(group, now)));
        return new Health(upForMs, downForMs, reports);
    }

    private void onHeartbeat(int from, Heartbeat heartbeat) {
        long nowMs = monotonicMs.getAsLong();
        if (from != peers.self()) {
            clock.hear(from, heartbeat.clock());
        }
        Heard last = heard.get(from);
        long upSinceMs =
                last != null && isUp(from) && !last.heartbeat().condition().standingBy() ? last.upSinceMs() : nowMs;
        heard.put(from, new Heard(heartbeat, nowMs, upSinceMs));
        heartbeat.claims().forEach(claim -> noteLeader(claim.of(), from, claim.value()));
        for (GroupReport report : heartbeat.condition().reports()) {
            if (report.epoch() >= directory.leader(report.group()).epoch()) {
                reported.put(report.group(), new Reported(report, nowMs));
            }
        }
        copy.onPeerAt(from, heartbeat.stateVersion());
    }

    /** A log that was rewound starts again from a lower epoch, which counts once nobody claims the higher one. */
    private boolean noteLeader(int group, int node, long epoch) {
        var known = directory.leader(group);
        if (epoch <= known.epoch()
                && known.node() != peers.self()
                && (node != known.node() || epoch != known.epoch())
                && current(known.node())
                        .filter(beat -> beat.claims().contains(new Heartbeat.Reading(group, known.epoch())))
                        .isEmpty()) {
            directory.forget(group, known);
        }
        return directory.note(group, node, epoch);
    }
}
