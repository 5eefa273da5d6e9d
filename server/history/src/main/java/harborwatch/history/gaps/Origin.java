package harborwatch.history.gaps;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * The backup that a cluster was restored from.
 *
 * @param asOf its time, or 0 unless a restore has finished
 */
public record Origin(Gaps gaps, long asOf) {
    public static final Origin NONE = new Origin(Gaps.NONE, 0);

    /** With the outage that a restore ends. */
    public Origin restoredAt(long time) {
        return asOf == 0 ? this : new Origin(gaps.and(Gaps.outage(new Period(asOf + 1, time - 1))), asOf);
    }

    public void write(ByteWriter out) {
        Period.write(out, gaps.observations());
        Period.write(out, gaps.trails());
        Period.write(out.putVarint(asOf), gaps.outages());
    }

    /** It must be the last thing in its input, since 0.7.0 wrote no outages. */
    public static Origin read(ByteReader in) {
        List<Period> observations = Period.read(in);
        List<Period> trails = Period.read(in);
        long asOf = in.getVarint();
        return new Origin(new Gaps(observations, trails, in.remaining() > 0 ? Period.read(in) : List.of()), asOf);
    }
}
