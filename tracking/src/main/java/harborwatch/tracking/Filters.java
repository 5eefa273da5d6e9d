package harborwatch.tracking;

import java.util.Arrays;

/**
 * Every track's interacting multiple model filter, in one flat array: a steady model, an agile one, and their
 * mixture. Positions are metres from the track's own position, which follows the mixture's mean, so no map
 * projection is needed.
 */
final class Filters {
    private static final int MIXTURE = 0;
    private static final int AGILITY = Gaussian.FLOATS;
    private static final int STEADY = AGILITY + 2;
    private static final int AGILE = STEADY + Gaussian.FLOATS;
    private static final int STRIDE = AGILE + Gaussian.FLOATS;

    private static final double MEAN_STEADY_S = 80;
    private static final double MEAN_AGILE_S = 20;
    static final double USUAL_AGILITY = MEAN_AGILE_S / (MEAN_STEADY_S + MEAN_AGILE_S);
    private static final double LEAST_WEIGHT = 1e-3;
    private static final double LONGEST_PREDICTION_S = 900;
    private static final double FASTEST_MPS = 3000;
    private static final double LOST_VELOCITY_VARIANCE = 1e4;

    private float[] states = new float[16 * STRIDE];
    private final Gaussian first = new Gaussian();
    private final Gaussian second = new Gaussian();
    private final Gaussian steady = new Gaussian();
    private final Gaussian agile = new Gaussian();
    private final Position position = new Position();

    /** Sets both models to one belief, centred on the track's position. */
    void start(Track track, Gaussian belief, double agility) {
        int at = track.slot * STRIDE;
        if (at >= states.length) {
            states = Arrays.copyOf(states, 2 * at);
        }
        belief.store(states, at + MIXTURE);
        belief.store(states, at + STEADY);
        belief.store(states, at + AGILE);
        summarise(track, belief, agility);
    }

    /** Gives one track the motion of another. */
    void copy(Track from, Track to) {
        System.arraycopy(states, from.slot * STRIDE, states, to.slot * STRIDE, STRIDE);
        to.timeMs = from.timeMs;
        to.latE7 = from.latE7;
        to.lonE7 = from.lonE7;
        summarise(to, mixture(from, first), agility(from));
    }

    Gaussian mixture(Track track, Gaussian into) {
        return into.load(states, track.slot * STRIDE + MIXTURE);
    }

    /** The probability of the agile model. */
    double agility(Track track) {
        return states[track.slot * STRIDE + AGILITY];
    }

    /** The mixture at another time, earlier or later, still measured from the track's position. */
    Gaussian predict(Track track, long timeMs, Gaussian into) {
        double seconds = secondsTo(track, timeMs);
        mixture(track, into);
        double speedSquared = into.u * into.u + into.v * into.v;
        double agility = agility(track);
        agility += (USUAL_AGILITY - agility) * forgetting(Math.abs(seconds) / 2);
        return into.predict(
                seconds, Motion.steadyNoise(speedSquared) + agility * Motion.agileNoise(track.kind, speedSquared));
    }

