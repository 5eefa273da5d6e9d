package harborwatch.alerts.rules;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.model.Kind;
import harborwatch.model.Names;
import harborwatch.model.alert.Cause;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks for a place at which a put of zones would bring a track under more rules than it has room for. It tries one place in each zone,
 * so it refuses no sound set.
 */
public final class Crowding {
    public static final int RULES_OF_A_TRACK = 10_000;
    public static final int RULES_ABOUT_PAIRS = 200;

    /** As {@link Shape#cost} counts: about a second. */
    private static final long MOST_WORK = 10_000_000;

    /** Other rules take room only while a track does something. */
    private static final Set<Cause> OF_ALL_INSIDE = Set.of(Cause.ENTER, Cause.EXIT, Cause.LOITER);

    private final Rulebook book;
    private final Rulebook put;
    private final Set<String> replaced;
    private long work;

    public Crowding(Rulebook book, List<Zone> put) {
        this.book = book;
        this.put = new Rulebook(put, Names.NONE);
        replaced = put.stream().map(Zone::id).collect(Collectors.toSet());
    }

    /** Why the zones cannot be taken. What is too full already may stay so, or be thinned. */
    public Optional<String> find() {
        return find(Rule::isAboutPairs, RULES_ABOUT_PAIRS, "rules about pairs")
                .or(() -> find(rule -> OF_ALL_INSIDE.contains(rule.on()), RULES_OF_A_TRACK, "rules"));
    }

    private Optional<String> find(Predicate<Rule> takesRoom, int most, String what) {
        List<Zone> all = Stream.concat(put.zones().stream(), kept(book.zones()).stream())
                .filter(zone -> zone.rules().stream().anyMatch(takesRoom))
                .toList();
        if (count(all, takesRoom) <= most || count(put.zones(), takesRoom) == 0) {
            return Optional.empty();
        }
        var tried = new HashSet<Spot>();
        return all.stream()
                .takeWhile(_ -> work < MOST_WORK)
                .flatMap(zone -> spotIn(zone.shape()).stream())
                .filter(spot -> tried.add(spot) && overfills(spot, takesRoom, most))
                .map(spot -> new S2LatLng(spot.place))
                .findFirst()
                .map(place -> String.format(
                        Locale.ROOT,
                        "a track at [%.6f,%.6f] would be under more than %d %s",
                        place.lngDegrees(),
                        place.latDegrees(),
                        most,
                        what));
    }

    private record Spot(S2Point place, double altM) {}

    private static Optional<Spot> spotIn(Shape shape) {
        return shape.figures()
                .getFirst()
                .samples()
                .filter(place -> shape.depthM(place) > 0)
                .findFirst()
                .map(place -> new Spot(place, Math.clamp(0.0, shape.minAltM(), shape.maxAltM())));
    }

    private boolean overfills(Spot spot, Predicate<Rule> takesRoom, int most) {
        List<Zone> added = over(spot, put);
        List<Zone> before = added.isEmpty() ? added : over(spot, book);
        return Rule.ALL_KINDS.stream()
                .filter(kind -> kind != Kind.VESSEL || spot.altM == 0)
                .anyMatch(kind -> {
                    Predicate<Rule> binds = takesRoom.and(rule ->
                            rule.kinds().contains(kind) && rule.schedule().equals(Schedule.ALWAYS));
                    return count(added, binds) + count(kept(before), binds) > Math.max(most, count(before, binds));
                });
    }

    private List<Zone> over(Spot spot, Rulebook zones) {
        Collection<Zone> near = zones.near(spot.place, 0).values();
        work += near.stream()
                .mapToLong(zone -> zone.shape().cost() + zone.rules().size())
                .sum();
        return near.stream()
                .filter(zone ->
                        zone.shape().beyondM(spot.altM) == 0 && zone.shape().depthM(spot.place) >= 0)
                .toList();
    }

    private List<Zone> kept(Collection<Zone> zones) {
        return zones.stream().filter(zone -> !replaced.contains(zone.id())).toList();
    }

    private static long count(Collection<Zone> zones, Predicate<Rule> counts) {
        return zones.stream()
                .flatMap(zone -> zone.rules().stream())
                .filter(counts)
                .count();
    }
}
