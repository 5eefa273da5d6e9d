package harborwatch.checker.fault;

import harborwatch.checker.promise.Tally;
import harborwatch.model.Verdict;
import harborwatch.simulator.LiveSimulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Storms;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The things that go wrong. Each leaves the cluster whole and serving again. */
final class Faults {
    /** Of what is saved, for one of two senders that both want more than half. */
    private static final double LEAST_SHARE = 0.4;

    static final long STORM_ENDS_MS = 50_000;

    private static final long FROZEN_MS = 1_500;
    private static final long THAWED_MS = 100;
    private static final long CHECKPOINT_DUE_MS = 180_000;

    private Faults() {}

    /** Harm done to a dead node's data. */
    interface Damage {
        void apply(Stage stage, DataFolder data) throws IOException;
    }

    static void kill(Stage stage, int node) throws IOException, InterruptedException {
        stage.kill(List.of(node));
        stage.hold();
        stage.restart(List.of(node));
    }

    /** The case's longest stall is then that of the cold node's first worker, unless the kill's is longer. */
    static void killAndHandBack(Stage stage, int node) throws IOException, InterruptedException {
        kill(stage, node);
        stage.awaitWorkers(node);
        stage.note("node " + node + " has a worker again");
    }

    static void killAll(Stage stage) throws IOException, InterruptedException {
        stage.outage(() -> {
            stage.kill(stage.rig.nodes());
            stage.restart(stage.rig.nodes());
        });
    }

    static void rebootAll(Stage stage) throws IOException, InterruptedException {
        stage.outage(() -> {
            stage.kill(stage.rig.nodes());
            for (int node : stage.rig.nodes()) {
                stage.rig.reboot(node);
            }
            stage.restart(stage.rig.nodes());
        });
    }

    static void killTwo(Stage stage, int node) throws IOException, InterruptedException {
        List<Integer> both = List.of(node, node % stage.rig.nodes().size() + 1);
        stage.kill(both);
        stage.hold();
        stage.restart(both);
    }

    static void pause(Stage stage, int node, long lengthMs) throws IOException, InterruptedException {
        stage.hurt(node, "is frozen for " + lengthMs + " ms");
        stage.rig.setPaused(node, true);
        Thread.sleep(lengthMs);
        stage.rig.setPaused(node, false);
        stage.awaitServing(List.of(node));
    }

    /** The node's clients can still reach it. */
    static void partition(Stage stage, int node) throws IOException, InterruptedException {
        stage.hurt(node, "is cut off from the other nodes");
        for (int other : stage.rig.nodesBut(node)) {
            stage.rig.network().cut(other, node);
            stage.rig.network().cut(node, other);
        }
        holdAndHeal(stage, node);
    }

    static void deafen(Stage stage, int node) throws IOException, InterruptedException {
        stage.hurt(node, "can call the other nodes, but not be called");
        for (int other : stage.rig.nodesBut(node)) {
            stage.rig.refuseCalls(other, node);
        }
        holdAndHeal(stage, node);
    }

    static void mute(Stage stage, int node) throws IOException, InterruptedException {
        stage.hurt(node, "can be called by the other nodes, but not call them");
        for (int other : stage.rig.nodesBut(node)) {
            stage.rig.refuseCalls(node, other);
        }
        holdAndHeal(stage, node);
    }

    static void cutOneLink(Stage stage, int node) throws IOException, InterruptedException {
        int other = stage.rig.nodesBut(node).getLast();
        stage.hurt(node, "cannot reach node " + other);
        stage.hurt(other, "cannot reach node " + node);
        stage.rig.network().cut(node, other);
        stage.rig.network().cut(other, node);
        holdAndHeal(stage, node);
    }

    /** Cuts all of a node's links of one kind, whoever opened them. */
    static void block(Stage stage, int node) throws IOException, InterruptedException {
        stage.hurt(node, "has lost its links to its peers, but not to clients");
        for (int other : stage.rig.nodesBut(node)) {
            stage.rig.refusePeersCalls(node, other);
            stage.rig.refusePeersCalls(other, node);
        }
        holdAndHeal(stage, node);
    }

