package harborwatch.services.access;

import java.util.concurrent.CompletableFuture;

/** Whether a node's list of tokens may lack a revocation. */
public interface Freshness {
    /** Whether this node hears too few others to learn what they decide. */
    boolean isCutOff();

    /** How long until this node, back from a pause or a cut, has had time to hear what it missed. Else 0. */
    long catchingUpForMs();

    /** Whether the list holds all that has been decided, but for a change that is still on its way here. */
    boolean isCurrent();

    /** Completes once the controller's leader has confirmed that the list holds all that was decided before the call. */
    CompletableFuture<Void> confirm();

    /** Completes once every other node has this one's list, or has had time to find that it is cut off. */
    CompletableFuture<Confirmation> reachAll();

    /** The same for any change, without a wait for nodes that have long been silent. */
    default CompletableFuture<?> reachServing() {
        return reachAll();
    }
}
