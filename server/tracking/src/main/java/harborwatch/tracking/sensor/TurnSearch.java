package harborwatch.tracking.sensor;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Coincidence.Match;
import harborwatch.tracking.sensor.Coincidence.Moved;
import harborwatch.tracking.sensor.Coincidence.Plot;
import harborwatch.tracking.sensor.Coincidence.Ship;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the turn and shift that put most of a sample of plots on ships. Each guess of one plot's ship fixes a point of the
 * motion, and so does a known site. The other plots then vote for the angle. Places are in metres from one origin.
 */
public final class TurnSearch {
    public static final double WIDEST_RAD = Math.toRadians(6);

    private static final int BINS = 161;
    private static final double BIN_RAD = 2 * WIDEST_RAD / (BINS - 1);
    /** How far a surveyed site may lie from the point about which the plots are turned. */
    private static final double SITE_DOUBT_M = 600;

    private static final int VOTING_PLOTS = 48;
    private static final int MOST_VOTES = 2_000_000;
    private static final int REFINED_GUESSES = 3;
    private static final int REFINEMENTS = 3;

    /** Clockwise about the origin, and then east and north. */
    public record Motion(double rad, double east, double north) {
        static final Motion NONE = new Motion(0, 0, 0);

        static Motion taking(double fromEast, double fromNorth, double toEast, double toNorth, double rad) {
            var turn = new Motion(rad, 0, 0);
            return new Motion(rad, toEast - turn.east(fromEast, fromNorth), toNorth - turn.north(fromEast, fromNorth));
        }

        Moved move(Plot plot) {
            Measurement place = plot.place();
            return new Moved(plot, east(place.east, place.north), north(place.east, place.north));
        }

        double east(double fromEast, double fromNorth) {
            return east + (1 - rad * rad / 2) * fromEast + rad * fromNorth;
        }

        double north(double fromEast, double fromNorth) {
            return north + (1 - rad * rad / 2) * fromNorth - rad * fromEast;
        }
    }

    /**
     * The best alignment that was found.
     *
     * @param evidence the log likelihood ratio against chance, less what the search's freedom is worth
     * @param sigmaRad the angle's standard error
     */
    public record Found(Motion motion, double evidence, double sigmaRad, int ships) {}

    private record Guess(Motion motion, double votes) {}

    private final List<Plot> plots;
    private final @Nullable Measurement site;
    private long votesCast;

    public TurnSearch(List<Plot> plots, @Nullable Measurement site) {
        this.plots = plots;
        this.site = site;
    }

    /** The log likelihood ratio, against chance, of the plots as they lie. */
    public double evidenceUnturned() {
        return under(Motion.NONE).againstChance();
    }

    /** The measure of its work. */
    public long votesCast() {
        return votesCast;
    }

    public @Nullable Found best() {
        var guesses = new ArrayList<Guess>();
        if (site != null) {
            guesses.add(vote(site, new Ship(0, site.east, site.north, 0, 0), plots));
        } else {
            List<Plot> voters = IntStream.range(0, Math.min(plots.size(), VOTING_PLOTS))
                    .mapToObj(voter -> plots.get(voter * plots.size() / Math.min(plots.size(), VOTING_PLOTS)))
                    .toList();
            int pairs = voters.stream().mapToInt(plot -> plot.inReach().size()).sum();
            for (Plot plot : voters) {
                if ((long) (guesses.size() + plot.inReach().size()) * pairs <= MOST_VOTES) {
                    plot.inReach().forEach(ship -> guesses.add(vote(plot.place(), ship, voters)));
                }
            }
        }
        return guesses.stream()
                .sorted(Comparator.comparingDouble(Guess::votes).reversed())
                .limit(REFINED_GUESSES)
                .map(guess -> refine(guess.motion))
                .filter(Objects::nonNull)
                .max(Comparator.comparingDouble(Found::evidence))
                .orElse(null);
    }

    /** A turn keeps each plot's distance from the anchor, so only ships at that distance from the anchor's have a vote. */
    private Guess vote(Measurement anchor, Ship anchored, List<Plot> voters) {
        double[] votes = new double[BINS];
        for (Plot plot : voters) {
            double east = plot.place().east - anchor.east;
            double north = plot.place().north - anchor.north;
            double rangeM = Math.sqrt(east * east + north * north) + 1;
            double along = along(plot.place(), east, north) + along(anchor, east, north) + anchored.variance();
            double across = along(plot.place(), north, -east) + along(anchor, north, -east) + anchored.variance();
            votesCast += plot.inReach().size();
            for (Ship ship : plot.inReach()) {
                double toEast = ship.east() - anchored.east();
                double toNorth = ship.north() - anchored.north();
                double offSquared = square(Math.sqrt(toEast * toEast + toNorth * toNorth) - rangeM);
                if (offSquared < Coincidence.MATCH_SQUARED * (along + ship.variance()) && ship.id() != anchored.id()) {
                    double rad = angle(north * toEast - east * toNorth, east * toEast + north * toNorth);
                    double areaM2 = 2 * Math.PI * Math.sqrt((along + ship.variance()) * (across + ship.variance()));
                    double gain = -Numbers.roughLog(areaM2 * ship.perM2()) - offSquared / (along + ship.variance()) / 2;
                    spread(votes, rad, Math.sqrt(across + ship.variance()) / rangeM, gain);
                }
            }
        }
        int bin = Numbers.indexOfLargest(votes);
        double rad = bin * BIN_RAD - WIDEST_RAD;
        return new Guess(Motion.taking(anchor.east, anchor.north, anchored.east(), anchored.north(), rad), votes[bin]);
    }

