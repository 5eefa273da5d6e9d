package harborwatch.checker.fault;

import harborwatch.checker.live.LiveCluster;
import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.Judge;
import harborwatch.checker.run.NodeUsage;
import harborwatch.checker.run.Report;
import harborwatch.checker.run.Trial;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What a fault case works with: a cluster under load, and a diary of what was done to it. */
final class Stage {
    private static final long READY_DUE_MS = 120_000;
    /** After an outage, the senders' backlog is still on its way for a moment. */
    private static final int BACKLOG_S = 3;

    final Rig rig;
    final LiveCluster cluster;
    final Trial trial;
    final Plan plan;
    final RandomGenerator random;

    private final Consumer<String> diary;
    private final NodeUsage usage;
    private final BitSet outageSeconds = new BitSet();
    private final Set<Integer> victims = new TreeSet<>();
    private final Set<Integer> abandoned = new TreeSet<>();
    private Consumer<Report> afterReport = _ -> {};
    private boolean refusalsExpected;

    /** Something done to the cluster. */
    interface Act {
        void run() throws IOException, InterruptedException;
    }

    private interface Condition {
        boolean holds(int node) throws InterruptedException;
    }

    interface Reading {
        Object take() throws IOException, InterruptedException;
    }

    /** The cluster did not recover, so the case cannot go on. */
    static final class Stuck extends IOException {
        private static final long serialVersionUID = 1;

        Stuck(String message) {
            super(message);
        }
    }

    Stage(Rig rig, LiveCluster cluster, Trial trial, NodeUsage usage, Plan plan, Consumer<String> diary) {
        this.rig = rig;
        this.cluster = cluster;
        this.trial = trial;
        this.plan = plan;
        this.usage = usage;
        this.diary = diary;
        random = new SplittableRandom(plan.coasts().getFirst().seed());
    }

    static void awaitReady(Rig rig, List<Integer> nodes) throws Stuck, InterruptedException {
        await(rig, nodes, rig::isReady, "ready");
    }

    private static void await(Rig rig, List<Integer> nodes, Condition condition, String state)
            throws Stuck, InterruptedException {
        long deadline = System.nanoTime() + READY_DUE_MS * 1_000_000;
        for (int node : nodes) {
            while (!condition.holds(node)) {
                if (!rig.isRunning(node)) {
                    throw new Stuck("node " + node + " has exited; see " + rig.log(node));
                }
                if (System.nanoTime() > deadline) {
                    throw new Stuck("node " + node + " was not " + state + " within two minutes; see " + rig.log(node));
                }
                Thread.sleep(50);
            }
        }
    }

    void note(String event) {
        diary.accept("%9s  %s".formatted(Judge.moment(trial.elapsedMs()), event));
    }

    void hold() throws InterruptedException {
        Thread.sleep(plan.holdS() * 1000L);
    }

    void sleepUntil(long elapsedMs) throws InterruptedException {
        Thread.sleep(Math.max(0, elapsedMs - trial.elapsedMs()));
    }

    /** The node whose workers hold the most tracks. */
    int busiest() throws IOException, InterruptedException {
        JsonNode shards = rig.cluster(1).path("shards");
        return rig.nodes().stream()
                .max(Comparator.comparingLong(node -> shards.valueStream()
                        .filter(shard -> shard.path("worker").asInt(0) == node)
                        .mapToLong(shard -> shard.path("tracks").asLong(0))
                        .sum()))
                .orElseThrow();
    }

    /** As another node has heard. */
    long workersOn(int node, int witness) throws IOException, InterruptedException {
        return rig.cluster(witness)
                .path("shards")
                .valueStream()
                .filter(shard -> shard.path("worker").asInt(0) == node)
                .count();
    }

    /** The sum of the shards' epochs, which rises with every election. */
    long epochs() throws IOException, InterruptedException {
        return rig.cluster(1)
                .path("shards")
                .valueStream()
                .mapToLong(shard -> shard.path("epoch").asLong(0))
                .sum();
    }

