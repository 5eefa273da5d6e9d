package harborwatch.checker.fault;

import harborwatch.model.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The faults in which nothing fails, but a link or a node has too little to give. */
final class Shortages {
    private static final long NEAR_SITES_MS = 20;
    private static final long FAR_SITES_MS = 60;
    private static final double SHARE_OF_NEED = 0.77;
    private static final double LEAST_USE_OF_LINKS = 0.85;
    private static final long RECOVERS_WITHIN_MS = 5_000;
    private static final double LOST_SHARE = 0.02;
    private static final int SPINNERS_A_CORE = 12;
    /** Two seconds for the work to leave, and one for a takeover and its news. */
    private static final long EMPTIED_WITHIN_MS = 3_000;

    private record Way(int from, int to) {}

    private record Count(long saved, long refused) {
        static Count of(Stage stage) {
            return new Count(stage.trial.count(Verdict.SAVED), stage.trial.count(Verdict.OVERLOAD));
        }

        double savedShareSince(Count before) {
            return (double) (saved - before.saved) / (saved - before.saved + refused - before.refused);
        }
    }

    private Shortages() {}

    /** Each link between nodes is given less than it has just been seen to need. */
    static void narrowLinks(Stage stage) throws IOException, InterruptedException {
        Namespaces network = stage.rig.network();
        network.spread(NEAR_SITES_MS);
        stage.hold();
        stage.expectRefusals();
        long epochs = stage.epochs();
        for (Way way : waysOf(stage)) {
            long neededBitsPerS = 8 * network.sentBytes(way.from, way.to) / stage.plan.holdS();
            network.setBandwidth(way.from, way.to, Math.round(SHARE_OF_NEED * (double) neededBitsPerS));
        }
        stage.note("the links have 77% of the bandwidth that they need");
        Count before = Count.of(stage);
        stage.hold();
        stage.hold();
        requireSaved(stage, before, LEAST_USE_OF_LINKS * SHARE_OF_NEED, "on the narrow links");
        if (stage.epochs() > epochs) {
            stage.fail("narrow links caused " + (stage.epochs() - epochs) + " elections");
        }
        for (Way way : waysOf(stage)) {
            network.widen(way.from, way.to);
        }
        Thread.sleep(RECOVERS_WITHIN_MS);
        Count recovered = Count.of(stage);
        stage.hold();
        requireSaved(stage, recovered, 0.99, "from 5 s after the links were widened");
    }

    static void lossyLinks(Stage stage, int node) throws IOException, InterruptedException {
        stage.rig.network().spread(NEAR_SITES_MS);
        stage.hurt(node, "loses 2% of the packets to and from the other nodes");
        for (int other : stage.rig.nodesBut(node)) {
            stage.rig.network().lose(other, node, LOST_SHARE);
            stage.rig.network().lose(node, other, LOST_SHARE);
        }
        stage.hold();
        stage.rig.network().heal();
        stage.awaitServing(List.of(node));
    }

    /** Its work must leave, and stay away, though its peers are too far off to see that it answers late. */
    static void starveFarNode(Stage stage, int node) throws IOException, InterruptedException {
        stage.rig.network().spread(FAR_SITES_MS);
        stage.hold();
        int witness = stage.rig.nodesBut(node).getFirst();
        var spinners = new ArrayList<Process>();
        try {
            stage.hurt(node, "shares its core with " + SPINNERS_A_CORE + " programs that never rest");
            for (int i = 0; i < SPINNERS_A_CORE; i++) {
                spinners.add(stage.rig.spinBeside(node));
            }
            Thread.sleep(EMPTIED_WITHIN_MS);
            for (int second = 0; second < 2 * stage.plan.holdS(); second++) {
                if (stage.workersOn(node, witness) > 0) {
                    stage.fail("node " + node + " had workers " + (second + EMPTIED_WITHIN_MS / 1_000)
                            + " s into its starving");
                }
                Thread.sleep(1_000);
            }
        } finally {
            spinners.forEach(Process::destroyForcibly);
        }
        stage.awaitServing(List.of(node));
    }

    private static void requireSaved(Stage stage, Count before, double leastShare, String when) {
        double share = Count.of(stage).savedShareSince(before);
        String text = String.format(Locale.ROOT, "%.1f%% was saved %s", 100 * share, when);
        stage.note(text);
        if (!(share >= leastShare)) {
            stage.fail(text);
        }
    }

    private static List<Way> waysOf(Stage stage) {
        return stage.rig.nodes().stream()
                .flatMap(from -> stage.rig.nodesBut(from).stream().map(to -> new Way(from, to)))
                .toList();
    }
}