    /** Nearly all are small, and then two terms of the series will do. */
    private static double angle(double sine, double cosine) {
        double tangent = sine / cosine;
        return Math.abs(sine) < cosine / 4 ? tangent * (1 - tangent * tangent / 3) : Math.atan2(sine, cosine);
    }

    private static void spread(double[] votes, double rad, double sigmaRad, double gain) {
        double middle = (rad + WIDEST_RAD) / BIN_RAD;
        double sigma = Math.max(sigmaRad / BIN_RAD, 1);
        double half = sigma * Math.sqrt(2 * Math.max(gain, 0));
        double curvature = 0.5 / (sigma * sigma);
        int end = (int) Math.min(Math.ceil(middle + half), BINS);
        for (int bin = (int) Math.max(Math.ceil(middle - half), 0); bin < end; bin++) {
            votes[bin] += gain - curvature * square(bin - middle);
        }
    }

    /** The variance in a direction. */
    private static double along(Measurement error, double east, double north) {
        return (error.ee * east * east + 2 * error.en * east * north + error.nn * north * north)
                / (east * east + north * north + 1);
    }

    /** Weighted least squares, with the ships matched anew each time. */
    private @Nullable Found refine(Motion first) {
        Motion motion = first;
        for (int round = 1; ; round++) {
            Coincidence coincidence = under(motion);
            List<Match> matches = coincidence.matches();
            if (matches.size() < 2) {
                return null;
            }
            var fit = new Normals();
            matches.forEach(match -> fit.add(match.moved().plot().place(), match.residual()));
            if (site != null) {
                double doubt = square(SITE_DOUBT_M * motion.rad) + 1;
                var stays = new Measurement()
                        .at(
                                site.east - motion.east(site.east, site.north),
                                site.north - motion.north(site.east, site.north))
                        .spread(doubt, 0, doubt);
                fit.add(site, stays);
            }
            if (round > REFINEMENTS) {
                double freedom = Math.log1p(WIDEST_RAD / fit.sigmaRad()) + (site == null ? meanLogRatio(matches) : 0);
                return new Found(motion, coincidence.evidence() - freedom, fit.sigmaRad(), matches.size());
            }
            motion = fit.improve(motion);
        }
    }

    /** Some shift puts any one plot on a ship. */
    private static double meanLogRatio(List<Match> matches) {
        return matches.stream()
                        .mapToDouble(match -> Math.log1p(match.ratio()))
                        .average()
                        .orElseThrow()
                + 1;
    }

    private Coincidence under(Motion motion) {
        return Coincidence.of(plots.stream().map(motion::move).toList());
    }

    /** The normal equations for a change of the shift and the angle. */
    private static final class Normals {
        private final Measurement shift = new Measurement();
        private double eastByRad;
        private double northByRad;
        private double radByRad;
        private double pullRad;

        void add(Measurement place, Measurement residual) {
            shift.at(
                            shift.east + residual.weigh(1, 0, residual.east, residual.north),
                            shift.north + residual.weigh(0, 1, residual.east, residual.north))
                    .spread(
                            shift.ee + residual.weigh(1, 0, 1, 0),
                            shift.en + residual.weigh(1, 0, 0, 1),
                            shift.nn + residual.weigh(0, 1, 0, 1));
            eastByRad += residual.weigh(1, 0, place.north, -place.east);
            northByRad += residual.weigh(0, 1, place.north, -place.east);
            radByRad += residual.weigh(place.north, -place.east, place.north, -place.east);
            pullRad += residual.weigh(place.north, -place.east, residual.east, residual.north);
        }

        double sigmaRad() {
            return 1 / Math.sqrt(Math.max(radByRad - shift.weigh(eastByRad, northByRad, eastByRad, northByRad), 1));
        }

        Motion improve(Motion motion) {
            double rad = square(sigmaRad()) * (pullRad - shift.weigh(eastByRad, northByRad, shift.east, shift.north));
            double east = shift.east - eastByRad * rad;
            double north = shift.north - northByRad * rad;
            return new Motion(
                    motion.rad + rad,
                    motion.east + shift.weigh(1, 0, east, north),
                    motion.north + shift.weigh(0, 1, east, north));
        }
    }
}
