package harborwatch.history;

import harborwatch.history.gaps.Period;
import java.util.List;

/**
 * The one definition of when a track was in an area. Playback, the incident's player, the exports and the search for passages all
 * take their ships from it.
 *
 * <p>Between two successive points up to {@link Crossing#LONGEST_MS} apart, a track is on the straight line from one to the other,
 * even if its silence took it off the screens meanwhile. With no such next point it waits at its last, for as long as the screens
 * showed it. Neither depends on the area or the span that is asked for.
 *
 * @param legs those that were in the area in the span, in order of time
 * @param present the time of all legs
 * @param crossings the legs by which it came, went or passed through
 * @param unconfirmed the parts of the legs in which the screens did not vouch for it
 */
public record Way(List<Leg> legs, List<Period> present, List<Crossing> crossings, List<Period> unconfirmed) {
    public static final Way NONE = of(List.of(), List.of(), List.of());

    /** The part of the way from one point to the next that lies in the area and the span. A wait ends where it starts. */
    public record Leg(Point start, Point end, Period during) {
        public boolean isWait() {
            return start.time() == end.time();
        }

        public Point at(long time) {
            return isWait() ? start.at(time) : start.onWayTo(end, time);
        }
    }

    /** {@code doubted} is when the screens did not vouch for the track, wherever it was. */
    public static Way of(List<Leg> legs, List<Crossing> crossings, List<Period> doubted) {
        List<Period> present = Period.union(legs.stream().map(Leg::during));
        return new Way(
                legs,
                present,
                crossings,
                Period.union(present.stream().flatMap(part -> part.within(doubted).stream())));
    }

    public List<Period> waits() {
        return Period.union(legs.stream().filter(Leg::isWait).map(Leg::during));
    }
}