    /** Takes in a position, and a velocity if its variance is positive. A report may be a little older than the track. */
    void update(Track track, long timeMs, Measurement place, Measurement velocity) {
        int at = track.slot * STRIDE;
        double seconds = secondsTo(track, timeMs);
        double ahead = seconds > 0 ? seconds : 0;
        double agility = agility(track);
        double becomesAgile = (1 - agility) * USUAL_AGILITY * forgetting(ahead);
        double staysAgile = agility * (1 - (1 - USUAL_AGILITY) * forgetting(ahead));
        double prior = becomesAgile + staysAgile;
        first.load(states, at + STEADY);
        second.load(states, at + AGILE);
        steady.mix(first, second, (agility - staysAgile) / (1 - prior));
        agile.mix(first, second, staysAgile / prior);

        double speedSquared = (double) track.eastMps * track.eastMps + (double) track.northMps * track.northMps;
        double steadyNoise = Motion.steadyNoise(speedSquared);
        double agileNoise = Motion.agileNoise(track.kind, speedSquared);
        double lag = ahead - seconds;
        steady.predict(ahead, steadyNoise).update(1, -lag, place, steadyNoise * lag * lag * lag / 3);
        agile.predict(ahead, agileNoise).update(1, -lag, place, agileNoise * lag * lag * lag / 3);
        double surprise = agile.distanceSquared - steady.distanceSquared;
        double breadth = agile.determinant / steady.determinant;
        if (velocity.ee > 0) {
            steady.update(0, 1, velocity, steadyNoise * lag);
            agile.update(0, 1, velocity, agileNoise * lag);
            surprise += agile.distanceSquared - steady.distanceSquared;
            breadth *= agile.determinant / steady.determinant;
        }
        double steadyOdds = (1 - prior) / prior * Math.sqrt(breadth) * Math.exp(Numbers.clamp(surprise / 2, -30, 30));
        agility = Numbers.clamp(1 / (1 + steadyOdds), LEAST_WEIGHT, 1 - LEAST_WEIGHT);

        track.timeMs = Math.max(track.timeMs, timeMs);
        if (isSound(steady) && isSound(agile)) {
            recentre(track, agility);
        } else {
            moveTrack(track, place.east, place.north);
            start(track, first.start(place, 0, 0, LOST_VELOCITY_VARIANCE), USUAL_AGILITY);
        }
    }

    private void recentre(Track track, double agility) {
        Gaussian mixture = first.mix(steady, agile, agility);
        double east = mixture.x;
        double north = mixture.y;
        double turn = moveTrack(track, east, north);
        boolean slight = Math.abs(turn) < 1e-3;
        double cosine = slight ? 1 : Math.cos(turn);
        double sine = slight ? turn : Math.sin(turn);
        mixture.rebase(east, north, cosine, sine);
        steady.rebase(east, north, cosine, sine);
        agile.rebase(east, north, cosine, sine);
        int at = track.slot * STRIDE;
        mixture.store(states, at + MIXTURE);
        steady.store(states, at + STEADY);
        agile.store(states, at + AGILE);
        summarise(track, mixture, agility);
    }

    private double moveTrack(Track track, double east, double north) {
        position.set(track.latE7, track.lonE7).move(east, north);
        track.latE7 = position.latE7;
        track.lonE7 = position.lonE7;
        return position.turn;
    }

    private void summarise(Track track, Gaussian mixture, double agility) {
        states[track.slot * STRIDE + AGILITY] = (float) Numbers.clamp(agility, LEAST_WEIGHT, 1 - LEAST_WEIGHT);
        track.eastMps = (float) mixture.u;
        track.northMps = (float) mixture.v;
        track.errM = (float) Math.sqrt((mixture.xx + mixture.yy) / 2);
        track.errMps = (float) Math.sqrt((mixture.uu + mixture.vv) / 2);
    }

    /** False once contradictory reports have driven a model beyond physics, or beyond what rounding allows. */
    private static boolean isSound(Gaussian model) {
        return model.xx > 0
                && model.uu > 0
                && model.xx * model.yy > model.xy * model.xy
                && model.uu * model.vv > model.uv * model.uv
                && model.xx * model.uu > model.xu * model.xu
                && model.yy * model.vv > model.yv * model.yv
                && model.u * model.u + model.v * model.v < FASTEST_MPS * FASTEST_MPS;
    }

    /** The chance that the choice of model has been drawn afresh after some time. */
    private static double forgetting(double seconds) {
        return seconds / (seconds + MEAN_STEADY_S * USUAL_AGILITY);
    }

    private static double secondsTo(Track track, long timeMs) {
        return Numbers.clamp((timeMs - track.timeMs) * 1e-3, -LONGEST_PREDICTION_S, LONGEST_PREDICTION_S);
    }
}
