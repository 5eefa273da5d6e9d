package harborwatch.stream.gateway;

import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import java.util.List;
import java.util.Map;

/** The answer for a whole batch. Rows that are not refused are saved. Refusals are in row order. */
public record Outcome(List<Refusal> refusals, Map<Integer, Thinning> thinningByShard) {
    public Outcome(List<Refusal> refusals) {
        this(refusals, Map.of());
    }

    /** A row that this attempt did not save, judged when the cluster's clock read {@code logTime}. */
    public record Refusal(int row, Verdict verdict, long logTime) {}
}
