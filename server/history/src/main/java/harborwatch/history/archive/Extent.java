package harborwatch.history.archive;

import harborwatch.model.Bbox;
import harborwatch.history.gaps.Period;
/** An area during a period. */
public record Extent(Bbox box, Period period) {
    public static final Extent ALL = new Extent(Bbox.WORLD, new Period(Long.MIN_VALUE / 2, Long.MAX_VALUE / 2));
}
