package harborwatch.simulator.small;

import java.util.Arrays;
import java.util.function.UnaryOperator;

/** A craft's path through a run. */
final class Voyage {
    private static final int STEP_MS = 250;
    private static final double STEP_S = STEP_MS / 1000.0;
    private static final double FASTEST_TURN_RAD_S = Math.toRadians(20);
    private static final double FASTEST_SWING_RAD_S = Math.toRadians(0.1);

    private final double[] x;
    private final double[] y;
    private final double[] headingRad;

    enum Habit {
        UNDER_WAY,
        AT_REST,
        DEPARTS,
        ARRIVES,
        /** To and fro along one line, with a stop at each end. */
        SHUTTLES
    }

    private Voyage(int steps) {
        x = new double[steps];
        y = new double[steps];
        headingRad = new double[steps];
    }

    /** It passes the origin halfway through the run. */
    static Voyage draw(Dice dice, Build build, Habit habit, double lengthM, long durationMs) {
        var voyage = new Voyage((int) (durationMs / STEP_MS) + 2);
        Dice own = dice.of("voyage");
        double cruiseMps = own.nextDouble(build.slowestMps, build.fastestMps);
        double thrust = build.thrustMps2 * own.nextDouble(0.3, 1);
        double changeS = durationMs / 1000.0 * own.nextDouble(0.15, 0.6);
        double crossingS = own.nextDouble(40, 240);
        double stopS = cruiseMps / thrust + own.nextDouble(10, 120);
        double swing = FASTEST_SWING_RAD_S * own.nextDouble(-1, 1);
        double heading = own.angle();
        boolean free = habit != Habit.AT_REST && habit != Habit.SHUTTLES;
        boolean turns = free && dice.suffers(Effect.TURNS);
        boolean changesSpeed = free && dice.suffers(Effect.SPEED_CHANGES);
        double speed = habit == Habit.UNDER_WAY || habit == Habit.ARRIVES ? cruiseMps : 0;
        double helm = 0;
        double legEndS = 0;
        voyage.headingRad[0] = heading;
        for (int step = 1; step < voyage.x.length; step++) {
            double nowS = step * STEP_S;
            if (nowS > legEndS) {
                legEndS += own.nextDouble(8, 60);
                double drawnHelm = own.chance(0.5) ? own.nextDouble(-1, 1) : 0;
                double drawnMps = own.nextDouble(build.slowestMps, build.fastestMps);
                helm = turns ? drawnHelm : 0;
                cruiseMps = changesSpeed ? drawnMps : cruiseMps;
            }
            double phaseS = nowS % (2 * (crossingS + stopS));
            double share = switch (habit) {
                case UNDER_WAY -> 1;
                case AT_REST -> 0;
                case DEPARTS -> nowS < changeS ? 0 : 1;
                case ARRIVES -> nowS < changeS ? 1 : 0;
                case SHUTTLES -> phaseS % (crossingS + stopS) < stopS ? 0 : phaseS < crossingS + stopS ? 1 : -1;
            };
            speed += Math.clamp(share * cruiseMps - speed, -thrust * STEP_S, thrust * STEP_S);
            double turn = Math.min(Math.min(FASTEST_TURN_RAD_S, build.turnMps2 / speed), speed / (2 * lengthM));
            heading += STEP_S * (habit == Habit.AT_REST ? swing : helm == 0 ? 0 : helm * turn);
            voyage.x[step] = voyage.x[step - 1] + speed * STEP_S * Math.sin(heading);
            voyage.y[step] = voyage.y[step - 1] + speed * STEP_S * Math.cos(heading);
            voyage.headingRad[step] = heading;
        }
        Pose middle = voyage.at(durationMs / 2);
        return voyage.map(pose -> pose.shifted(-middle.x(), -middle.y()));
    }

    Voyage map(UnaryOperator<Pose> move) {
        var moved = new Voyage(x.length);
        Arrays.setAll(moved.headingRad, step -> headingRad[step]);
        for (int step = 0; step < x.length; step++) {
            Pose pose = move.apply(new Pose(x[step], y[step], 0, 0, headingRad[step]));
            moved.x[step] = pose.x();
            moved.y[step] = pose.y();
        }
        return moved;
    }

    /** Before and after the run, it goes straight on. */
    Pose at(long timeMs) {
        int step = Math.clamp(timeMs / STEP_MS, 0, x.length - 2);
        double sinceS = (timeMs - (long) step * STEP_MS) / 1000.0;
        double vx = (x[step + 1] - x[step]) / STEP_S;
        double vy = (y[step + 1] - y[step]) / STEP_S;
        return new Pose(x[step] + vx * sinceS, y[step] + vy * sinceS, vx, vy, headingRad[step]);
    }
}
