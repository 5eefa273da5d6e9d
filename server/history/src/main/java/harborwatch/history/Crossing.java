package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import java.util.Optional;

/**
 * The straight way between two successive points of a track, which takes it into, out of or through a box.
 *
 * @param inside when the track was in the box, at a steady speed
 */
public record Crossing(Period inside, Point start, Point end) {
    /** A ship may report every six minutes. Over a longer gap nobody knows how it went. */
    public static final long LONGEST_MS = 380_000;

    private static final double TURN_E7 = 360e7;

    /** A part of the way, from 0 at its start to 1 at its end. It is empty if it ends before it begins. */
    private record Part(double from, double to) {
        /** What is left where one coordinate, counted from the box's middle, is within reach of that. */
        Part within(double start, double change, double reach) {
            if (change == 0) {
                return Math.abs(start) <= reach ? this : new Part(1, 0);
            }
            double one = (-reach - start) / change;
            double other = (reach - start) / change;
            return new Part(Math.max(from, Math.min(one, other)), Math.min(to, Math.max(one, other)));
        }
    }

    /** Only if it begins outside. */
    static Optional<Crossing> of(Point start, Point end, Bbox box) {
        return start.isIn(box) || end.time() - start.time() > LONGEST_MS ? Optional.empty() : within(start, end, box);
    }

    static Optional<Crossing> within(Point start, Point end, Bbox box) {
        long gapMs = end.time() - start.time();
        if (gapMs <= 0) {
            return Optional.empty();
        }
        // A box as wide as the world has no edge at the antimeridian.
        if (start.isIn(box) && end.isIn(box)) {
            return Optional.of(new Crossing(new Period(start.time(), end.time()), start, end));
        }
        double halfHeight = ((double) box.northE7() - box.southE7()) / 2;
        double halfWidth = ((double) box.eastE7() - box.westE7() + (box.crossesAntimeridian() ? TURN_E7 : 0)) / 2;
        Part part = new Part(0, 1)
                .within(
                        start.latE6() * 10.0 - box.southE7() - halfHeight,
                        (end.latE6() - start.latE6()) * 10.0,
                        halfHeight)
                .within(
                        Math.IEEEremainder(start.lonE6() * 10.0 - box.westE7() - halfWidth, TURN_E7),
                        Math.IEEEremainder((end.lonE6() - start.lonE6()) * 10.0, TURN_E7),
                        halfWidth);
        if (part.from > part.to) {
            return Optional.empty();
        }
        var inside =
                new Period(start.time() + Math.round(part.from * gapMs), start.time() + Math.round(part.to * gapMs));
        return Optional.of(new Crossing(inside, start, end));
    }
}
