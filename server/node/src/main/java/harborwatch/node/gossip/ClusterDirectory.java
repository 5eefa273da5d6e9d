package harborwatch.node.gossip;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.model.CellMap;
import harborwatch.model.OverloadedAreas;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Directory;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Placement and cells as the controller last decided them; leaders as they announce themselves, without it. */
public final class ClusterDirectory implements Directory {
    private record Answer(long version, boolean isYes) {}

    private final StateCopy copy;
    private final Map<Integer, Answer> failsAlone = new ConcurrentHashMap<>();
    private final Map<Integer, Leader> leaders = new ConcurrentHashMap<>();
    private final Map<Integer, OverloadedAreas> overloaded = new ConcurrentHashMap<>();
    private final ClusterLevel level;
    private volatile Runnable onNewLeader = () -> {};
    private volatile long readersLagMs;
    private volatile double usedShare;
    private volatile BitSet stopped = new BitSet();

    ClusterDirectory(StateCopy copy, ClusterLevel level) {
        this.copy = copy;
        this.level = level;
    }

    @Override
    public ClusterLevel level() {
        return level;
    }

    /** True if this is the group's newest leader yet. */
    boolean note(int group, int node, long epoch) {
        var heard = new Leader(node, epoch);
        boolean isNew = epoch > leader(group).epoch()
                && leaders.merge(group, heard, (known, _) -> epoch > known.epoch() ? heard : known)
                        .equals(heard);
        if (isNew) {
            onNewLeader.run();
        }
        return isNew;
    }

    /** The listener runs on any thread, and must not block. */
    public void onNewLeader(Runnable listener) {
        onNewLeader = listener;
    }

    void note(GroupReport report) {
        overloaded.put(report.group(), report.overloaded());
    }

    @Override
    public OverloadedAreas overloadedAreas(int shard) {
        return overloaded.getOrDefault(shard, OverloadedAreas.NONE);
    }

    /** The set must not change afterwards. */
    void noteStopped(BitSet shards) {
        stopped = shards;
    }

    @Override
    public boolean isStopped(int shard) {
        return stopped.get(shard);
    }

    public void noteUsedShare(double share) {
        usedShare = share;
    }

    @Override
    public double usedShare() {
        return usedShare;
    }

    void noteReadersLag(long ms) {
        readersLagMs = ms;
    }

    @Override
    public long readersLagMs() {
        return readersLagMs;
    }

    void forget(int group, Leader leader) {
        leaders.remove(group, leader);
    }

    List<Heartbeat.Claim> ledBy(int node) {
        return leaders.entrySet().stream()
                .filter(entry -> entry.getValue().node() == node)
                .map(entry ->
                        new Heartbeat.Claim(entry.getKey(), entry.getValue().epoch()))
                .toList();
    }

    @Override
    public CellMap cells() {
        return copy.get().topology().cells();
    }

    @Override
    public String siteOf(int node) {
        Member member = copy.get().topology().members().get(node);
        return member == null ? "" : member.zone();
    }

    @Override
    public int shardCount() {
        return copy.get().topology().shardCount();
    }

    /** None for a shard so new that this node has not heard of it. */
    @Override
    public List<Integer> replicas(int shard) {
        var placement = copy.get().topology().groups().get(shard);
        return placement == null ? List.of() : placement.replicas();
    }

    /** A worker asks several times for each record. */
    @Override
    public boolean canFailAlone(int shard) {
        long version = copy.get().version();
        Answer known = failsAlone.get(shard);
        if (known == null || known.version != version) {
            known = new Answer(version, Directory.super.canFailAlone(shard));
            failsAlone.put(shard, known);
        }
        return known.isYes;
    }

    @Override
    public List<Integer> nodes() {
        return List.copyOf(copy.get().topology().members().keySet());
    }

    @Override
    public Leader leader(int group) {
        return leaders.getOrDefault(group, Leader.UNKNOWN);
    }
}
