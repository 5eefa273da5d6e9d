package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;

/**
 * The one likelihood of a hull's ends: a scan gives a long hull one plot amidships, or one at each end. This is what scans
 * have shown of one hull so far. Two boats in line give such pairs too, but in every scan, and never a plot between them.
 * See journal/hull-likelihood.md.
 *
 * @param east with {@code north}, the way from one end to the other
 * @param variance of that way, along each axis
 * @param timeMs when a scan last showed both
 * @param proof the factor by which scans have raised the odds that the hull is long
 * @param doubt the log odds by which the last scans favour two boats
 */
public record Ends(double east, double north, double variance, long timeMs, double proof, double doubt) {
    public static final Ends UNSEEN = new Ends(0, 0, 0, 0, 1, 0);

    /** The share of a long hull's scans that show both its ends, and that of those which show just one. */
    private static final double SPLIT = 0.25;

    private static final double LONE = 0.05;

    /** Some radars split some hulls in this share of their scans. */
    private static final double OFTEN_SPLIT = 0.55;

    /** The chance that the ends lie otherwise than they were last seen. */
    private static final double FORGOTTEN = 0.15;

    private static final double SWING_RAD = 0.08;
    private static final double SWING_RAD_PER_S = 0.012;
    private static final double MOST_SWING_RAD = 0.7;
    private static final double LEAST_VARIANCE = 36;

    private static final double PROOF_PER_SPLIT = 12;
    private static final double MOST_PROOF = 5_000;
    private static final double PLAIN_PROOF = 30;
    private static final double FADING = 0.9;

    // Two boats give one plot when they are this close, in squared errors of a plot that is no sharper than this.
    private static final double BLUR_M = 7;
    private static final double BLURRED_SQUARED = 7;

    // Between two boats nearer than the first, plots often fall. Between two as far apart as the second, they never do.
    private static final double BLURRED_M = 80;
    private static final double CLEAR_M = 130;

    // What one scan says for or against two boats, as log odds: if they are blurred, and if they are clear.
    private static final double BLURRED_SPLIT = 1.1;
    private static final double CLEAR_SPLIT = 0.75;
    private static final double BLURRED_MIDDLE = 0.35;
    private static final double CLEAR_MIDDLE = 1.6;
    private static final double ONE_END = 0.8;
    private static final double ABREAST = 0.7;

    /** At this doubt the plots are left to start a second track, and for a while no hull is presumed again. */
    private static final double EVEN_DOUBT = 4;

    private static final double LEAST_DOUBT = -3;
    private static final double MOST_DOUBT = 10;

    /** For ends of which a row says only how far apart they are. */
    public static Ends along(Keel keel, double apartM, long timeMs) {
        return new Ends(apartM * keel.east(), apartM * keel.north(), 4 * LEAST_VARIANCE, timeMs, 4 * PLAIN_PROOF, 0);
    }

    /** With what had been proven of the same hull before. */
    public Ends after(Ends earlier) {
        return new Ends(east, north, variance, timeMs, Math.max(proof, earlier.proof), doubt);
    }

    public Ends withDoubt(double logOdds) {
        return new Ends(east, north, variance, timeMs, proof, Math.max(logOdds, LEAST_DOUBT));
    }

    public double apartM() {
        return Math.sqrt(east * east + north * north);
    }

    public boolean wereSeen() {
        return timeMs != 0;
    }

    public boolean areWellApart() {
        return apartM() >= CLEAR_M;
    }

    public boolean lieAlong(Keel keel) {
        return keel.allows(east, north) > 0.5;
    }

    public boolean arePlain() {
        return proof > PLAIN_PROOF && doubt < EVEN_DOUBT;
    }

    /** The chance that the hull is long. In a crowd there is less {@code room} for one, from 1 down to 0. */
    public double longShare(Keel keel, double room) {
        double prior = keel.longShare();
        double odds = proof * prior / (1 - prior) * (prior > Keel.LONG_SHARE ? 1 : room);
        return doubt >= EVEN_DOUBT + (prior > Keel.LONG_SHARE && areWellApart() ? MOST_DOUBT : 0)
                ? 0
                : odds / (1 + odds);
    }

    /** The chance that a scan which sees a hull gives one plot amidships. */
    public static double ofMiddle(double longShare) {
        return 1 - longShare * (SPLIT + LONE);
    }

    /** The log odds by which so many scans of each kind favour a hull that is often split over the usual one, if they do. */
    public static double favourOftenSplit(int splits, int middles) {
        return Math.max(
                0, splits * Math.log(OFTEN_SPLIT / SPLIT) + middles * Math.log((1 - OFTEN_SPLIT) / ofMiddle(1)));
    }