    /** Notes a fault on a node, whose own clients' latency then does not count. */
    void hurt(int node, String how) {
        victims.add(node);
        note("node " + node + " " + how);
    }

    void kill(List<Integer> nodes) {
        nodes.forEach(node -> hurt(node, "is killed"));
        rig.kill(nodes);
    }

    /** Kills a node for the rest of the case. */
    void abandon(int node) {
        abandoned.add(node);
        kill(List.of(node));
    }

    List<Integer> nodesInUse() {
        return rig.nodes().stream().filter(node -> !abandoned.contains(node)).toList();
    }

    void start(int node, String... wrapper) throws IOException {
        note("node " + node + " is started");
        rig.start(node, List.of(wrapper));
    }

    /** Starts nodes, and waits until they serve. */
    void restart(List<Integer> nodes) throws IOException, InterruptedException {
        for (int node : nodes) {
            start(node);
        }
        awaitServing(nodes);
    }

    void awaitServing(List<Integer> nodes) throws IOException, InterruptedException {
        long fromMs = trial.elapsedMs();
        awaitReady(rig, nodes);
        long servingMs = trial.elapsedMs() - fromMs;
        await(rig, nodes, rig::isWhole, "caught up");
        note("nodes %s served after %s, and had caught up after %s"
                .formatted(nodes, Judge.moment(servingMs), Judge.moment(trial.elapsedMs() - fromMs)));
    }

    /** Until then the node only stands by. */
    void awaitWorkers(int node) throws IOException, InterruptedException {
        for (long endMs = trial.elapsedMs() + READY_DUE_MS; workersOn(node, node) == 0; Thread.sleep(200)) {
            if (trial.elapsedMs() > endMs) {
                throw new Stuck("node " + node + " got no worker within two minutes; see " + rig.log(node));
            }
        }
    }

    /** An act during which no majority is healthy, so the promise on latency does not hold. */
    void outage(Act act) throws IOException, InterruptedException {
        int fromSecond = (int) (trial.elapsedMs() / 1000);
        refusalsExpected = true;
        outageSeconds.set(Math.max(0, fromSecond - 1), fromSecond + 1);
        act.run();
        outageSeconds.set(fromSecond, (int) (trial.elapsedMs() / 1000) + 1 + BACKLOG_S);
    }

    /** The largest node's memory in the last half minute, and the largest data folder now. */
    void noteFootprint() {
        long diskBytes = rig.nodes().stream()
                .mapToLong(node -> rig.data(node).bytes())
                .max()
                .orElseThrow();
        double memoryGib = usage.peakGib(trial.elapsedMs() - 30_000, Long.MAX_VALUE);
        note(String.format(Locale.ROOT, "memory %.2f GiB, disk %,d MiB", memoryGib, diskBytes >> 20));
    }

    /** Returns as soon as a reading changes, or false if it has not by the time given. */
    boolean awaitChange(Reading reading, long patienceMs) throws IOException, InterruptedException {
        Object first = reading.take();
        for (long endMs = trial.elapsedMs() + patienceMs; trial.elapsedMs() < endMs; Thread.sleep(5)) {
            if (!reading.take().equals(first)) {
                return true;
            }
        }
        return false;
    }

    /** How many cells each shard has. */
    List<Long> cellCounts() throws IOException, InterruptedException {
        return rig.cluster(1)
                .path("shards")
                .valueStream()
                .map(shard -> shard.path("cells").asLong(0))
                .toList();
    }

    /** Registers what can be said only once every answer is in. */
    void afterReport(Consumer<Report> action) {
        afterReport = action;
    }

    void fail(String evidence) {
        trial.recorder().breach(Breach.NO_SERVICE, evidence);
    }

    boolean isHealthy(int second) {
        return !outageSeconds.get(second);
    }

    void expectRefusals() {
        refusalsExpected = true;
    }

    boolean refusalsExpected() {
        return refusalsExpected;
    }

    Stream<Integer> unhurtNodes() {
        return rig.nodes().stream().filter(node -> !victims.contains(node));
    }

    void conclude(Report report) {
        afterReport.accept(report);
    }
}
