package harborwatch.tracking.filtering;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Trail;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.track.Track;
import java.util.Arrays;

/**
 * Refilters a {@link Trail}: a Kalman filter from the track's present state back through the waypoints' evidence, and
 * a Rauch-Tung-Striebel pass forwards again (Särkkä, Bayesian Filtering and Smoothing, 2013, theorem 8.2). East and
 * north share one covariance. Each further round gives every leg the process noise that the last found on it, so that
 * a corner stays sharp and a straight course is averaged over its length.
 */
public final class Smoother {
    private static final int ROUNDS = 3;
    /** In m2/s3. */
    private static final double LEAST_NOISE = 0.004;
    /** The present state has seen the waypoints' evidence already. */
    private static final double PRESENT_DOUBT = 1.5;

    private final State[] states = new State[Trail.MOST_WAYPOINTS + 1];
    private final Position position = new Position();
    private final Offset offset = new Offset();
    private final Measurement evidence = new Measurement();

    public static final class State {
        public double east;
        public double north;
        public double eastMps;
        public double northMps;
        /** The variances of position and velocity, and their covariance. */
        public double pp;

        public double vv;
        public double pv;
        /** Where the estimate was before. */
        private double oldEast;

        private double oldNorth;
        private double measuredEast;
        private double measuredNorth;
        private double measuredVariance;
        /** Of the leg from here to the next state: its length, as a negative time, and its process noise. */
        private double backS;

        private double noise;
        // The covariance that was predicted for here.
        private double priorPp;
        private double priorPv;
        private double priorVv;

        private boolean isSound() {
            return pp > 0 && pp * vv > pv * pv && Double.isFinite(pp + vv + east + north + eastMps + northMps);
        }
    }

    public Smoother() {
        Arrays.setAll(states, _ -> new State());
    }

    /** The state at a waypoint, in metres from the track's position. The track itself comes after the last. */
    public State state(int point) {
        return states[point];
    }

    /** Renews a trail's estimates. Returns false, and leaves them, if rounding has spoilt the result. */
    public boolean smooth(Track track, Trail trail) {
        int size = trail.size();
        read(track, trail);
        double newestNoise = states[size - 1].noise;
        for (int round = 0; round < ROUNDS; round++) {
            startAt(track, states[size]);
            for (int point = size - 1; point >= 0; point--) {
                filter(states[point + 1], states[point]);
            }
            for (int point = 0; point < size; point++) {
                smooth(states[point], states[point + 1]);
            }
            // Nothing after the present can show that the last leg was straight.
            states[size - 1].noise = Math.max(states[size - 1].noise, newestNoise);
        }
        if (!Arrays.stream(states, 0, size + 1).allMatch(State::isSound)) {
            return false;
        }
        for (int point = 0; point < size; point++) {
            State state = states[point];
            position.set(track.latE7, track.lonE7).move(state.east, state.north);
            trail.moveEstimate(point, position, state.east - state.oldEast, state.north - state.oldNorth, state.pp);
        }
        return true;
    }

    private void read(Track track, Trail trail) {
        int nextMs = (int) track.timeMs;
        double nextEast = 0;
        double nextNorth = 0;
        for (int point = trail.size() - 1; point >= 0; point--) {
            State state = states[point];
            offset.between(track.latE7, track.lonE7, trail.latE7(point), trail.lonE7(point));
            trail.evidence(point, evidence);
            state.oldEast = offset.east;
            state.oldNorth = offset.north;
            state.measuredEast = offset.east + evidence.east;
            state.measuredNorth = offset.north + evidence.north;
            state.measuredVariance = (evidence.ee + evidence.nn) / 2;
            state.backS = Math.min(trail.timeMs(point) - nextMs, -1) * 1e-3;
            double legSquared = square(offset.east - nextEast) + square(offset.north - nextNorth);
            double speedSquared = legSquared / Math.max(square(state.backS), 4);
            state.noise = Trails.bendNoise(track, Math.max(speedSquared, track.speedSquared()));
            nextMs = trail.timeMs(point);
            nextEast = offset.east;
            nextNorth = offset.north;
        }
    }

    private static void startAt(Track track, State present) {
        present.east = present.north = present.pv = 0;
        present.eastMps = track.eastMps;
        present.northMps = track.northMps;
        present.pp = PRESENT_DOUBT * square(track.errM);
        present.vv = PRESENT_DOUBT * square(track.errMps);
    }

    private static void filter(State later, State state) {
        double t = state.backS;
        double added = -t * state.noise;
        state.priorPp = later.pp + t * (2 * later.pv + t * (later.vv + added / 3));
        state.priorPv = later.pv + t * (later.vv + added / 2);
        state.priorVv = later.vv + added;
        double scale = 1 / (state.priorPp + state.measuredVariance);
        double pullEast = (state.measuredEast - later.east - t * later.eastMps) * scale;
        double pullNorth = (state.measuredNorth - later.north - t * later.northMps) * scale;
        state.east = state.measuredEast - state.measuredVariance * pullEast;
        state.north = state.measuredNorth - state.measuredVariance * pullNorth;
        state.eastMps = later.eastMps + state.priorPv * pullEast;
        state.northMps = later.northMps + state.priorPv * pullNorth;
        state.pp = state.priorPp * state.measuredVariance * scale;
        state.pv = state.priorPv * state.measuredVariance * scale;
        state.vv = state.priorVv - square(state.priorPv) * scale;
    }

    /** Corrects a filtered state by the smoothed one before it, and renews the noise of the leg between them. */
    private static void smooth(State earlier, State state) {
        double t = earlier.backS;
        double scale = 1 / (earlier.priorPp * earlier.priorVv - square(earlier.priorPv));
        double crossPp = state.pp + t * state.pv;
        double crossVp = state.pv + t * state.vv;
        double gainPp = (crossPp * earlier.priorVv - state.pv * earlier.priorPv) * scale;
        double gainPv = (state.pv * earlier.priorPp - crossPp * earlier.priorPv) * scale;
        double gainVp = (crossVp * earlier.priorVv - state.vv * earlier.priorPv) * scale;
        double gainVv = (state.vv * earlier.priorPp - crossVp * earlier.priorPv) * scale;

        double east = earlier.east - state.east - t * state.eastMps;
        double north = earlier.north - state.north - t * state.northMps;
        double eastMps = earlier.eastMps - state.eastMps;
        double northMps = earlier.northMps - state.northMps;
        state.east += gainPp * east + gainPv * eastMps;
        state.north += gainPp * north + gainPv * northMps;
        state.eastMps += gainVp * east + gainVv * eastMps;
        state.northMps += gainVp * north + gainVv * northMps;

        double pp = earlier.pp - earlier.priorPp;
        double pv = earlier.pv - earlier.priorPv;
        double vv = earlier.vv - earlier.priorVv;
        state.pp += gainPp * (gainPp * pp + 2 * gainPv * pv) + square(gainPv) * vv;
        state.pv += gainVp * (gainPp * pp + gainPv * pv) + gainVv * (gainPp * pv + gainPv * vv);
        state.vv += gainVp * (gainVp * pp + 2 * gainVv * pv) + square(gainVv) * vv;

        double turnSquared = square(earlier.eastMps - state.eastMps) + square(earlier.northMps - state.northMps);
        earlier.noise = LEAST_NOISE + turnSquared / -t;
    }
}