    static void slowDisk(Stage stage, int node) throws IOException, InterruptedException {
        stage.hurt(node, "has a disk that stalls for 1.5 s at a time");
        for (long spentMs = 0; spentMs < stage.plan.holdS() * 1000L; spentMs += FROZEN_MS + THAWED_MS) {
            stage.rig.disk(node).setFrozen(true);
            Thread.sleep(FROZEN_MS);
            stage.rig.disk(node).setFrozen(false);
            Thread.sleep(THAWED_MS);
        }
        stage.awaitServing(List.of(node));
    }

    /** A node may stop when its disk is full. It must then start again once there is room. */
    static void fullDisk(Stage stage, int node) throws IOException, InterruptedException {
        stage.hurt(node, "has a full disk");
        for (int tenths = 0; tenths < stage.plan.holdS() * 10; tenths++) {
            stage.rig.disk(node).fill();
            Thread.sleep(100);
        }
        stage.rig.disk(node).free();
        stage.note("node " + node + " has room again");
        if (!stage.rig.isRunning(node)) {
            stage.start(node);
        }
        stage.awaitServing(List.of(node));
    }

    static void damage(Stage stage, int node, Damage damage) throws IOException, InterruptedException {
        stage.kill(List.of(node));
        damage.apply(stage, stage.rig.data(node));
        stage.restart(List.of(node));
    }

    static void tearTails(Stage stage, DataFolder data) throws IOException {
        data.tearLogTails();
        stage.note("the tails of its logs are torn");
    }

    static void flipInLog(Stage stage, DataFolder data) throws IOException {
        stage.note(data.flipByte(DataFolder.ANY_LOG_SEGMENT, stage.random) + " is flipped");
    }

    static void flipInStore(Stage stage, int node) throws IOException, InterruptedException {
        if (stage.rig.data(node).storeBytes() == 0) {
            awaitCheckpoint(stage, node);
        }
        damage(
                stage,
                node,
                (_, data) -> stage.note(data.flipByte(DataFolder.STORE_FILE, stage.random) + " is flipped"));
    }

    static void wipe(Stage stage, DataFolder data) throws IOException {
        data.wipe();
        stage.note("its disk is emptied");
    }

    static void keepCopy(Stage stage, DataFolder data) throws IOException {
        data.keepCopy();
        stage.note("its disk is copied");
    }

    static void restoreCopy(Stage stage, DataFolder data) throws IOException {
        data.restoreCopy();
        stage.note("its disk is replaced by the old copy");
    }

    static void oldDisk(Stage stage, int node) throws IOException, InterruptedException {
        damage(stage, node, Faults::keepCopy);
        stage.hold();
        damage(stage, node, Faults::restoreCopy);
    }

    /**
     * Two nodes save observations that the third never sees. One of them then forgets these, and meets only the
     * third. If those two went on as a majority, the observations would be lost.
     */
    static void forgetBesideStalePeer(Stage stage, int node, Damage forget) throws IOException, InterruptedException {
        int stale = stage.rig.nodesBut(node).getFirst();
        int current = stage.rig.nodesBut(node).getLast();
        damage(stage, node, Faults::keepCopy);
        stage.kill(List.of(stale));
        stage.hold();
        stage.outage(() -> {
            stage.kill(List.of(node, current));
            forget.apply(stage, stage.rig.data(node));
            stage.rig.reboot(node);
            stage.start(node);
            stage.start(stale);
            Thread.sleep(12_000);
            stage.start(current);
            stage.awaitServing(stage.rig.nodes());
        });
    }

    /** With the others killed in turn, the node with the wrong clock is part of every majority. */
    static void wrongClock(Stage stage, int node, String offset) throws IOException, InterruptedException {
        stage.kill(List.of(node));
        stage.note("its clock is set to " + offset);
        stage.start(
                node,
                "env",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "faketime",
                "-m",
                "-f",
                offset);
        stage.awaitServing(List.of(node));
        stage.hold();
        for (int other : stage.rig.nodesBut(node)) {
            pause(stage, other, 2_000);
            stage.hold();
        }
        stage.kill(List.of(node));
        stage.restart(List.of(node));
    }

    /** Kills the busiest node each time that the cells are seen to have begun moving. */
    static void killAmidMoves(Stage stage) throws IOException, InterruptedException {
        for (int round = 0; round < 3; round++) {
            int busiest = stage.busiest();
            boolean moved = stage.awaitChange(stage::cellCounts, stage.plan.holdS() * 2_000L);
            stage.note(moved ? "a cell has just moved" : "no cell has moved");
            if (round == 1) {
                pause(stage, busiest, 3_000);
            } else {
                stage.kill(List.of(busiest));
                stage.restart(List.of(busiest));
            }
        }
    }

