package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;

/** An area during a period. */
public record Extent(Bbox box, Period period) {
    public static final Extent ALL = new Extent(Bbox.WORLD, new Period(Long.MIN_VALUE / 2, Long.MAX_VALUE / 2));

    public boolean encloses(Extent other) {
        return period.encloses(other.period) && box.encloses(other.box);
    }

    public Extent spanning(Extent other) {
        return new Extent(box.spanning(other.box), period.spanning(other.period));
    }

    public boolean overlaps(Extent other) {
        return box.intersects(other.box) && period.overlaps(other.period);
    }
}
