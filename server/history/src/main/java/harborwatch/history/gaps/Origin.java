package harborwatch.history.gaps;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * The backup that a cluster was restored from, with its gaps and the stalls since.
 *
 * @param asOf its time, or 0 unless a restore has finished
 */
public record Origin(Gaps gaps, long asOf) {
    public static final Origin NONE = new Origin(Gaps.NONE, 0);

    /** With the outage that a restore ends. */
    public Origin restoredAt(long time) {
        return asOf == 0 ? this : new Origin(gaps.and(Gaps.outage(new Period(asOf + 1, time - 1))), asOf);
    }

    public Origin withStalls(List<Period> stalls) {
        return new Origin(new Gaps(gaps.observations(), gaps.trails(), gaps.outages(), stalls), asOf);
    }

    public void write(ByteWriter out) {
        Period.write(out, gaps.observations());
        Period.write(out, gaps.trails());
        Period.write(out.putVarint(asOf), gaps.outages());
        Period.write(out, gaps.stalls());
    }

    /** It must be the last thing in its input, since 0.7.0 wrote no outages, and 0.9.0 no stalls. */
    public static Origin read(ByteReader in) {
        List<Period> observations = Period.read(in);
        List<Period> trails = Period.read(in);
        long asOf = in.getVarint();
        List<Period> outages = in.remaining() > 0 ? Period.read(in) : List.of();
        List<Period> stalls = in.remaining() > 0 ? Period.read(in) : List.of();
        return new Origin(new Gaps(observations, trails, outages, stalls), asOf);
    }
}
