package harborwatch.tracking.sensor;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How strongly a sample of plots, once moved, says that they are of the ships which they then lie on. Every sudden change to
 * a sensor's plots must pass this, whichever search proposed it. Places are in metres. See journal/radar-alignment.md.
 */
public final class Coincidence {
    static final double MATCH_SQUARED = 12;

    /** It is not known what share of a sensor's plots is of the ships that they are held against. */
    private static final double[] KNOWN_SHARES = {0.05, 0.2, 0.5, 0.9};

    private static final int MOST_COMPARED = 48;
    private static final int PROPOSING_MATCHES = 4;
    private static final int STEPS_A_MATCH = 8;
    /** Plots that continue a pattern lie at least a step of it from their matches. */
    private static final double LONGEST_STEP = 1.5;

    private static final double AMONG_SHARE = 0.25;

    /** Where a ship was at a plot's time, how well that is known in m2, and how densely ships lie there. */
    public record Ship(long id, double east, double north, double variance, double perM2) {}

    public record Plot(Measurement place, List<Ship> inReach) {}

    record Moved(Plot plot, double east, double north) {
        Measurement wayTo(Ship ship, Measurement into) {
            Measurement place = plot.place;
            return into.at(ship.east - east, ship.north - north)
                    .spread(place.ee + ship.variance, place.en, place.nn + ship.variance);
        }

        double wayM() {
            return Math.hypot(east - plot.place.east, north - plot.place.north);
        }
    }

    /** The residual is the ship's place less the moved plot's. The ratio is of its likelihood to that of chance. */
    record Match(Moved moved, Ship ship, Measurement residual, double ratio) {}

    private final int plots;
    private final List<Match> matches;

    private Coincidence(int plots, List<Match> matches) {
        this.plots = plots;
        this.matches = matches;
    }

    /** For plots whose sampler has chosen how often an object may count. */
    static Coincidence ofEach(List<Moved> plots) {
        return new Coincidence(
                plots.size(),
                plots.stream().map(Coincidence::match).filter(Objects::nonNull).toList());
    }

    /** A ship counts once, since one that lies by chance under a plot does so in every scan. */
    static Coincidence of(List<Moved> plots) {
        Map<Long, Match> byShip = new HashMap<>();
        for (Match match : ofEach(plots).matches) {
            byShip.merge(match.ship.id, match, (one, other) -> one.ratio > other.ratio ? one : other);
        }
        return new Coincidence(plots.size(), List.copyOf(byShip.values()));
    }

    List<Match> matches() {
        return matches;
    }

    /**
     * A log likelihood ratio. Plots that lie beside their ships, and not among them, may be of the unknown part of a crowd.
     * Crowds lie in rows, which chance knows nothing of. So there a match counts only if a step along the row loses it.
     */
    double evidence() {
        List<Match> some = matches.subList(0, Math.min(matches.size(), MOST_COMPARED));
        List<Ship> ships = matches.stream().map(Match::ship).toList();
        if (some.stream()
                        .filter(match -> surround(ships, match.moved.plot.place))
                        .count()
                > AMONG_SHARE * some.size()) {
            return againstChance();
        }
        double repeated = some.stream()
                .limit(PROPOSING_MATCHES)
                .flatMap(match -> steps(match, ships))
                .mapToLong(step -> some.stream()
                                .filter(match -> survives(match, step, ships))
                                .count()
                        - 1)
                .reduce(0, Math::max);
        return againstChance() * square(1 - repeated / Math.max(1, some.size() - 1));
    }

    double againstChance() {
        return Arrays.stream(KNOWN_SHARES)
                .map(share -> (plots - matches.size()) * Math.log(1 - share)
                        + matches.stream()
                                .mapToDouble(match -> Math.log(1 - share + share * match.ratio))
                                .sum())
                .max()
                .orElseThrow();
    }

    /** From a match's ship to the nearest others. */
    private static Stream<Measurement> steps(Match match, List<Ship> ships) {
        return Stream.concat(match.moved.plot.inReach.stream(), ships.stream())
                .filter(other -> other.id != match.ship.id)
                .map(other -> new Measurement().at(other.east - match.ship.east, other.north - match.ship.north))
                .filter(step -> step.length() < LONGEST_STEP * match.moved.wayM())
                .sorted(Comparator.comparingDouble(Measurement::length))
                .limit(STEPS_A_MATCH);
    }

    private static boolean survives(Match match, Measurement step, List<Ship> ships) {
        return meetsAnother(match, step, match.moved.plot.inReach) || meetsAnother(match, step, ships);
    }

    private static boolean meetsAnother(Match match, Measurement step, List<Ship> ships) {
        var stepped = new Moved(match.moved.plot, match.moved.east + step.east, match.moved.north + step.north);
        var residual = new Measurement();
        for (Ship ship : ships) {
            if (ship.id != match.ship.id && stepped.wayTo(ship, residual).distanceSquared() < MATCH_SQUARED) {
                return true;
            }
        }
        return false;
    }

    /** True if no half of the horizon is free of them. */
    private static boolean surround(List<Ship> ships, Measurement place) {
        double[] bearings = ships.stream()
                .mapToDouble(ship -> Math.atan2(ship.east - place.east, ship.north - place.north))
                .sorted()
                .toArray();
        return bearings[bearings.length - 1] - bearings[0] > Math.PI
                && IntStream.range(1, bearings.length).allMatch(i -> bearings[i] - bearings[i - 1] < Math.PI);
    }

    private static @Nullable Match match(Moved moved) {
        var residual = new Measurement();
        Match best = null;
        for (Ship ship : moved.plot.inReach) {
            double squared = moved.wayTo(ship, residual).distanceSquared();
            double ratio = squared < MATCH_SQUARED ? Math.exp(-residual.cost(squared)) / ship.perM2 : 0;
            if (ratio > (best == null ? 0 : best.ratio)) {
                best = new Match(moved, ship, residual, ratio);
                residual = new Measurement();
            }
        }
        return best;
    }
}
