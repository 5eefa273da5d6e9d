package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/** Periods, as the archive's own formats have them. */
final class Encoding {
    private Encoding() {}

    static void writePeriod(Period period, ByteWriter out) {
        out.putVarint(period.from()).putSignedVarint(period.to() - period.from());
    }

    static Period readPeriod(ByteReader in) {
        long from = in.getVarint();
        return new Period(from, from + in.getSignedVarint());
    }
}
