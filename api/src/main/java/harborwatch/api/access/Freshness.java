package harborwatch.api.access;

import java.util.concurrent.CompletableFuture;

/** Whether a node's list of tokens may lack a revocation. By default it never does, as on a node without peers. */
public interface Freshness {
    Freshness ALWAYS = new Freshness() {};

    /** Whether this node hears too few others to learn what they decide. */
    default boolean isCutOff() {
        return false;
    }

    /** How long until this node, back from a pause or a cut, has had time to hear what it missed. Else 0. */
    default long catchingUpForMs() {
        return 0;
    }

    /** Completes once every other node has this one's list, or knows that its own may be old. */
    default CompletableFuture<Void> reachAll() {
        return CompletableFuture.allOf();
    }
}