    static void killAmidCheckpoints(Stage stage) throws IOException, InterruptedException {
        for (int node : stage.rig.nodes()) {
            awaitCheckpoint(stage, node);
            stage.kill(List.of(node));
            stage.restart(List.of(node));
        }
    }

    static void killAmidFlush(Stage stage) throws IOException, InterruptedException {
        stage.sleepUntil(STORM_ENDS_MS + 1_000);
        stage.note("the silent feeds are flushing");
        kill(stage, stage.busiest());
    }

    /** The node stays away. */
    static void killAsFlushBegins(Stage stage) throws IOException, InterruptedException {
        Storms storms =
                FaultCase.WHOLE_BRIEF.adapt(stage.plan.coasts().getFirst()).storms();
        stage.sleepUntil(storms.firstEndMs() - 500);
        int node = stage.busiest();
        stage.sleepUntil(storms.firstEndMs());
        stage.abandon(node);
        stage.sleepUntil(storms.firstEndMs() + 25_000);
    }

    /** The first node is the one that the checker's stream reads. */
    static void freezeAsFlushBegins(Stage stage) throws IOException, InterruptedException {
        stage.sleepUntil(FaultCase.FREEZE_AT_PEAK
                        .adapt(stage.plan.coasts().getFirst())
                        .storms()
                        .firstEndMs()
                + 1_000);
        pause(stage, 1, 15_000);
    }

    /** Another coast's sensors flood the cluster. The first coast's are within their share, and must not suffer for it. */
    static void overload(Stage stage) throws IOException, InterruptedException {
        flood(stage, FaultCase.OVERLOAD.adapt(stage.plan.coasts().getFirst()));
    }

    /** The same, but the first coast may want more than half of what the cluster can take. It must get about half. */
    static void overloadBoth(Stage stage) throws IOException, InterruptedException {
        stage.expectRefusals();
        flood(stage, stage.plan.coasts().getFirst());
    }

    private static void flood(Stage stage, Scenario first) throws IOException, InterruptedException {
        Scenario flood =
                first.withCoast(stage.plan.coasts().size()).with(Storms.NONE).withRate(stage.plan.floodRate());
        var tally = new Tally();
        long epochsBefore = stage.epochs();
        long savedBefore = stage.trial.count(Verdict.SAVED);
        long refusedBefore = stage.trial.count(Verdict.OVERLOAD);
        stage.note("the flood begins");
        try (LiveSimulation _ = stage.trial.addCoast(flood, stage.cluster.newInlet(), tally)) {
            stage.hold();
            stage.hold();
        }
        stage.note("the flood ends");
        long saved = stage.trial.count(Verdict.SAVED) - savedBefore;
        long refused = stage.trial.count(Verdict.OVERLOAD) - refusedBefore;
        stage.hold();
        double share = (double) saved / (saved + stage.trial.count(tally, Verdict.SAVED));
        String shareText =
                String.format(Locale.ROOT, "the first coast had %.0f%% of what was saved in the flood", 100 * share);
        stage.note(shareText);
        if (refused > saved / 100 && share < LEAST_SHARE) {
            stage.fail(shareText + ", and was refused more");
        }
        long elections = stage.epochs() - epochsBefore;
        if (elections > 0) {
            stage.fail("overload caused " + elections + " elections");
        }
        stage.afterReport(_ -> stage.note(String.format(
                Locale.ROOT,
                "the flood was %.1f times what the cluster took of it; %s",
                (double) tally.sent() / tally.count(Verdict.SAVED),
                tally)));
    }

    private static void awaitCheckpoint(Stage stage, int node) throws IOException, InterruptedException {
        if (!stage.awaitChange(stage.rig.data(node)::storeBytes, CHECKPOINT_DUE_MS)) {
            throw new Stage.Stuck("node " + node + " stored nothing in three minutes");
        }
    }

    private static void holdAndHeal(Stage stage, int node) throws IOException, InterruptedException {
        stage.hold();
        stage.rig.network().heal();
        stage.note("the network is healed");
        stage.awaitServing(List.of(node));
    }
}
