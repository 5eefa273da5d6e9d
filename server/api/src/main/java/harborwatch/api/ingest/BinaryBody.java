package harborwatch.api.ingest;

import harborwatch.model.ByteReader;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.List;

/** One batch of {@link ObservationCodec}. Its rows count as lines. */
final class BinaryBody implements Body {
    private final ByteBuffer bytes;

    BinaryBody(byte[] bytes) {
        this.bytes = ByteBuffer.wrap(bytes);
    }

    @Override
    public Submission read() {
        Observations batch = decode();
        int[] lines = new int[batch.size()];
        for (int row = 0; row < lines.length; row++) {
            lines[row] = row + 1;
        }
        var submission = new Submission(batch, IntArrayList.wrap(lines), List.of());
        var rules = new ObservationRules();
        for (int row = 0; row < batch.size(); row++) {
            try {
                rules.enforceNext(batch, row);
            } catch (FormatException e) {
                submission.refuse(row, row + 1, Verdict.INVALID, String.valueOf(e.getMessage()));
            }
        }
        submission.dropRefused();
        return submission;
    }

    private Observations decode() {
        // The count follows the format version, and is checked before any memory is spent on it.
        var head = new ByteReader(bytes);
        head.getByte();
        Body.checkCount(head.getCount());
        var in = new ByteReader(bytes);
        Observations batch = ObservationCodec.read(in);
        if (in.remaining() > 0) {
            throw new FormatException(in.remaining() + " bytes follow the batch; send one batch a request");
        }
        return batch;
    }
}
