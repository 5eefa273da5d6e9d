package harborwatch.tracking.geometry;

/** A position that can be moved by metres. Reused, to save garbage. */
public final class Position {
    /** Short enough that a move from outside the polar caps cannot reach a pole. */
    private static final double LONGEST_MOVE_M = 100_000;

    /** Taking the Earth as flat over this errs by millimetres, and by 20 cm at the polar caps' rims. */
    private static final double SHORT_MOVE_M = 200;

    public int latE7;
    public int lonE7;
    /** How far east and north turned, anticlockwise in radians, over the last move. */
    public double turn;

    public Position set(int latitudeE7, int longitudeE7) {
        latE7 = latitudeE7;
        lonE7 = longitudeE7;
        return this;
    }

    public Position move(double eastM, double northM) {
        if (!(Math.abs(eastM) + Math.abs(northM) < SHORT_MOVE_M) || Earth.isPolar(latE7)) {
            return moveFar(eastM, northM);
        }
        double swingE7 = eastM / Earth.metresPerLonE7(latE7);
        turn = swingE7 * Earth.RADIANS_PER_E7 * Earth.sine(latE7);
        latE7 += Numbers.nearestInt(northM / Earth.metresPerLatE7(latE7));
        lonE7 = Earth.wrap((long) lonE7 + Numbers.nearestInt(swingE7));
        return this;
    }

    private Position moveFar(double eastM, double northM) {
        double east = Numbers.clamp(eastM, -LONGEST_MOVE_M, LONGEST_MOVE_M);
        double north = Numbers.clamp(northM, -LONGEST_MOVE_M, LONGEST_MOVE_M);
        double northScale = Earth.metresPerLatE7(latE7);
        if (Earth.isPolar(latE7)) {
            int side = Integer.signum(latE7);
            double fromPole = (Earth.POLE_E7 - Math.abs(latE7)) * northScale - side * north;
            double swing = Math.atan2(east, fromPole);
            latE7 = side * (Earth.POLE_E7 - (int) Math.rint(Math.hypot(east, fromPole) / northScale));
            lonE7 = Earth.wrap(lonE7 + (long) Math.rint(swing / Earth.RADIANS_PER_E7));
            turn = side * swing;
            return this;
        }
        double swingE7 = east / Earth.metresPerLonE7(Earth.clampLatitude(latE7 + (long) (north / northScale)));
        turn = swingE7 * Earth.RADIANS_PER_E7 * Earth.sine(latE7);
        latE7 = Earth.clampLatitude(latE7 + (long) Math.rint((north - east * turn / 2) / northScale));
        lonE7 = Earth.wrap(lonE7 + (long) Math.rint(swingE7));
        return this;
    }
}
