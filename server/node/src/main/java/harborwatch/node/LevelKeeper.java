package harborwatch.node;

import harborwatch.control.Request;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Upgrade;
import harborwatch.stream.cluster.ClusterLevel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps this node's level and the controller's in step, and tells the controller what this node runs. */
final class LevelKeeper {
    private final int self;
    private final ClusterLevel level;
    private final Function<Request, CompletableFuture<Void>> controller;
    private final Upgrade.Program program;
    private CompletableFuture<Void> declaring = CompletableFuture.allOf();

    LevelKeeper(int self, ClusterLevel level, Function<Request, CompletableFuture<Void>> controller) {
        this.self = self;
        this.level = level;
        this.controller = controller;
        program = new Upgrade.Program(Release.VERSION, level.supported());
    }

    /** Throws if the cluster is beyond this release, so it comes before anything else is done with a state. */
    void step(ClusterState state) {
        var upgrade = new Upgrade(state);
        level.raiseTo(upgrade.level());
        boolean isKnown = upgrade.programOf(self).equals(Optional.of(program)) && upgrade.level() >= level.get();
        if (!isKnown
                && declaring.isDone()
                && state.version() > 0
                && state.topology().members().containsKey(self)) {
            declaring = controller.apply(new Request.Declare(self, program, level.get()));
        }
    }
}
