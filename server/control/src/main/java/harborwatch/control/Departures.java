package harborwatch.control;

import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds out whether the active nodes have all the files that no log holds, so that the others may go. For the controller's thread. */
final class Departures {
    /** An answer counts for no longer, since files are added and disks replaced. */
    private static final long ASKED_EVERY_MS = 1_000;

    private final Function<List<Integer>, CompletableFuture<Void>> gatherOn;
    private List<Integer> asked = List.of();
    private @Nullable CompletableFuture<Void> gathered;
    private long pendingAtMs;

    Departures(Function<List<Integer>, CompletableFuture<Void>> gatherOn) {
        this.gatherOn = gatherOn;
    }

    /** Call it until it is true. It does not block. */
    boolean areSafe(Topology topology, long nowMs) {
        List<Integer> staying = topology.nodesThatAre(Standing.ACTIVE);
        if (gathered == null || !staying.equals(asked) || nowMs - pendingAtMs > ASKED_EVERY_MS) {
            asked = staying;
            gathered = gatherOn.apply(staying);
            pendingAtMs = nowMs;
        } else if (!gathered.isDone()) {
            pendingAtMs = nowMs;
        }
        return gathered.state() == Future.State.SUCCESS;
    }
}
