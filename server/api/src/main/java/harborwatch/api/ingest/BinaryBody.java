package harborwatch.api.ingest;

import harborwatch.model.ByteReader;
import harborwatch.model.Cells;
import harborwatch.model.DistressLane;
import harborwatch.model.Emergency;
import harborwatch.model.FormatException;
import harborwatch.model.Identity;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.TypedIdentity;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
        return check(batch, lines);
    }

    @Override
    public Skim skim(int mostAreas) {
        Observations batch = decode();
        var skim = new Skim(lines -> {
            var chosen = new Observations(lines.length);
            Arrays.stream(lines).forEach(line -> chosen.add(batch, line - 1));
            return check(chosen, lines);
        });
        for (int row = 0; row < batch.size(); row++) {
            skim.add(
                    row + 1,
                    batch.sensor[row],
                    batch.seq[row],
                    DistressLane.isDistress(batch, row) || mayNameABeacon(batch.identityText[row]));
        }
        for (int row = 0; row < batch.size(); row++) {
            skim.ids().addArea(Thinning.areaOf(Cells.leafAt(batch.latE7[row], batch.lonE7[row])));
            if (skim.ids().areas().size() > mostAreas) {
                skim.ids().addAnywhere();
                break;
            }
        }
        return skim;
    }

    /** An identity that comes as text has yet to get its key. */
    private static boolean mayNameABeacon(@Nullable String identity) {
        return identity != null
                && !identity.startsWith("uas:")
                && Emergency.ofBeacon(Identity.keyOf(TypedIdentity.inOneForm(identity))) != Emergency.NONE;
    }

    private static Submission check(Observations batch, int[] lines) {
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
