package harborwatch.checker.fault;

import java.io.IOException;
import java.util.List;

/** An upgrade as the manual has it, with second thoughts and bad luck. */
final class Upgrades {
    private Upgrades() {}

    static void forwardBackAndForward(Stage stage) throws IOException, InterruptedException {
        for (boolean isEarlier : List.of(false, true, false)) {
            for (int node : stage.rig.nodes()) {
                replace(stage, node, isEarlier);
            }
        }
        finalizeLevel(stage);
    }

    static void amidKills(Stage stage) throws IOException, InterruptedException {
        replace(stage, 1, false);
        replace(stage, 1, true);
        for (int node : stage.rig.nodes()) {
            stage.kill(List.of(node));
            stage.rig.setRelease(node, false);
            stage.restart(List.of(node));
            stage.awaitWorkers(node);
        }
        finalizeLevel(stage);
        stage.kill(List.of(1));
        stage.restart(List.of(1));
    }

    private static void replace(Stage stage, int node, boolean isEarlier) throws IOException, InterruptedException {
        stage.hurt(node, "is stopped, to run " + (isEarlier ? "the earlier release" : "this release"));
        stage.rig.stop(node);
        stage.rig.setRelease(node, isEarlier);
        stage.restart(List.of(node));
        stage.awaitWorkers(node);
    }

    private static void finalizeLevel(Stage stage) throws IOException {
        stage.note("the upgrade is finalized: " + stage.rig.order("/v1/finalize"));
    }
}
