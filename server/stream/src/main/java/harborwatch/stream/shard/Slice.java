package harborwatch.stream.shard;

import harborwatch.model.Verdict;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows {@code [from, to)} of a batch, which one step answers.
 *
 * @param ifNew the verdict for a row that is timely and no repeat
 */
public record Slice(Batch batch, int from, int to, Verdict ifNew) {
    public int rows() {
        return to - from;
    }

    public boolean isLast() {
        return to == batch.rows();
    }

    /** Adds this slice to {@code parts}, with the rows {@code [first, end)} refused unless they already are. */
    public void refuse(int first, int end, Verdict verdict, List<Slice> parts) {
        if (first == end || ifNew != Verdict.SAVED) {
            parts.add(this);
            return;
        }
        Stream.of(
                        new Slice(batch, from, first, ifNew),
                        new Slice(batch, first, end, verdict),
                        new Slice(batch, end, to, ifNew))
                .filter(part -> part.rows() > 0)
                .forEach(parts::add);
    }

    public String sensor(int row) {
        return batch.submit.observations().sensor[row];
    }
}