    /** The density, for a long hull, of a scan with two plots this way apart. */
    public double ofBoth(Keel keel, Measurement span, long atMs) {
        return SPLIT
                * (!wereSeen() ? keel.ofSpan(span) : FORGOTTEN * keel.ofSpan(span) + asBefore(keel, span, 1, atMs));
    }

    /** The density, for a long hull, of a scan whose one plot is an end, this way from the middle. */
    public double ofOne(Keel keel, Measurement way, long atMs) {
        return !wereSeen() ? 0 : LONE / 2 * asBefore(keel, way, 0.5, atMs);
    }

    /** After a scan that showed both ends, and was this many times likelier so than otherwise. */
    public Ends split(Keel keel, Measurement span, long atMs, double odds) {
        double error = (span.ee + span.nn) / 2;
        boolean isAsBefore = wereSeen() && asBefore(keel, span, 1, atMs) > FORGOTTEN * keel.ofSpan(span);
        double vague = variance + square(swingRad(atMs) * apartM()) / 2;
        double gain = isAsBefore ? vague / (vague + error) : 1;
        double side = span.east * east + span.north * north < 0 ? -1 : 1;
        var learnt = new Measurement()
                .at(east + gain * (side * span.east - east), north + gain * (side * span.north - north))
                .spread(span.ee / 2, span.en / 2, span.nn / 2);
        double stretch = keel.nearestSpanM(learnt.length()) / (learnt.length() + 1e-3);
        learnt.at(stretch * learnt.east, stretch * learnt.north);
        return new Ends(
                        learnt.east,
                        learnt.north,
                        Math.max(gain * error, LEAST_VARIANCE),
                        atMs,
                        Math.min(proof * Math.min(1 + odds, PROOF_PER_SPLIT), MOST_PROOF),
                        doubt)
                .doubtedBy(BLURRED_SPLIT
                        + (CLEAR_SPLIT - BLURRED_SPLIT) * clarity(learnt.length())
                        + ABREAST * square(1 - keel.allows(learnt.east, learnt.north)));
    }

    /** After a scan whose one plot was at an end. */
    public Ends lopsided() {
        return doubtedBy(ONE_END);
    }

    /** The chance that two boats give one plot, from the way between them with the error of a plot. */
    public static double blur(Measurement apart) {
        double margin = square(BLUR_M);
        double squared = new Measurement()
                .at(apart.east, apart.north)
                .spread(apart.ee + margin, apart.en, apart.nn + margin)
                .distanceSquared();
        return Numbers.roughExp(-square(squared / BLURRED_SQUARED));
    }

    private static double clarity(double apartM) {
        return Numbers.clamp((apartM - BLURRED_M) / (CLEAR_M - BLURRED_M), 0, 1);
    }

    private Ends doubtedBy(double logOdds) {
        return doubt + logOdds < EVEN_DOUBT ? withDoubt(doubt + logOdds) : ofTwoBoats();
    }

    public Ends ofTwoBoats() {
        return new Ends(east, north, variance, timeMs, 1, MOST_DOUBT);
    }

    /** After a scan with one plot, which lay this way from the expected middle. */
    public Ends whole(double eastM, double northM) {
        if (!wereSeen() || (proof < 1 && doubt <= 0)) {
            return UNSEEN;
        }
        boolean isAmidships = Math.abs(eastM * east + northM * north) < square(apartM()) / 3;
        double relief = BLURRED_MIDDLE
                + (isAmidships && doubt < EVEN_DOUBT ? (CLEAR_MIDDLE - BLURRED_MIDDLE) * clarity(apartM()) : 0);
        return new Ends(
                east,
                north,
                variance,
                timeMs,
                FADING * proof,
                Math.max(doubt - relief, -1 + (LEAST_DOUBT + 1) * clarity(apartM())));
    }

    private double asBefore(Keel keel, Measurement way, double share, long atMs) {
        double side = way.east * east + way.north * north < 0 ? -share : share;
        double vague = square(share) * variance;
        return (1 - FORGOTTEN)
                * keel.allows(east, north)
                * new Measurement()
                        .at(way.east - side * east, way.north - side * north)
                        .spread(way.ee + vague, way.en, way.nn + vague)
                        .widenAlong(north, -east, square(share * swingRad(atMs)))
                        .density();
    }

    private double swingRad(long atMs) {
        return Numbers.least(SWING_RAD + SWING_RAD_PER_S * Math.abs(atMs - timeMs) * 1e-3, MOST_SWING_RAD);
    }
}
