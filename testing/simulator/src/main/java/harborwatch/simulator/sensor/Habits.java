package harborwatch.simulator.sensor;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import harborwatch.simulator.world.Craft;
import java.util.random.RandomGenerator;

/**
 * How one real transponder falls short of the ideal. The shares are our guesses, on the high side.
 *
 * @param antennaAheadM from the middle of the hull
 * @param velocityFactor 1; or knots given as metres a second, or -1 for a reversed course, or 0 for a dead log
 * @param statusUnderWay set by hand, so it may be any
 * @param outline {@link Outline#NONE} for a ship that does not give its dimensions
 */
record Habits(
        boolean isClassB,
        double antennaAheadM,
        int outline,
        boolean statesHeading,
        boolean statesSpeed,
        boolean statesCourse,
        double velocityFactor,
        boolean hasZeroIdentity,
        boolean hasSecondIdentity,
        double errorM,
        Altimetry altimetry,
        boolean statesKind,
        NavStatus statusAtRest,
        NavStatus statusUnderWay) {
    static final Habits NONE = new Habits(
            false,
            0,
            Outline.NONE,
            false,
            true,
            true,
            1,
            false,
            false,
            5,
            new Altimetry(15, 15, 0, 0, 1),
            true,
            NavStatus.AT_ANCHOR,
            NavStatus.UNDER_WAY);

    private static final double LONGEST_CLASS_B_M = 25;
    private static final double[] WRONG_FACTORS = {3600 / 1852.0, -1, 0};

    static Habits draw(Craft craft, RandomGenerator random, RandomGenerator own) {
        boolean floats = craft.kind() == Kind.VESSEL;
        int lengthM = (int) Math.round(craft.lengthM());
        int toBowM = (int) Math.round(lengthM * random.nextDouble(0.15, 0.92));
        int abeamM = 1 + lengthM / 14;
        int toPortM = own.nextInt(2 * abeamM + 1);
        return new Habits(
                floats && lengthM < LONGEST_CLASS_B_M && random.nextDouble() < 0.6,
                lengthM / 2.0 - toBowM,
                floats && random.nextDouble() < 0.75
                        ? Outline.of(toBowM, lengthM - toBowM, toPortM, 2 * abeamM - toPortM)
                        : Outline.NONE,
                floats && random.nextDouble() < 0.6,
                random.nextDouble() >= 0.03,
                random.nextDouble() >= 0.03,
                random.nextDouble() < 0.01 ? WRONG_FACTORS[random.nextInt(WRONG_FACTORS.length)] : 1,
                floats && random.nextDouble() < 0.001,
                !floats && random.nextDouble() < 0.1,
                own.nextInt(5) > 0 ? own.nextInt(2, 9) : own.nextInt(9, 31),
                Altimetry.ofTransponder(own),
                own.nextInt(20) > 0,
                own.nextInt(5) > 0 ? NavStatus.AT_ANCHOR : anyStatus(own),
                own.nextInt(5) > 0 ? NavStatus.UNDER_WAY : anyStatus(own));
    }

    private static NavStatus anyStatus(RandomGenerator random) {
        return NavStatus.values()[random.nextInt(NavStatus.BEACON_TEST.ordinal())];
    }

    /** Makes a sound report into what this transponder sends. */
    void spoil(Observations rows, int row, float headingDeg, boolean isAtAnchor) {
        rows.speedMps[row] =
                statesSpeed ? Math.round(rows.speedMps[row] * Math.abs(velocityFactor) * 10) / 10f : Float.NaN;
        rows.courseDeg[row] =
                statesSpeed && statesCourse ? (rows.courseDeg[row] + (velocityFactor < 0 ? 180 : 0)) % 360 : Float.NaN;
        if (rows.kind[row] == Kind.VESSEL.code()) {
            NavStatus status = isClassB ? NavStatus.UNKNOWN : isAtAnchor ? statusAtRest : statusUnderWay;
            rows.condition[row] = Condition.of(Emergency.NONE, status, headingDeg);
            rows.outline[row] = outline;
            rows.identity[row] = hasZeroIdentity ? Identity.mmsi(0) : rows.identity[row];
        }
        rows.kind[row] = statesKind ? rows.kind[row] : Kind.UNKNOWN.code();
    }
}
