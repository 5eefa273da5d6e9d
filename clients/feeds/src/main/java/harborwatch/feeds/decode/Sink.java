package harborwatch.feeds.decode;

import harborwatch.model.Name;
import harborwatch.model.Observations;
import harborwatch.model.alert.Signal;
import java.util.function.Supplier;

/** Takes what decoders find. */
public interface Sink {
    /** Valid observations. The batch is reused after the call. */
    void onObservations(Observations batch);

    void onName(Name name);

    /** {@code heardMs} is {@link Decoding#NO_TIME} if the input does not say. */
    default void onName(Name name, long heardMs) {
        onName(name);
    }

    /** As {@link Decoding#onSource}. */
    default void onSource(String source) {}

    default void onAid(Aid aid) {}

    /** For word on distress that is no observation. False unless there is a cluster to take it. */
    default boolean onCall(Signal call) {
        return false;
    }

    /** Whether its observations become late positions, which move no track. */
    default boolean isLate() {
        return false;
    }

    /** {@code place} describes the message, as in "line 17: ...". It is valid only during the call. */
    void onSkip(Skip skip, Supplier<String> place);

    /** Something that the input does not say had to be assumed. */
    void onAssumption(String message);
}
