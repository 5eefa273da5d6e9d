package harborwatch.tracking.track;

import harborwatch.model.Condition;
import harborwatch.tracking.estimation.Estimate;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Track} that can bar it from a report, however well that fits. */
public abstract sealed class Eligibility extends Estimate permits Vitals {
    /** Its {@link Condition}, and when that was stated. */
    public char condition;

    /** Set while a supervisor has its object removed from the picture. */
    public @Nullable Removal removal;

    /** It had long gone unseen, and the fixes since were old when they came; see {@code Blindness}. */
    public boolean hadOnlyStaleFixes;

    /** It was not surely at anchor when an outage began, and no timely fix has come since; see {@code Tracing}. */
    public boolean mayHaveDrifted;

    Eligibility(int slot) {
        super(slot);
    }

    /** See {@code Prefetch}. */
    public final int fetchForGate() {
        return fetchEstimate() + condition;
    }
}
