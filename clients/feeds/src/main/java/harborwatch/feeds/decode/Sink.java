package harborwatch.feeds.decode;

import harborwatch.model.Name;
import harborwatch.model.Observations;
import harborwatch.model.UnplacedCall;
import java.util.function.Supplier;

/** Takes what decoders find. */
public interface Sink {
    /** Valid observations. The batch is reused after the call. */
    void onObservations(Observations batch);

    void onName(Name name);

    /** False unless there is a cluster to place it. */
    default boolean onCall(UnplacedCall call) {
        return false;
    }

    /** {@code place} describes the message, as in "line 17: ...". It is valid only during the call. */
    void onSkip(Skip skip, Supplier<String> place);

    /** Something that the input does not say had to be assumed. */
    void onAssumption(String message);
}
